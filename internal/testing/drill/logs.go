package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

func (d *Drill) warnings(most int) string {
	var lines []string
	for _, e := range d.Entries(time.Time{}) {
		if e.Level == "WARN" || e.Level == "ERROR" {
			lines = append(lines, fmt.Sprintf("%s %.300s\n", e.Node, strings.TrimSpace(e.Text)))
		}
	}
	return strings.Join(lines[max(0, len(lines)-most):], "")
}

// Durations are in order, shortest first.
type Durations []time.Duration

// Quantile returns the duration that a share q of them do not exceed.
func (ds Durations) Quantile(q float64) time.Duration {
	if len(ds) == 0 {
		return 0
	}
	return ds[min(int(q*float64(len(ds))), len(ds)-1)]
}

func (ds Durations) String() string {
	at := func(q float64) time.Duration { return ds.Quantile(q).Round(100 * time.Microsecond) }
	return fmt.Sprintf("%d, p50 %v, p99 %v, longest %v", len(ds), at(0.5), at(0.99), at(1))
}

// RoleChanges sums up the nodes' logs.
type RoleChanges struct {
	// Openings run from an active's learning of an epoch to its serving.
	Openings Durations
	// Pauses run from an active's parking commands for a handover until a later epoch serves.
	Pauses Durations
	AtOnce int // the most partitions that were in such a pause
	Burst  int // the most openings that overlapped
	Missed int // openings that missed their deadline
	Last   time.Time
}

// RoleChangesSince reads the logs.
func (d *Drill) RoleChangesSince(since time.Time) (r RoleChanges) {
	parked := map[int]testcluster.Entry{}
	var starts, ends []time.Time
	for _, e := range d.Entries(since) {
		switch e.Msg {
		case "handing over":
			if _, ok := parked[e.Partition]; !ok {
				parked[e.Partition] = e
			}
			r.AtOnce = max(r.AtOnce, len(parked))
		case "serving":
			r.Openings, r.Last = append(r.Openings, e.Took), e.Time
			starts, ends = append(starts, e.Time.Add(-e.Took)), append(ends, e.Time)
			if p, ok := parked[e.Partition]; ok && e.Epoch > p.Epoch {
				r.Pauses = append(r.Pauses, e.Time.Sub(p.Time))
				delete(parked, e.Partition)
			}
		case "role change missed its deadline":
			r.Missed++
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	for i, start := range starts {
		over, _ := slices.BinarySearchFunc(ends, start, time.Time.Compare)
		r.Burst = max(r.Burst, i+1-over)
	}
	slices.Sort(r.Openings)
	slices.Sort(r.Pauses)
	return r
}

// logRoleChanges logs the role changes since a time, and fails if any was late.
func (d *Drill) logRoleChanges(since time.Time) (RoleChanges, error) {
	r := d.RoleChangesSince(since)
	d.Logf("epochs opened: %v, up to %d at once; handover pauses: %v, up to %d at once", r.Openings, r.Burst, r.Pauses, r.AtOnce)
	if r.Missed > 0 || max(r.Openings.Quantile(1), r.Pauses.Quantile(1)) > Limit {
		return r, fmt.Errorf("%d role changes missed their deadline, and the longest pause was %v", r.Missed, r.Pauses.Quantile(1))
	}
	return r, nil
}
