package simulation

import (
	"bufio"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/admin"
	"example.com/baton/internal/sim"
)

// pipelineScenarios check that a client which sends refused commands again cannot reorder them.
var pipelineScenarios = []scenario{
	{"a restarted node gets its map in the middle of a pipeline", threeCopies, func(c *cluster, wait func(time.Duration)) {
		s := c.servers[1]
		s.end(false)
		c.eachLink(s, c.world.Cut)
		s.start()
		wait(500 * ms)
		p := c.pipeline(s, "SET k v\r\nGET k\r\n")
		c.expect(c.await("the first refusal", 2*time.Second, func() bool { return len(p.replies) > 0 }))
		c.eachLink(s, c.world.Heal)
		p.expect("-CLUSTERDOWN", "-CLUSTERDOWN")
	}},
	{"the active dies in the middle of a pipeline that is being redirected to it", threeCopies, func(c *cluster, wait func(time.Duration)) {
		active := c.activeOffTheController()
		p := c.pipeline(c.servers[0], "SET k v\r\nGET", " k\r\n")
		wait(50 * ms)
		active.end(false)
		moved := "-MOVED " + active.profile.Addr
		p.expect(moved, moved)
	}},
	{"a write is lost, and reads have run behind it", threeCopies, func(c *cluster, _ func(time.Duration)) {
		active := c.activeOffTheController()
		c.eachLink(active, c.world.Cut)
		p := c.pipeline(active, "SET k v\r\nGET k\r\nGET other\r\n")
		moved := "-MOVED " + c.awaitSuccessor(active).profile.Addr
		c.eachLink(active, c.world.Heal)
		p.expect(moved, moved, moved)
	}},
	{"a read has no lease, and the write behind it is saved", threeCopies, func(c *cluster, _ func(time.Duration)) {
		active := c.activeOffTheController()
		p := c.pipelineWithoutLease(active, "GET k\r\nSET k v\r\n")
		c.awaitSuccessor(active)
		c.eachLink(active, c.world.Heal)
		p.expect("$-1", "+OK")
	}},
	{"a read has no lease, and the write behind it is in doubt", threeCopies, func(c *cluster, _ func(time.Duration)) {
		active := c.activeOffTheController()
		c.pipelineWithoutLease(active, "GET k\r\nSET k v\r\n").expect("-UNKNOWN", "-UNKNOWN")
		c.eachLink(active, c.world.Heal)
	}},
}

var threeCopies = admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}

type pipeline struct {
	cluster *cluster
	replies []string // one line each
}

// pipeline sends its parts to s on one connection, a second apart.
func (c *cluster) pipeline(s *server, parts ...string) *pipeline {
	p := &pipeline{cluster: c}
	c.clients.Go(func() {
		conn, err := c.clients.Dial(s.profile.Addr, time.Second)
		if err != nil {
			return
		}
		defer conn.Close()
		for i, part := range parts {
			if i > 0 {
				c.clients.Sleep(time.Second)
			}
			if _, err := conn.Write([]byte(part)); err != nil {
				return
			}
		}
		for lines := bufio.NewScanner(conn); len(p.replies) < strings.Count(strings.Join(parts, ""), "\n") && lines.Scan(); {
			p.replies = append(p.replies, lines.Text())
		}
	})
	return p
}

// pipelineWithoutLease has commands run on an active whose lease has just lapsed, and cuts it off once its writes have left.
func (c *cluster) pipelineWithoutLease(active *server, commands string) *pipeline {
	for _, other := range c.others(active) {
		c.world.CutOneWay(other.Machine, active.Machine)
	}
	c.expect(c.await("the lease's end", time.Second, func() bool { return !active.answersReads(0) }))
	p := c.pipeline(active, commands)
	c.expect(c.pass(20 * ms))
	c.eachLink(active, c.world.Cut)
	return p
}

var movedSlot = regexp.MustCompile(`^-MOVED \d+`)

// expect waits for replies with these beginnings. Those of MOVED leave out the slot.
func (p *pipeline) expect(want ...string) {
	c := p.cluster
	c.expect(c.await("the pipeline's replies", 5*time.Second, func() bool { return len(p.replies) >= len(want) }))
	if !slices.EqualFunc(p.replies, want, func(got, want string) bool {
		return strings.HasPrefix(movedSlot.ReplaceAllString(got, "-MOVED"), want)
	}) {
		c.violate("a pipeline got %q, want %q", p.replies, want)
	}
}

func (c *cluster) eachLink(s *server, do func(a, b *sim.Machine)) {
	for _, other := range c.others(s) {
		do(s.Machine, other.Machine)
	}
}

// activeOffTheController moves partition 0 to a node whose failure needs no election.
func (c *cluster) activeOffTheController() *server {
	_, s := c.replicas()
	s.ask(admin.Request{Op: admin.OpMove, Node: s.Name()}, func(any, error) {})
	c.expect(c.await("the move", 5*time.Second, func() bool { return s.answersReads(0) }))
	c.expect(c.pass(200 * ms))
	return s
}

func (c *cluster) awaitSuccessor(old *server) (active *server) {
	c.expect(c.await("the failover", 2*time.Second, func() bool {
		active = c.serverOf(c.latest.Entries[0].Active.Node)
		return active != old
	}))
	return active
}
