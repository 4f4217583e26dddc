# Hiding a gateway's crash

## The problem

A gateway that was killed and started again at once cost go-redis 130 ms, ioredis 222 and redis-py 1,906. Each then applied up to seven writes twice, since it sent them again on a new connection.

## Options

| Design | Outcome |
|---|---|
| A parent that holds only the ports | No dial is refused, but writes still run twice. Not built. |
| A parent that relays the bytes | It doubles the system calls, and is one more large thing that can crash. Not built. |
| Peeking at input, and reading it only once it is answered | One more system call for each batch, and numbers and replies still need a place. Not built. |
| A parent that holds the sockets, with a trail of each in shared memory | Built, as `--hide-crashes` |

The first idea was to keep only each write's number and its place in the input. Three things more turned out to be needed:

- **Replies.** A partition forgets a reply once the gateway has had it, which can be long before the client has. And a reply may be half written.
- **The kernel's counts.** A kill most often takes effect as a system call returns, before its result can be noted. So input is read straight into the trail, and `TCP_INFO` with the lengths of the queues says how far each side has got.
- **Filling gaps.** Numbers run in order, and some belong to connections that cannot be kept. So the next gateway resends no command under an old number. It sends every open number empty, which either fetches the first reply or frees the command to run afresh.

## Measured

`go run ./benchmarks crashes --keys 100000 --rounds 4`, on an idle machine of 32 cores: the on-sale on 512 connections, through a gateway that shares one core with its supervisor. Rates are in thousands a second.

With rings of a fixed 256 KiB, and the plain gateway first in each round:

| | Plain | Hiding crashes |
|---|---|---|
| One command at a time | 42, 63, 50, 43 | 54, 49, 45, 52 |
| Pipelines of 16 | 376, 372, 353, 327 | 352, 317, 272, 237 |
| New connections | 14.6, 14.9, 15.1, 13.1 | 12.3, 10.3, 8.6, 10.5 |
| The slowest request at a kill, ms | | 123, 175, 189, 159, with no error |

With 512 idle connections a kill takes 70 to 90 ms. Growing the table of descriptors in one step, before they arrive, did not shorten that: 82 to 100.

So it hides the kill, and costs nothing that shows without pipelines, but 19% with them. The aim was a tenth, so it was off by default, but for [connections that pop](bugs/a-gateways-crash-lost-popped-elements.md). It is now on, since [Celery lost tasks without it](bugs/celery-ran-a-task-twice-at-a-gateways-crash.md).
A likely cause is that a busy connection goes round all of its rings, at the cost of page faults and cache misses. The rings now start at 16 and 4 KiB, and double as needed. That has not been measured.

When it became the default, `redis-benchmark -t set,get -c 64` ran through one worker, on four cores of a busy machine. These are the gateway's µs of processor time for a command, in three rounds by turns:

| | Plain | Hiding crashes |
|---|---|---|
| One command at a time | 10.3, 7.8, 9.8 | 10.7, 8.8, 11.6 |
| Pipelines of 16 | 1.49, 1.33, 1.35 | 1.89, 1.93, 1.81 |
| One at a time, with TLS | 12.7, 14.9, 14.6 | 13.0, 17.1, 13.9 |
| Pipelines of 16, with TLS | 1.59, 1.62, 1.56 | 2.27, 1.97, 2.04 |

## Trails across releases

The gateway after a crash could not read the trails of another release, so a crash between installing a program and reloading lost elements.

| Design | Outcome |
|---|---|
| The supervisor restarts the program that crashed | It does not cover a handover, in which the gateway that is left is of the other release. Not built. |
| A reader for each older layout | It does not cover a successor that crashes, and leaves its connections to the older gateway. Not built. |
| One fixed layout | Built. `trail/testdata/version4.json` is a sample with every kind of record, which each release must read, and write byte for byte. |

The sample covers the bytes, not what a gateway does with them. A release must also keep the replies that are made again and not logged: `OK` and `QUEUED` in a transaction, and `conn.ErrTooLong`. No test crosses two such releases yet, since there is only one.
