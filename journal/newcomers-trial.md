# A newcomer's trial of the manual

The reader was a model, not a person. It had the program, the manual, the examples and `packaging/`, and saw no source until the trial's main run was over. All ran on one machine, with three nodes and a gateway, once.

## What worked

| Task | Result |
|---|---|
| TLS, five users, a cluster secret, a gateway | Worked at the first try. |
| The PostgreSQL sink, with strings, bitmaps, hashes, lists and sets | It had all eight keys. |
| A backup, `--verify`, and a restore onto new nodes | The sink followed, and dropped the key that was written after the backup. |
| Failed logins, refusals and operators' commands, on a node, a gateway and HTTP | Logged, with the user and address |
| 5,000 refusals and 600 wrong logins, on each | About 60 lines, and then counts. Another user's failed login still got its line. |
| Marked passwords, keys and values, also in a faulty users file | None reached a log. |
| Line breaks and escapes in names, keys and `CLIENT KILL` | Quoted or left out. No line was forged. |
| A rotation under eight writers through the gateway | No error in 48,578 `INCR`s. Status and `CLIENT LIST OLDPASSWORD` showed who had the old password. |

## Where it stumbled

| Stumble | Mended by |
|---|---|
| The page on security stopped after one node, and nothing made the `ops.password` that installing uses. | Commands up to the gateway |
| Python's TLS refuses the example's certificate at an IP address. | Saying which names it needs |
| The rotation spoke only of nodes. The gateways' turn was on another page. | Giving the order in the table |
| A bare `ACL LOG` gives 10 entries, where the manual said 128. That was seen in the source, afterwards. | Giving both |
| `FLUSHDB` in database 1 left no line, though "`FLUSHALL` and the like" do. | Stating the limit |
| An operator's command is logged only by the servers that get it. | Saying so |
| One Redis stream ends the PostgreSQL sink, and the remedy, `--prefix`, cannot be added to a name later. | Saying so |
| A code block in the page on monitoring was never closed, and a sentence on expiry broke off. | Restoring both |

## Left open

- `baton backup` printed 20 KiB for a backup of which `--verify` and `restore` printed 179 B.
