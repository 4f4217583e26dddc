package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// besideDueKeys runs a plot as soon as more keys are due than one record can expire. {a}live has no deadline.
func besideDueKeys(t *testing.T, watched bool, plot func(k *caller, due string)) {
	const keys = 640
	t.Parallel()
	r := newRun(1, nil)
	shape := shape{Init: onePartition, node: newShape(r).node, zones: 1}
	shape.Nodes, shape.Copies, shape.MinCopies = 1, 1, 1
	shape.node.JournalBytes, shape.node.HistoryBudget, shape.node.LongBytes = 256<<20, 1<<30, 0
	err := runCluster(r, shape, func(c *cluster) error {
		k, due := c.call(c.servers[0]), ""
		dueAt := c.world.Now() + 10*time.Second
		deadline := k.send("SET {a}live 1", "SET clock 1 PX 10000", "PEXPIRETIME clock").expect("+OK", "+OK").next().String()[1:]
		for i := range keys {
			key := fmt.Sprint(" {a}", i)
			k.send("SETRANGE"+key+" 60000 x", "PEXPIREAT"+key+" "+deadline).expect(":60001", ":1")
			due += key
		}
		if watched {
			k.send("WATCH" + due).expect("+OK")
		}
		c.expect(c.pass(dueAt + 5*ms - c.world.Now()))
		plot(k, due)
		return c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAWatchOfManyDueKeysSeesTheNextRecord(t *testing.T) {
	besideDueKeys(t, false, func(k *caller, due string) {
		k.send("WATCH"+due+" {a}live", "FLUSHALL", "MULTI", "GET {a}live", "EXEC").expect("+OK", "+OK", "+OK", "+QUEUED", "N")
	})
}

func TestKeysThatWereDueBeforeAWatchHaveNotChanged(t *testing.T) {
	besideDueKeys(t, false, func(k *caller, due string) {
		k.send("WATCH"+due, "MULTI", "GET {a}live", "EXEC").expect("+OK", "+OK", "+QUEUED", `*[$"1"]`)
	})
}

func TestALongTransactionThatRunsAgainKeepsItsWatches(t *testing.T) {
	const commands = 300
	besideDueKeys(t, false, func(k *caller, due string) {
		k.send(slices.Concat([]string{"WATCH {a}live", "MULTI", "EXISTS" + due}, slices.Repeat([]string{"INCR {a}n"}, commands), []string{"EXEC"})...)
		k.expect("+OK", "+OK").expect(slices.Repeat([]string{"+QUEUED"}, 1+commands)...).expect("*[:0 :1 :2 ")
	})
}

func TestManyWatchedKeysThatFallDueGiveNull(t *testing.T) {
	besideDueKeys(t, true, func(k *caller, _ string) {
		k.send("MULTI", "GET {a}live", "EXEC").expect("+OK", "+QUEUED", "N")
	})
}
