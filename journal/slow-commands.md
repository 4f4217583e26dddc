# The slowest commands, a second time

[The first survey](wide.md) ran common loads. This one times 90 commands on small and large collections, and what clients send as they connect. All figures are from four cores of a busy machine, so only a factor of two means anything.

## What was mended

| | Before | After | Cause |
|---|--:|--:|---|
| `MGET` of 50 keys across slots: the nodes' time | 2,600 µs | 780 | [A message for each partition](glimpses.md) |
| `PSUBSCRIBE` and its undoing, beside another pattern: all processes' time | 61, 58 ms | 29, 26 | Below |
| The same, as a gateway worker's only pattern | 72, 73 ms | 52, 46 | Below |
| `INFO` on a node with 1,024 partitions | 376, 397 µs | 161, 155 | It built a map of all partitions, to add them up. |
| `BITOP` of 128 KiB, without saving it: `AND` or `OR` of three; `NOT` | 183; 135 µs | 110; 76 | A call for each word. These are the least of ten runs. |

`COMMAND DOCS`, which `redis-cli` sends, took a node 121 µs. It is now built once, as `COMMAND` is.
`LREM` and `LINSERT` near a long list's end, `COMMAND`, [one-off scripts](one-off-scripts.md), `SCAN` and the placing of connections had been mended earlier, and still were.

**A pattern** waits three times for every partition: twice to begin, and once to end. Each wait sent 1,024 `LISTEN.FROM`s, and each of those listed the copies, signed a pass, and woke the hub and then the session.
Now a feed that is open is asked by `LISTEN.AGAIN`, once for each node, and the hub sends a turn's notices together. The two were not timed apart. A worker's first pattern must still open its feeds, and its last must close them.

What remains is about 7 µs of a node's time for each partition and wait: its locks, its gate, and the cache misses of both. One roll call for all of a node's gates might save a sixth, by the profile, and was not tried.
To ask only each node for the second wait would save a third, but a new active might then not count a subscriber that has been confirmed. Subscribers that come together share their waits, so a crowd does not pay this for each.

## What was left, and why

| Gap | Why |
|---|---|
| `BITOP` of 2 MB, 25 times Valkey's | **The wrong guess** was its loop, which was 5% of the profile. It ran at 82 a second, and a `SET` of 2 MB at 81, so the rest is saving the result three times. To log only the command would leave consumers with no value. |
| `RENAME` of a large collection, 750 times | It logs the value [for consumers' sake](large-renames.md), up to 30 MiB. |
| Writes across slots, 30 to 80 times, one at a time | Three syncs in a row, where Valkey has none. |
| A script on two large keys in different slots, 1,000 times | One of the values travels. |
| `WATCH` in a pipeline through a gateway, 12 to 20 times a direct one | Not traced. A client that uses its watch waits for a read between the two anyway. |
| `SUNIONSTORE` and `COPY`, 3 to 5 times | Each of three copies builds the tree, member by member, which is 40 to 60% of the profile. Building it in bulk was not tried. |
| `PFCOUNT`, 13 times | [It keeps no count](hyperloglog.md#the-cached-count). |
| A loop of arithmetic in Lua, 7 times | [The interpreter](lua-interpreter.md). |

**`MSET` of random keys** is as slow as [it became](bare-commands.md#what-it-costs). It costs the nodes 150 µs for each partition, with 20 keys or in pipelines, and 260 with three keys. The profile is flat: with 20 keys, 28% runs the loans and returns, 26% is system calls, 15% is replicas, and 12% the journal.
The largest single part, at 5%, keeps each log's needs in the others. A message for each node, as reads now have, would leave two records on three copies for each partition. So it could gain about a third, and was not built.

**A TLS handshake** cost a gateway 3.1 ms with an ECDSA certificate, 5.1 with RSA, and 2.0 to 2.2 when resumed. Valkey took 1.3, 1.6 and 1.0. Those are one connection at a time, with a profiler on for the first two.
With ECDSA, 35% was Go's handshake, and a third of that its hybrid key exchange. Most of the rest was threads waking and sleeping, which a crowd would share. With RSA the signature alone was 38%. Nothing was changed, since the only saving in the handshake itself is a weaker key exchange.

## The table

Each cell is microseconds of wall time for one operation: **through a gateway / directly / on one Valkey 9.1 that saves nothing.** Baton has three nodes with one worker each, and 64 partitions. The columns are the members of the collection, or a tenth of a string's bytes.
Each is one run of 0.2 s. The rows down to `WATCH` are sent 16 at a time on 4 connections, and the rest one at a time. `@k` is a random member, `@r` a random number, and `FAR` a key in another slot. The first two columns are a20a9edf. The last two are from after these changes, of which only that to `BITOP` touches a row. The machine was busier then, and most writes were slower, so they show the noise and no gain.

| Command | 100 | 200,000 | After: 100 | 200,000 |
|---|--:|--:|--:|--:|
| `HGET h f@k` | 11 / 8 / 2.7 | 10 / 8 / 2.6 | 12 / 8 / 4.0 | 11 / 6.4 / 3.5 |
| `HSET h f@k x@r` | 46 / 55 / 3.6 | 50 / 41 / 4.3 | 66 / 73 / 4.2 | 76 / 51 / 4.7 |
| `HINCRBY h n 1` | 64 / 53 / 4.2 | 47 / 43 / 2.1 | 71 / 56 / 5.6 | 73 / 72 / 4.0 |
| `HRANDFIELD h` | 10 / 6.2 / 1.7 | 10 / 7 / 6.6 | 19 / 7 / 3.5 | 16 / 9 / 7 |
| `HSCAN h 0 COUNT 100` | 22 / 25 / 29 | 21 / 25 / 23 | 22 / 52 / 36 | 36 / 36 / 28 |
| `HEXPIRE hx 9999 FIELDS 1 f@k` | 38 / 38 / 3.3 | 51 / 73 / 5.5 | 69 / 73 / 7 | 82 / 59 / 7 |
| `HSETEX hx EX 9999 FIELDS 1 f@k x` | 61 / 59 / 3.6 | 51 / 54 / 7 | 78 / 65 / 4.4 | 77 / 66 / 7 |
| `HLEN hx` | 10 / 5.3 / 1.7 | 11 / 5.3 / 1.8 | 16 / 5.1 / 2.3 | 12 / 6.4 / 1.8 |
| `HGET hx f@k` | 11 / 8 / 2.0 | 14 / 10 / 3.0 | 12 / 6.3 / 1.7 | 11 / 9 / 3.9 |
| `HRANDFIELD hx` | 12 / 10 / 5.1 | 21 / 15 / 9 | 10 / 8 / 2.9 | 11 / 7 / 6.4 |
| `SISMEMBER s m@k` | 16 / 14 / 5.3 | 32 / 19 / 4.0 | 10 / 4.5 / 1.5 | 11 / 7 / 3.4 |
| `SREM s m@k;SADD s m@k` | 51 / 32 / 5.0 | 241 / 129 / 2.8 | 60 / 38 / 4.6 | 34 / 32 / 3.3 |
| `SRANDMEMBER s 10` | 15 / 13 / 3.5 | 17 / 14 / 29 | 21 / 15 / 5.3 | 21 / 15 / 39 |
| `SPOP s3;SADD s3 x@rx@r` | 26 / 19 / 2.2 | 27 / 20 / 6.2 | 37 / 39 / 3.4 | 33 / 34 / 7 |
| `SINTER s tiny` | 8 / 6.0 / 3.4 | 7 / 5.1 / 2.3 | 9 / 7 / 3.0 | 6.2 / 5.5 / 2.7 |
| `SMOVE s s2 m@k;SMOVE s2 s m@k` | 30 / 30 / 5.5 | 27 / 23 / 4.8 | 39 / 39 / 6.0 | 32 / 35 / 5.3 |
| `SDIFF tiny s` | 9 / 7 / 2.7 | 7 / 5.7 / 3.0 | 9 / 10 / 2.9 | 8 / 5.4 / 2.4 |
| `ZADD z @r m@k` | 40 / 47 / 4.5 | 35 / 37 / 8 | 29 / 25 / 4.3 | 35 / 43 / 6.3 |
| `ZRANK z m@k` | 14 / 9 / 3.8 | 11 / 8 / 5.0 | 10 / 7 / 3.1 | 10 / 6.1 / 3.9 |
| `ZRANGEBYSCORE z @k +inf LIMIT 0 10` | 23 / 19 / 5.4 | 13 / 9 / 7 | 22 / 17 / 5.2 | 11 / 9 / 8 |
| `ZCOUNT z 0 @k` | 15 / 7 / 3.6 | 9 / 6.3 / 4.8 | 8 / 6.4 / 2.5 | 8 / 7 / 5.6 |
| `ZRANGE z -inf +inf BYSCORE LIMIT @k 10` | 17 / 14 / 5.0 | 11 / 8 / 7 | 18 / 14 / 5.2 | 13 / 9 / 10 |
| `ZPOPMIN z3;ZADD z3 @k x@rx@r` | 38 / 30 / 4.2 | 34 / 25 / 6.0 | 41 / 33 / 4.5 | 42 / 50 / 9 |
| `ZRANDMEMBER z 10` | 16 / 12 / 5.1 | 13 / 13 / 40 | 23 / 21 / 5.8 | 24 / 18 / 48 |
| `ZINTER 2 z tiny` | 7 / 6.1 / 4.0 | 7 / 5.1 / 2.9 | 14 / 10 / 4.7 | 9 / 8 / 4.2 |
| `ZREMRANGEBYSCORE z -9 -1` | 16 / 4.6 / 1.5 | 16 / 4.9 / 1.5 | 35 / 5.9 / 2.9 | 38 / 7 / 2.7 |
| `RPUSH l x;LPOP l` | 22 / 19 / 2.5 | 25 / 27 / 3.1 | 46 / 31 / 4.0 | 51 / 40 / 4.3 |
| `LINDEX l @k` | 8 / 4.8 / 1.7 | 7 / 4.7 / 4.0 | 9 / 5.9 / 2.9 | 10 / 6.6 / 5.3 |
| `LSET l @k m@k` | 17 / 14 / 1.6 | 17 / 16 / 4.3 | 37 / 22 / 3.2 | 45 / 42 / 6.1 |
| `LMOVE l l LEFT RIGHT` | 17 / 15 / 1.6 | 15 / 13 / 2.1 | 42 / 41 / 3.2 | 37 / 32 / 3.6 |
| `LPUSH l x;LTRIM l 0 SIZE` | 18 / 15 / 2.2 | 20 / 16 / 2.9 | 35 / 42 / 4.2 | 40 / 37 / 4.7 |
| `LPUSH l y;LREM l 1 y` | 21 / 16 / 2.5 | 21 / 16 / 2.0 | 39 / 31 / 3.5 | 31 / 25 / 3.8 |
| `RPUSH l y;LREM l -1 y` | 21 / 21 / 2.4 | 33 / 20 / 2.7 | 47 / 39 / 3.5 | 51 / 40 / 3.9 |
| `LPUSH l y;LINSERT l AFTER y w;LPOP l 2` | 25 / 21 / 3.1 | 20 / 17 / 3.0 | 32 / 22 / 4.5 | 35 / 37 / 4.1 |
| `XADD x2 MAXLEN SIZE * a b` | 19 / 15 / 9 | 18 / 18 / 8 | 25 / 28 / 10 | 39 / 25 / 9 |
| `XRANGE x 1-@k + COUNT 10` | 9 / 6.1 / 9 | 11 / 9 / 11 | 10 / 7 / 7 | 16 / 10 / 12 |
| `XPENDING x g` | 7 / 5.2 / 2.0 | 8 / 8 / 2.8 | 9 / 7 / 2.8 | 8 / 8 / 2.9 |
| `XPENDING x g - + 10 c` | 8 / 10 / 5.2 | 9 / 13 / 6.2 | 9 / 11 / 6.7 | 10 / 14 / 5.6 |
| `XPENDING x g - + 10 nobody` | 5.4 / 4.4 / 1.9 | 5.8 / 4.9 / 1.9 | 8 / 5.0 / 1.6 | 8 / 5.9 / 1.4 |
| `XCLAIM x g c 0 1-@k JUSTID` | 16 / 15 / 4.2 | 25 / 21 / 7 | 24 / 20 / 6.1 | 38 / 33 / 10 |
| `XAUTOCLAIM x g c 99999999 1-@k COUNT 10` | 40 / 33 / 184 | 116 / 102 / 225 | 48 / 42 / 179 | 127 / 130 / 293 |
| `XINFO STREAM x` | 5.7 / 5.1 / 2.3 | 5.5 / 6.7 / 3.0 | 6.6 / 8 / 4.7 | 9 / 7 / 2.5 |
| `XINFO GROUPS x` | 7 / 6.3 / 1.9 | 7 / 7 / 3.0 | 8 / 13 / 2.7 | 8 / 9 / 1.8 |
| `XINFO CONSUMERS x g` | 6.3 / 7 / 2.6 | 6.3 / 6.7 / 1.8 | 8 / 5.9 / 1.6 | 6.7 / 7 / 2.5 |
| `XADD x * a b;XREADGROUP GROUP g2 c COUNT 1 NOACK STREAMS x >` | 25 / 18 / 8 | 25 / 17 / 8 | 24 / 18 / 6.0 | 26 / 21 / 9 |
| `XREADGROUP GROUP g nobody COUNT 10 STREAMS x 0` | 15 / 7 / 2.2 | 14 / 8 / 2.3 | 20 / 11 / 2.1 | 16 / 8 / 2.9 |
| `SETBIT b @k 1` | 13 / 3.6 / 1.0 | 13 / 11 / 1.5 | 13 / 3.3 / 1.4 | 20 / 15 / 1.7 |
| `SETRANGE b @k xy` | 20 / 18 / 1.6 | 16 / 14 / 1.4 | 32 / 22 / 1.3 | 23 / 40 / 2.3 |
| `GETRANGE b 0 99` | 6.7 / 4.2 / 1.5 | 6.5 / 4.5 / 1.4 | 7 / 4.3 / 1.3 | 7 / 4.5 / 1.7 |
| `BITFIELD b INCRBY u8 @k 1` | 18 / 14 / 1.5 | 17 / 14 / 1.5 | 20 / 16 / 1.8 | 23 / 21 / 2.1 |
| `PFADD p @k` | 20 / 8 / 1.7 | 15 / 10 / 1.5 | 29 / 16 / 2.3 | 38 / 22 / 2.3 |
| `PFCOUNT p` | 7 / 7 / 1.4 | 20 / 28 / 1.5 | 8 / 5.9 / 1.8 | 30 / 41 / 1.5 |
| `EXPIRE h 99@k` | 18 / 13 / 1.8 | 19 / 14 / 1.7 | 32 / 16 / 2.0 | 26 / 28 / 1.5 |
| `MEMORY USAGE h` | 5.5 / 3.7 / 1.5 | 5.2 / 4.0 / 2.0 | 10 / 5.0 / 1.5 | 7 / 8 / 2.1 |
| `APPEND b2 x` | 28 / 16 / 1.7 | 19 / 15 / 1.6 | 59 / 25 / 1.7 | 34 / 30 / 2.0 |
| `EVAL return redis.call('hget',KEYS[1],ARGV[1]) 1 h f@k` | 27 / 6.4 / 4.4 | 23 / 7 / 4.5 | 61 / 8 / 6.5 | 43 / 10 / 7 |
| `EVAL return redis.call('hset',KEYS[1],ARGV[1],1) 1 h f@k` | 24 / 7 / 5.6 | 27 / 23 / 6.1 | 55 / 9 / 5.9 | 54 / 46 / 7 |
| `WATCH h;MULTI;HSET h f@k y;EXEC` | 218 / 10 / 5.6 | 222 / 18 / 4.3 | 421 / 12 / 5.8 | 501 / 42 / 6.6 |
| `HGETALL h` | 356 / 236 / 107 | 52108 / 47150 / 52848 | 381 / 165 / 66 | 73136 / 59798 / 62790 |
| `HGETALL hx` | 360 / 254 / 119 | 55398 / 47362 / 54888 | 284 / 154 / 77 | 64563 / 58732 / 60743 |
| `SMEMBERS s` | 406 / 239 / 116 | 30824 / 30533 / 27887 | 198 / 227 / 42 | 47122 / 44361 / 32770 |
| `LRANGE l 0 -1` | 349 / 202 / 94 | 24034 / 20270 / 18367 | 213 / 235 / 78 | 29541 / 23970 / 24461 |
| `ZRANGE z 0 -1 WITHSCORES` | 329 / 185 / 103 | 56120 / 45765 / 37771 | 273 / 179 / 63 | 72588 / 67180 / 62619 |
| `XRANGE x2 - +` | 346 / 233 / 167 | 72379 / 62640 / 102525 | 382 / 254 / 176 | 105286 / 66485 / 116939 |
| `SINTERCARD 2 s s3` | 382 / 240 / 105 | 80251 / 64301 / 34361 | 405 / 348 / 96 | 98639 / 110762 / 57864 |
| `SUNIONSTORE d s tiny` | 1146 / 1606 / 268 | 239923 / 215105 / 48664 | 2460 / 1844 / 146 | 184041 / 215813 / 52411 |
| `ZUNIONSTORE d 2 z tiny` | 2314 / 2087 / 183 | 229847 / 213069 / 291630 | 2321 / 1729 / 138 | 280427 / 257477 / 371136 |
| `ZRANGESTORE d z 0 -1` | 1399 / 2166 / 351 | 220872 / 253513 / 127661 | 2533 / 1635 / 341 | 228046 / 288652 / 152000 |
| `COPY h d REPLACE` | 1583 / 1702 / 126 | 145343 / 150897 / 45097 | 1811 / 2763 / 125 | 144502 / 170431 / 50485 |
| `COPY h d REPLACE;HSET h f@k z` | 2208 / 2317 / 159 | 127120 / 156832 / 47389 | 2725 / 1803 / 70 | 131086 / 166609 / 50097 |
| `RENAME h hh;RENAME hh h` | 4384 / 2973 / 217 | 117338 / 187623 / 154 | 2783 / 1826 / 78 | 172406 / 164277 / 60 |
| `LPOS l none` | 757 / 503 / 162 | 10501 / 9205 / 6410 | 410 / 289 / 87 | 10093 / 9422 / 5377 |
| `LREM l 0 none` | 1850 / 350 / 125 | 10969 / 8940 / 6341 | 2623 / 172 / 79 | 10756 / 8699 / 7033 |
| `DUMP h` | 575 / 413 / 135 | 45563 / 34568 / 31901 | 417 / 242 / 35 | 48472 / 46135 / 34072 |
| `BITCOUNT b` | 451 / 235 / 77 | 1026 / 1276 / 248 | 320 / 173 / 53 | 973 / 736 / 112 |
| `BITOP NOT d b` | 1287 / 1603 / 122 | 12159 / 15646 / 484 | 10211 / 1857 / 30 | 38984 / 15587 / 228 |
| `EVAL return #redis.call('hgetall',KEYS[1]) 1 h` | 2975 / 532 / 227 | 78491 / 81569 / 147796 | 1744 / 165 / 75 | 87074 / 90739 / 210577 |
| `EVAL local n=0 for i=1,SIZE do n=n+i%7 end return n 1 h` | 1485 / 339 / 211 | 25562 / 19645 / 3415 | 1954 / 168 / 169 | 23024 / 18703 / 3837 |
| `EVAL return #cjson.decode(cjson.encode(redis.call('lrange',KEYS[1],0,-1))) 1 l` | 1733 / 426 / 207 | 104511 / 91335 / 97081 | 1888 / 201 / 71 | 84172 / 88845 / 130663 |
| `EVAL local t=redis.call('lrange',KEYS[1],0,-1) table.sort(t) return #table.concat(t) 1 l` | 1525 / 386 / 162 | 177175 / 163406 / 200683 | 1582 / 178 / 120 | 179006 / 179608 / 208153 |
| `MULTI;HSET h f@k x;INCR other@k;EXEC` | 3641 / - / 110 | 4023 / - / 116 | 7542 / - / 39 | 5677 / - / 99 |
| `EVAL redis.call('hset',KEYS[1],ARGV[1],1) return redis.call('incr',KEYS[2]) 2 h other@k f@k` | 4118 / - / 171 | 4728 / - / 139 | 7470 / - / 101 | 5945 / - / 82 |
| `EVAL redis.call('hset',KEYS[1],ARGV[1],1) return redis.call('zadd',KEYS[2],1,'m1') 2 h FARZ f@k` | 4848 / - / 123 | 141928 / - / 148 | 6205 / - / 75 | 179662 / - / 43 |
| `MULTI;HSET h f@k x;ZADD FARZ 1 m@k;EXEC` | 4280 / - / 132 | 5076 / - / 131 | 8680 / - / 38 | 6856 / - / 48 |
| `SINTER s FARTINY` | 787 / - / 97 | 799 / - / 129 | 668 / - / 35 | 1882 / - / 37 |
| `LMOVE l FARL LEFT RIGHT;LMOVE FARL l RIGHT LEFT` | 8506 / - / 104 | 6120 / - / 109 | 9499 / - / 36 | 13842 / - / 45 |
