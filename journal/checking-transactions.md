# Checking transactions across partitions

## The problem

The checker searches each hash tag, or group, by itself. That is sound because linearizability is local: if each group has an order, so has the whole.
A transaction on two groups ends that. Each group can have a fine order while a reader sees half of the transaction, or two transactions each miss the other's write.

## Options

1. **One search over the groups that transactions join.** It is exact, and the model would hardly change. But its states multiply: each group's calls in flight double the others', and a
   partition that is out keeps dozens in flight. [The search of one group](stream-guided-checking.md) already needs rationing to end. Not built.
2. **A workload of appends to lists,** whose reads give each key's order, and a search for cycles in that. It needs no stream, but checks only appends, and nothing of their meeting with the other commands.
3. **Both halves of what there is.** Each group's search gets that group's part of the call, as it already did for an `MSET`. Then a graph asks whether the parts can be at one moment.
   The streams give each key's versions in order, so the graph needs no search.

Option 3 was built. The search shows that each part ran once, gave its replies, kept its connection's order and is in the stream unless refused. Three rules are new:

| Rule | Fails if |
|---|---|
| `P10 whole` | One part's mark is in a stream and another's is not. For a call in doubt no group's search can tell, since each part alone may run or not. |
| `P10 serial` | The graph has a cycle. Its edges are from a version to those who saw or replaced it, from those who saw it to the next version, and from a reply to every later request. |
| `P10 parts` | A consumer that asked cannot put a transaction together. |

Real time takes a chain of one node for each reply, not an edge for each pair. So the graph has a few nodes and edges for each call, and each call is compared only with the versions of its keys that existed while it ran.

**What it gives up.** A reply such as null may fit several versions. Choosing among them is a search, so the call is only put after the first and before the successor of the last.
That never blames a correct cluster, and may miss a wrong one. Every transaction that writes leaves a unique mark, so most reads have one version.

## Traps

- **A partition's log is not in the serial order.** A lender logs its part after the home has committed. Meanwhile a client can read the home's part and then write another key of the lender, even in the same slot.
  That write follows the transaction, and is logged before it. Edges between a group's steps would call that a cycle, so they are between the versions of each key.
- **The endless gap after the last change fits every reply.** The first graph treated it as a version like any other, so no read ever preceded a write, and five of the tests' wrong histories passed. It now begins when the stream was last known to be complete.
- **A gap need not change a key.** A home's part was delivered at 2.83 s, the lender's stream had a gap that began after 3.00 s, and its part came next. The gap had other keys, but counted as a write of every key at that late time, so a correct run had a cycle.
  Now a gap's time orders only the keys that it is known to have changed. It still bounds which reads can have seen it.
- **A watch is a read.** A transaction that only watches a group has no command there. It gets a part that reads the key, with the reply that the client saw after its `WATCH`. Without that, two transactions that each watch what the other writes would pass.
