// Package forwarder has the two gateways that run inside a node: the Forwarder for commands, and the Courier for messages.
package forwarder

import (
	"math"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/client"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Forwarder is a gateway inside a node, whose clients are that node's sessions. They send it the commands that belong
// to other nodes, where a redirect would do harm. It is safe for concurrent use.
type Forwarder struct{ hall *client.Hall }

// StartForwarder returns one that knows the scripts of its node. h must dial connections that need no login.
func StartForwarder(h host.Host, cfg base.Config, scripts *script.Cache) (*Forwarder, error) {
	g := client.NewHall(base.NewProcess(h, cfg, true), scripts, math.MaxInt) // the node bounds its sessions
	if err := g.StartWorkers(); err != nil {
		return nil, err
	}
	for _, w := range g.Workers {
		timeOnlyOutages(w)
	}
	return &Forwarder{g}, nil
}

// Stop ends its threads.
func (f *Forwarder) Stop() { f.hall.Stop() }

// Serve takes a client that has logged in already, and owns its state from now on. Its links log in with that
// password, so the other nodes hold its scripts to the same rights and limits.
func (f *Forwarder) Serve(end *loop.PipeEnd, state *command.Client, password string, inDoubt pubsub.Doubts) {
	f.hall.ServePipe(end, state, password, inDoubt)
}

// timeOnlyOutages keeps a request's timeout from running while its active is at work. A node's own commands have no
// limit on that, and a write that was given up on would run all the same, and lose what it pops. The wait still ends,
// since the active answers or refuses each request, and a link that falls silent is closed.
func timeOnlyOutages(w *client.Worker) {
	var extension *loop.Task
	extension = w.NewTask(func() {
		extension.RunBy(w.Now.Add(w.Period())) // less than any request is given (client.due)
		for _, a := range w.AccountsInOrder() {
			for p := range a.Queues {
				if q := &a.Queues[p]; q.AtWork() {
					q.RenewTimeouts()
				}
			}
		}
	})
	extension.Post()
}
