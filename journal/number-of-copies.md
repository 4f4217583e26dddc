# Changing the number of copies

A cluster that was created on one node and grown to four kept one copy of everything, and called itself healthy. The default had been worked out once, and then stored as if it were a choice.

The map now holds a goal beside the present numbers. Without `--copies` the goal is three, and the controller takes a step towards it whenever there are nodes enough.
`baton copies` sets the goal. We did not make fewer than three unhealthy, since a single node is a fair way to develop and scripts wait for health. It is a warning.

No new protocol was needed: more copies are longer rows in the plan, and sets follow by the rules for growing and shrinking. The care is all in `--min-copies`, which is a promise about every set.
Raised at once, it would be untrue of every set until that was filled. So it falls at once, and rises only when every set is large enough. Status is not settled until then.

A cluster of format 1 does not record whether its number was chosen. It keeps that number, and gets the warning.
