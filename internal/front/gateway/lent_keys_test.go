package gateway_test

// These tests are of a partition that has lent keys to a home which stays out.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

// strandedWorld has lent {a}0 to {a}9 to a partition whose nodes are all frozen.
type strandedWorld struct {
	*world
	lender *simhost.Machine
	frozen []*simhost.Machine
}

func strandedLoan(t *testing.T) *strandedWorld {
	const nodes = 9
	w := &world{World: simhost.NewWorld(1), t: t, config: gateway.Config{Crossings: true}, level: format.Latest, historyBudget: 1 << 30}
	for i := range nodes {
		w.machines, w.nodes = append(w.machines, w.NewMachine(fmt.Sprint("n", i))), append(w.nodes, nil)
	}
	w.front, w.clients = w.NewMachine("gateway"), w.NewMachine("clients").Boot()
	for i := range nodes {
		w.start(i)
	}
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: nodes, Partitions: 2, Copies: 3, MinCopies: 2}})
	status := w.settle()
	both := status.Partitions
	home, s := both[0], &strandedWorld{world: w, lender: w.machines[both[1].Active[1]-'0']}
	w.front.Boot()
	// A gateway knows only its seeds and the actives, so one of those must outlive the faults.
	w.restartGateway(status.Nodes[slices.IndexFunc(status.Nodes, func(n admin.Node) bool { return n.Actives+n.Replicas == 0 })].Addr)
	c := w.dial().says("INCR {a}free", ":1", "SINTER b warm", "*[]", "SINTER b warm", "*[]")
	w.dialFrom(w.clients, home.Active+":7000").says("BATON PAUSE 1 400", "+OK")
	c.send("MULTI", "INCR b", "EXISTS {a}0 {a}1 {a}2 {a}3 {a}4 {a}5 {a}6 {a}7 {a}8 {a}9", "EXEC")
	w.pass(30 * ms)
	for _, name := range append(home.Replicas, home.Active) {
		m := w.machines[name[1]-'0']
		m.Process().Pause()
		s.frozen = append(s.frozen, m)
	}
	return s
}

func TestClientsOfLentKeysDoNotShutOthersOut(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"GET {a}%d", "INCR {a}%d", "EVAL return~redis.call('incr',KEYS[2]) 2 {a}cart {a}%d"} {
		t.Run(command[:4], func(t *testing.T) {
			w := strandedLoan(t)
			other, began := w.dial(), w.Now()
			for n := 2; w.Now()-began < 4*time.Second; n++ { // past the first timeouts
				for i := range 20 {
					w.dial().send(fmt.Sprintf(command, i%10))
				}
				w.pass(100 * ms)
				w.takesAtMost(150*ms, func() { other.says("EVAL return~redis.call('incr',KEYS[1]) 1 {a}free", fmt.Sprint(":", n)) })
				w.takesAtMost(150*ms, func() { other.says("GET {a}free", fmt.Sprintf(`$"%d"`, n)) })
			}
		})
	}
}

func TestWritesThatWereHandedBackForALoanRunOnce(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	var conns []*conn
	for range 20 {
		conns = append(conns, w.dial().blocks("INCR {a}0", "INCR {a}free"))
	}
	w.pass(300 * ms)
	for _, m := range w.frozen {
		m.Process().Resume()
	}
	for _, c := range conns {
		c.expect(":…", ":…")
	}
	w.dial().says("MGET {a}0 {a}free", `*[$"20" $"21"]`)
}

func TestAWriteThatWasSentTwiceShutsOthersOutOfALenderOnlyOnce(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	w.dial().blocks("INCR {a}0")
	w.lender.Process().Kill()
	other, began, served := w.dial(), w.Now(), 0
	for w.Now()-began < 4*time.Second {
		w.dial().send("INCR {a}0")
		if w.pass(50 * ms); w.Now()-began > 2200*ms {
			w.takesAtMost(150*ms, func() { other.says("INCR {a}free", ":…") })
			served++
		}
	}
	if served < 5 {
		t.Errorf("only %d writes were tried", served)
	}
}

func TestAPopOfALentKeyIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	w.takesAtMost(3*time.Second, func() { w.dial().says("BLPOP {a}0 1", "-UNAVAILABLE…") })
}

func TestTransactionsThatAwaitALenderLeaveLanesForTheirHomesOthers(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	const healthy = "SINTER {a}hot d" // which is in the same partition
	c := w.dial()
	for range 10 { // which makes "a" the hottest
		c.says(healthy, "*[]")
	}
	for range 600 {
		w.dial().send("SINTER {a}hot b")
	}
	w.pass(100 * ms)
	w.takesAtMost(100*ms, func() { c.says(healthy, "*[]") })
}
