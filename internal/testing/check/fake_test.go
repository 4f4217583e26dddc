package check_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/baton/internal/testing/check"
)

const fakePartitions = 2

var fakeNodes = []string{"a:1", "b:1", "c:1"}

// fake is a reference cluster with one switchable bug. Its nodes are only names
// for one copy of the data, but they fail over, freeze, refuse, trim and lose
// replies as real ones do.
type fake struct {
	bug string

	mu         sync.Mutex
	random     *rand.Rand
	rough      bool // requests may be refused, or left in doubt
	frozen     string
	partitions [fakePartitions]*fakePartition
}

type fakePartition struct {
	active    string
	branches  []check.Position // its length is the epoch
	keys      map[string]value
	stale     map[string]value // as the previous active left them
	versions  map[string]int
	log       []change
	trimmed   int
	token     int
	committed []any
	rewound   int // 1 from a named consumer's snapshot until a commit after it
}

func newFake(bug string, seed uint64) *fake {
	f := &fake{bug: bug, random: rand.New(rand.NewPCG(seed, 1)), rough: true}
	for i := range f.partitions {
		f.partitions[i] = &fakePartition{keys: map[string]value{}, versions: map[string]int{}, committed: []any{nil, nil}}
		f.failOver(f.partitions[i], 0)
	}
	return f
}

func (f *fake) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// bites reports whether this bug is on, and strikes this time.
func (f *fake) bites(bug string, oneIn int) bool { return f.bug == bug && f.random.IntN(oneIn) == 0 }

func (f *fake) roughly(oneIn int) bool { return f.rough && f.random.IntN(oneIn) == 0 }

// failOver opens an epoch on the next node, without at least the last lost changes.
func (f *fake) failOver(p *fakePartition, lost int) {
	for ; len(p.log) > p.trimmed && (lost > 0 || !p.log[len(p.log)-1].last); lost-- {
		c := p.log[len(p.log)-1]
		p.store(c.key, c.before)
		p.log = p.log[:len(p.log)-1]
	}
	epoch := 1
	if n := len(p.branches); n > 0 {
		epoch = epochOf(p.branches[n-1].Branch) + 1
	}
	p.branches = slices.DeleteFunc(p.branches, func(b check.Position) bool { return int(b.Seq) > len(p.log) })
	p.branches = append(p.branches, check.Position{Branch: fmt.Sprintf("%08x%08x", epoch, f.random.Uint32()), Seq: int64(len(p.log))})
	p.active, p.stale = fakeNodes[epoch%len(fakeNodes)], maps.Clone(p.keys)
}

func epochOf(branch string) (epoch int) {
	_, _ = fmt.Sscanf(branch[:8], "%x", &epoch)
	return epoch
}

func (p *fakePartition) branch() string { return p.branches[len(p.branches)-1].Branch }

// session is one connection.
type session struct {
	*fake
	node    string
	queue   chan []string
	multi   [][]string
	watched map[string]int
	streams [fakePartitions]*fakeStream
}

type hangUp struct{}

func (f *fake) serve(node string, conn net.Conn) {
	s := &session{fake: f, node: node, queue: make(chan []string, 1000)}
	replies := make(chan any, 1000)
	defer close(replies)
	go readCommands(conn, s.queue)
	go func() {
		defer conn.Close()
		for reply := range replies {
			if reply == (hangUp{}) {
				return
			}
			_, _ = conn.Write(encode(nil, reply))
		}
	}()
	for args := range s.queue {
		if f.bug == "reordered pipeline" && len(s.queue) > 0 && args[0] != "MULTI" && s.multi == nil {
			second := s.answer(<-s.queue)
			if s.multi == nil {
				replies <- s.answer(args)
				replies <- second
				continue
			}
			s.multi = nil
			replies <- s.answer(args)
			args = []string{"MULTI"}
		}
		replies <- s.answer(args)
	}
}

// delay passes the time of a network hop, and of a freeze.
func (s *session) delay() {
	for waiting := true; waiting; {
		var hop time.Duration
		s.locked(func() { hop, waiting = time.Duration(s.random.IntN(2000))*time.Microsecond, s.frozen == s.node })
		if time.Sleep(hop); waiting {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (s *session) answer(args []string) (reply any) {
	s.delay()
	defer s.delay()
	if args[0] == "CHANGES.READ" {
		return s.read(args)
	}
	if args[0] == "CHANGES.CLOSE" && s.bug == "slow stream request" {
		time.Sleep(5500 * time.Millisecond)
	}
	s.locked(func() { reply = s.dispatch(args) })
	return reply
}

func (s *session) dispatch(args []string) any {
	switch {
	case args[0] == "CLUSTER":
		var ranges []any
		for i, p := range s.partitions {
			const width = check.Slots / fakePartitions
			ranges = append(ranges, []any{i * width, (i+1)*width - 1, []any{p.active[:1], 1}})
		}
		return ranges
	case args[0] == "CHANGES.INFO":
		return []any{"history", fakeHistory, "partitions", fakePartitions}
	case strings.HasPrefix(args[0], "CHANGES."):
		id := atoi(args[1])
		return s.onActive(s.partitions[id], func() any { return s.streamCommand(id, args) })
	case args[0] == "MULTI":
		s.multi = [][]string{}
		return "OK"
	case args[0] == "EXEC":
		commands, watched := s.multi, s.watched
		s.multi, s.watched = nil, nil
		p := s.partitionOf(commands[0])
		return s.onActive(p, func() any {
			for key, version := range watched {
				if p.versions[key] != version && s.bug != "ignored watch" {
					return nil
				}
			}
			return s.execute(p, commands)
		})
	case s.multi != nil:
		s.multi = append(s.multi, args)
		return "QUEUED"
	}
	p := s.partitionOf(args)
	switch {
	case args[0] == "WATCH":
		s.watched = map[string]int{args[1]: p.versions[args[1]]}
		return s.onActive(p, func() any { return "OK" })
	case args[0] == "GET" && p.active != s.node && s.bug == "stale read":
		return p.stale[args[1]].text()
	case args[0] == "INCR" && s.bites("refused increment applied", 3), args[0] == "SET" && s.bites("refused write applied", 3):
		s.execute(p, [][]string{args})
		return check.Error{Text: "TRYAGAIN later"}
	case args[0] == "SET" && len(args) == 3 && s.bites("lost write", 2):
		return "OK"
	case s.bites("strange error", 20):
		return check.Error{Text: "ERR oops"}
	}
	return s.onActive(p, func() any { return s.execute(p, [][]string{args})[0] })
}

func (f *fake) partitionOf(args []string) *fakePartition {
	key := args[1]
	if args[0] == "EVAL" {
		key = args[3]
	}
	return f.partitions[check.PartitionOf(check.Tag(key), fakePartitions)]
}

func (s *session) onActive(p *fakePartition, run func() any) any {
	switch {
	case p.active != s.node && s.bug != "two actives":
		return check.Error{Text: "MOVED 0 " + p.active}
	case s.roughly(40), !s.rough && s.bug == "never heals":
		return check.Error{Text: "CLUSTERDOWN for now"}
	case !s.roughly(25):
		return run()
	}
	if s.random.IntN(2) == 0 {
		run()
	}
	if s.random.IntN(2) == 0 || s.streams != [fakePartitions]*fakeStream{} {
		return hangUp{}
	}
	return check.Error{Text: "UNKNOWN outcome"}
}
