# A crowd of connections

In `benchmarks/soak`, write p99 was 433 ms while 10,000 connections came to one node and left again.

## The cause

It is the worker's own system calls. In a profile of an idle node a connection cost about 105 µs in all, and 60 of them on its worker:
25 to close it, 12 to answer its first command and 8 to attach it. So a crowd is over half a second of one worker's time, offered within half a second,
and the worker took it in order of arrival. Regular requests stood in line behind thousands of closes, and the links waited for whole rounds of attaching.

- **It is not the table of descriptors,** which is grown at boot, nor the buffers. Over three quarters of the profile is in the kernel.
- **It is mostly not the load's process.** With the crowd in a process of its own, p99 was 84 to 741 ms. With it in the load's process but sent to
  another server, p99 was 15 to 62 ms, against 15 to 33 with no crowd (three runs each, at 400,000 operations a second).

## The choice

A worker now attaches or closes four connections in a round, and the rest wait at its door. Its rounds are short when it is idle, so a crowd gets the time that
others leave, and a small share when they leave none. The listener still accepts at once, since a full backlog would cost a client a second.

`go run ./benchmarks/soak --nodes 3 --server-cpus 2-4 --load-cpus 5-7 --consumers 0 --keys 200000 --duration 5s --phase 5s`, in memory, taking turns with d8fd86f.
Other work shared the cores in the first two runs of d8fd86f. Each run offers 70% of its own full load. Times are in ms.

| | Offered, thousands | Write p99 with no crowd | With the crowd | Longest wait | Until all were answered |
|---|---|---|---|---|---|
| Before | 235, 344, 415, 396 | 8, 43, 13, 12 | 102, 546, 400, 469 | 149, 397, 222, 167 | 390, 440, 560, 630 |
| With the door | 462, 488, 450, 408 | 12, 15, 12, 15 | 47, 219, 49, 14 | 40, 43, 36, 26 | 660, 810, 580, 610 |

The crowd itself waits longer on a busy node. On an idle one it took 0.30 to 0.44 s, against 0.33 to 0.42. Clients that connect for each command got 12,400 to 14,300
answers a second, against 13,900 to 14,300 (six runs each). In four more pairs, on shared cores, they got 3 to 32% fewer.

Groups of 1 and 16 were tried only on crowded cores, where p99 varied tenfold with no crowd at all. With 16 the longest wait was 81 to 189 ms, and with 4 it was 47 to 204.
A group of 1 did no better than 4. So the size is a rough choice.

## What is left

One run in four still had a p99 of 219 ms. The work is spread out but not removed, and the listener's thread, which does the other 45 µs, shares the workers' cores.
Closing on another thread, and accepting without Go's poller, would remove some of it. Neither was built.
