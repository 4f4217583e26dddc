# Long lines of `CHANGES.CONSUME` take a gateway past its limit

**Found by** an independent tester of clients and connectors (a model).

**How it shows.** A bitmap of 16 MiB is a JSON line of 96 MiB. With eight names following it, a gateway with `--buffer-limit 128MiB` took over 4,000 MiB. Every name got its line.

**Cause.** Each member formats the line, keeps it in case the call is repeated, and copies it into a reply. Only the reply's last copy is counted. A member also kept its buffer at that size until it left.

**Fix.** A member keeps a long change in place of its line. It formats that in parts, once to learn the length and once for the socket, which takes each part before the next is made. The peak is 170 MiB with 4 names, and 470 with 16.

**Tried before that.** A build kept the change in place of the line, and formatted one such line at a time, into a buffer of the full size. It took 1,083 and 1,279 MiB, twice what the limit allows, and was dropped:
one line in its three buffers is already most of that, and each member has the value too. Making members wait for room until a batch is acknowledged would let one slow client stop the others, as [happened on nodes](recalled-strings-held-up-batches.md).

A second attempt made each client cheaper. These are the gateway's peaks in MiB, with a limit of 128, and each row includes those above it.

| Build | 4 names, two runs | 16 names, one run |
|---|--:|--:|
| Before | 1,721 and 1,910 | 7,237 |
| The line's buffer is made at its full size | 1,214 and 1,215 | 4,819 |
| The connection takes the reply's buffer over | 830 and 940 | 3,333 |
| A value with a million zero bytes goes as base64 | 278 and 321 | 1,092 |

None was kept, since each still grows with the names. The last would pass the known case, but changes the documented rule for `encoding`, which consumers may rely on.

A third attempt had members share equal values, by their digests. With 32 names on one value of 15 MiB, the peak fell from 551 to 168 MiB. With a value for each name it was 553, against 541, so that was not kept either.
A bound needs a member to wait for room before it reads a batch, and to drop the batches of clients that keep it waiting. That has not been built. `e2e/known/consumers/each_client_holds_a_large_change.py` is expected to fail.

**Test.** `TestAMemberKeepsNoRoomForALongLine`. `TestPartsMakeTheSameLine`.

**Cost.** A line of over 256 KiB is formatted twice. Each member still holds the change itself, outside `--buffer-limit`.
