package failover

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/testing/testcluster"
)

const (
	// inFlight reaches back to the requests that were due before something happened, and not yet answered.
	inFlight = int64(100 * ms)
	second   = int64(time.Second)
	// p99Factor is how much worse than before write p99 may be, from a second after the fault.
	p99Factor = 1.5
)

// waits are the longest of the requests that were due in some time, in milliseconds.
type waits struct {
	Request float64 `json:"request_ms"`
	Stream  float64 `json:"stream_ms"`
}

func waitsOf(s load.Span) waits { return waits{millis(s.Request.Length()), millis(s.Stream.Length())} }

func (w waits) within(l limits) bool {
	return w.Request <= millis(int64(l.request)) && w.Stream <= millis(int64(l.stream))
}

func millis(nanoseconds int64) float64 { return float64(nanoseconds/1000) / 1000 }

// result is a trial's figures.
type result struct {
	event *event

	System string  `json:"system"`
	Event  string  `json:"event"`
	Rate   float64 `json:"rate"`
	// Struck and Undone are for finding the trial in a profile.
	Struck  time.Time `json:"struck"`
	Undone  time.Time `json:"undone"`
	Fault   waits     `json:"fault"`
	Healing waits     `json:"healing"`
	GivenUp int64     `json:"given_up"`
	// P99After is the worst of any second, from one second after the fault.
	P99Before float64 `json:"write_p99_before_ms"`
	P99After  float64 `json:"write_p99_after_ms"`
	// TwoCopies runs from the fault until every copy is back, and so includes the outage.
	TwoCopies      float64  `json:"two_copies_seconds"`
	FalseFailovers []string `json:"false_failovers"`
	// These two are for calm trials.
	MicrosPerOp float64 `json:"processor_us_per_op,omitempty"`
	ReadP50     float64 `json:"read_p50_ms,omitempty"`

	Stages   *stages  `json:"stages,omitempty"`
	Timeline []string `json:"timeline"`
	// Steps has the slowest request that was due in each 10 ms, from a second before the fault.
	Steps []float64 `json:"slowest_ms_by_10ms"`
}

func (t *trial) judge() (*result, error) {
	timeline, from := t.report.Timeline, t.began-inFlight
	if t.grace > 0 {
		from = t.struck + int64(t.grace)
	}
	phases := []load.Span{timeline.Between(from, t.undone-inFlight)}
	r := &result{
		event: t.event, System: t.system.Name, Event: t.name, Rate: t.rate, Struck: wallTime(t.struck), Undone: wallTime(t.undone),
		Fault:     waitsOf(phases[0]),
		GivenUp:   timeline.Between(from, t.ended).GivenUp,
		P99Before: timeline.Writes(0, t.began-inFlight).P99,
	}
	if t.fault == nil {
		r.MicrosPerOp, r.ReadP50 = 1e6*t.busyCores/t.report.OpsPerSecond, t.report.Read.P50
	} else {
		phases = append(phases, timeline.Between(t.undone-inFlight, t.ended))
		r.Healing = waitsOf(phases[1])
	}
	for at := t.struck + second; at+second <= t.ended; at += second / 2 {
		r.P99After = max(r.P99After, timeline.Writes(at, at+second).P99)
	}
	for at := t.struck - second; at < t.ended; at += load.Step {
		r.Steps = append(r.Steps, millis(timeline.Between(at, at+load.Step).Request.Length()))
	}
	var log []testcluster.Entry
	var told bool
	if t.system.IsBaton {
		log = t.baton().Entries(wallTime(t.loaded))
		log = slices.DeleteFunc(log, func(e testcluster.Entry) bool { return e.Time.After(wallTime(t.ended)) })
		if r.FalseFailovers, told = falseFailovers(log, t.victimNames(), wallTime(t.struck)); t.failsOver && !told {
			return nil, errors.New("the logs do not say that the victim was failed over, so they would not show a false failover either")
		}
	}
	if t.fault != nil && (told || t.lackedCopies) {
		r.TwoCopies = time.Duration(t.healthy - t.struck).Seconds()
	}
	r.Stages, r.Timeline = t.stages(log), t.timeline(log, phases)
	return r, nil
}

func (t *trial) victimNames() (names []string) {
	for _, n := range t.victims {
		if n, ok := n.(*testcluster.Node); ok {
			names = append(names, n.Name)
		}
	}
	return names
}

// falseFailovers lists the nodes that lost their roles with nothing wrong with them, and reports whether the log tells of any failover.
func falseFailovers(log []testcluster.Entry, victims []string, struck time.Time) (innocent []string, told bool) {
	for _, e := range log {
		for name := range strings.FieldsFuncSeq(e.Down+","+e.Shunned, func(r rune) bool { return r == ',' }) {
			if told = true; !slices.Contains(victims, name) || e.Time.Before(struck) {
				innocent = append(innocent, name)
			}
		}
	}
	return innocent, told
}

func (r *result) met() bool {
	return r.GivenUp == 0 && r.Fault.within(r.event.target) && r.Healing.within(r.event.healingTarget())
}

func (r *result) recovered() bool { return r.P99After <= p99Factor*r.P99Before }

func (r *result) String() string {
	s := fmt.Sprintf("%s: request %.0f ms, stream %.0f", r.Event, r.Fault.Request, r.Fault.Stream)
	if r.event.fault != nil {
		s += fmt.Sprintf("; healing %.0f and %.0f; %.1f s on two copies", r.Healing.Request, r.Healing.Stream, r.TwoCopies)
	} else {
		s += fmt.Sprintf("; %.2f µs an operation", r.MicrosPerOp)
	}
	if s += fmt.Sprintf("; write p99 %.1f, later %.1f", r.P99Before, r.P99After); r.GivenUp > 0 {
		s += fmt.Sprintf("; %d given up", r.GivenUp)
	}
	if len(r.FalseFailovers) > 0 {
		s += "; falsely failed over: " + strings.Join(r.FalseFailovers, ", ")
	}
	if !r.met() {
		s += "; MISSED"
	}
	return s
}

func count(results []*result, is func(*result) bool) (n int) {
	for _, r := range results {
		if is(r) {
			n++
		}
	}
	return n
}

func (s *series) of(event string) []*result {
	return slices.DeleteFunc(slices.Clone(s.results), func(r *result) bool { return r.Event != event })
}

func printSummary(r *rig.Rig, all []*series) {
	fmt.Printf("\n%s The %s mix, with %d consumers. Times are in ms, as median / worst of the trials.\n\n", r, *mix, *consumers)
	rig.Header("System", "Nodes", "Event", "Target", "Met", "Slowest request", "Slowest stream", "Request while healing", "Stream while healing",
		"Write p99 before", "Worst later", "Within 1.5×", "Seconds on two copies", "False failovers")
	for _, s := range all {
		for _, e := range append([]event{calm}, allEvents()...) {
			if results := s.of(e.name); len(results) > 0 {
				s.printEvent(&e, results)
			}
		}
	}
	printStages(all)
	fmt.Println()
	rig.Header("System", "Nodes", "Peak", "Offered", "Processor µs an operation", "Read p50", "Idle, % of a core a node")
	for _, s := range all {
		if results := s.of(calm.name); len(results) > 0 {
			rig.Row(s.system.Name, s.size(), strings.TrimPrefix(fmt.Sprintf("%.0f", s.peak), "0"), fmt.Sprintf("%.0f", s.rate),
				spread("%.2f", results, func(r *result) float64 { return r.MicrosPerOp }),
				spread("%.2f", results, func(r *result) float64 { return r.ReadP50 }),
				fmt.Sprintf("%.2f", 100*s.idleCores/float64(len(s.cluster.Processes()))))
		}
	}
}

func (s *series) size() string {
	size := fmt.Sprint(len(s.cluster.Processes()))
	if bytes := s.setup.nodeBytes(); bytes > 0 {
		size += fmt.Sprintf(" of %g GB", float64(bytes)/1e9)
	}
	if s.setup.wired {
		size += ", behind proxies"
	}
	return size
}

func (s *series) printEvent(e *event, results []*result) {
	part := func(is func(*result) bool) string { return fmt.Sprintf("%d of %d", count(results, is), len(results)) }
	var falseOnes int
	for _, r := range results {
		falseOnes += len(r.FalseFailovers)
	}
	rig.Row(s.system.Name, s.size(), e.name, fmt.Sprintf("%d, %d", e.target.request/ms, e.target.stream/ms), part((*result).met),
		spread("%.0f", results, func(r *result) float64 { return r.Fault.Request }),
		spread("%.0f", results, func(r *result) float64 { return r.Fault.Stream }),
		spread("%.0f", results, func(r *result) float64 { return r.Healing.Request }),
		spread("%.0f", results, func(r *result) float64 { return r.Healing.Stream }),
		spread("%.1f", results, func(r *result) float64 { return r.P99Before }),
		spread("%.1f", results, func(r *result) float64 { return r.P99After }), part((*result).recovered),
		spread("%.1f", results, func(r *result) float64 { return r.TwoCopies }), fmt.Sprint(falseOnes))
}

// spread gives a figure's median and its worst, or nothing if it was never measured.
func spread(format string, results []*result, figure func(*result) float64) string {
	figures := rig.Each(results, figure)
	if slices.Max(figures) == 0 {
		return ""
	}
	return fmt.Sprintf(format+" / "+format, rig.Median(figures), slices.Max(figures))
}
