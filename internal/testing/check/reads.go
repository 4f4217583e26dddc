package check

// A read that fits now may as well come now: it changes nothing, so any order that has it later works with it here too.
// Porcupine does not know that. On its way back from a wrong choice, it would try every subset of the reads that were
// waiting. It goes depth first, so a state from which it has taken such a read can refuse all else. That only takes
// orders away, and so cannot pass a wrong history.

func (m groupModel) stepReadsFirst(s groupState, op *operation) []groupState {
	if s.hasRead != nil && *s.hasRead {
		return nil
	}
	states := m.step(s, op)
	for i := range states {
		states[i].hasRead = new(bool)
	}
	if len(states) > 0 && s.hasRead != nil {
		*s.hasRead = op.rulesOutNothing(s, states[0])
	}
	return states
}

// rulesOutNothing reports that op is a read which has passed no expiry, and no write in doubt of its own connection.
func (op *operation) rulesOutNothing(before, after groupState) bool {
	return op.onlyReads && before.lanes[op.lane].last == op.previous && after.next == before.next && after.keys.equal(before.keys)
}
