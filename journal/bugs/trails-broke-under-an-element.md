# Trails still broke while an element was on its way

**Found by** [reading](what-followed-a-pop-lost-its-element.md) each place that breaks a trail or closes a socket.

**How it showed.** One crash of a supervised gateway lost an element if

1. its connection was closing, or the rest of its pipeline was being refused;
2. its trail had passed 32 MiB, which a slow reader reached after 23 pops between reads of 1 MiB, or the large rings were all taken;
3. its client had three long names, or had sent `CLIENT CACHING YES`, so that no trail began;
4. its client had shut its own side, as `nc -N` does;
5. the kernel had taken it, and the trail had broken since: to close a socket with input unread resets it, and 128,000 of 262,144 bytes arrived;
6. the gateway was stopping.

**Cause.** A trail gave up by itself whenever it could not keep everything.

**Fix.** A trail that guards an element is broken only by a command, which waits for that element first.

1. It notes where the input ends, or where the refusals begin and how many there are (`trail/ends.go`). The next gateway gives the same replies and refusals, and then closes the connection. It is not held to the limits on room meanwhile, since the client may read nothing until it has sent all.
2. A large ring is now mapped by itself at the end of the file, so it has no limit of size or number. Past 32 MiB the next command waits, as one that breaks the trail does, and so do a subscriber's messages.
3. The state has 64 KiB, and such a client is closed after its replies.
4. The kernel counts the end of the input as a byte, which is now taken off. Nothing new starts for such a client.
5. A connection that cannot be kept is shut, and closed only once its output has arrived.
6. The supervisor starts one more gateway, just to drain what the last has left.

**Options that lost,** by reasoning.

| Option | Why not |
|---|---|
| Put off the refusals until the element is sent | They exist for clients that read nothing until they have sent all, so both sides would wait. |
| Give only the replies up to the refusals, and close | A stock client throws away a pipeline that lacks any reply. |
| Send a pop only if its reply is sure to fit | A reply's size is known only once it has come, so pops could not be pipelined. |

**Tests.** Those in `gateway/trailing_ends_test.go`, and the last three in `e2e/gateway_crash_outage_linux_test.go`. All failed before. On real processes, a client that sent 450 MB behind a pop of 15 MiB, and read nothing, got its element and all 900 refusals through two crashes.

**Cost.** A trail can take as much memory as its connection has under way, a few times over, outside `--buffer-limit`.
