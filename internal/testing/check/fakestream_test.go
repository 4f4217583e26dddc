package check_test

import (
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/testing/check"
)

const (
	fakeHistory = "00000000000000aa"
	noBranch    = "0000000000000000"
)

type fakeStream struct {
	branch   string // of its epoch
	at       string // the branch of its position
	seq      int
	prefixes []string
	token    int
	queued   []any
	reached  []any // the position before the queued events
}

func (s *fakeStream) wants(key string) bool {
	return s.prefixes == nil || slices.ContainsFunc(s.prefixes, func(p string) bool { return strings.HasPrefix(key, p) })
}

func (s *session) streamCommand(id int, args []string) any {
	p := s.partitions[id]
	var log []any
	for _, b := range p.branches {
		log = append(log, []any{b.Branch, b.Seq})
	}
	saved := len(p.log)
	if args[0] == "CHANGES.LOG" && s.bug == "old saved point" {
		saved /= 2
	}
	info := []any{"history", fakeHistory, "epoch", epochOf(p.branch()), "saved", saved, "log", log}
	switch args[0] {
	case "CHANGES.CLOSE":
		s.streams[id] = nil
		return 1
	case "CHANGES.CLAIM":
		if p.token++; s.bug == "position forgotten" {
			p.committed = []any{nil, nil}
		}
		return []any{"token", p.token, "branch", p.committed[0], "seq", p.committed[1], "rewound", p.rewound}
	case "CHANGES.COMMIT":
		if atoi(args[3]) != p.token && s.bug != "no fence" {
			return check.Error{Text: "DEPOSED by a later claim"}
		}
		if p.rewound == 0 || atoi(args[5]) >= p.trimmed {
			p.committed, p.rewound = []any{args[4], atoi(args[5])}, 0
		}
		return "OK"
	case "CHANGES.OPEN":
		stream := &fakeStream{branch: p.branch(), at: noBranch}
		for i, arg := range args {
			switch arg {
			case "PREFIX":
				stream.prefixes = append(stream.prefixes, args[i+1])
			case "OWNER":
				stream.token = atoi(args[i+2])
			}
		}
		if stream.token != 0 && stream.token != p.token {
			return check.Error{Text: "DEPOSED by a later claim"}
		}
		s.streams[id] = stream
		return append(info, s.place(id, stream, args)...)
	}
	return info
}

// place decides where a stream starts, and queues its rollback and snapshot.
func (s *session) place(id int, stream *fakeStream, args []string) []any {
	p, reason := s.partitions[id], ""
	switch args[2] {
	case "NOW":
		stream.at, stream.seq = p.branch(), len(p.log)
	case "SNAPSHOT":
		reason = "requested"
	case "FROM":
		stream.at, stream.seq = args[4], atoi(args[5])
		find := func(id string) int {
			return slices.IndexFunc(p.branches, func(b check.Position) bool { return b.Branch == id })
		}
		i := find(stream.at)
		for k := len(args) - 3; k > 0 && i < 0; k-- { // back through the branches that the consumer knows
			if args[k] == "KNOWN" {
				if i, reason = find(args[k+1]), "diverged"; i < 0 {
					stream.seq = atoi(args[k+2])
				} else {
					stream.at = args[k+1]
				}
			}
		}
		if i < 0 || s.bites("needless rollback", 3) {
			reason, stream.seq = "diverged", 0
		} else if i+1 < len(p.branches) && int(p.branches[i+1].Seq) < stream.seq && s.bug != "no rollback" {
			reason, stream.seq = "diverged", int(p.branches[i+1].Seq)
		}
		stream.seq = min(stream.seq, len(p.log))
	}
	if stream.seq < p.trimmed && reason != "requested" {
		reason = "trimmed"
	}
	snapshot := reason != "" && (reason != "diverged" || slices.Contains(args, "RESYNC"))
	if snapshot && stream.token != 0 && s.bug != "reset forgotten" {
		p.committed, p.rewound = []any{p.branches[0].Branch, 0}, 1
	}
	if snapshot || stream.seq == 0 {
		stream.at, stream.seq = noBranch, 0
	}
	start := []any{"branch", stream.at, "seq", stream.seq}
	stream.reached = []any{stream.at, stream.seq}
	emit := func(kind string, detail any) {
		stream.queued = append(stream.queued, []any{id, kind, stream.at, stream.seq, detail})
	}
	if reason != "" {
		emit("rollback", reason)
	}
	if snapshot {
		keys := p.keys
		if s.bug == "stale snapshot" {
			keys = p.stale
		}
		puts := []any{}
		for key, v := range keys {
			if stream.wants(key) {
				puts = append(puts, []any{0, "put", key, v.kind, v.whole(), v.deadline, 0, 1})
			}
		}
		stream.at, stream.seq = p.branch(), len(p.log)
		if s.bug != "unmarked snapshot" {
			emit("snapshot-begin", nil)
		}
		emit("snapshot", puts)
		emit("snapshot-end", nil)
	}
	return start
}

func (s *session) read(args []string) []any {
	events := []any{}
	most := 20
	if len(args) > 3 {
		most = 1
	}
	for end := time.Now().Add(time.Duration(atoi(args[2])) * time.Millisecond); ; time.Sleep(20 * time.Millisecond) {
		s.locked(func() {
			for id, stream := range s.streams {
				if stream != nil {
					events = append(events, s.next(id, stream, most)...)
				}
			}
		})
		if len(events) > 0 || time.Now().After(end) {
			return events
		}
	}
}

func (s *session) next(id int, stream *fakeStream, most int) []any {
	p, reason := s.partitions[id], ""
	s.expire(p)
	switch {
	case stream.branch != p.branch() && s.bug == "silent stream":
		return nil
	case stream.branch != p.branch() && s.bug != "no epoch check":
		reason = "epoch-changed"
	case stream.token != 0 && stream.token != p.token:
		reason = "deposed"
	case stream.seq < p.trimmed:
		reason = "trimmed"
	}
	if reason != "" {
		s.streams[id] = nil
		if s.bug == "end without reason" {
			reason = ""
		}
		if len(stream.queued) > 0 {
			stream.at, stream.seq = stream.reached[0].(string), stream.reached[1].(int)
		}
		events := []any{[]any{id, "end", stream.at, stream.seq, reason}}
		if s.bug == "event after end" {
			events = append(events, []any{id, "changes", stream.at, stream.seq, []any{}})
		}
		return events
	}
	if n := min(len(stream.queued), most); n > 0 {
		events := stream.queued[:n]
		stream.queued = stream.queued[n:]
		return events
	}
	if stream.seq >= len(p.log) {
		return nil
	}
	return []any{s.changes(id, stream, most)}
}

func (s *session) changes(id int, stream *fakeStream, most int) []any {
	p, changes := s.partitions[id], []any{}
	stream.at = p.log[stream.seq].branch
	for stream.seq < len(p.log) && p.log[stream.seq].branch == stream.at {
		c := p.log[stream.seq]
		stream.seq++
		if c.op == "put" && c.kind == "string" && s.bites("altered change", 30) {
			c.value = "altered"
		}
		dropped := s.bites("skipped change", 50) || stream.prefixes != nil && s.bites("filter drops changes", 3)
		if stream.wants(c.key) && !dropped {
			changes = append(changes, []any{stream.seq, c.op, c.key, c.kind, c.value, c.deadline, c.time, 0})
		}
		if c.last && len(changes) > 0 {
			changes[len(changes)-1].([]any)[7] = 1
		}
		if s.bites("repeated change", 50) && len(changes) > 0 {
			changes = append(changes, changes[len(changes)-1])
		}
		if len(changes) >= most && (c.last || s.bug == "split transaction") {
			break
		}
	}
	return []any{id, "changes", stream.at, stream.seq, changes}
}
