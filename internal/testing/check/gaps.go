package check

import (
	"cmp"
	"slices"
)

// In a gap no stream says which writes in doubt took effect, so the search may try every order of every subset of them.
// Two things cut that down. A write whose mark somebody saw is in doubt no longer. And the snapshot that ends the gap
// rules out many orders at their first wrong step, and not only at their last.

// shownDoubts returns, for each of a group's writes in doubt whose mark is in a reply or a stream, when that first came.
func (p *partition) shownDoubts(calls []*call) map[*call]int64 {
	doubts, shown := map[string]*call{}, map[*call]int64{}
	show := func(doubt, by *call) {
		if doubt != nil && doubt.sent <= by.got {
			shown[doubt] = min(cmp.Or(shown[doubt], forever), by.got)
		}
	}
	for _, c := range calls {
		if c.Fate != doubtful || c.Mark == "" {
			continue
		}
		if doubts[c.Mark] = c; p.marks[c.Mark] != nil {
			show(c, p.marks[c.Mark].first)
		}
	}
	for _, c := range calls {
		if len(doubts) > 0 && c.Fate == answered {
			eachMark(c.Reply, func(mark string) { show(doubts[mark], c) })
		}
	}
	return shown
}

// cell is one member of a hash or set, or else a whole key.
type cell struct {
	key, member string
	whole       bool
}

// memberWrites are the writes that change no member but those that they name.
var memberWrites = []string{"HSET", "HSETEX", "HDEL", "HGETDEL", "HPEXPIRE", "HPERSIST", "SADD", "SREM", "ZADD", "ZREM"}

// cellsOf returns all that a call may change, and perhaps more.
func cellsOf(c *call) (cells []cell) {
	for _, args := range c.Commands {
		key, writes, _ := describe(args)
		switch script := scriptOf(args); {
		case !writes:
		case script == ScriptTicket:
			cells = append(cells, cell{key: key, whole: true}, cell{key: args[4], member: args[5]})
		case slices.Contains(memberWrites, args[0]):
			for _, member := range args[2:] {
				cells = append(cells, cell{key: key, member: member})
			}
		default:
			for _, arg := range args[1:] {
				cells = append(cells, cell{key: arg, whole: true})
			}
		}
	}
	return cells
}

// lastWords returns, for each operation, the members that no other can change in a gap which a snapshot ends.
func lastWords(gap step, operations []*operation) map[*operation][]cell {
	words, writers := map[*operation][]cell{}, map[cell]int{}
	for _, op := range operations {
		if op.sent <= gap.first.got && op.latest >= gap.notBefore {
			words[op] = cellsOf(op.call)
			for _, c := range words[op] {
				writers[c]++
			}
		}
	}
	for op, cells := range words {
		words[op] = slices.DeleteFunc(cells, func(c cell) bool { return c.whole || writers[c] > 1 || writers[cell{key: c.key, whole: true}] > 0 })
	}
	return words
}

// strays reports that op has just left a member otherwise than the gap's snapshot has it, and that nothing can mend that.
func (m groupModel) strays(s groupState, op *operation) bool {
	return slices.ContainsFunc(m.lastWords[s.next][op], func(c cell) bool {
		have, want := s.keys.get(c.key), m.guide[s.next].after.get(c.key)
		if !slices.Contains([]string{"hash", "set", "zset"}, have.kind) || have.deadline != 0 || have.fields[c.member] != 0 {
			return false
		}
		i, had := have.member(c.member)
		j, wanted := want.member(c.member)
		return have.kind == want.kind && (had != wanted || had && have.items[i+1] != want.items[j+1]) || had && !want.exists()
	})
}
