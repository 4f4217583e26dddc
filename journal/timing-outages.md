# Timing an outage from outside

## Problem

The longest wait of any partition is the figure that matters most, and the workload cannot give it.
Zipf leaves some partitions cold, and a closed loop stops asking when its callers are stuck. Probing
1,024 partitions every 10 ms would add 102,400 synced writes a second, close to all that Valkey can do
unpipelined. That design was rejected on the arithmetic and not built.

## Choice

A few probes a second for each node go round the partitions. A failed node holds many partitions, so one
probe meets it within milliseconds. When one is 25 ms overdue, all partitions are probed and timed from its start.

With a fake node frozen for 500 ms, it reported 517 ms for writes and 525 ms for streams, the client's
map refresh included. For Valkey with a 500 ms node timeout, at 100,000 operations a second, it gave
0.74 to 0.90 s after a kill and 0.92 to 1.03 s after a freeze (three trials each), and the checker saw Valkey lose writes.

## What went wrong

- **Polling kept a slow cluster slow.** With 1,000 fake nodes and 16,384 slot ranges in one process, asking for the map
  every 20 ms whenever a node was silent gave 17,000 of the 30,000 operations a second offered, at a median of 1.6 s.
  Spacing polls by 10 µs for each range gave 29,000 at 60 ms. A map of 1,024 ranges is still asked for every 20 ms.
- **Backdating overstates general slowness.** In that second run the slowest write took 1.1 s and the reported wait was
  1.9 s: a slow probe, and then a slow sweep. It errs against the server, so it stays.
- **The end of a run was unfair to Valkey.** Its replicas report a sync when the next `WAITAOF` asks, or else once a
  second: a lone writer got one write a second. A run's last batches have nothing behind them, so with
  `--waitaof` those sent in the last 50 ms are checked but not timed, and the search starts with two connections or more for each shard.
