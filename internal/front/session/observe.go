package session

import (
	"cmp"
	"crypto/sha1"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
)

// observations is what a server keeps for operators, besides its workers' tallies and samples.
type observations struct {
	stoppedScripts atomic.Uint64
	stopLoggedAt   atomic.Int64 // a host.Instant

	gatewaysMu rank.Mutex[rank.Leaf]
	gateways   map[uint64]gatewayReport // by the session that brought it
}

type gatewayReport struct {
	admin.Gateway
	at host.Instant
}

// Tally is for command.AddUp.
func (w *worker) Tally() *command.Tally { return &w.tally }

// Traffic adds up what the workers have counted.
func (srv *Server) Traffic() command.Traffic { return command.AddUp(srv.workers) }

// StoppedScripts counts the scripts that ran into a limit.
func (srv *Server) StoppedScripts() uint64 { return srv.stoppedScripts.Load() }

// countKeyless counts an admitted request that is no job on keys. A tagged one is counted by its commands instead.
func (s *session) countKeyless(spec *command.Spec) {
	if spec.Scope == command.Session {
		if _, tagged := verbOf(spec); tagged {
			return
		}
	}
	if s.worker.tally.Called(spec); spec.Scope == command.Local {
		s.worker.tally.Publish() // so that INFO counts the commands before it in a pipeline
	}
}

// countCalls counts the commands of the request that has just ended.
func (tr *track) countCalls() {
	for i := range tr.steps {
		if spec := tr.steps[i].spec; spec != nil && tr.status != once.Retry {
			tr.worker.tally.Called(spec)
		}
	}
}

// timeSweep books a sweep that has ended. Its waits count too, since it runs in many steps.
func (w *sweep) timeSweep() {
	x := w.x
	took := x.host.Now().Sub(w.began)
	if x.worker.tally.Took(w.spec, took); took >= SlowTime {
		x.SlowLog().Add(x.host.Wall(), took, x.client, command.Abridge(w.args))
	}
}

// logStopped tells of a job that has failed, if it was a script that ran into a limit. It logs one a second at most,
// and names the script only by its hash, since its text and arguments may hold keys.
func (x *executor) logStopped(j *job, by *command.Client, t *partition.Txn, err error, quick bool) {
	i := slices.IndexFunc(j.steps, func(st step) bool { return st.spec.Scope == command.Script })
	if i < 0 || x.lacks > 0 || !errors.Is(err, command.ErrTooMuchMemory) && (quick || !errors.Is(err, command.ErrOverBudget)) {
		return
	}
	count, now, last := x.stoppedScripts.Add(1), x.host.Now(), x.stopLoggedAt.Load()
	if count > 1 && now.Sub(host.Instant(last)) < time.Second || !x.stopLoggedAt.CompareAndSwap(last, int64(now)) {
		return
	}
	facts := []any{"script", j.steps[i].scriptHash(), "user", by.Labels().User, "client", by.Addr, "reason", err.Error(), "stopped_so_far", count}
	if t != nil {
		facts = append(facts, "partition", t.Partition())
	}
	x.cfg.Log.Warn("stopped a script", facts...)
}

func (st *step) scriptHash() string {
	if strings.HasPrefix(st.spec.Name, "evalsha") {
		return strings.ToLower(string(st.args[1][:min(len(st.args[1]), 2*sha1.Size)]))
	}
	return fmt.Sprintf("%x", sha1.Sum(st.args[1]))
}

const (
	maxGatewayReportBytes = 1 << 10
	// gatewayReportLife is how long a gateway that has fallen silent is still listed.
	gatewayReportLife = 5 * time.Second
)

// batonGateway takes a gateway's report of itself, and answers with the cluster's totals.
// Each connection has one report at most, so they cannot pile up.
func (s *session) batonGateway(args [][]byte) bool {
	var report gateway.Report
	if len(args[2]) > maxGatewayReportBytes || json.Unmarshal(args[2], &report) != nil {
		s.out.Error("ERR that is no gateway's report")
		return true
	}
	from, _, _ := net.SplitHostPort(s.client.Addr)
	_, port, _ := net.SplitHostPort(report.Name)
	report.Name = net.JoinHostPort(from, port)
	figures := gateway.Figures{Totals: *s.Totals(), Stopped: s.Controller() == 0}
	if report.WantsCount {
		figures.Count = s.countKeys()
	}
	totals, _ := json.Marshal(figures) // which holds only numbers
	s.out.Simple(string(totals))
	s.gatewaysMu.Lock()
	defer s.gatewaysMu.Unlock()
	s.gateways[s.client.ID], s.isGateway = gatewayReport{report.Gateway, s.request.Now}, true
	return true
}

// countKeys covers the partitions that the node serves. It asks for their leases as a read does, but does not wait. So an
// active that has been deposed without knowing is left out of the next count.
func (s *session) countKeys() *gateway.Count {
	k := s.Keeper()
	if k == nil || s.shut.Load() {
		return nil
	}
	var sum admin.Totals
	for _, c := range k.Copies.All() {
		_, g, v := c.Describe(&s.request)
		if u, leads := c.Usage(); leads && v.Outcome == partition.Go {
			g.Stamp(s.request.Now)
			g.Poll(s.task, s.request.Now)
			sum.AddKeys(k.Env.Settings.DatabaseOf(c.ID()), admin.KeyCount{Keys: int64(u.Keys), Expiring: int64(u.Expiring)})
			sum.Covers += admin.Share(int(c.ID()))
		}
	}
	return &gateway.Count{Databases: sum.Databases, Covers: sum.Covers}
}

func (s *session) forgetGateway() {
	if s.isGateway {
		s.gatewaysMu.Lock()
		defer s.gatewaysMu.Unlock()
		delete(s.gateways, s.client.ID)
	}
}

// Gateways lists those that have lately reported to this node.
func (srv *Server) Gateways() (gateways []admin.Gateway) {
	now := srv.cfg.Host.Now()
	srv.gatewaysMu.Lock()
	reports := slices.Collect(maps.Values(srv.gateways))
	srv.gatewaysMu.Unlock()
	slices.SortFunc(reports, func(a, b gatewayReport) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.at, b.at)) })
	for _, r := range reports {
		if now.Sub(r.at) < gatewayReportLife {
			gateways = append(gateways, r.Gateway)
		}
	}
	return gateways
}
