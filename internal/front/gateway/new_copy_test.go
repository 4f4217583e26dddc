package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

// newsWorld is four nodes, and a subscriber of the channel "news" on a second gateway.
type newsWorld struct {
	*world
	far        *simhost.Machine
	subscriber *conn
}

func newNewsWorld(t *testing.T) *newsWorld {
	t.Parallel()
	const nodes = 4
	w := &world{World: simhost.NewWorld(1), t: t, level: format.Latest, historyBudget: 1 << 30}
	for i := range nodes {
		w.machines, w.nodes = append(w.machines, w.NewMachine(fmt.Sprint("n", i))), append(w.nodes, nil)
	}
	w.front, w.clients = w.NewMachine("gateway"), w.NewMachine("clients").Boot()
	for i := range nodes {
		w.start(i)
	}
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: nodes, Partitions: partitions, Copies: 3, MinCopies: 2}})
	w.settle()
	w.front.Boot()
	w.restartGateway("n0:7000")
	far := w.NewMachine("far")
	p := far.Boot()
	must(gateway.Start(p, gateway.Config{Nodes: []string{"n0:7000"}}, must(p.Listen("far:6379")), nil))
	return &newsWorld{w, far, w.dialFrom(w.clients, "far:6379").says("SUBSCRIBE news", "*[…")}
}

// moveNews moves the channel's home to the node that has no copy of it, calls meanwhile until it is there, and returns
// how long that took.
func (w *newsWorld) moveNews(meanwhile func()) time.Duration {
	p := resp.Slot([]byte("news")) * partitions / partmap.Slots
	home := w.settle().Partitions[p]
	holders := slices.Concat(home.Replicas, []string{home.Active})
	to := w.machines[slices.IndexFunc(w.machines, func(m *simhost.Machine) bool { return !slices.Contains(holders, m.Name()) })].Name()
	began := w.Now()
	w.ask(admin.Request{Op: admin.OpMove, Partition: p, Node: to})
	for w.ask(admin.Request{Op: admin.OpStatus}).(*admin.Status).Partitions[p].Active != to {
		if meanwhile(); w.Now() > began+time.Minute {
			w.t.Fatal("the partition does not move")
		}
	}
	return w.Now() - began
}

func TestANewCopyCountsAFarGatewaysSubscribers(t *testing.T) {
	for _, delay := range []time.Duration{0, 40 * ms, 120 * ms} {
		t.Run(fmt.Sprint(delay, " away"), func(t *testing.T) {
			w := newNewsWorld(t)
			for _, m := range w.machines {
				w.Slow(w.far, m, delay, 0)
				w.Slow(m, w.far, delay, 0)
			}
			c := w.dial()
			publish := func() { c.says("PUBLISH news x", ":1") }
			for range 3 {
				if took := w.moveNews(publish); took > 500*ms+10*delay {
					t.Errorf("the move took %v", took)
				}
				publish()
			}
		})
	}
}

func TestAFrozenGatewayOnlyDelaysAMove(t *testing.T) {
	w := newNewsWorld(t)
	w.far.Process().Pause()
	if took := w.moveNews(func() { w.pass(10 * ms) }); took > 3*time.Second {
		t.Errorf("the move took %v", took)
	}
	w.dial().says("PUBLISH news x", ":…")
	w.far.Process().Resume()
	w.subscriber.expect(message("news", "x"))
}
