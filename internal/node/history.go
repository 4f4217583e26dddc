package node

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/replica/partition"
)

// seekHistory starts the fetches of older history that a round of ticks has left, and logs the searches that have ended.
func (m *member) seekHistory(d *partition.Duties) {
	m.keeper.SetAsideSoon(d.Orphans)
	for _, f := range d.FetchOld {
		m.links.FetchOlder(f)
	}
	for _, a := range d.Absences {
		if a.Owed {
			m.cfg.Log.Warn("a named consumer waits for history that only silent nodes may have: bring them back, or remove them",
				"partition", a.Partition, "silent", m.view.Load().Names(a.Silent))
			continue
		}
		if a.Awaited && !a.Damaged {
			m.cfg.Log.Warn("any stream that needs older history waits for silent nodes: bring them back, or remove them",
				"partition", a.Partition, "silent", m.view.Load().Names(a.Silent))
			continue
		}
		// After a restart, every copy that had trimmed ends its search like this. It is news only with damage or a
		// silent node.
		level := slog.LevelDebug
		if a.Damaged || len(a.Silent) > 0 {
			level = slog.LevelWarn
		}
		m.cfg.Log.Log(context.Background(), level, "no other copy has older history", "partition", a.Partition, "seq", a.Seq,
			"record", a.Index, "branch", a.Branch.String(), "damaged", a.Damaged, "silent", m.view.Load().Names(a.Silent))
	}
}

// lackingHistory counts the node's copies that are still searching for older history.
func (m *member) lackingHistory() (copies int) {
	if m.hung() {
		return 0
	}
	view := m.view.Load()
	for _, c := range m.keeper.Copies.All() {
		if view.Entries[c.ID()].Holds(m.Self()) && c.LacksHistory() {
			copies++
		}
	}
	return copies
}

func (m *member) lastTrims() (trims []admin.Trim) {
	k := m.keeper
	for _, t := range k.LastTrims() {
		var through []admin.Trimmed
		for _, id := range slices.Sorted(maps.Keys(t.Through)) {
			through = append(through, admin.Trimmed{Partition: int(id), Seq: uint64(t.Through[id])})
		}
		trims = append(trims, admin.Trim{
			Cause: t.Cause.String(), Through: through, HistoryBytes: t.HistoryBytes, FreeBytes: t.FreeBytes, DiskBytes: t.DiskBytes,
			JournalBytes: k.Journal.Size(), Budget: k.HistoryBudget, BudgetIsDefault: k.BudgetIsDefault, AgeLimit: time.Duration(k.Env.HistoryAge),
		})
	}
	return trims
}

// historyProblem is what status says of a node's history, if anything.
func historyProblem(u *admin.Usage) string {
	if u.HistoryWarning == "" && u.LackingHistory > 0 {
		return fmt.Sprintf("it is fetching older history for %d of its copies", u.LackingHistory)
	}
	return u.HistoryWarning
}
