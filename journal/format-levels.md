# Upgrading with no stop

A failover cost 40 ms, yet both earlier upgrades stopped the whole cluster, because each release changed its formats at its first start.
v0.3.0 negotiates nothing. It accepts one version in the handshake, drops unknown fields of the map, acknowledges packets that it has skipped, and panics on an unknown op.

## The design

| Option | Outcome |
|---|---|
| A bridging release that negotiates, and then the real one | Two upgrades for users. Not needed, since v0.3.0 ignores added fields in the handshake's proof and in control messages. Not built. |
| Each pair of nodes agrees on a version | A record is the same on every copy, and the map on every node, so pairs cannot decide. Not built. |
| Raise a level by itself once all nodes are new | Takes the way back away just when the new release first carries the whole load. Not built. |
| One level in the map, raised by the operator | Chosen. |

**The raise has two steps.** With one, a node could go back between saying that it is ready and the commit. So each node first stamps its identity files, which v0.3.0 refuses, and the controller raises the level once all report that.
The stamp spreads by itself, so the command has no state to lose. It first spread [only with heartbeats](bugs/upgrade-waited-for-nodes-that-share-nothing.md), which was wrong.

**Only the identity and the manifest get the new stamp.** They are the way into a folder or a backup, so no other file is rewritten.

**The raise starts an epoch in every partition,** so that an active has one level throughout an epoch. That is the whole cost of the finish.

**An old gateway is known by what it does not say.** A new one labels each link with `CLIENT SETINFO`, which v0.3.0 takes too. Refusing by its report instead would have broken one link a second, and left it half working.
The price is that a user's own link named `gateway` must add that command.

**Ops are checked where records come from the network.** The first try put that check in `Run.Check`. That also guards the journal, where an unknown op would then have passed for damage.

**An old `baton backup` is refused at level 4,** since it would stamp as level 3 what v0.3.0 cannot hold. A backup asks for its level after its last file, since the level may rise meanwhile.

**CI builds v0.3.0 from the git history.** [Archives](upgrade.md) cover old files, but only the real program shows what it does with a new message.

## Settings that differ

Putting users in the map would make them agree, but would move passwords into the Raft log, and could not work at level 3. Sending every user in every census costs users times nodes for each status.
So a census has one digest, and a status fetches the settings only where digests differ. A user that differs makes the cluster unhealthy but leaves it settled, since a rolling restart waits for that.

## Measured

`go run ./benchmarks rolling`, with four nodes on two cores, a gateway on one and the load on one, 1,024 partitions, 100,000 keys and two consumers.
The disk was shared with other heavy tests, which set the peak and made the calm spells noisy. The figures are each spell's slowest request, in milliseconds. No request failed.

| Operations a second | Going back | Upgrade | Calm, for as long | Finish |
|---|---|---|---|---|
| 7,529, which was 70% of the peak | 53, 66, 91 | 122, 87, 81 | 43, 128, 89 | 185 |
| 50,000 | 165 | 162 | 242 | 84 |

The target is twice the calm figure. Three upgrades of four met it, and one took 2.8 times. The calm figures differ by as much, so this machine cannot settle it.

On 32 cores at 137,699 operations a second, at aed42cb7, two runs did not end in 160 s. The third gave 1,187 ms for the upgrade and 353 when calm, with no error. In all three the host kept the cores waiting for two thirds as long as they ran, or more, so this does not settle it either.

Three runs on 32 quiet cores, at 60f148ad and 122,000 operations a second, did settle it. None had an error, and each met the target.

| Going back | Upgrade | Calm, for as long | Finish |
|---|---|---|---|
| 51, 33, 21 | 42, 32, 31 | 26, 22, 25 | 35, 47, 34 |

Three more at 59e65e91 gave 50, 27 and 32 for the upgrade, against 84, 17 and 17. The host was short of cores in the first two, which ran at 77,000 a second, and the third ran at 111,000.
Each also had five handovers of the gateway. Their medians were 36, 14 and 19, against 30, 14 and 13. The worst pair was 99 and 48, in the first run.

At 5f306534, three runs at 87,000, 135,000 and 75,000 a second gave 38, 35 and 32 for the upgrade, against 21, 21 and 16. Each met the target, the last narrowly. The cores waited for the host for 5, 1 and 3 s.

## Retiring level 3

Level 5 takes every new format, and the program no longer runs at level 3, which had a test in 76 files. A node with a folder of format 3 or earlier first greets its peers, and refuses to start if one still runs at that level. Otherwise it stamps the folder with level 4, and the controller's first command raises the map. So no epoch of this release is at level 3, and stopped folders still open.
A node that was left running out of reach is marked `Unfenced`, so that `recover` has the operator confirm that it has stopped.
