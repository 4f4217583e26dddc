// Package news words the pushes that tell stock clients of failovers.
package news

import (
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
)

// News is what sessions have to tell of a map. It never changes.
type News struct {
	*partmap.Map
	failovers []failover // the last few, oldest first
}

// Advance returns the news of a later map. The receiver is nil before the first.
func (n *News) Advance(m *partmap.Map) *News {
	const kept = 8
	if n == nil {
		n = &News{Map: m.Blank()}
	}
	next := &News{m, n.failovers}
	if push := smigrated(n.Map, m); push != nil {
		next.failovers = append(slices.Clip(n.failovers[max(0, len(n.failovers)+1-kept):]), failover{m.Index, push})
	}
	return next
}

// LastFailover returns the index of the last map that failed a node over, or 0. The receiver may be nil.
func (n *News) LastFailover() uint64 {
	if n == nil || len(n.failovers) == 0 {
		return 0
	}
	return n.failovers[len(n.failovers)-1].index
}

// PushFailovers writes the pushes of the failovers after the one at an index, and returns the index of the last.
func (n *News) PushFailovers(w *resp.Writer, told uint64) uint64 {
	for _, f := range n.failovers {
		if f.index > told {
			w.Raw(f.push)
			told = f.index
		}
	}
	return told
}

// failover is the SMIGRATED push of one map.
type failover struct {
	index uint64
	push  []byte
}

// smigrated tells of the slots that a failed node has lost, in the form of Redis Enterprise:
//
//	SMIGRATED  serial  [[source, target, "0-15,64-79"] ...]
//
// It is nil if there are none. Planned moves are left to MOVED, since node-redis and redis-py pause or
// drop their connections to a source. So are IPv6 addresses, which both would cut at the first colon.
func smigrated(old, m *partmap.Map) []byte {
	var moves [][2]string
	slots := map[[2]string][]string{}
	changed, _ := m.Diff(old)
	for _, p := range changed {
		was := old.Entries[p].Active
		from, to := old.Node(was.Node), m.Node(m.Entries[p].Active.Node)
		if m.DatabaseOf(p) != 0 || from == nil || to == nil || from.ID == to.ID || m.Live(was) {
			continue
		}
		move := [2]string{command.Endpoint(from.Addr), command.Endpoint(to.Addr)}
		if strings.Count(move[0]+move[1], ":") != 2 {
			continue
		}
		if slots[move] == nil {
			moves = append(moves, move)
		}
		first, last := m.SlotsOf(p)
		slots[move] = append(slots[move], fmt.Sprintf("%d-%d", first, last))
	}
	if moves == nil {
		return nil
	}
	w := resp.Writer{Proto: 3}
	w.Push(3)
	w.BulkString("SMIGRATED")
	w.Int(int64(m.Index))
	w.Array(len(moves))
	for _, move := range moves {
		w.Strings(move[0], move[1], strings.Join(slots[move], ","))
	}
	return w.Buf
}
