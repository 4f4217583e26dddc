# The audit trail, and who was slow

An operator could not see who had been refused, who had drained a node, or who still used an old password. And with one node paused, five of six entries of a gateway's slow log named a healthy one.

## Where refusals are noted

| Option | Verdict |
|---|---|
| In `Client.permit`, which every command passes | Not built. The short ways and the gateway's look-ahead ask it too, so one command would count up to three times. |
| Where the error is written | **Chosen.** Those branches are off the plain path. `scripts/cost` gave -0.1 to +0.4% on its five cases, most of it in stages that were not touched. |

A script notes only its first refusal, and only if it ends, since a quick try may be run again. Through a gateway both log it: the node knows the key, and the gateway the client.

## Floods

| Option | Verdict |
|---|---|
| One budget of lines | A guesser would hide every other line. |
| A budget for each address | Memory grows with the addresses. |
| A budget for each user and kind, then one line for each of a few sources, then counts | **Chosen.** Users are few, and all other names share one budget. 90,000 events from 1,757 hosts gave under 300 lines, and the counts add up. |

An archive pauses writes each second, and `baton forget` sends a command for each partition, so those get a line and a count in ten minutes. If nobody reads the log, refusals may take only half of its queue.

Unlike Valkey, `ACL LOG` does not show a name that is no user's, since `AUTH password user` is an easy mistake.

## Old passwords

A field in `CLIENT LIST` was the first idea. `CLIENT INFO` and `ACL LOG` share that line, and strict parsers may refuse new fields, so it is a filter. Status adds up the nodes' connections. We had expected that to end once the clients had switched, but a gateway keeps a login's links for ever. It now closes those of an old password when no client has it.

Nodes compare a tag of each user's passwords together. They now also give one for each password, and status is healthy while all have one in common.

## The slow log

| Option | Verdict |
|---|---|
| Each answer says which copy came last | Not built: every write would pay. |
| The failure detector's verdict | It needs four strikes, and most stalls are single. |
| A node remembers when its disk, a replica or itself was 20 ms late, and a gateway asks about each slow command | **Chosen.** It costs a comparison for each answered packet, and at most 128 questions a second from a worker. |

On four nodes under load, one was paused nine times for 70 to 300 ms. 18 of 20 entries named it. The other two were `role-change` and named its successor, so such an entry now names the node that the command left. With the nodes on one busy disk, 7 of 31 entries said `disk` or `replicas`, which was not checked against the syncs.

A command that timed out is not asked about, since the question held up the next command on a slow link. It does not tell a replica's disk from its network, and a node's own slow log still has only running time.
