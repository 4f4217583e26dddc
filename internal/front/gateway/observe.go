package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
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
}

// Figures is the answer to a Report.
type Figures struct {
	*admin.Totals
	// Stopped says that the node knows of no controller, so its totals may be of any age.
	Stopped bool `json:"stopped,omitempty"`
	// Copies answers a Count, as a []Count in CBOR. Thousands of them in JSON would hold up a worker.
	Copies []byte `json:"copies,omitempty"`
}

const (
	reportTime = time.Second
	// staleTime is how long the totals may stand still. They do while the cluster has no controller to add them up.
	staleTime = 12 * time.Second
)

// observations is what a gateway keeps for operators, besides its workers' counts.
type observations struct {
	id      uint64
	slowLog command.SlowLog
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

// reporter is a worker's part in reporting. Whichever worker has a link when a report is due sends it.
type reporter struct {
	task *loop.Task
	link *link // that took its last report
	// counter, if set, has the last round of counts as a client, so that its links are dialled.
	counter *account
	// unanswered says that the node has not answered that, so the next goes to another.
	unanswered bool
	// slowLeft is how many more slow commands the worker may log in this second. In an overload they all are slow.
	slowLeft int
}

func (w *worker) report() {
	if w.inNode {
		return
	}
	r := &w.reporter
	r.task.RunBy(w.now.Add(reportTime))
	if r.counter != nil {
		r.counter.leave()
		r.counter = nil
	}
	if w.now.Sub(max(host.Instant(w.answeredAt.Load()), w.began)) > 2*reportTime { // an idle link would not notice
		for _, a := range w.accountsInOrder() {
			a.probe()
		}
	}
	for _, a := range w.accountsInOrder() {
		if a.clients > 0 && a.limited() {
			a.askForCounts()
		}
	}
	if r.slowLeft = command.SlowLogEntries; r.link == nil || !r.link.up || r.unanswered || r.link.account.limited() {
		r.link = w.reportingLink()
	}
	if r.link == nil {
		return
	}
	if self, due := w.describe(r.link.account.limited()); due {
		text, _ := json.Marshal(Report{Gateway: &self}) // which fails only for a number that is not finite
		r.link.command("BATON", "GATEWAY", string(text))
		r.link.account.askForCounts()
		r.unanswered = true
	}
}

func (a *account) limits() *auth.Limits { return a.cfg.Users().GrantOf(a.user).Limits }
func (a *account) limited() bool        { return a.limits() != nil }

// reportingLink picks at random among the links that are up, so that many gateways spread over the nodes. It takes a
// limited user's only if there is no other, and then keeps that, since a node lists a report for each link.
func (w *worker) reportingLink() *link {
	var up []*link
	for _, a := range w.accounts {
		up = append(up, slices.DeleteFunc(slices.Clone(a.links), func(l *link) bool { return !l.up })...)
	}
	if unlimited := slices.DeleteFunc(slices.Clone(up), func(l *link) bool { return l.account.limited() }); len(unlimited) > 0 {
		up = unlimited
	} else if r := &w.reporter; slices.Contains(up, r.link) && !r.unanswered {
		return r.link
	}
	if len(up) == 0 {
		return nil
	}
	slices.SortFunc(up, func(a, b *link) int {
		return slices.Compare([]string{a.addr, a.account.user, a.account.password}, []string{b.addr, b.account.user, b.account.password})
	})
	return up[w.host.Random()%uint64(len(up))]
}

// describe returns the gateway's report, unless another worker has just made one.
func (w *worker) describe(limited bool) (self admin.Gateway, due bool) {
	s := w.Stats()
	w.reportMu.Lock()
	defer w.reportMu.Unlock()
	last := &w.reported
	if limited {
		last = &w.reportedByLimited
	}
	was, span := last.stats, w.now.Sub(max(last.at, w.began))
	if last.at != 0 && span < reportTime*9/10 {
		return self, false
	}
	*last = lastReport{w.now, s}
	return admin.Gateway{
		ID: fmt.Sprintf("%016x", w.id), Name: w.cfg.Addr, Uptime: int64(w.now.Sub(w.began).Seconds()),
		Program:     w.cfg.program(),
		Connections: s.Connections, Unknown: s.Unknown, Unavailable: s.Unavailable,
		Rate: int64(s.Reads.Total+s.Writes.Total-was.Reads.Total-was.Writes.Total) * 1000 / max(span.Milliseconds(), 1),
		P99:  max(s.Reads.Quantile(0.99, was.Reads), s.Writes.Quantile(0.99, was.Writes)).Seconds(),
	}, true
}

// hearTotals takes a node's answer to a report.
func (l *link) hearTotals(text []byte) error {
	var f Figures
	if err := json.Unmarshal(text, &f); err != nil {
		return err
	}
	if f.Totals == nil {
		return l.hearCounts(f.Copies)
	}
	w := l.account.worker
	w.answeredAt.Store(int64(w.now))
	w.reporter.unanswered = false
	if last := w.totals.Load(); !f.Stopped && f.Time != 0 && (last == nil || f.Time != last.Time) {
		w.totals.Store(&totals{*f.Totals, w.now})
	}
	return nil
}

func isTotals(e resp.Element) bool { return e.Kind == '+' && bytes.HasPrefix(e.Text, []byte("{")) }

// Tally is for command.AddUp.
func (w *worker) Tally() *command.Tally { return &w.tally }

func (p *port) SlowLog() *command.SlowLog { return &p.slowLog }

func (p *port) Info() command.Info {
	s := p.Stats()
	info := command.Info{
		Version: p.cfg.Version, ProcessID: p.cfg.ProcessID, UptimeMs: p.host.Now().Sub(p.began).Milliseconds(), SlowTime: slowTime,
		Clients: s.Connections, Blocked: s.Blocked, MaxClients: p.cfg.MaxConnections, Connections: s.Accepted, Traffic: command.AddUp(p.workers),
	}
	if t := p.totals.Load(); t != nil && p.host.Now().Sub(t.heardAt) < staleTime {
		info.Data = &t.Totals
	}
	info.CountFor = p.ledgers.sumFor
	return info
}

func (c *client) countCall(spec *command.Spec) {
	c.starting = spec
	if c.worker.tally.Called(spec); spec.Scope == command.Local {
		c.worker.tally.Publish() // so that INFO counts the commands before it in a pipeline
	}
}

func (c *Config) program() admin.Program {
	p := admin.Program{Version: c.Version, MaxLevel: format.Latest}
	if c.Exposed == nil {
		return p
	}
	if err := c.Exposed(); err != nil {
		p.Obstacle = err.Error()
	}
	return p
}
