package check

import (
	"slices"
	"strings"
)

// needs knows who has yet to see each mark. A mark is written once, so an order that removes it too soon leads nowhere.
type needs struct {
	readers map[markIn][]reader
	steps   map[markIn]lastStep
	first   map[string]int // the first step of the guide that has a mark
}

type markIn struct{ mark, key string }

// reader is an operation whose reply has a mark. If the reply is a string, so is its text.
type reader struct {
	*operation
	text string
}

// lastStep is the last of the guide that has a mark.
type lastStep struct {
	at   int
	text string
}

func newNeeds(guide []step) needs {
	n := needs{readers: map[markIn][]reader{}, steps: map[markIn]lastStep{}, first: map[string]int{}}
	for i, s := range guide {
		for _, e := range s.after {
			for _, mark := range e.marks() {
				n.steps[markIn{mark, e.key}] = lastStep{i, e.items[0]}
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
		text, _ := replies[i].(string)
		eachMark(replies[i], func(mark string) {
			n.readers[markIn{mark, key}] = append(n.readers[markIn{mark, key}], reader{op, text})
		})
	}
}

// early reports that op has come before the step that brings its mark in. It may fit an earlier gap too, where an expiry or
// a pop would hide it, and the search would learn of that mistake only at the step.
func (n needs) early(op *operation, after groupState) bool { return after.next < n.first[op.Mark] }

// lost reports that a move has left a key so that it cannot give what a later call or step shows.
func (n needs) lost(before, after groupState) bool {
	for _, e := range before.keys {
		now := after.keys.get(e.key)
		if e.kind == "set" || e.kind == "stream" || slices.Equal(e.items, now.items) { // a member may move out of a set and back
			continue
		}
		kept := now.marks()
		for _, mark := range e.marks() {
			gone := !slices.Contains(kept, mark) && (e.kind != "list" || !after.keys.mayArchive(mark))
			if gone && n.awaited(after, markIn{mark, e.key}, func(string) bool { return true }) {
				return true
			}
		}
	}
	// While a string keeps a mark, it can only grow.
	for _, e := range after.keys {
		if e.kind != "string" || slices.Equal(e.items, before.keys.get(e.key).items) {
			continue
		}
		for _, mark := range e.marks() {
			if n.awaited(after, markIn{mark, e.key}, func(text string) bool { return !strings.HasPrefix(text, e.items[0]) }) {
				return true
			}
		}
	}
	return false
}

// awaited reports that a call or step which is still to come shows a mark, in a text that matches.
func (n needs) awaited(s groupState, mark markIn, matches func(text string) bool) bool {
	if last, shown := n.steps[mark]; shown && last.at >= s.next && matches(last.text) {
		return true
	}
	return slices.ContainsFunc(n.readers[mark], func(r reader) bool { return s.lanes[r.lane].last < r.number && matches(r.text) })
}

// mayArchive reports that ScriptArchive can still push a mark on a list.
func (ks keyspace) mayArchive(mark string) bool {
	return slices.ContainsFunc(ks, func(e entry) bool { return e.kind == "string" && e.items[0] == mark })
}

func (e entry) marks() (marks []string) {
	for _, item := range e.items {
		eachMark(item, func(mark string) {
			if strings.HasPrefix(mark, "<") && strings.HasSuffix(mark, ">") {
				marks = append(marks, mark)
			}
		})
	}
	return marks
}
