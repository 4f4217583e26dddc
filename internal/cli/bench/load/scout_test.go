package load

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

// silentHost's dials hang until the test ends.
type silentHost struct {
	host.Host
	t *testing.T
}

func (h silentHost) Dial(string, time.Duration) (host.Conn, error) {
	<-h.t.Context().Done()
	return nil, errors.New("no answer")
}

func TestAPollDoesNotGrowWithTheNodesInDoubt(t *testing.T) {
	c := &Cluster{host: silentHost{t: t}, byAddr: map[string]*node{}}
	for i := range 1000 {
		n := c.node("", "node", strconv.Itoa(i))
		n.failed = true
		n.longSilent.Store(true)
	}
	c.poll(int64(time.Hour))
	asked := 0
	for _, n := range c.nodes {
		if n.asking {
			asked++
		}
	}
	if asked == 0 || asked > pingsPerPoll+1 {
		t.Errorf("%d nodes were asked", asked)
	}
}

func TestNeitherAnOldMapNorAnOldRedirectSticks(t *testing.T) {
	c := &Cluster{byAddr: map[string]*node{}, redirected: map[int]int64{}, actives: make([]*node, Slots)}
	hear := func(version int, actives, want string) {
		t.Helper()
		reply, _, _ := new(scanner).scan(nil, fmt.Appendf(nil, "*6\r\n+version\r\n:%d\r\n+partitions\r\n:1\r\n+actives\r\n%s", version, actives), 1)
		if err := c.learn("a:1", reply, Now()+1); c.owner(0).addr != want {
			t.Errorf("after version %d the owner is %s, want %s (%v)", version, c.owner(0).addr, want, err)
		}
	}
	hear(5, "*1\r\n*2\r\n+a:1\r\n:0\r\n", "a:1")
	hear(4, "*1\r\n*2\r\n+b:1\r\n:0\r\n", "a:1")
	c.redirect(c.owner(0), "MOVED 0 c:1")
	hear(4, "*0\r\n", "c:1")
	hear(5, "*0\r\n", "a:1")
}

func TestAConnectionIsStrandedOnlyOnceItsNodeAnswersAnother(t *testing.T) {
	n := &node{}
	c := &conn{lane: &lane{node: n}, heard: 1}
	now := 4 * longSilence
	if c.stranded(now) || c.stranded(now+longSilence) || !n.longSilent.Load() {
		t.Error("a silent node should be pinged, and its connection kept")
	}
	now += longSilence
	if n.answered.Store(now); c.stranded(now) {
		t.Error("a node that has just thawed was given no time")
	}
	if !c.stranded(now + 2*pingInterval) {
		t.Error("the connection was kept")
	}
}
