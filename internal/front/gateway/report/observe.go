// Package report is what a gateway tells operators: its reports to the nodes, INFO's figures and its metrics.
package report

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// A gateway answers INFO and SLOWLOG itself, at once, even while the cluster is down: libraries send INFO on each new
// connection. It counts the keys itself (count.go), and the rest of what it says of the data comes from the cluster's
// totals. Once a second it reports to one node, on a link that is up anyway, and gets those totals in return. That
// report is how status knows of it.

// Report is the argument of BATON GATEWAY. One of its fields is set.
type Report struct {
	*admin.Gateway
	Count CountScope `json:"count,omitempty"`
	Slow  *Slow      `json:"slow,omitempty"`
}

// Figures is the answer to a Report.
type Figures struct {
	*admin.Totals
	// Stopped says that the node knows of no controller, so its totals may be of any age.
	Stopped bool `json:"stopped,omitempty"`
	// Copies answers a Count, as a []Count in CBOR. Thousands of them in JSON would hold up a worker.
	Copies []byte `json:"copies,omitempty"`
	Blame  *Blame `json:"blame,omitempty"`
}

const (
	reportTime = time.Second
	// StaleTime is how long the totals may stand still. They do while the cluster has no controller to add them up.
	StaleTime = 12 * time.Second
)

// Board is what a gateway keeps for operators, besides its workers' counts.
type Board struct {
	ID      uint64
	SlowLog command.SlowLog
	totals  atomic.Pointer[totals] // nil until a node has given some
	ledgers ledgers
	// answeredAt is when a node last answered a report, as a host.Instant.
	answeredAt atomic.Int64

	reportMu rank.Mutex[rank.Leaf]
	// A limited user's link brings no totals, so its reports hold back none of the others'.
	reported, reportedByLimited lastReport
}

type lastReport struct {
	at    host.Instant
	stats Stats
}

// totals are the cluster's, with when they were first heard.
type totals struct {
	admin.Totals
	heardAt host.Instant
}

// Reporter is a worker's part in reporting. Whichever worker has a link when a report is due sends it.
type Reporter struct {
	*base.Thread
	board    *Board
	accounts func() []*link.Nodes // the worker's, in order
	stats    func() Stats

	Task *loop.Task
	link *link.Link // that took its last report
	// counter, if set, has the last round of counts as a client, so that its links are dialled.
	counter *link.Nodes
	// unanswered says that the node has not answered that, so the next goes to another.
	unanswered bool
	// SlowLeft is how many more slow commands the worker may log in this second. In an overload they all are slow.
	SlowLeft int
}

func (r *Reporter) report() {
	if r.InNode {
		return
	}
	r.Task.RunBy(r.Now.Add(reportTime))
	if r.counter != nil {
		r.counter.Leave()
		r.counter = nil
	}
	if r.Now.Sub(max(host.Instant(r.board.answeredAt.Load()), r.Began)) > 2*reportTime { // an idle link would not notice
		for _, a := range r.accounts() {
			a.Probe()
		}
	}
	for _, a := range r.accounts() {
		a.RenewLogins()
		if a.HangUpIfOld(); a.Clients > 0 && a.Limited() {
			r.askForCounts(a)
		}
	}
	if r.SlowLeft = command.SlowLogEntries; r.link == nil || !r.link.Up || r.unanswered || r.link.Nodes.Limited() {
		r.link = r.reportingLink()
	}
	if r.link == nil {
		return
	}
	if self, due := r.describe(r.link.Nodes.Limited()); due {
		text, _ := json.Marshal(Report{Gateway: &self}) // which fails only for a number that is not finite
		r.link.Command("BATON", "GATEWAY", string(text))
		r.askForCounts(r.link.Nodes)
		r.unanswered = true
	}
}

// reportingLink picks at random among the links that are up, so that many gateways spread over the nodes. It takes a
// limited user's only if there is no other, and then keeps that, since a node lists a report for each link.
func (r *Reporter) reportingLink() *link.Link {
	var up []*link.Link
	for _, a := range r.accounts() {
		up = append(up, slices.DeleteFunc(slices.Clone(a.Links), func(l *link.Link) bool { return !l.Up })...)
	}
	if unlimited := slices.DeleteFunc(slices.Clone(up), func(l *link.Link) bool { return l.Nodes.Limited() }); len(unlimited) > 0 {
		up = unlimited
	} else if slices.Contains(up, r.link) && !r.unanswered {
		return r.link
	}
	if len(up) == 0 {
		return nil
	}
	slices.SortFunc(up, func(a, b *link.Link) int {
		return slices.Compare([]string{a.Addr, a.Nodes.User, a.Nodes.Password}, []string{b.Addr, b.Nodes.User, b.Nodes.Password})
	})
	return up[r.Host.Random()%uint64(len(up))]
}

// describe returns the gateway's report, unless another worker has just made one.
func (r *Reporter) describe(limited bool) (self admin.Gateway, due bool) {
	s := r.stats()
	r.board.reportMu.Lock()
	defer r.board.reportMu.Unlock()
	last := &r.board.reported
	if limited {
		last = &r.board.reportedByLimited
	}
	was, span := last.stats, r.Now.Sub(max(last.at, r.Began))
	if last.at != 0 && span < reportTime*9/10 {
		return self, false
	}
	*last = lastReport{r.Now, s}
	return admin.Gateway{
		ID: fmt.Sprintf("%016x", r.board.ID), Name: r.Config.Addr, Uptime: int64(r.Now.Sub(r.Began).Seconds()),
		Program:     r.Config.Program(),
		Connections: s.Connections, Unknown: s.Unknown, Unavailable: s.Unavailable,
		Rate: int64(s.Reads.Total+s.Writes.Total-was.Reads.Total-was.Writes.Total) * 1000 / max(span.Milliseconds(), 1),
		P99:  max(s.Reads.Quantile(0.99, was.Reads), s.Writes.Quantile(0.99, was.Writes)).Seconds(),
	}, true
}

// Hear takes a node's answer to a report.
func (r *Reporter) Hear(l *link.Link, text []byte) error {
	var f Figures
	if err := json.Unmarshal(text, &f); err != nil {
		return err
	}
	if b := f.Blame; b != nil {
		r.board.SlowLog.Amend(b.Entry, b.Cause, b.Node)
		return nil
	}
	if f.Totals == nil {
		return r.hearCounts(l, f.Copies)
	}
	r.board.answeredAt.Store(int64(r.Now))
	r.unanswered = false
	if last := r.board.totals.Load(); !f.Stopped && f.Time != 0 && (last == nil || f.Time != last.Time) {
		r.board.totals.Store(&totals{*f.Totals, r.Now})
	}
	return nil
}

// Start readies r, which must not be copied afterwards. It reports once its task is posted.
func (r *Reporter) Start(on *base.Thread, board *Board, accounts func() []*link.Nodes, stats func() Stats) {
	*r = Reporter{Thread: on, board: board, accounts: accounts, stats: stats, Task: on.NewTask(r.report)}
}

// NoteLink has a report sent at once, for as long as the gateway has no totals.
func (r *Reporter) NoteLink() {
	if r.board.totals.Load() == nil {
		r.Task.Post()
	}
}

// AddData fills in what INFO says of the cluster.
func (o *Board) AddData(info *command.Info, h host.Host) {
	if t := o.totals.Load(); t != nil && h.Now().Sub(t.heardAt) < StaleTime {
		info.Data = &t.Totals
	}
	info.CountFor = o.ledgers.sumFor
}

// SlowTime is how long a command must take, from its start to its reply, to enter the slow log.
const SlowTime = 50 * time.Millisecond
