# Journal

One entry for each design decision: the problem, the options that were tried and their numbers, the choice, and the wrong guesses.
An entry tells of the code as it was then, so some name packages that have since moved. [The manual](../docs/architecture.md) describes Baton as it is now, and has the [glossary](../docs/architecture.md#glossary).

[Where the work stands](where-work-stands.md) lists what is open, and [open bugs](open-bugs.md) has each bug with its case.

[`bugs/`](bugs) has a file for each bug found since 70cda98: who found it, how it showed, its cause, its fix, its test and its cost. For one that stays open, the file says what was tried.

## Writes and replication

- [write-path](write-path.md): Where a write's processor time went, and the first changes that cut it
- [throughput](throughput.md): The second round: overlapping the waits for memory and for a core
- [frames](frames.md): The third: journalling and sending many partitions' records as one, against the machine's roofline
- [pipelined-writes](pipelined-writes.md): The fourth: waits for memory, the order of a round, spinning, and the bound on writing history once
- [link-path](link-path.md): The fifth: a gateway's requests on a node, and why their profile is flat
- [fewer-lines](fewer-lines.md): The sixth: ticks, copies and streams touch less memory; a second survey of other commands
- [struct-copies](struct-copies.md): The seventh: why direct commands had slowed, a profile-guided build, and pacing that failed
- [short-way](short-way.md): The eighth: a second path for plain commands, and one gate for a turn's answers
- [piles](piles.md): Replicas that take packets without visiting their copies; quicker applying, streams and ticks
- [stalls](stalls.md): The ninth: why fewer instructions no longer help, and what keeps the nodes from their targets
- [waking-clients](waking-clients.md): Why a core idles flat out, and writing replies so that fewer wake their readers
- [where-the-time-goes-on-six-cores](where-the-time-goes-on-six-cores.md): The on-sale beside its limit, a round trip cut into its waits, and designs that did not shorten it
- [cost-of-links](cost-of-links.md): Request ids and spare sheaves on a node with many gateways, and the profile that remains
- [one-machine](one-machine.md): What stops one node from scaling to many cores; searches of long lists
- [sparse-links](sparse-links.md): Packets among many gateways and many nodes, and their floor
- [beats](beats.md): Gathering a crowd's requests, to save wake-ups, packets and syncs
- [wide](wide.md): Commands other than `GET` and `SET`, profiled beside Valkey
- [slow-commands](slow-commands.md): Ninety commands beside Valkey, directly and through a gateway, and which gaps remain
- [partition-owner](partition-owner.md): A lock on each partition, or one worker that owns it
- [replies-and-leases](replies-and-leases.md): When a reply may be given, and how a write's fate is found after a role change
- [leases](leases.md): Short leases, renewed on the replication links instead of by heartbeats
- [clocks](clocks.md): Keeping keys' lifetimes when the clocks are corrected
- [roll-calls](roll-calls.md): Reads that need no clock, and what they cost beside leases
- [saved-time](saved-time.md): Keeping lifetimes through a stop of all nodes
- [short-pauses](short-pauses.md): Keeping them through pauses that stop the active's clock

## Failures and the control plane

- [halving-the-wait](halving-the-wait.md): A lower timeout, shorter trials, and the backlog behind a gateway
- [offers](offers.md): Opening an epoch in one round trip
- [after-the-map](after-the-map.md): What a failover costs after the new map, and running commands before an epoch is open
- [failure-detection](failure-detection.md): Telling a failed node from a slow or half-connected one, in 50 ms
- [overload](overload.md): Keeping an overloaded cluster from failing over live nodes
- [pulse](pulse.md): Telling a node that waits for a core from a dead one
- [restarted-voters](restarted-voters.md): How a voter with an old or empty disk votes again under its Raft id
- [changes-of-voters](changes-of-voters.md): A hole in that rule just after a change of voters, and how it was closed
- [dead-voters](dead-voters.md): Letting a bare majority restart while the other nodes are dead
- [lines-of-maps](lines-of-maps.md): Fencing off the maps from before a forced vote
- [floors](floors.md): Telling old disks from current ones, with no cost to writes
- [fenced-recovery](fenced-recovery.md): Stopping the nodes that a recovery gives up, and keeping their writes
- [addresses](addresses.md): Nodes that restart at new addresses, and copies of a running node's folder
- [controller-traffic](controller-traffic.md): Why the controller of 1,000 nodes choked on its own traffic
- [placement](placement.md): How many peers a node shares partitions with
- [number-of-copies](number-of-copies.md): Changing the number of copies of a running cluster

## Gateways and clients

- [gateway](gateway.md): What applications need from a gateway, and how it keeps their order through resends
- [deadlines](deadlines.md): One rule for when a command is due, and why late writes are not all refused
- [mob-of-odd-clients](mob-of-odd-clients.md): A seeded test that gives whole nodes and gateways odd input from many connections
- [gateway-handover](gateway-handover.md): Replacing or restarting a gateway under its clients
- [transactions](transactions.md): Loans and debts, by which nodes keep a transaction across partitions whole without locking its hot key
- [glimpses](glimpses.md): Reading keys across slots with two messages to each node, not to each partition
- [bare-commands](bare-commands.md): How `MSET`, `DEL` and `MGET` across slots became atomic in pipelines too, and what that costs
- [shared-loans](shared-loans.md): How one home's transactions share a hot key that is lent, and so their syncs
- [rivals-and-faults](rivals-and-faults.md): Why contended transactions were refused around faults, and the one refusal that the checker excuses
- [promises-under-faults](promises-under-faults.md): Independent checks of the promises on real processes, and what they left out
- [transactions-at-the-gateway](transactions-at-the-gateway.md): Lanes, order and the choice of a home for transactions across partitions
- [credit](credit.md): How any number of gateways share a node in a surge
- [surges-with-faults](surges-with-faults.md): The surge with faults, one gateway's line, and the drills at sixty nodes
- [many-links](many-links.md): Large writes, crossings and starved nodes in a surge through many gateways
- [gateway-overload](gateway-overload.md): How a gateway shares itself out in a surge, and when it refuses
- [early-reads](early-reads.md): How a read starts before the poll for subscriptions has ended, and runs again if it must
- [shared-reads](shared-reads.md): How identical reads of a hot key share one request, and stay linearizable
- [gateway-crashes](gateway-crashes.md): Keeping connections through a gateway's crash, and what that costs
- [gateway-speed](gateway-speed.md): The gateway's roofline, and what was changed to approach it
- [gateway-short-way](gateway-short-way.md): Starting and answering plain commands without the questions that only others need
- [request-ids](request-ids.md): Numbered writes, which run once however often they are sent
- [pubsub](pubsub.md): Which log holds a message, and who reads it, so that a failover loses none and writes pay nothing
- [mail](mail.md): How a transaction's messages reach other partitions once and in order, whoever dies
- [blocking-pops](blocking-pops.md): Waiting for an element outside the queue of numbered writes, and waking one waiter at a time
- [databases](databases.md): Numbered databases as extra partitions, laid out when first used
- [gateway-parts](gateway-parts.md): Dividing the gateway into packages, and what that costs
- [copy-parts](copy-parts.md): Moving keys, tables, waits and upkeep out of the copy, and why its count of methods stays above the aim
- [structure](structure.md): Dividing `session` and `Copy`, and what was kept for old programs
- [sessions](sessions.md): One form of waiting in a session, and links on which each partition waits alone
- [forwarding](forwarding.md): Forwarding where a redirect does harm, in place of guessing the client
- [late-pipeline-tails](late-pipeline-tails.md): Keeping go-redis from repeating a write that arrives late in a refused pipeline
- [sweeps](sweeps.md): Scans that miss no key while partitions move
- [client-settings](client-settings.md): Getting stock cluster clients off a frozen node
- [eviction](eviction.md): How a cache chooses its keys, and yields memory to other writes
- [client-caching](client-caching.md): Client-side caching: where the table lives, and what keeps a cache right
- [client-library](client-library.md): One Go client library, in a module with no requirements

## Streams and consumers

- [consumer-positions](consumer-positions.md): What a position must hold so that no change is lost silently
- [names](names.md): A name's life, what it is owed, and when its owner is spared
- [owed-resets](owed-resets.md): Remembering that a sink must be told of a rollback or a snapshot
- [consumer-failover](consumer-failover.md): How a consumer leaves a dead or frozen node
- [backfill](backfill.md): Reading old history quickly without slowing writes
- [seat-maps](seat-maps.md): Where the deadlines of fields live, and what a hot bitmap costs an old consumer
- [timelines](timelines.md): Redis streams as ordered rows, what consumers get of them, and how reads wait
- [hyperloglog](hyperloglog.md): Why it is a string, and what each element logs
- [large-renames](large-renames.md): Renaming a key that no record can hold
- [later-ops](later-ops.md): Adding a kind of change without breaking existing consumers
- [follow-output](follow-output.md): When `baton follow` may count a line as delivered
- [sinks](sinks.md): Sinks that acknowledge batches, and a gateway's `CHANGES.CONSUME`
- [import](import.md): Following a Redis whose keys expire on both sides, and the way back
- [way-back-ledger](way-back-ledger.md): How the way back knows what Redis has lost since it last ran
- [way-back-owns-its-redis](way-back-owns-its-redis.md): A lock and a seal in place of guesses about what Redis holds
- [packed-changes](packed-changes.md): A cheaper form of a change, and what streams still cost a node
- [examples](examples.md): Example consumers that keep their state in memory, with standbys

## Files and history

- [history-layout](history-layout.md): Why history is one segment file for each checkpoint
- [layered-snapshots](layered-snapshots.md): Why a snapshot writes only the keys that have changed
- [bytes-to-disk](bytes-to-disk.md): What a written byte costs the disks, and why batches keep their padding
- [trimming](trimming.md): Why each copy trims its own history
- [claims-on-history](claims-on-history.md): The order among budgets, named consumers, fills and a full disk
- [history-age](history-age.md): Getting a deleted value off every disk in a set time
- [missing-history](missing-history.md): Fetching the history that a copy lacks from any other
- [damage](damage.md): Labels that show whose a file is, reads that hang, and the scrub
- [journal-damage](journal-damage.md): Limiting damage in the journal to the partitions that it hit
- [backup](backup.md): Why a backup is the actives' own snapshots
- [real-buckets](real-buckets.md): Versioning, throttling, regions and credentials
- [audit-trail](audit-trail.md): Logging refusals under a flood, old passwords, and naming the replica that was slow
- [archive](archive.md): A chain of marks in a folder or a bucket, with no locks
- [closed-restores](closed-restores.md): Keeping transactions across partitions whole in a restore, and naming those that a recovery tears
- [marks](marks.md): Naming one moment of all partitions without clocks, for a backup
- [standby](standby.md): A second region, whose logs are the primary's up to a mark
- [restoring-to-a-moment](restoring-to-a-moment.md): Bringing a backup forward with the history since

## A node's memory and time

- [store-memory](store-memory.md): How keys and values are laid out in memory
- [memory](memory.md): Bounding a node's memory: placement, compaction and the allowance
- [scheduler](scheduler.md): One scheduler for all the work that is not a short request
- [healing](healing.md): Pacing moves and rebuilds
- [fills-in-turn](fills-in-turn.md): Healing sooner, and what would make two losses a failover
- [large-data](large-data.md): Fills at the pace of the hardware, and serving while a node loads
- [long-commands](long-commands.md): Long commands borrow the keys instead of holding the lock
- [long-scripts](long-scripts.md): Letting a large script finish, with no write left in doubt
- [lost-dials](lost-dials.md): Why a network cut cost a second more than it lasted
- [pauses](pauses.md): What held a write for over 20 ms
- [event-loops](event-loops.md): Event loops, or a goroutine for each connection
- [poller-sleep](poller-sleep.md): How an event loop sleeps, cheaply and yet wakes quickly
- [crowds](crowds.md): Ten thousand connections that come and go at once
- [node-costs](node-costs.md): Keeping a node's cost the same in a cluster of any size

## Lua

- [lua-compiler](lua-compiler.md): Why Baton compiles Lua itself
- [lua-interpreter](lua-interpreter.md): Why it also runs Lua itself
- [script-limits](script-limits.md): Stopping a script at the same point on every machine
- [one-off-scripts](one-off-scripts.md): Making a script that is sent once cost about what a repeated one does

## Settings and operation

- [format-levels](format-levels.md): Upgrading node by node, with a way back, and reporting settings that differ
- [remembered-settings](remembered-settings.md): What a node's folder remembers of its settings
- [credentials](credentials.md): Passwords, secrets and certificates as one set that can be reloaded
- [encryption](encryption.md): TLS between nodes with no setting, refusing clients in the clear, and what both cost
- [limited-users](limited-users.md): Users who may only read, or reach only some keys
- [kubernetes](kubernetes.md): Manifests that let a stopped cluster start, and how they are tested
- [hot-keys](hot-keys.md): Finding hot and large keys, and counting commands, and what that costs
- [cluster-totals](cluster-totals.md): How every node knows the last 15 minutes, and what `INFO` and `SLOWLOG` mean through a gateway
- [newcomers-trial](newcomers-trial.md): A secure cluster, a sink, a restore and the audit trail, from the manual alone
- [status-page](status-page.md): How the status page shows a failover, for 4 nodes or 1,000

## Testing

- [scouts](scouts.md): Finding a valid order of a group's calls where a depth-first search ran out of time
- [fresh-seeds](fresh-seeds.md): What 19,280 new seeds found, by commit
- [hints](hints.md): Letting the simulator say what was logged where no consumer saw it, without trusting that
- [simulator](simulator.md): What the simulator runs, what it checks and what it found
- [checking-large-records](checking-large-records.md): Checking a record one partition at a time, and what still grows with it
- [stream-guided-checking](stream-guided-checking.md): Checking commands and streams in one search for a linearizable order
- [checking-gateways](checking-gateways.md): Extending that check to gateways
- [checking-transactions](checking-transactions.md): Extending it to transactions across partitions, with a graph in place of a search
- [checking-the-plain-path](checking-the-plain-path.md): Why dense load alone missed bugs in a link's gates, and what catches them
- [online-checking](online-checking.md): Checking every answer at millions of operations a second
- [stock-clients](stock-clients.md): Checking that no stock client notices a fault
- [vote-model](vote-model.md): Searching a model of the rule for restarted voters
- [test-time](test-time.md): What CI built again and again, and how its jobs are dealt out
- [planted-bugs](planted-bugs.md): Planting bugs, to show that the checks can fail
- [promises-check](promises-check.md): Checking the promises with a recorder that shares no code with Baton
- [reading-glimpses-and-tails](reading-glimpses-and-tails.md): A second reading of glimpses, tails, admission and sparse links
- [cases-that-expected-the-old-behaviour](cases-that-expected-the-old-behaviour.md): Why eight testers' scripts were replaced
- [upgrade](upgrade.md): Checking the move from the first release against that release's own answers
- [bugs](bugs.md): A table of the bugs fixed up to 70cda98, what found each, and the test that guards it

## Measuring

- [counting-instructions](counting-instructions.md): A meter that noise cannot move, and e4f9a9eb's counts
- [slowest-request](slowest-request.md): Timing the slowest request of a whole load through a failure
- [timing-outages](timing-outages.md): Timing a partition's outage from outside
- [zone-traffic](zone-traffic.md): How many bytes of the on-sale cross zones
- [fleet](fleet.md): What runs on 60 and 1,000 nodes taught
- [where-the-time-goes](where-the-time-goes.md): Each phase of the on-sale on sixty nodes, beside its limit
- [large-cluster-outage](large-cluster-outage.md): Why a hundred starved voters elected nobody, and how they take turns
- [baseline](baseline.md): The first version that ran, 32ba10a, and its figures
- [earlier-releases](earlier-releases.md): All that each release up to v0.5.0 added and fixed
- [cost-of-the-fixes-since-v0.5](cost-of-the-fixes-since-v0.5.md): What the bug fixes after v0.5.0 cost together
- [figures-at-679f921](figures-at-679f921.md): All the measured figures of the first release
- [figures-of-small-clusters](figures-of-small-clusters.md): Four to 104 nodes on separate machines, beside v0.4.1
- [figures-of-fleets-at-level-4](figures-of-fleets-at-level-4.md): Sixty machines and a thousand nodes with v0.4.0
- [figures-of-earlier-fleets](figures-of-earlier-fleets.md): Sixty machines and a thousand nodes before format level 4, and nine beside Valkey
- [figures-up-to-1b2439f8](figures-up-to-1b2439f8.md): Those of the second and third, with the comparisons with Valkey
- [figures-of-v0.5](figures-of-v0.5.md): How the fifth release's vary from host to host
- [figures-of-v0.4](figures-of-v0.4.md): Those of the fourth
- [figures-before-fe426946](figures-before-fe426946.md): Those taken on the way to the fourth
- [cost-of-level-4](cost-of-level-4.md): What the redesigns of v0.4.0 cost the on-sale together
