package session

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

func (s *session) changesBind(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p, name := w.number(), s.consumerName(w)
	var prefixes [][]byte
	var resync bool
	var start partition.FirstStart
	for w.more() {
		switch word := w.next(); {
		case command.Is(word, "resync"):
			resync = true
		case command.Is(word, "now"):
			start = partition.StartByGuess
		case command.Is(word, "ask") && start == partition.StartByGuess:
			start = partition.StartIfSure
		case command.Is(word, "new") && start == partition.StartByGuess:
			start = partition.StartAsNew
		case command.Is(word, "used") && start == partition.StartByGuess:
			start = partition.StartAsUsed
		case command.Is(word, "prefix"):
			prefixes = w.prefix(prefixes)
		default:
			w.fail(command.ErrTextSyntax)
		}
	}
	s.checkFilter(w, prefixes)
	filter := record.NewFilter(prefixes, resync)
	var past partition.Past
	return s.gated(p, w, func(c *partition.Copy) (g partition.Gate, v partition.Verdict, err error) {
		past, g, v, err = c.BindConsumer(name, filter, start, &s.request)
		return g, v, err
	}, func() {
		if start == partition.StartIfSure {
			s.out.BulkString(string(past))
		} else {
			s.out.OK()
		}
	})
}

func (s *session) changesClaim(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p, name := w.number(), s.consumerName(w)
	var claim partition.Claim
	return s.gated(p, w, func(c *partition.Copy) (g partition.Gate, v partition.Verdict, err error) {
		claim, g, v, err = c.ClaimConsumer(name, &s.request)
		return g, v, err
	}, func() {
		if claim.Skipped {
			s.out.Map(6)
			defer s.number("skipped", 1) // last, so that the other fields keep their places
		} else {
			s.out.Map(5)
		}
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
		s.number("keep", 0)
	})
}

func (s *session) changesCommit(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p := w.number()
	to := record.Consumer{Name: s.consumerName(w), Owner: w.number(), Branch: w.id(), Seq: record.Seq(w.number())}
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
	p, name := w.number(), s.consumerName(w)
	return s.gated(p, w, func(c *partition.Copy) (partition.Gate, partition.Verdict, error) {
		return c.ForgetConsumer(name, &s.request)
	}, s.out.OK)
}

func (s *session) changesMembers(args [][]byte) bool {
	w := &words{rest: args[1:]}
	m, ms := member{s.consumerName(w), w.name()}, w.number()
	var connection, p uint64
	for w.more() {
		switch word := w.next(); {
		case command.Is(word, "connected"):
			connection, s.isMember = s.client.ID, true
		case command.Is(word, "partition"):
			p = w.number()
		default:
			w.fail(command.ErrTextSyntax)
		}
	}
	if ms > uint64(maxBlock.Milliseconds()) {
		w.fail("ERR a member is counted for at most 60000 ms")
	}
	if now := s.Map(); p != 0 && now != nil && p != membersPartition(now) {
		w.fail("TRYAGAIN another partition lists the members: CHANGES.INFO says which")
	}
	var d partition.Description
	return s.gated(p, w, s.describing(&d), func() {
		switch live, ok := s.members.beat(m, connection, term{p, d.Tenure}, time.Duration(ms)*time.Millisecond, s.request.Now); {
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

// membersPartition returns the partition whose active lists the members: the first that has enough live copies to serve.
// The map decides, and not each process by what it can reach, or two that disagreed would keep deposing each other.
func membersPartition(m *partmap.Map) uint64 {
	for p, e := range m.Entries[:m.Partitions] {
		live := 0
		for _, member := range e.Set {
			if m.Live(member) {
				live++
			}
		}
		if live >= m.MinCopies && m.Live(e.Active) {
			return uint64(p)
		}
	}
	return 0
}

// term is one spell of a node as the active of a partition.
type term struct {
	partition uint64
	tenure    uint32
}

const maxMembers = 16384

type member struct{ name, id string }

// members lists the named consumers' live processes. It only guides how they share the
// partitions, so it is kept in memory, and the next node to keep it learns it again.
type members struct {
	mu    rank.Mutex[rank.Leaf]
	term  term
	since host.Instant
	lives map[member]life
}

// life is how long a member counts: until a time, or until a connection closes if that is sooner.
type life struct {
	until      host.Instant
	connection uint64 // the client's id, or 0 for none
}

// hungUp removes the members that were tied to a connection, so that nobody waits for a process that has died.
func (ms *members) hungUp(connection uint64) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	maps.DeleteFunc(ms.lives, func(_ member, l life) bool { return l.connection == connection })
}

// beat notes that a member is alive, and returns its name's live processes. It returns nil in this node's first second
// as the active, when some may not have been heard from yet.
func (ms *members) beat(m member, connection uint64, t term, alive time.Duration, now host.Instant) (live []string, ok bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	maps.DeleteFunc(ms.lives, func(_ member, l life) bool { return l.until <= now })
	if ms.lives == nil || ms.term != t || t.partition != 0 && len(ms.lives) == 0 { // a stand-in keeps the list on and off
		ms.term, ms.since, ms.lives = t, now, map[member]life{}
	}
	if _, known := ms.lives[m]; known || len(ms.lives) < maxMembers {
		ms.lives[m], ok = life{now.Add(alive), connection}, true
	}
	if alive == 0 {
		delete(ms.lives, m)
	}
	if now.Sub(ms.since) < time.Second {
		return nil, ok
	}
	live = []string{}
	for other := range ms.lives {
		if other.name == m.name {
			live = append(live, other.id)
		}
	}
	slices.Sort(live)
	return live, ok
}
