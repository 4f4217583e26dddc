package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/known"
)

// evictIDs opens as many as the partition of "a" keeps.
func (w *world) evictIDs() {
	node := w.dialer("a")()
	for range 16 {
		for i := range 1024 {
			node.send(fmt.Sprint("ONCE.OPEN ", i, " ", resp.Slot([]byte("a"))*partitions/partmap.Slots))
		}
		for range 1024 {
			node.next()
		}
	}
}

func TestKnownIssueAWriteWhoseIDWasEvictedIsInDoubtAtAFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	w.evictIDs()
	w.active("a").Process().Pause()
	reply := c.send("INCR a").next()
	known.Issue(t, strings.HasPrefix(reply.Text, "UNKNOWN"), "it got %s", reply)
}

func TestWritesWhoseIDsWereEvictedAreSentAgain(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1", incrBoth("a", "b"), "*[:2 :1]")
	w.evictIDs()
	c.send("INCR a", "INCR a", incrBoth("a", "b"), "INCR a").expect(":3", ":4", "*[:5 :2]", ":6")
}

// Each holds the lent key for two slow syncs, so they cannot all finish in time.
func TestASurgeOfCrossingsLeavesNoneInDoubt(t *testing.T) {
	for _, syncTime := range []time.Duration{4 * ms, 20 * ms} {
		t.Run(syncTime.String(), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			for _, m := range w.machines {
				m.Disk().SyncLatency = syncTime
			}
			var crowd []*conn
			for range 600 {
				crowd = append(crowd, w.dial())
			}
			for _, c := range crowd {
				c.send(incrBoth("a", "b"))
			}
			served := 0
			for _, c := range crowd {
				if reply := c.next().String(); strings.HasPrefix(reply, "*") {
					served++
				} else if !strings.HasPrefix(reply, "-UNAVAILABLE") {
					t.Fatalf("after %d were served, one got %s", served, reply)
				}
			}
			if least := int(gateway.DefaultTimeout / syncTime / 8); served < least {
				t.Errorf("%d were served, and there was time for over %d", served, least)
			}
			want := fmt.Sprintf("*[:%d :%[1]d]", served+1)
			w.takesAtMost(time.Second, func() { w.dial().says(incrBoth("a", "b"), want) })
		})
	}
}

func TestStuckCrossingsOfManyRoutesLeaveLanesForTheHealthy(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.wipe()
	for i := range w.nodes {
		w.start(i)
	}
	const many = 32
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: 3, Partitions: many, Copies: 1, MinCopies: 1}})
	var lost string
	var keys []string
	for p, row := range w.settle().Partitions {
		key := "k"
		for i := 0; resp.Slot([]byte(key))*many/partmap.Slots != p; i++ {
			key = fmt.Sprint("k", i)
		}
		if row.Active == "n2" {
			lost = key
		} else {
			keys = append(keys, key)
		}
	}
	w.restartGateway("n0:7000")
	c, healthy := w.dial(), "SINTERSTORE "+keys[0]+" "+keys[1]
	for range 10 { // which makes the first the hottest
		c.says(healthy, ":0")
	}
	w.machines[2].Process().Pause()
	for i := range 1000 {
		w.dial().send(fmt.Sprint("SINTERSTORE ", keys[0], " ", lost, " ", keys[2+i/16%9], " ", keys[11+i/16/9]))
	}
	w.pass(300 * ms)
	w.takesAtMost(400*ms, func() { c.says(healthy, ":0") }) // until the outage is plain
	for range 20 {
		w.takesAtMost(50*ms, func() { c.says(healthy, ":0") })
		w.pass(100 * ms)
	}
}

// They want no lent key in common, so only their home's window could make them wait for each other's syncs.
func TestLargeCrossingsOfOneHomeOverlap(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	for _, m := range w.machines {
		m.Disk().SyncLatency = 20 * ms
	}
	var crowd []*conn
	for range 200 {
		crowd = append(crowd, w.dial())
	}
	cart := strings.Repeat("x", 60_000)
	for range 2 {
		for i, c := range crowd {
			c.send(fmt.Sprint("MSET a 1 {b}", i, " ", cart))
		}
		for _, c := range crowd {
			c.expect("+OK")
		}
	}
}
