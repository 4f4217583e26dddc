package web

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/baton/internal/front/audit"
)

// note names the route, since the path is the client's own text.
func (s *Server) note(r *http.Request, kind audit.Kind, reason string) {
	user, _ := loginOf(r)
	s.config.Audit.Note(audit.Event{
		Kind: kind, User: user, Addr: r.RemoteAddr, Command: r.Pattern, Reason: reason,
		Context: "http", Object: r.Pattern, ClientInfo: "id=0 addr=" + r.RemoteAddr,
	})
}

func auditCollector(log *audit.Log) prometheus.Collector {
	events := prometheus.NewDesc("baton_audit_events_total", "Failed logins, refused commands, logins with an old password and operators' commands.", []string{"kind"}, nil)
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for kind := audit.FailedLogin; int(kind) < len(audit.Kinds); kind++ {
			metrics <- prometheus.MustNewConstMetric(events, prometheus.CounterValue, float64(log.Count(kind)), audit.Kinds[kind].Name)
		}
	})
}
