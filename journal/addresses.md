# An address proves nothing

## The problem

The map gave each node's address, and the map changes only through a majority that can already talk. Restart two of four nodes at new addresses, as a scheduler does,
and no partition served again. The code also trusted addresses the other way round: an empty node at an absent node's address became that node, and copies of the
folders, started elsewhere, fought the originals through hundreds of elections.

These look like opposite faults, one too strict and one too lax. But a moved folder and a copied one are the same bytes at a new address, so whatever lets the first in lets the second in.
Only the outside world tells them apart: whether the original still runs.

## The options

We built only the last.

| Option | Verdict |
|---|---|
| Require stable names | No help without a name service, and none against clones. |
| Put new addresses in the map | Needs the majority that cannot meet. |
| Each peer admits whichever process it can reach | No order. A paused original and its clone take turns, and each has forgotten the other's votes. |
| A new claim at every start | Would also fence a clone that advertises the same address. But every restart would wait for a majority, even to answer status. |
| Ordered claims, made only once a majority finds the old address vacant | Asking is policy, and may be wrong. The order is what is safe. |

Claims travel beside the map, in an address book that only holds nodes that have moved. A cluster in which none has sends nothing extra.

## What the model and the simulator corrected

It is not enough for each node to refuse a replaced process. We foresaw the first two needs below. The [model](vote-model.md) confirmed them, and found the third, which we had argued away.

- A candidate may never have met the clone. So every node tells what it knows before it says anything else.
- The candidate may hold the original's vote already. So news of a claim ends a candidacy.
- A voter may report to the clone, restart, and take the original back. So it saves the claim before it reports.

It also showed that a replaced process is an old disk for as long as it runs, and so uses up the allowance of one bad disk.

The simulator found that a node must save its own claim before telling of it. After one failed write and another move, it took its own dead self for a rival.

Moving all nodes while one stayed away exposed an older bug. A new controller dropped the first restarted node that reported, in favour of two that the map still called live.
If one of those never came back, the partition waited for it with two good copies at hand. A restarted node now stays in a set until the rest of it has reported.

## Slow name servers

The lookup shared the dial's one second. Giving it more would let a node in, but every later dial would also take 2 s, and a peer that is silent for 300 ms is failed over.
So only the first dial waits. Later ones use the last answer after 20 ms, and refresh it.

## What is left

- A clone that advertises the original's very address is caught only by asking that address when it starts.
- Copies of a majority of the folders, started where they cannot reach the originals, are a moved cluster by every test. Running nodes ignore their claims, but give such copies another secret.
