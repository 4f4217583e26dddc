package session

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

func (s *session) changesBind(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p, name := w.number(), w.name()
	var prefixes [][]byte
	resync := false
	for w.more() {
		switch word := w.next(); {
		case command.Is(word, "resync"):
			resync = true
		case command.Is(word, "prefix"):
			prefixes = w.prefix(prefixes)
		default:
			w.fail(command.ErrTextSyntax)
		}
	}
	filter := record.NewFilter(prefixes, resync)
	return s.gated(p, w, func(c *partition.Copy) (partition.Gate, partition.Verdict, error) {
		return c.BindConsumer(name, filter, &s.request)
	}, s.out.OK)
}

func (s *session) changesClaim(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p, name := w.number(), w.name()
	var claim partition.Claim
	return s.gated(p, w, func(c *partition.Copy) (g partition.Gate, v partition.Verdict, err error) {
		claim, g, v, err = c.ClaimConsumer(name, &s.request)
		return g, v, err
	}, func() {
		s.out.Map(5)
		s.number("token", claim.Owner)
		if claim.Branch != 0 {
			s.text("branch", claim.Branch.String())
			s.number("seq", uint64(claim.Seq))
		} else {
			for _, field := range []string{"branch", "seq"} {
				s.out.BulkString(field)
				s.out.Null()
			}
		}
		s.out.BulkString("rewound")
		s.out.Flag(claim.Rewound)
		s.number("keep", uint64(claim.Keep))
	})
}

func (s *session) changesCommit(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p := w.number()
	to := record.Consumer{Name: w.name(), Owner: w.number(), Branch: w.id(), Seq: record.Seq(w.number())}
	initial := w.more()
	if initial && !command.Is(w.next(), "initial") {
		w.fail(command.ErrTextSyntax)
	}
	return s.gated(p, w, func(c *partition.Copy) (partition.Gate, partition.Verdict, error) {
		return c.CommitConsumer(to, initial, &s.request)
	}, s.out.OK)
}

func (s *session) changesForget(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p, name := w.number(), w.name()
	return s.gated(p, w, func(c *partition.Copy) (partition.Gate, partition.Verdict, error) {
		return c.ForgetConsumer(name, &s.request)
	}, s.out.OK)
}

func (s *session) changesMembers(args [][]byte) bool {
	w := &words{rest: args[1:]}
	m, ms := member{w.name(), w.name()}, w.number()
	if ms > uint64(maxBlock.Milliseconds()) {
		w.fail("ERR a member is counted for at most 60000 ms")
	}
	var d partition.Description
	return s.gated(0, w, s.describing(&d), func() {
		switch live, ok := s.members.beat(m, d.Tenure, time.Duration(ms)*time.Millisecond, s.request.Now); {
		case !ok:
			s.out.Error("ERR the cluster has too many processes of named consumers")
		case live == nil:
			s.out.Null()
		default:
			s.out.Array(len(live))
			for _, id := range live {
				s.out.BulkString(id)
			}
		}
	})
}

const maxMembers = 16384

type member struct{ name, id string }

// members lists the named consumers' live processes. It only guides how they share the
// partitions, so it is kept in memory, and a new active of partition 0 learns it again.
type members struct {
	mu     rank.Mutex[rank.Leaf]
	tenure uint32
	since  host.Instant
	until  map[member]host.Instant
}

// beat returns the name's live processes, or nil while some may not have been heard from yet.
func (ms *members) beat(m member, tenure uint32, alive time.Duration, now host.Instant) (live []string, ok bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.until == nil || ms.tenure != tenure {
		ms.tenure, ms.since, ms.until = tenure, now, map[member]host.Instant{}
	}
	if _, known := ms.until[m]; known || len(ms.until) < maxMembers {
		ms.until[m], ok = now.Add(alive), true
	}
	maps.DeleteFunc(ms.until, func(_ member, until host.Instant) bool { return until <= now })
	if now.Sub(ms.since) < time.Second {
		return nil, ok
	}
	live = []string{}
	for other := range ms.until {
		if other.name == m.name {
			live = append(live, other.id)
		}
	}
	slices.Sort(live)
	return live, ok
}
