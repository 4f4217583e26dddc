package upkeep

import (
	"slices"
	"sort"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Hold is a set of reasons why a copy would rather keep a segment. The keeper weighs them.
type Hold uint8

// Free is the empty set.
const Free Hold = 0

// The reasons.
const (
	NeedSnapshot Hold = 1 << iota // the segment has records that are not yet in the copy's snapshot
	Unread                        // a named consumer has not read them
	Filling                       // a copy that is being filled has not fetched them
	// UnreadBehind is Unread for a copy that is catching up. It may have yet to hear of the commit, and can fetch them again.
	UnreadBehind
	// Unvetted says that a forced recovery may have given the records up, and that they have not been set aside.
	Unvetted
	// Unshipped goes with Unread, for a standby. If that has been promoted, no other cluster has the records.
	Unshipped
	// Elsewhere is never held, only overruled. It says that the trim is for this node's disk, so other copies may keep the records.
	Elsewhere
)

func (v View) holdOn(p *files.Prefix, unvetted func() bool) (hold Hold) {
	// A consumer before the trim point has lost its place already. One that waits for older history has not.
	from, to := v.Files.TrimPoint(v.Log, false).Seq, min(p.End, v.Log.SavedPoint().Seq)
	unread := Unread
	if v.catchingUp {
		unread = UnreadBehind
	}
	for r := range v.Names.Named {
		if from <= r.Seq && r.Seq < to {
			hold |= unread
			if r.Name == history.StandbyName {
				hold |= Unshipped
			}
		}
	}
	if v.Files.Pinned(v.Log, p) {
		hold |= Filling
	}
	if unvetted() {
		hold |= Unvetted
	}
	if p.Last.Last > v.Files.Base.Index {
		hold |= NeedSnapshot
	}
	return hold
}

// Holds says why the copy would rather keep a segment.
func (v View) Holds(segment uint64, unvetted func() bool) Hold {
	if p, found := v.Files.PrefixThrough(v.Log, segment); found {
		return v.holdOn(&p, unvetted)
	}
	return Free
}

// Trim drops the copy's history up to the end of its part in a segment, and returns where that is, or zero
// if it has no part there. If the copy has holds on it besides the overruled ones, it drops nothing and returns those.
// The failover log keeps at least its spared newest branches. While a node is missing it keeps all since its first
// restart too: only those can show that node what two old disks have lost.
func (v View) Trim(segment uint64, overruled Hold, unvetted func() bool, spared int, missing bool) (through record.Point, hold Hold) {
	p, found := v.Files.PrefixThrough(v.Log, segment)
	if !found {
		return through, Free
	}
	if hold = v.holdOn(&p, unvetted); hold&^overruled != Free {
		return through, hold &^ overruled
	}
	v.Files.Drop(v.Log, &p, v.fate(hold, overruled))
	l, bounds := v.Log, v.Files.Bounds()
	// History can be fetched back only in a branch that the log lists; see HoldOlder.
	listed := max(bounds.Gone.Seq, l.Branches[max(0, len(l.Branches)-ToldBranches)].Seq)
	if spared > 0 {
		listed = min(listed, l.Branches[max(0, len(l.Branches)-spared)].Seq)
	}
	if k := slices.IndexFunc(l.Branches[1:], record.Branch.Restarts); missing && k >= 0 {
		listed = min(listed, l.Branches[1+k].Seq)
	}
	l.Branches = l.Branches.Prune(min(l.Floor().Seq, bounds.Trimmed.Seq, listed))
	return record.Point{Index: p.Last.Last, Seq: p.End}, Free
}

// fate says what becomes of history that is trimmed despite some holds. Below level 5 a copy with no room could not ask
// who else has it, and so would wait for ever.
func (v View) fate(hold, overruled Hold) files.Fate {
	elsewhere := overruled&Elsewhere != 0 && v.Level >= format.Level5
	switch {
	case elsewhere && hold&(Unread|UnreadBehind) != 0:
		return files.CrowdedOut
	case overruled&Unread != 0 && !elsewhere:
		return files.Gone
	case hold&UnreadBehind != 0:
		return files.StillWanted
	}
	return files.Unwanted
}

// OldestUnread returns the segment that holds the oldest change which a named consumer has yet to read
// and still can, and that consumer's name. The name is empty if there is no such change on disk.
func (v View) OldestUnread() (segment uint64, name string) {
	l := v.Log
	flushed, _ := l.At(min(l.Flushed, l.Saved))
	from, oldest := v.Files.TrimPoint(v.Log, false).Seq, flushed.Seq
	for r := range v.Names.Named {
		if from <= r.Seq && r.Seq < oldest {
			oldest, name = r.Seq, r.Name
		}
	}
	if name == "" || len(l.Pieces) == 0 {
		return 0, ""
	}
	after := sort.Search(len(l.Pieces), func(k int) bool { return l.Pieces[k].Seq > oldest })
	return l.Pieces[max(after, 1)-1].Segment, name
}

// NoteRole notes whether the copy is catching up. Seal is the highest epoch that it has seen.
func (v View) NoteRole(m *partmap.Map, seal record.Epoch) {
	e, self := m.Entries[v.Partition], v.Self.Node
	v.catchingUp = slices.Contains(e.Pending, self) && !e.Names(self) && e.Epoch == seal && m.Live(v.Self) &&
		!slices.Contains(m.DonorsOf(v.Partition), self) && !slices.ContainsFunc(e.Set, func(member partmap.Member) bool { return !m.Live(member) })
}
