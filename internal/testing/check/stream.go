package check

import (
	"slices"
	"strings"
)

// connections holds each connection's open stream of one partition.
type connections map[connID]*stream

// stream is one CHANGES.OPEN and what followed it.
type stream struct {
	view
	partition *partition
	request   openRequest
	phase     phase
	seq       int64   // the last position delivered
	last      *call   // the call that delivered it
	split     bool    // the last change delivered did not end its transaction
	alive     []*call // reads that would have carried its end, and did not
	snapshot  *snapshot
}

type phase uint8

const (
	fresh       phase = iota // nothing has been delivered
	rollbackDue              // the reply to OPEN implies one
	rolledBack               // a rollback is all that has been delivered
	snapshotDue
	inSnapshot
	flowing
)

type openRequest struct {
	accepted     []string // ops
	from         string
	at           Position
	known        []Position
	resync       bool
	prefixes     []string
	owner, token string
}

// view is what a partition's active said of it, in reply to OPEN or LOG.
type view struct {
	*call
	Info
}

// delivery is a `changes` event, which covers the sequences above after.
type delivery struct {
	*call
	StreamEvent
	stream *stream
	after  int64
}

type snapshot struct {
	*call // that ended it
	Position
	stream *stream
	groups map[string]keyspace
}

func parseOpen(args []string) (r openRequest) {
	args = slices.Concat(args, make([]string, 3)) // so that a request cut short reads as blanks
	r.from = args[2]
	for i := 2; i < len(args)-3; i++ {
		switch args[i] {
		case "FROM":
			r.at, i = Position{args[i+2], number(args[i+3])}, i+3
		case "KNOWN":
			r.known, i = append(r.known, Position{args[i+1], number(args[i+2])}), i+2
		case "RESYNC":
			r.resync = true
		case "PREFIX":
			r.prefixes, i = append(r.prefixes, args[i+1]), i+1
		case "ACCEPT":
			r.accepted, i = append(r.accepted, args[i+1]), i+1
		case "OWNER":
			r.owner, r.token, i = args[i+1], args[i+2], i+2
		}
	}
	return r
}

func (r openRequest) filtered() bool { return len(r.prefixes) > 0 }

func (r openRequest) wants(key string) bool {
	return !r.filtered() || slices.ContainsFunc(r.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (k *checker) followCall(open connections, p *partition, c *call) {
	switch args := c.args(); {
	case args[0] == "CHANGES.READ":
		k.followRead(open, c)
	case args[0] == "CHANGES.OPEN":
		k.followOpen(open, p, c)
	case args[0] == "CHANGES.CLOSE":
		if c.Fate == answered {
			delete(open, c.conn)
		}
	case args[0] == "CHANGES.LOG":
		k.addView(p, c, LogFields)
	case args[0] == "CHANGES.CLAIM" && len(args) == 3, args[0] == "CHANGES.COMMIT" && len(args) == 6:
		p.named[args[2]] = append(p.named[args[2]], c)
	default:
		k.violate(RuleRecord, "the checker does not know this call").by(c)
	}
}

func (k *checker) addView(p *partition, c *call, fields []string) (view, bool) {
	if c.Fate != answered {
		return view{}, false
	}
	info, ok := k.parseInfo(c, fields)
	if ok {
		p.views = append(p.views, view{c, info})
	}
	return view{c, info}, ok
}

func (k *checker) followOpen(open connections, p *partition, c *call) {
	r := parseOpen(c.args())
	if r.owner != "" {
		p.named[r.owner] = append(p.named[r.owner], c)
	}
	if Code(c.Reply) != "DEPOSED" {
		p.streamWaits.began(c.Sent)
	}
	v, ok := k.addView(p, c, OpenFields)
	if !ok {
		return
	}
	k.report.Streams++
	p.streamWaits.served(c.Got)
	s := &stream{view: v, partition: p, request: r, seq: v.Seq, last: c}
	open[c.conn], p.streams = s, append(p.streams, s)
	switch {
	case r.from == "SNAPSHOT":
		s.phase = snapshotDue
	case r.from == "NOW" && v.Seq != v.Saved, r.from != "NOW" && v.Seq > r.at.Seq:
		k.violate(RuleSequence, "the stream starts at %d, which is not where it was asked to", v.Seq).by(c)
	case v.Seq > v.Saved:
		k.violate(RuleSaved, "the stream starts at %d, past the last saved change", v.Seq).by(c)
	case v.Seq < r.at.Seq:
		s.phase = rollbackDue
	case r.at.Seq > 0 && !s.keeps(r.at.Seq):
		k.violate(RuleBranch, "the stream continues from an abandoned branch, without a rollback").by(c)
	}
}

func (k *checker) followRead(open connections, c *call) {
	if c.Fate != answered {
		if s := open[c.conn]; s != nil {
			s.partition.streamWaits.began(c.Sent)
		}
		return
	}
	events, _ := ParseRead(c.Reply) // which sortRead has done before
	for _, e := range events {
		s := open[c.conn]
		if s == nil {
			k.violate(RuleEnd, "partition %d has no open stream, yet delivered %s at %d", e.Partition, e.Kind, e.Seq).by(c)
			continue
		}
		if e.Kind == "part" {
			if !s.request.accepts(e.Kind) {
				k.violate(RuleParts, "partition %d: a consumer got a part that it does not accept", e.Partition).by(s.call, c)
			}
			continue
		}
		if k.Skew != nil {
			e.shiftTimes(k.Skew(e.Partition, e.Branch))
		}
		k.followEvent(s, c, e)
		if s.last = c; e.Kind == "end" {
			delete(open, c.conn)
		}
	}
	if s := open[c.conn]; s != nil {
		k.checkWhole(s, c)
		s.alive = append(s.alive, c)
	}
}

func (k *checker) checkWhole(s *stream, c *call) {
	if s.split {
		k.violate(RuleTransaction, "partition %d: a transaction stops short at %d", s.partition.id, s.seq).by(c)
	}
	s.split = false
}

var endReasons = []string{"epoch-changed", "lost-lease", "trimmed", "deposed", "stalled", "read-failed", "unsupported"}

func (k *checker) followEvent(s *stream, c *call, e StreamEvent) {
	p := s.partition
	fail := func(rule Rule, what string) {
		k.violate(rule, "partition %d, %s at %d after %d: %s", p.id, e.Kind, e.Seq, s.seq, what).by(s.call, s.last, c)
	}
	if s.phase == rollbackDue && e.Kind != "rollback" && e.Kind != "end" {
		fail(RuleSequence, "the stream went back without a rollback")
	}
	if e.Branch > s.Log[len(s.Log)-1].Branch && e.Kind != "end" {
		fail(RuleBranch, "its branch is newer than the stream's epoch")
	}
	switch e.Kind {
	case "end":
		k.report.Ends++
		k.checkWhole(s, c)
		if !slices.Contains(endReasons, e.Reason) || e.Reason == "deposed" && s.request.owner == "" || e.Reason == "unsupported" && s.request.accepts("overwrite") {
			fail(RuleEnd, "it gives no valid reason")
		}
		if (s.phase == fresh || s.phase == flowing) && e.Seq != s.seq {
			fail(RuleEnd, "it is not at the last position delivered")
		}
		if e.Reason == "trimmed" {
			k.checkTrimmed(s, c, s.seq-1) // it may lack only records that hold no change
		}
		if e.Reason != "deposed" && !c.Idle {
			p.streamWaits.began(c.Got)
		}
	case "rollback":
		if e.Reason == "trimmed" {
			k.checkTrimmed(s, c, s.request.at.Seq)
		}
		k.followRollback(s, e, fail)
	case "changes":
		if s.phase == snapshotDue || s.phase == inSnapshot {
			fail(RuleSnapshot, "a snapshot had to end first")
		}
		if !inSequence(s, e) {
			fail(RuleSequence, "there is a gap, a duplicate or a change out of order")
		}
		if slices.ContainsFunc(e.Changes, func(c Change) bool { return !s.request.accepts(c.Op) && c.Op != opOthers }) {
			fail(RuleReply, "it has an op that the consumer did not ask for")
		}
		if n := len(e.Changes); n > 0 {
			s.split = !e.Changes[n-1].Last
		}
		p.streamWaits.served(c.Got)
		p.deliveries = append(p.deliveries, delivery{c, e, s, s.seq})
		s.seq, s.phase = e.Seq, flowing
	default:
		k.followSnapshot(s, c, e, fail)
	}
}

func inSequence(s *stream, e StreamEvent) bool {
	seq, count := s.seq, int64(0)
	for _, change := range e.Changes {
		if change.Seq <= seq {
			return false
		}
		seq, count = change.end(), count+change.span()
	}
	return seq <= e.Seq && (s.request.filtered() || count == e.Seq-s.seq)
}
