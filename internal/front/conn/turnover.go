package conn

import (
	"example.com/baton/internal/platform/loop"
)

// turnoverGroup is how many connections a worker attaches or closes in one round.
const turnoverGroup = 4

// Turnover makes connections come and go a few at a time.
//
// Attaching a connection, and above all closing one, costs the kernel as much as a dozen commands. If a crowd's were
// all done as they came, the worker would neglect its other clients and its links for hundreds of milliseconds. An idle
// worker's rounds are short, so there the limit costs nothing.
type Turnover struct {
	task    *loop.Task
	waiting []func() // at most two for each listed connection
}

// Init gives it its worker.
func (d *Turnover) Init(l *loop.Loop) { d.task = l.NewTask(d.run) }

// Add must be called on the worker. Steps are taken in the order given.
func (d *Turnover) Add(step func()) {
	d.waiting = append(d.waiting, step)
	d.task.Post()
}

func (d *Turnover) run() {
	group := d.waiting[:min(len(d.waiting), turnoverGroup)]
	if d.waiting = d.waiting[len(group):]; len(d.waiting) > 0 {
		d.task.Post()
	}
	for _, step := range group {
		step()
	}
	clear(group)
}
