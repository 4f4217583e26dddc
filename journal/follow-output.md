# A line that is written is not yet delivered

`baton follow` saved its positions once its output was flushed. That is the wrong moment for a pipe, whose 64 KiB die with the
reader: with a sink that died before reading, 0 of 200 changes came again.

## How far the reader has come

The kernel says how many bytes wait in a pipe or a socket, at the writing end too. Bytes written, less those, were taken.

- **Stop, wait for the pipe to empty, then save** needs nothing new of the package. It was not built: a slow reader would have
  nothing saved until it had read a whole batch, up to 16 MiB, so one that crashed sooner than that would never get on.
- **Mark where each event ends, and save the marks that have been passed.** This was built. It needed `CommitEvents`, which any sink
  that lags behind `Poll` needs anyway. There are at most 256 marks, since a filter can move positions without printing a byte.

Nothing is saved once the reader has hung up, even if it emptied the pipe: what it read last is what it most likely died of. A reader
that takes a line and crashes later still loses it. Only an acknowledgement can mend that, and a pipe has none.

Printing on its own goroutine is what lets the saving go on while a write is blocked, and it also lets a signal end the process.
With a reader that never read, the old command ignored `SIGTERM` until the reader exited. It now exits in 1.0 s.

A file needed the same care for another reason. The position file was synced and the output was not, so a power cut could keep the
position and lose the lines.

## Torn lines

A run that was killed left half a line, and the next run's first line joined it.

| Output | Option | Verdict |
|---|---|---|
| File | Write only whole lines. | Not enough: Linux checks for a fatal signal between the pages of one write. |
| File | End the torn line with a newline. | It stays as junk that stops `jq`. In the text format it may even read as another change. |
| File | Remove it, before each write and under a lock. | Chosen. Checking only at the start would miss a process of the same name that dies beside this one. |
| Pipe | Write at most 4,096 bytes, which is atomic. A longer line waits until it fits. | Chosen, as nothing can be taken back from a pipe. A line above 1 MiB can still be cut. |

One node with 64 partitions held a million puts of 256 bytes. `follow --json --until now --position-file` was killed 20 times, 50 to 150 ms
after each start, and then run to its end. The machine was busy, with a load of 20 to 60 on 32 cores.

| | 679f921 | Now |
|---|--:|--:|
| Unreadable lines, appending to a file | 16 | 0 |
| Unreadable lines, through one lasting pipe | 20 | 0 |
| Processor time to print them all into `cat`, median of 5 | 2.16 s | 2.51 s |

The short writes are the likely cost, as the growth is mostly system time. Writing as much as fits would make fewer, but two processes on one pipe
could both see the same room, and their lines would mix.

## The position file

- A run with `--partition` wrote back only its own partitions, and the next full run took a new "now" for the rest. It now merges, under a lock on the folder.
- The file is set to "needs a snapshot" before the rollback is printed, for the reason given in [owed-resets.md](owed-resets.md).
- It records its prefixes, as a name does. `--resync` is not bound: one process has no sibling to disagree with, and changing it skips nothing.
