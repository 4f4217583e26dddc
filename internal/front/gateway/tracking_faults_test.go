package gateway_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
)

var cacheSeeds = flag.Int("cache-seeds", 6, "how many runs to make of the tests of caches under faults")

// There are about as many writes in a burst as keys, since a later write would make up for a lost invalidation.
const cachedKeys, burstSteps = 150, 300

var cacheModes = []string{"", "NOLOOP", "OPTIN", "OPTOUT", "BCAST PREFIX k", "BCAST NOLOOP"}

// cacher keeps each reply to a tracked read until a later push cancels it, as rueidis does.
type cacher struct {
	*conn
	mode, id string
	awaited  []awaited
	cache    map[string]string
	written  string // the key that its last reply has changed, if it may hear of that
	repeated bool   // its replies may be a crashed gateway's, among which no push can be put
}

// awaited is what a reply is for.
type awaited struct {
	reads  []string
	writes string
}

func (c *cacher) connect(w *world) *cacher {
	c.conn, c.awaited, c.cache, c.written = w.dial().tracks(c.mode), nil, map[string]string{}, ""
	c.id = c.send("CLIENT ID").nextReply().Text
	return c
}

func (c *cacher) ask(command string, a awaited) {
	c.send(command)
	c.awaited = append(c.awaited, a)
}

func (c *cacher) act(r *rand.Rand, key, other, value string) {
	switch r.IntN(8) {
	case 0:
		c.ask("SET "+key+" "+value, awaited{writes: key})
	case 1:
		c.readBoth(key, other)
	case 2:
		c.optIn()
		c.ask("MULTI", awaited{})
		c.ask("GET "+key, awaited{})
		c.ask("EXEC", awaited{reads: []string{key}})
	default:
		c.read(key)
	}
}

func (c *cacher) optIn() {
	if c.mode == "OPTIN" {
		c.ask("CLIENT CACHING YES", awaited{})
	}
}

func (c *cacher) read(key string) {
	c.optIn()
	c.ask("GET "+key, awaited{reads: []string{key}})
}

func (c *cacher) readBoth(key, other string) {
	c.optIn()
	c.ask("MGET "+key+" "+other, awaited{reads: []string{key, other}})
}

// take acts on the next reply or push.
func (c *cacher) take(reply commandtest.Reply) {
	if reply.Kind == '>' {
		if reply.Parts[1].Kind == '_' {
			clear(c.cache)
			c.repeated = false
		}
		for _, key := range reply.Parts[1].Parts {
			delete(c.cache, key.Text)
		}
		return
	}
	if old, kept := c.cache[c.written]; kept && !c.repeated {
		c.w.t.Fatalf("a client with %q still caches %s as %s, a reply after its own write", c.mode, c.written, old)
	}
	a := c.awaited[0]
	c.awaited, c.written = c.awaited[1:], ""
	if c.mode == "NOLOOP" || c.mode == "BCAST NOLOOP" {
		delete(c.cache, a.writes)
	} else if reply.Kind != '-' {
		c.written = a.writes
	}
	for i, key := range a.reads {
		switch reply.Kind {
		case '*':
			c.cache[key] = reply.Parts[i].String()
		case '$', '_':
			c.cache[key] = reply.String()
		}
	}
}

// catchUp takes all that it has been sent.
func (c *cacher) catchUp() {
	for c.ask("PING", awaited{}); len(c.awaited) > 0; {
		c.take(c.next())
	}
}

// caches is some cachers at a world's gateway, and a writer at another.
type caches struct {
	*world
	rand     *rand.Rand
	cachers  []*cacher
	writer   *conn
	written  int // commands that the writer awaits
	serial   int
	compared int
}

func newCaches(w *world, seed int, modes ...string) *caches {
	s := &caches{world: w, rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	for _, mode := range modes {
		s.cachers = append(s.cachers, (&cacher{mode: mode}).connect(w))
	}
	w.config.Keeper, w.config.KeepsAll = nil, false
	s.writer = w.dialFrom(w.clients, w.otherGateway())
	return s
}

// race has all of them send commands, and read nothing.
func (s *caches) race(steps int) {
	r := s.rand
	key := fmt.Sprint("k", r.IntN(cachedKeys))
	for range steps {
		if s.serial++; r.IntN(3) == 0 { // so most steps meet the last one's
			key = fmt.Sprint("k", r.IntN(cachedKeys))
		}
		other, value := fmt.Sprint("k", r.IntN(cachedKeys)), fmt.Sprint(s.serial)
		if r.IntN(4) > 0 {
			s.cachers[r.IntN(len(s.cachers))].act(r, key, other, value)
		} else {
			s.write([]string{"SET " + key + " " + value, "SET " + key + " " + value + " PX 30", "DEL " + key, "MSET " + key + " " + value + " " + other + " " + value}[r.IntN(4)])
		}
		s.pass(time.Duration(r.IntN(1000)) * time.Microsecond)
	}
}

func (s *caches) write(command string) {
	s.writer.send(command)
	s.written++
}

// readAcross has pairs of keys read at once, and then written.
func (s *caches) readAcross() {
	keys := s.rand.Perm(cachedKeys)[:2*len(s.cachers)]
	for i, c := range s.cachers {
		c.readBoth(fmt.Sprint("k", keys[2*i]), fmt.Sprint("k", keys[2*i+1]))
	}
	s.pass(20 * ms)
	for _, k := range keys {
		s.write(fmt.Sprint("SET k", k, " ", s.serial))
	}
}

// compare checks every cache against the keys, once those have been left alone for so long.
func (s *caches) compare(when string, quiet time.Duration) {
	for ; s.written > 0; s.written-- {
		s.writer.next()
	}
	s.pass(quiet)
	for _, c := range s.cachers {
		c.catchUp()
	}
	for i := range cachedKeys {
		key := fmt.Sprint("k", i)
		now := s.writer.send("GET " + key).next().String()
		for _, c := range s.cachers {
			if cached, has := c.cache[key]; has && cached != now {
				s.t.Fatalf("%s, a client with %q has a stale value: %s is %s, not %s", when, c.mode, key, now, cached)
			} else if has {
				s.compared++
			}
		}
	}
}

// handOver moves the cachers in the middle of their pipelines. The gateway takes them back, as a successor would.
func (s *caches) handOver() {
	successor := new(taker)
	s.pass(5 * ms) // since a simulated socket's input cannot follow it
	s.SetSuccessor(successor)
	for range s.Invitations() {
		s.pass(ms)
	}
	s.await(func() bool { return len(successor.taken) == len(s.cachers) })
	s.SetSuccessor(nil)
	s.write(fmt.Sprint("DEL k", s.rand.IntN(cachedKeys), " k", s.rand.IntN(cachedKeys)))
	l := must(s.front.Process().Listen("gateway:2"))
	defer l.Close()
	for _, c := range s.cachers {
		for reply, err := c.receive(); err == nil; reply, err = c.receive() {
			c.take(reply)
		}
		m := successor.taken[slices.IndexFunc(successor.taken, func(m *moving.Moved) bool { return fmt.Sprint(m.Client.ID) == c.id })]
		s.front.Process().Go(func() { s.Adopt(must(l.Accept()), m) })
		c.Conn = s.dialFrom(s.clients, "gateway:2").Conn
	}
}

// strike brings about one fault in the middle of a race, and compares the caches after it.
func (s *caches) strike(fault string) {
	i := s.rand.IntN(len(s.machines))
	victim, mend := s.machines[i], s.HealAll
	for _, c := range s.cachers { // half of the keys, so that the rest may be new to the gateway
		for _, k := range s.rand.Perm(cachedKeys / 2)[:cachedKeys/5] {
			c.read(fmt.Sprint("k", k))
		}
	}
	s.race(s.rand.IntN(burstSteps))
	switch fault {
	case "a kill":
		victim.Process().Kill()
		mend = func() { s.start(i) }
	case "a freeze":
		victim.Process().Pause()
		mend = victim.Process().Resume
	case "a node's isolation with the gateway":
		s.Isolate(victim)
		s.Heal(victim, s.front)
	case "a cut of the gateway":
		s.Cut(s.front, victim)
	case "a slow link from a node":
		s.Slow(victim, s.front, 150*ms, 0)
		mend = func() { s.Slow(victim, s.front, 0, 0) }
	case "a slow link to a node": // which a read of several slots may go round
		s.Slow(s.front, victim, 150*ms, 0)
		mend = func() { s.Slow(s.front, victim, 0, 0) }
		s.readAcross()
	case "lost links":
		s.front.Process().LoseConnectionsTo(s.machines...)
	case "a move":
		s.machines[0].Process().Go(func() {
			_, _ = s.nodes[0].Admin(admin.Request{Op: admin.OpMove, Partition: s.serial % partitions, Node: victim.Name()})
		})
	case "a flush":
		s.write("FLUSHALL")
	case "a handover":
		s.handOver()
	}
	s.race(s.rand.IntN(burstSteps / 2))
	s.compare("during "+fault, 5*time.Second)
	mend()
	s.race(s.rand.IntN(burstSteps / 4))
	s.settle()
	s.compare("after "+fault, 3*time.Second)
}

func TestEveryTrackedReadIsInvalidatedOrFlushed(t *testing.T) {
	t.Parallel()
	for seed := range *cacheSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newCaches(newWorld(t, gateway.Config{Workers: 1 + seed%2}), seed, cacheModes...)
			faults := []string{"a kill", "a freeze", "a node's isolation with the gateway", "a cut of the gateway", "a slow link from a node", "a slow link to a node",
				"lost links", "a move", "a flush", "a handover"}
			for _, i := range s.rand.Perm(len(faults)) {
				s.strike(faults[i])
			}
			if s.compared < 1000 {
				t.Errorf("only %d values were still cached", s.compared)
			}
		})
	}
}

func TestNoCacheIsStaleAfterAHiddenCrash(t *testing.T) {
	t.Parallel()
	for seed := range *cacheSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newKeptWorld(t)
			config := w.config
			s := newCaches(w, seed, []string{"", "NOLOOP", "BCAST PREFIX k"}[seed%3])
			c, k := s.cachers[0], config.Keeper.(*keeper)
			w.config = config
			before := len(k.output)
			s.race(burstSteps)
			w.Slow(w.machines[seed%3], w.front, 50*ms, 0) // so that the next gateway has replies to repeat
			s.race(40)
			w.pass(5 * ms)
			c.crash()
			c.in = slices.Clone(k.output[before:]) // which a real socket would keep
			for reply, rest, whole := commandtest.CutReply(c.in); whole; reply, rest, whole = commandtest.CutReply(c.in) {
				c.take(reply)
				c.in = rest
			}
			c.repeated = true
			s.race(burstSteps / 3)
			w.pass(time.Second)
			s.race(burstSteps / 3)
			if s.compare("after a crash", time.Second); s.compared < 5 {
				t.Errorf("only %d values were still cached", s.compared)
			}
		})
	}
}
