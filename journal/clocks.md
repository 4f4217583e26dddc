# Deadlines when the clocks are corrected

Deadlines were kept by a clock that could not jump: it started from the peers' clocks, and slewed by 1% towards their median wall time.
That kept one wrong machine from freeing every held seat. It failed when all the machines were wrong, and were then put right.

- Started once a year ahead, and then restarted with right clocks, **no key expired any more**. A partition's time may not run behind its log, so it stood still, for a year.
- Started an hour ahead and corrected while running, the clock would have needed four days to slew. Restarting nodes in turn did not help, since each
  took the time from its peers. A `PEXPIREAT` 30 minutes away deleted its key at once.

Status said healthy in both cases. The mistake was to use one clock for two jobs: a lifetime needs a clock that never jumps, and a date needs one that does.

## Options

| Design | Why not |
|---|---|
| Let the clock jump when most wall clocks agree | Set forward, every hold ends early. Set back, every hold lasts an hour more. |
| Jump, and log a record that shifts every deadline | Work for every key, and consumers' copies of the deadlines go stale. |
| Each node converts by its own estimate of the difference | `EXPIRETIME` changes at each failover, and the difference is forgotten when all nodes stop. A cluster that had been an hour behind would then end every hold an hour early. |
| Keep the difference in each partition's branch record | It would travel with snapshots and backups for free. But a successor cannot tell a correction that it has not seen yet from a record that lay in a buffer, and needs a second number and a rule for choosing. |
| **Keep the difference in the map** | Built. |

The others were only reasoned through. The steady clock is as it was. The controller puts its difference from the time of day in the map, as the **skew**, once most of the wall clocks that it hears
agree and are over a second off. Commands and streams convert on the way in and out, so nothing stored changes, and with right clocks the skew is zero.

After a stop of all nodes, the clock starts from the wall clocks plus the skew. Two things make that safe. A node waits for a map that knows its present boot, since its own Raft file may lack
the last change of skew. And if the logs are ahead of that time, it waits until the controller has raised the skew, so that no command is converted by the old one. A restore gives the new cluster the backup's skew and newest time, and so takes the same path.

One simulated restart showed that two wall clocks cannot settle a dispute. The controller heard only one peer, and its own clock was an hour behind. It took the earlier of the two, found the logs ahead of that,
and raised the skew by an hour, although other nodes had started from three clocks and were right. Lifetimes held, but times of day were an hour off until it was put back, 1.7 s later.
So two clocks that differ now start nothing while the map shows a third node up. With no third, the earlier still wins, since waiting would stop the cluster and the later might free every seat.

## What cannot be known

- Clocks that are set forward while all nodes are stopped look just like a long stop, and keys expire accordingly.
- If they are set back while all are stopped, the length of the stop is lost. Lifetimes resume from the [last saved time](saved-time.md), so keys live longer and never shorter.
  For both, a stop of any length, with the clocks set so that they show the same afterwards, leaves the same files and readings. That holds where the machines stop.
  If only the programs stop, the kernel's time since boot has [measured it](saved-time.md#a-machine-that-stays-up).
  A second reader checked the argument, and found no other gap.
- A deadline does not remember whether it was given as a date. One that was set before the correction keeps the life that it had left. No rule is right for all, even with a flag on every key.
  Two clients can send the same `EXPIREAT`: one means a true date, and the other its own equally wrong clock plus a minute. After the correction the first needs the date, and the second its minute, which P6 promises it. A second reader (a model) gave that proof.
- A change that was made while the clocks were wrong keeps its wrong time and deadline in streams. A later snapshot gives the same deadline by the corrected time.

## Streams must not change their minds

At first streams converted by the map's present skew, which even put right the times of changes from the wrong period. The simulator objected as soon as seeds made the skew change: two consumers had been told different times for one change.
So a change of skew now starts a new epoch everywhere, the branch record keeps the skew, and streams convert by the branch that they are reading.
