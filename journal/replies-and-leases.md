# When a reply may be given

An active runs a command at once, so its keys hold unsaved changes, and it may have been deposed without knowing.
Each reply therefore passes a gate (`partition/gate.go`). These choices were made by reasoning; only the last has numbers.

## What a read waits for

| Option | Cost |
|---|---|
| The partition's last record | At 450,000 writes a second over 1,024 partitions and 3 ms a commit, a partition has 1.3 records in flight on average, so about 70% of reads would wait. |
| The last write to its key | A table of unsaved keys, filled and emptied on every write, and misses after deletes need entries too. |
| **The last write to its hash slot** | One array of 16 indexes for each partition. The slot is computed already, for routing. |

The slot is 16 times finer than the partition, for nothing. A script or transaction stays within one slot, so it needs no list of the keys that it read.
Expiry sweeps touch many slots, and keep one more index.

## How a write's fate is found

The first plan was an object for each spell as active, which would learn where the log was cut and mark the replies beyond that as lost. It is wrong.
The next active may cut the record, and the one after, which never heard from it, may bring the same record back. A reply marked lost would then be
a refusal of a write that was applied.

So a gate names its record by index and branch, and asks the failover log. The write is saved if the saved point has passed the index and that index is in its branch. It is lost if the saved
point is in a later branch. Otherwise it is unknown. That needs no state, and holds through any number of role changes and through a refill.

## Handing leases back

The design has the old active send its leases back, naming the epoch. We send no message. Only an active that has parked its commands and saved its tail proposes a successor,
so an entry whose cause is `handover` *is* the hand-back, and it cannot be lost, reordered or mistaken for another epoch's. A copy that skips that entry just waits the lease out.

## One heartbeat each way

A request and a reply in each direction is four messages for each pair. Instead each side sends one on its own timer, which both asks and answers the other's last request.
A lease is then up to two periods old before the next comes. With a period of 37.5 ms and a lease of 150 ms, 75 ms is left for jitter, and a lapse only delays reads.

The trap is in the granter. If it counted from when it *sent* each answer, it would go on promising leases to a dead active for as long as it answered the last request,
and a killed node's failover would wait for the failure timeout as well. It counts from when the request *came*, which is still later than when the holder asked.
A kill then costs one lease, 160 ms, and [the measured waits](figures-at-679f921.md#failover) are that plus the client's refresh.
