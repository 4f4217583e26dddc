package changestest

import (
	"slices"
	"strings"
	"time"

	"example.com/baton/changes"
)

// batchChanges bounds what one READ takes from one stream.
const batchChanges = 100

type stream struct {
	index    int
	p        *partition
	epoch    int
	seq      uint64
	first    [][]any // the rollback and snapshot, given one a READ
	prefixes []string
	name     string
	token    uint64
}

func (s *session) open(p *partition, args []string) any {
	st := &stream{index: int(number(args[0])), p: p, epoch: p.epoch}
	var from changes.Fork
	var known []changes.Fork
	var reason changes.Reason
	resync := false
	for args = args[1:]; len(args) > 0; args = args[1:] {
		switch args[0] {
		case "NOW":
			from = changes.Fork{Branch: p.branchOf(p.saved()), Seq: p.saved()}
		case "SNAPSHOT":
			reason = changes.Requested
		case "FROM":
			if id(args[1]) != s.history {
				return refusal("WRONGHISTORY the position is from another history")
			}
			from, args = changes.Fork{Branch: id(args[2]), Seq: number(args[3])}, args[3:]
		case "KNOWN":
			known, args = append(known, changes.Fork{Branch: id(args[1]), Seq: number(args[2])}), args[2:]
		case "RESYNC":
			resync = true
		case "PREFIX":
			st.prefixes, args = append(st.prefixes, args[1]), args[1:]
		case "OWNER":
			if st.name, st.token, args = args[1], number(args[2]), args[2:]; !p.owns(st.name, st.token) {
				return deposed
			}
		}
	}
	switch st.seq = p.agreed(from, known); {
	case reason != "":
	case st.seq < p.trimmed:
		reason = changes.Trimmed
	case st.seq < from.Seq:
		reason = changes.Diverged
	}
	start := st.rollBack(reason, resync)
	if len(s.streams) == 0 {
		s.streaming++
	}
	s.streams[st.index] = st

	var log []any
	for _, f := range p.log[max(0, len(p.log)-256):] { // as a node does
		log = append(log, []any{f.Branch, f.Seq})
	}
	return []any{"history", s.history, "epoch", p.epoch, "branch", p.branchOf(start), "seq", start, "saved", p.saved(), "log", log, "loss", p.loss}
}

// rollBack prepares the events that come first, and returns where delivery starts.
func (st *stream) rollBack(reason changes.Reason, resync bool) uint64 {
	if reason == "" {
		return st.seq
	}
	if reason == changes.Diverged && !resync {
		st.first = [][]any{st.event(changes.KindRollback, reason)}
		return st.seq
	}
	st.seq = 0
	st.first = [][]any{st.event(changes.KindRollback, reason)}
	st.seq = st.p.saved()
	st.first = append(st.first, st.event(changes.KindSnapshotBegin, nil))
	for part := range slices.Chunk(st.p.snapshot(), batchChanges) {
		st.first = append(st.first, st.event(changes.KindSnapshot, st.filter(part)))
	}
	st.first = append(st.first, st.event(changes.KindSnapshotEnd, nil))
	return 0
}

func (s *session) read(args []string) (events []any) {
	var block time.Duration
	if i := slices.Index(args, "BLOCK"); i >= 0 {
		block = time.Duration(number(args[i+1])) * time.Millisecond
	}
	deadline := time.Now().Add(block)
	defer time.AfterFunc(block, func() { s.update(func() {}) }).Stop()
	s.await(func() bool {
		for index, st := range s.streams {
			if s.nodes[s.node].oldMap != nil && st.epoch != st.p.epoch {
				continue // the node has not heard
			}
			event, ended := st.next()
			if event != nil {
				events = append(events, event)
			}
			if ended {
				delete(s.streams, index)
			}
		}
		return len(events) > 0 || len(s.backlog) > 0 || !time.Now().Before(deadline)
	})
	return events
}

func (st *stream) next() (event []any, ended bool) {
	p := st.p
	switch {
	case st.epoch != p.epoch:
		return st.event(changes.KindEnd, changes.EpochChanged), true
	case st.name != "" && !p.owns(st.name, st.token):
		return st.event(changes.KindEnd, changes.Deposed), true
	case len(st.first) > 0:
		event, st.first = st.first[0], st.first[1:]
		return event, false
	case st.seq < p.trimmed:
		return st.event(changes.KindEnd, changes.Trimmed), true
	case st.seq == p.saved():
		return nil, false
	}
	from, branch := st.seq, p.branchOf(st.seq+1)
	for st.seq++; st.seq < p.saved() && p.branchOf(st.seq+1) == branch; st.seq++ {
		if st.seq-from >= batchChanges && p.changes[st.seq-1].Last {
			break
		}
	}
	return st.event(changes.KindChanges, st.filter(p.changes[from:st.seq])), false
}

func (st *stream) event(kind changes.Kind, detail any) []any {
	return []any{st.index, kind, st.p.branchOf(st.seq), st.seq, detail}
}

func (st *stream) filter(all []changes.Change) (passed []any) {
	for _, c := range all {
		matches := func(prefix string) bool { return strings.HasPrefix(string(c.Key), prefix) }
		if st.prefixes == nil || c.Op == changes.OpClear || slices.ContainsFunc(st.prefixes, matches) {
			passed = append(passed, Pack(c))
		}
	}
	return passed
}
