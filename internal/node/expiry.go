package node

import (
	"slices"

	"example.com/baton/internal/loop"
	"example.com/baton/internal/partition"
)

// recordsPerTurn keeps a million keys that expire together from holding up a worker's clients.
const recordsPerTurn = 4

// expirer logs the expiry of due keys, on one worker.
type expirer struct {
	node   *Node
	worker *loop.Loop
	task   *loop.Task
	due    []*partition.Copy
	txn    partition.Txn
}

func newExpirer(n *Node, worker *loop.Loop) *expirer {
	e := &expirer{node: n, worker: worker}
	e.task = worker.NewTask(e.run)
	return e
}

// add may be called by any thread.
func (e *expirer) add(c *partition.Copy) {
	e.worker.Do(func() {
		if !slices.Contains(e.due, c) {
			e.due = append(e.due, c)
			e.task.Post()
		}
	})
}

func (e *expirer) run() {
	now := e.node.host.Now()
	r := partition.Request{Now: now, NowMs: e.node.ClockMs(now), Waker: e.task}
	for n := 0; n < recordsPerTurn && len(e.due) > 0; n++ {
		c := e.due[0]
		if e.due = e.due[1:]; c.Expire(&e.txn, &r) {
			e.due = append(e.due, c)
		}
	}
	if len(e.due) > 0 {
		e.task.Post()
	}
}
