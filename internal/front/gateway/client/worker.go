package client

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/report"
	"example.com/baton/internal/front/gateway/tracking"
	"example.com/baton/internal/front/pubsub"
)

// Worker is one event loop, with its clients and their accounts.
type Worker struct {
	base.Thread
	turns    admit.Turns
	pool     queue.Pool
	Hall     *Hall
	links    link.Switchboard
	accounts map[link.Login]*queue.Account
	tables   map[*queue.Account]*tracking.Table

	// What has something to write, or to see to, at the end of the round.
	touchedClients []*client
	heard          []heard
	parkers        []*client // that have begun to park replies
	pollster       pubsub.Pollster
	surveyor       surveyor

	plain    plainSteps
	lent     lentOutbox
	tally    command.Tally
	reporter report.Reporter
	compiler compiler
	audit    audit
}

// StartWorkers runs none until all are listed, since each reads the others' counts for its reports.
func (g *Hall) StartWorkers() (err error) {
	for len(g.Workers) < g.Config.Workers && err == nil {
		var w *Worker
		if w, err = newWorker(g); err == nil {
			g.Workers = append(g.Workers, w)
		}
	}
	for _, w := range g.Workers {
		w.reporter.Task.Post()
		g.Host.Go(w.Run)
	}
	if err != nil {
		g.Stop()
	}
	return err
}

func newWorker(g *Hall) (*Worker, error) {
	l, err := g.Crew.NewLoop()
	if err != nil {
		return nil, err
	}
	w := &Worker{Thread: base.Thread{Loop: l, Process: g.Process, Now: g.Host.Now()}, Hall: g, accounts: map[link.Login]*queue.Account{}}
	w.tally = command.NewTally()
	w.reporter.Start(&w.Thread, &g.Board, w.nodesInOrder, g.Stats)
	w.turns.Start(&w.Thread)
	w.pool = queue.Pool{Thread: &w.Thread, Turns: &w.turns}
	w.links = link.Switchboard{Turns: &w.turns, Cluster: &g.Cluster, Worker: w}
	w.pollster = pubsub.Pollster{List: &g.unconfirmed, Workers: g.Config.Workers, Timeout: g.Config.Timeout}
	l.SetBatcher(w)
	if g.Config.Users().Open() {
		l.Do(func() { w.Account(link.Login{User: auth.DefaultUser}).Nodes.Join() }) // for good, so that the first client finds links
	}
	return w, nil
}

// Account returns that of a login, which it makes if need be.
func (w *Worker) Account(who link.Login) *queue.Account {
	a := w.accounts[who]
	if a == nil {
		a = queue.NewAccount(&w.pool, &w.links, who, w.timeoutOf(who.User))
		w.accounts[who] = a
	}
	return a
}

// AccountsInOrder keeps the order of a Go map out of what the gateway does.
func (w *Worker) AccountsInOrder() []*queue.Account {
	return slices.SortedFunc(maps.Values(w.accounts), func(a, b *queue.Account) int {
		return slices.Compare([]string{a.Nodes.User, a.Nodes.Password}, []string{b.Nodes.User, b.Nodes.Password})
	})
}

func (w *Worker) nodesInOrder() (all []*link.Nodes) {
	for _, a := range w.AccountsInOrder() {
		all = append(all, &a.Nodes)
	}
	return all
}

// StartRound implements loop.Batcher.
func (w *Worker) StartRound() { w.BeginRound() }

// EndRound implements loop.Batcher. Links go first, so that the nodes work while clients are answered.
// Closing a client may give a link more to write.
func (w *Worker) EndRound() {
	w.actOnHeard()
	w.turns.ServeLines()
	w.startPoll()
	w.EndInput() // polls need not wait for the replies to be written, which is most of a round
	for len(w.links.Touched)+len(w.parkers)+len(w.touchedClients) > 0 {
		w.links.Finish()
		w.settleGuesses()
		w.finishClients()
	}
	if w.turns.Line.Waiting+len(w.turns.Opened) > 0 {
		w.turns.Task.Post()
	}
	w.turns.Task.RunBy(w.NextPulse())
	w.Counts.Reads.Publish()
	w.Counts.Writes.Publish()
	w.Pace()
	w.tally.Publish()
	w.plain.forget()
	w.audit.run(w)
}

// leaveFormerCluster closes the links to nodes that only seemed dead, and might yet take writes.
func (w *Worker) leaveFormerCluster() {
	for _, a := range w.AccountsInOrder() {
		a.Nodes.Enter(w.Hall.Cluster.ID())
	}
	for _, c := range w.Hall.Roster.All() {
		if c.worker == w && c.consuming { // its next call joins the new cluster
			c.consumer.Interrupt()
		}
	}
}

// FollowRestore implements link.Worker.
func (w *Worker) FollowRestore() {
	for _, w := range w.Hall.Workers {
		w.Do(w.leaveFormerCluster)
	}
}

func (w *Worker) confineLinks() {
	for _, a := range w.AccountsInOrder() {
		for _, l := range a.Nodes.Links {
			l.Confine()
		}
	}
}
