package failover

import (
	"cmp"
	"fmt"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/testing/testcluster"
)

// moments are when the nodes logged the stages of a failover and of its healing, on the load's clock, or 0.
type moments struct {
	accused, down, mapped, serving int64
	firstFill, lastGrow, lastMap   int64
}

func momentsIn(log []testcluster.Entry, struck, undone int64) (m moments) {
	for _, e := range log {
		at, changes := int64(e.Time.Sub(wallOrigin)), e.Msg == "changing roles"
		switch {
		case at >= undone && changes:
			if m.lastMap = at; e.Fill > 0 {
				m.firstFill = cmp.Or(m.firstFill, at)
			}
			if e.Grow > 0 {
				m.lastGrow = at
			}
		case at < struck || at >= undone:
		case e.Msg == "cannot reach a peer":
			m.accused = cmp.Or(m.accused, at)
		case e.Msg == "node is down":
			m.down = cmp.Or(m.down, at)
		case changes:
			m.mapped = cmp.Or(m.mapped, at)
		case e.Msg == "serving new epochs":
			m.serving = at
		}
	}
	return m
}

// stages say where a trial's time went, in milliseconds.
type stages struct {
	// These count from the fault.
	Accused float64 `json:"accused"`
	Down    float64 `json:"down"`
	Mapped  float64 `json:"mapped"`
	Serving float64 `json:"serving"`
	// These are the slowest request of each stage of healing.
	Returning   float64 `json:"returning"`
	Filling     float64 `json:"filling"`
	HandingOver float64 `json:"handing_over"`
	Healed      float64 `json:"healed"`
}

// stages is nil unless a node was failed over and copies were filled.
func (t *trial) stages(log []testcluster.Entry) *stages {
	m := momentsIn(log, t.struck, t.undone)
	if min(m.accused, m.down, m.mapped, m.serving, m.firstFill, m.lastGrow) == 0 {
		return nil
	}
	slowest := func(from, until int64) float64 { return waitsOf(t.report.Timeline.Between(from, until)).Request }
	return &stages{
		Accused: millis(m.accused - t.struck), Down: millis(m.down - t.struck), Mapped: millis(m.mapped - t.struck), Serving: millis(m.serving - t.struck),
		Returning:   slowest(t.undone-inFlight, m.firstFill),
		Filling:     slowest(m.firstFill, m.lastGrow+inFlight),
		HandingOver: slowest(m.lastGrow+inFlight, m.lastMap+inFlight),
		Healed:      slowest(m.lastMap+inFlight, t.ended),
	}
}

func printStages(all []*series) {
	fmt.Println()
	rig.Header("System", "Event", "Accused", "Declared down", "Copies told", "All serve", "Request until the first fill", "While filling", "While handing over", "Afterwards")
	for _, s := range all {
		for _, e := range allEvents() {
			var traced []*result
			for _, r := range s.of(e.name) {
				if r.Stages != nil {
					traced = append(traced, r)
				}
			}
			if len(traced) == 0 {
				continue
			}
			row := []string{s.system.Name, e.name}
			for i := range traced[0].Stages.columns() {
				row = append(row, spread("%.0f", traced, func(r *result) float64 { return r.Stages.columns()[i] }))
			}
			rig.Row(row...)
		}
	}
}

func (s *stages) columns() []float64 {
	return []float64{s.Accused, s.Down, s.Mapped, s.Serving, s.Returning, s.Filling, s.HandingOver, s.Healed}
}
