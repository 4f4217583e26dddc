package check

import "slices"

// A write in doubt that has no mark, such as INCR, fits the changes of others too. The search would try every subset of
// such writes in their places. This rule only takes orders away, so it cannot pass a wrong history.

// repeats reports that op follows the same write on its connection, and that both are in doubt. If only one of them
// took effect, it may as well be the earlier. That is not so if op may be in a bundle which the earlier cannot be in.
func (op *operation) repeats(previous *operation) bool {
	free := func(o *operation) bool { return o.latest == forever && !o.guarded }
	standsIn := op.Run == 0 || op.Run == previous.Run
	return standsIn && free(op) && free(previous) && slices.EqualFunc(op.Commands, previous.Commands, slices.Equal)
}
