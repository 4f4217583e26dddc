# How a poller sleeps

A Go thread that blocks in `epoll_pwait2` keeps its processor until the runtime's monitor takes it away.
We feared two costs: a goroutine that the poller has just woken waits for that, and the monitor keeps an idle
process busy. Three ways to sleep were timed on two cores of a busy virtual machine, with `GOMAXPROCS` 6
(`go test -bench 'ShortWait|HandOff|IdlePoller' ./internal/system`).

| | A 100 µs wait takes | Hand work to a thread and hear back | Share of a core, 200 wake-ups a second | 20 a second |
|---|---|---|---|---|
| A plain blocking call | 187 µs | 27 µs | 2.4% | 0.42% |
| Park on the epoll descriptor in Go's poller (d2d9fb1) | 1,126 µs | 4 µs | 2.8% | 0.63% |
| Give the processor up first (`runtime.entersyscallblock`, by linkname) | 199 µs | 29 µs | 1.8% | 0.26% |

**The choice is the plain call,** for a busy loop; a quiet one [turned out to need parking](write-path.md#what-an-idle-node-costs). Parking makes a hand-off seven times quicker, probably because the woken goroutine
runs on the same thread. But Go's poller counts in milliseconds, so short waits are lost, and it idles no cheaper.
The saving is small beside the disk sync that follows most hand-offs. Reaching into the runtime saves a little idle time, and ties us to its internals.

**The wrong guess** was that the monitor would dominate. With `GOMAXPROCS` 2 the plain call was no slower.
What costs is waking at all: about 100 µs of processor time from a deep sleep, whichever way.
A node that must idle under 2% of a core can afford about 150 wake-ups a second. See [placement.md](placement.md) for what that means for heartbeats.
