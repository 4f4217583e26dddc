# With `hold-history`, a node with a small disk could never catch up

**Found by** a developer (a model), reading the rules for a full disk, and then shown on the real program.

**How it showed.** A named consumer was away, and one node was down while the others took more history than its disk holds. The consumer was forgotten, and the node restarted. It filled its disk and its journal, and stayed pending for good, warning of a consumer that no longer existed.

**Cause.** A copy learns of commits in the order of its log. It held all that it was sent for the consumer, and the record that would have freed it came last.

**Fix.** Once its journal is filling, a copy that is being filled lets go of unread history, if the members are up and it is no donor. It does not count that as trimmed, so it fetches back what is still unread. Two more faults showed on the way:

- Fetching older history took the last byte of the disk, and so the room that a checkpoint or a snapshot was waiting for. It leaves that room.
- A checkpoint waited for as much room as the logs take in memory, but the trim that it waited for went by their smaller size in the journal. Between the two, neither ran.

**Tried first.** A plain trim. The node then became the active without the history, and a consumer that was still away was rolled back, although the others had it.

**Tests.** `TestANodeCatchesUpThroughMoreHeldHistoryThanItsDiskHolds`, `TestACopyThatCatchesUpStillWantsTheHistoryThatItLetsGo`.

**Cost.** Such a copy may fetch history twice. If the consumer is still away, the node rejoins with a full disk, and writes are refused as `hold-history` says.
