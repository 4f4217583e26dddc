package client

import (
	"time"

	auditlog "example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/report"
)

// NoteLink implements link.Worker.
func (w *Worker) NoteLink() { w.reporter.NoteLink() }

// HearFigures implements link.Worker.
func (w *Worker) HearFigures(from *link.Link, text []byte) error { return w.reporter.Hear(from, text) }

// Tally is for command.AddUp.
func (w *Worker) Tally() *command.Tally { return &w.tally }

func (p *port) SlowLog() *command.SlowLog { return &p.hall.Board.SlowLog }

func (p *port) Audit() *auditlog.Log { return p.hall.Config.Audit }

func (p *port) Info() command.Info {
	s := p.hall.Stats()
	info := command.Info{
		Version: p.hall.Config.Version, ProcessID: p.hall.Config.ProcessID, UptimeMs: p.hall.Host.Now().Sub(p.hall.Began).Milliseconds(), SlowTime: report.SlowTime,
		Clients: s.Connections, Blocked: s.Blocked, MaxClients: p.hall.Config.MaxConnections, Connections: s.Accepted, Traffic: command.AddUp(p.hall.Workers),
	}
	p.hall.Board.AddData(&info, p.hall.Host)
	return info
}

func (c *client) countCall(spec *command.Spec) {
	c.starting = spec
	if c.worker.tally.Called(spec); spec.Scope == command.Local {
		c.worker.tally.Publish() // so that INFO counts the commands before it in a pipeline
	}
}

// book counts the time of a request that has been answered.
func (c *client) book(r *queue.Request, took time.Duration) {
	w := c.worker
	if w.tally.Took(r.Spec, took); took >= report.SlowTime && w.reporter.SlowLeft > 0 {
		c.logSlow(r, took)
	}
}

func (c *client) logSlow(r *queue.Request, took time.Duration) {
	w, why := c.worker, r.Why(took, c.worker.Now)
	w.reporter.SlowLeft--
	entry := w.Hall.Board.SlowLog.AddWhy(w.Host.Wall(), took, c.state, r.Abridged(), why)
	if queue.IsVague(why) && c.failedAt != w.Now { // a node that has not answered in time needs nothing more to do
		report.AskWhy(r.LastQueue().Link, report.Slow{Entry: entry, Partition: why.Partition, Took: took})
	}
}

// Stats is that of the gateway.
func (g *Hall) Stats() report.Stats {
	s := report.Stats{Blocked: int(g.blocked.Load()), Connections: g.Roster.Count(), Links: int(g.LinksUp.Load()), Accepted: g.Accepted.Load(), BufferBytes: g.budget.used() + g.budget.held(elements)}
	s.Beat = g.Crew.Beat()
	for _, w := range g.Workers {
		s.Add(&w.Counts)
	}
	return s
}
