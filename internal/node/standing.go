package node

import (
	"fmt"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// standing says why a node that is up does not get the roles that the plan gives it, if it does not.
func standing(n *partmap.Node) string {
	switch {
	case n.Slow == admin.FullDisk:
		return "its disk has been full, so it keeps only the roles that no other can take"
	case n.Slow != admin.KeepsUp:
		return fmt.Sprintf("its %v is much slower than its peers', so it keeps only the roles that no other can take", n.Slow)
	case n.Shunned:
		return "it has failed or been slow of late, and is made no active for now"
	}
	return ""
}

// clockOffset is how far the wall clock is ahead of the cluster's time of day, or 0 before that is known.
func (m *member) clockOffset() time.Duration {
	ms := m.ClockMs(m.host.Now())
	if ms == 0 {
		return 0
	}
	return m.host.Wall().Sub(time.UnixMilli(ms - m.view.Load().SkewMs))
}

func clockProblem(offsetSeconds float64) string {
	switch offset := time.Duration(offsetSeconds * float64(time.Second)); {
	case offset > time.Second:
		return fmt.Sprintf("its clock is %v ahead of the cluster's", offset.Round(time.Second))
	case offset < -time.Second:
		return fmt.Sprintf("its clock is %v behind the cluster's", -offset.Round(time.Second))
	}
	return ""
}

// Commands counts those that the node has answered.
func (m *member) Commands() uint64 {
	s := m.server.Stats()
	return s.Reads.Total + s.Writes.Total
}

// syncHangs reports whether the disk has stopped answering.
func (m *member) syncHangs() bool {
	return m.DiskDelay(m.host.Now()) > m.agent.Timing.HungSync
}
