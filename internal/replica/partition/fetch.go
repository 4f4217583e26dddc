package partition

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Fetch is one request to one node for older history. End it with Finish.
type Fetch struct {
	*files.Fetch
	copy *Copy
	// Urgent says that the copy is the active, so that consumers may be waiting.
	Urgent bool
}

func (c *Copy) tickHistory(t *Tick, d *Duties) {
	v := c.upkeep()
	f, l, from := v.Files, v.Log, v.Sources(t.Map)
	if moved := v.HoldOlder(t.Map, c.env.HoldHistory); moved {
		c.historyMoved()
	}
	if moved := v.NoteNeed(t.Now); moved {
		c.historyMoved()
	}
	// A map that is older than the epoch which the copy follows may not name the nodes that have its history.
	if c.lacksHistory() && c.maySearch() && t.Map.Entries[c.id].Epoch >= c.seal {
		if over := f.SearchIsOver(l, from, t.Now); over {
			d.Absences = append(d.Absences, f.EndSearch(l, from))
			c.historyMoved()
		}
	}
	if next := c.askNext(t.Map); next != nil {
		d.FetchOld = append(d.FetchOld, next)
	}
	if c.lacksHistory() {
		d.Lacking = append(d.Lacking, c.id)
	}
	if f.MayStillAsk(l, from) {
		d.Asking = append(d.Asking, c.id)
		if !c.lacksHistory() {
			for _, id := range f.Unrefused(from) {
				d.Awaited = append(d.Awaited, partmap.Donor{Partition: c.id, Node: id})
			}
		}
	}
}

// maySearch reports whether the copy may look for older history now, as the active or a live follower.
func (c *Copy) maySearch() bool {
	settled := c.lead != nil || c.follow != nil && c.follow.state == live
	return settled && c.files.MaySearch(&c.log)
}

func (c *Copy) askNext(m *partmap.Map) *Fetch {
	if !c.maySearch() {
		return nil
	}
	next := c.files.AskNext(&c.log, c.upkeep().Sources(m))
	if next == nil {
		return nil
	}
	return &Fetch{Fetch: next, copy: c, Urgent: c.lead != nil}
}

// Finish puts the fetched pieces, newest first, before the copy's own, and takes the source's last answer.
// It returns the fetch that should follow, if any. After a failure that is left to Tick.
func (f *Fetch) Finish(pieces []history.Piece, answer files.Supply, m *partmap.Map) (next *Fetch) {
	c := f.copy
	c.lock()
	defer c.unlock()
	if !c.files.Awaits(f.Fetch) {
		return nil
	}
	c.files.EndFetch(&c.log, pieces, answer)
	if len(pieces) > 0 {
		c.historyMoved()
	}
	if answer == files.Unanswered {
		return nil
	}
	next = c.askNext(m)
	if next == nil {
		c.askForTick()
	}
	return next
}

// FinishProbe is Finish for a fetch that had no room, and only asked whether its source holds what a name needs.
func (f *Fetch) FinishProbe(answer files.Supply) {
	c := f.copy
	c.lock()
	defer c.unlock()
	if !c.files.Awaits(f.Fetch) {
		return
	}
	c.files.EndProbe(&c.log, answer)
	if answer != files.Unanswered {
		c.askForTick()
	}
}

// HoldsOlder answers a probe. The copy may be in any role.
func (c *Copy) HoldsOlder(after record.Seq, last record.Index, branch record.BranchID) files.Supply {
	c.lock()
	defer c.unlock()
	if c.Loading() {
		return files.Unanswered
	}
	return c.files.HoldsOlder(&c.log, after, last, branch)
}

// ReadOlder returns some records that end with the one at an index of a branch. The copy may be in any role.
func (c *Copy) ReadOlder(last record.Index, branch record.BranchID) (files.Stretch, files.Supply) {
	c.lock()
	defer c.unlock()
	if c.Loading() {
		return files.Stretch{}, files.Unanswered
	}
	return c.files.ReadOlder(&c.log, last, branch, c.env.HistoryAge.Step())
}
