package session

import (
	"cmp"
	"encoding/json"
	"maps"
	"net"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/gateway/report"
	"example.com/baton/internal/front/tagged"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// observations is what a server keeps for operators, besides its workers' tallies and samples.
type observations struct {
	gatewaysMu rank.Mutex[rank.Leaf]
	gateways   map[uint64]gatewayReport // by the session that brought it
}

type gatewayReport struct {
	admin.Gateway
	at host.Instant
}

// Traffic adds up what the workers have counted.
func (srv *Server) Traffic() command.Traffic { return command.AddUp(srv.workers) }

// countKeyless counts an admitted request that is no job on keys. A tagged one is counted by its commands instead.
func (s *session) countKeyless(spec *command.Spec) {
	if spec.Scope == command.Session {
		if _, isTagged := tagged.VerbOf(spec); isTagged || spec.Name == "once.load" || spec.Name == "once.beat" {
			return
		}
	}
	if s.worker.Tally().Called(spec); spec.Scope == command.Local {
		s.worker.Tally().Publish() // so that INFO counts the commands before it in a pipeline
	}
}

const (
	maxGatewayReportBytes = 1 << 10
	// gatewayReportLife is how long a gateway that has fallen silent is still listed.
	gatewayReportLife = 5 * time.Second
)

// batonGateway takes a gateway's report of itself, and answers with the cluster's totals.
// Each connection has one report at most, so they cannot pile up.
func (s *session) batonGateway(args [][]byte) bool {
	got := report.Report{Gateway: new(admin.Gateway)}
	if len(args[2]) > maxGatewayReportBytes || json.Unmarshal(args[2], &got) != nil {
		s.Out.Error("ERR that is no gateway's report")
		return true
	}
	if got.Count != "" {
		s.giveFigures(s.countKeys(got.Count))
		return true
	}
	if got.Slow != nil {
		s.giveFigures(report.Figures{Blame: s.blame(got.Slow)})
		return true
	}
	from, _, _ := net.SplitHostPort(s.Client.Addr)
	_, port, _ := net.SplitHostPort(got.Name)
	got.Name, got.User = net.JoinHostPort(from, port), ""
	if l := s.Client.Labels(); l.LoggedIn {
		got.User = l.User
	}
	totals := new(admin.Totals) // whose time says that there are none
	if s.Client.Limits == nil {
		totals = s.Env.Totals()
	}
	s.giveFigures(report.Figures{Totals: totals, Stopped: s.Env.Controller() == 0})
	s.srv.gatewaysMu.Lock()
	defer s.srv.gatewaysMu.Unlock()
	s.srv.gateways[s.Client.ID], s.isGateway = gatewayReport{*got.Gateway, s.Request.Now}, true
	return true
}

// blame also suspects the nodes that are down or slow, since a replica that holds up writes is soon dropped.
func (s *session) blame(q *report.Slow) *report.Blame {
	blame, m, k := &report.Blame{Entry: q.Entry}, s.Env.Map(), s.Env.Keeper()
	if m == nil || k == nil || q.Partition < 0 || q.Partition >= len(m.Entries) {
		return blame
	}
	var replicas []partmap.NodeID
	for _, n := range m.Nodes {
		if n.Down || n.Slow != admin.KeepsUp || slices.ContainsFunc(m.Entries[q.Partition].Set, func(in partmap.Member) bool { return in.Node == n.ID }) {
			replicas = append(replicas, n.ID)
		}
	}
	now := s.Host.Now()
	by := k.Delays.Blame(now.Add(-q.Took), now, replicas)
	if blame.Cause = by.Cause; by.Replica != 0 {
		blame.Node = m.Node(by.Replica).Addr
	}
	return blame
}

func (s *session) giveFigures(figures report.Figures) {
	text, _ := json.Marshal(figures) // which fails only for a number that is not finite
	s.Out.Simple(string(text))
}

func (s *session) forgetGateway() {
	if s.isGateway {
		s.srv.gatewaysMu.Lock()
		defer s.srv.gatewaysMu.Unlock()
		delete(s.srv.gateways, s.Client.ID)
	}
}

// Gateways lists those that have lately reported to this node. One of an older format level counts for as long as its link
// lasts, since an upgrade must not be finished while it is only paused.
func (srv *Server) Gateways() (gateways []admin.Gateway) {
	now := srv.cfg.Host.Now()
	srv.gatewaysMu.Lock()
	reports := slices.Collect(maps.Values(srv.gateways))
	srv.gatewaysMu.Unlock()
	slices.SortFunc(reports, func(a, b gatewayReport) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.at, b.at)) })
	for _, r := range reports {
		if now.Sub(r.at) < gatewayReportLife {
			gateways = append(gateways, r.Gateway)
		} else if r.MaxLevel < format.Latest {
			gateways = append(gateways, admin.Gateway{ID: r.ID, Name: r.Name, Program: r.Program, Uptime: r.Uptime})
		}
	}
	return gateways
}

// TakeSamples returns the samples since it was last called, which should be about a second ago.
func (srv *Server) TakeSamples() (samples []exec.Sample) {
	for _, w := range srv.workers {
		samples = append(samples, w.TakeSamples()...)
	}
	return samples
}
