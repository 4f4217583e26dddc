# Client-side caching took a small gateway past its memory

**Found by** independent testers of users' rights, and of other systems' reports (models).

**How it showed.** In 256 MiB, four users who each cached 100,000 keys took a gateway to 312–323 MiB. So did 23 clients that stopped reading their invalidations. And with 8 workers a connection kept only 14,785 keys, though memory was plentiful.

**Cause.** The limits were fixed for each user, and divided evenly among the workers. A key was charged half of what it takes. Invalidations that waited had 8 MiB for each connection, and counted nowhere.

**Fix.** All tables share one `Room`: half of what the buffers leave of `--buffer-limit`. Each user's limit, which spares the nodes, is shared in the same way among the workers. One table may have it all, and past it the largest gives way, on its own worker. Waiting invalidations count as their connection's buffers, and become a null once half of those are in use.

Keys give way to buffers, and not the reverse, since a full cache must never get a client closed.

A Go map never shrinks, so each reader, table and index would have kept the memory of its fullest moment. They are now copied once three quarters of their entries have gone.

**Tests.** Those of `gateway/tracking_room_test.go`, and `TestAnIndexGivesMemoryBackAsItEmpties`. The testers' two cases now peak at 145 and 152 MiB, and with 8 workers all 20,000 reads hit.

**Cost.** In 256 MiB a gateway tracks about 45,000 keys in all. A key that several workers have read still counts on each, since each holds it.

**What was left,** prefixes and subscriptions, [now has a budget too](subscriptions-outgrew-a-small-gateway.md).
