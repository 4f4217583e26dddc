package check

import "slices"

// needs knows who has yet to see each mark. A mark is written once, so an order that removes it too soon leads nowhere.
type needs struct {
	readers map[markIn][]*operation
	first   map[string]int // the first step of the guide that has a mark
	last    map[markIn]int
}

type markIn struct{ mark, key string }

func newNeeds(guide []step) needs {
	n := needs{readers: map[markIn][]*operation{}, last: map[markIn]int{}, first: map[string]int{}}
	for i, s := range guide {
		for _, e := range s.after {
			for _, mark := range e.marks() {
				n.last[markIn{mark, e.key}] = i
				if _, known := n.first[mark]; !known {
					n.first[mark] = i
				}
			}
		}
	}
	return n
}

func (n needs) add(op *operation) {
	if op.inDoubt {
		return
	}
	commands, replies := plainCommands(op.call)
	for i, args := range commands {
		key, _, _ := describe(args)
		eachMark(replies[i], func(mark string) { n.readers[markIn{mark, key}] = append(n.readers[markIn{mark, key}], op) })
	}
}

// early reports that op has come before the step that brings its mark in. It may fit an earlier gap too, where an expiry or
// a pop would hide it, and the search would learn of that mistake only at the step.
func (n needs) early(op *operation, after groupState) bool { return after.next < n.first[op.Mark] }

// lost reports that a move has removed a mark which a later call or step shows.
func (n needs) lost(before, after groupState) bool {
	for _, e := range before.keys {
		now := after.keys.get(e.key)
		if e.kind == "set" || e.kind == "stream" || slices.Equal(e.items, now.items) { // a member may move out of a set and back
			continue
		}
		kept := now.marks()
		for _, mark := range e.marks() {
			if slices.Contains(kept, mark) || e.kind == "list" && after.keys.mayArchive(mark) {
				continue
			}
			last, shown := n.last[markIn{mark, e.key}]
			if shown && last >= after.next || slices.ContainsFunc(n.readers[markIn{mark, e.key}], func(op *operation) bool { return after.lanes[op.lane].last < op.number }) {
				return true
			}
		}
	}
	return false
}

// mayArchive reports that ScriptArchive can still push a mark on a list.
func (ks keyspace) mayArchive(mark string) bool {
	return slices.ContainsFunc(ks, func(e entry) bool { return e.kind == "string" && e.items[0] == mark })
}

func (e entry) marks() (marks []string) {
	for _, item := range e.items {
		eachMark(item, func(mark string) {
			if len(mark) > 1 && mark[0] == '<' {
				marks = append(marks, mark)
			}
		})
	}
	return marks
}
