package report

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/stats"
)

// Collector returns a gateway's metrics.
func Collector(cfg *base.Config, read func() Stats, traffic func() command.Traffic) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		const prefix = "baton_gateway_"
		s := read()
		latency := prometheus.NewDesc(prefix+"command_seconds", "Time from the start of a command that needs a node to its reply.", []string{"kind"}, nil)
		for kind, c := range map[string]stats.Counts{"read": s.Reads, "write": s.Writes} {
			metrics <- prometheus.MustNewConstHistogram(latency, c.Total, c.Sum.Seconds(), c.Cumulative(), kind)
		}
		const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
		calls := prometheus.NewDesc(prefix+"calls_total", "Calls of each command.", []string{"command"}, nil)
		t := traffic()
		for _, c := range t.Commands {
			metrics <- prometheus.MustNewConstMetric(calls, counter, float64(c.Count), c.Name)
		}
		for _, m := range []struct {
			kind       prometheus.ValueType
			name, help string
			value      float64
		}{
			{counter, "unknown_outcomes_total", "Writes answered UNKNOWN.", float64(s.Unknown)},
			{counter, "unavailable_total", "Commands answered UNAVAILABLE after waiting in vain.", float64(s.Unavailable)},
			{counter, "overloaded_total", "Commands answered UNAVAILABLE because a queue stood.", float64(s.Overloaded)},
			{counter, "cross_slot_transactions_total", "Transactions, scripts and commands begun that are atomic across slots.", float64(s.Crossings)},
			{counter, "shared_reads_total", "Reads that shared the request of an identical one.", float64(s.SharedReads)},
			{counter, "short_way_calls_total", "Calls of commands that were plain enough to take the short way.", float64(t.Short)},
			{counter, "resends_total", "Requests that had to be sent again.", float64(s.Resent)},
			{gauge, "beat_seconds", "For how long the workers gather requests, while there is a crowd.", s.Beat.Seconds()},
			{gauge, "links", "Links to nodes that are up.", float64(s.Links)},
			{counter, "links_lost_total", "Links that broke or fell silent.", float64(s.LinksLost)},
			{gauge, "connections", "Client connections.", float64(s.Connections)},
			{gauge, "connections_limit", "Most client connections.", float64(cfg.MaxConnections)},
			{gauge, "buffer_bytes", "Memory that clients hold in large buffers.", float64(s.BufferBytes)},
			{gauge, "buffer_limit_bytes", "The limit on that.", float64(cfg.BufferBytes)},
			{counter, "clients_shed_total", "Clients closed for holding the most when that limit was passed.", float64(s.Shed)},
		} {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+m.name, m.help, nil, nil), m.kind, m.value)
		}
	})
}
