package upkeep

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/record"
)

// NoteNeed tells the search for older history which name it is for, if any. It reports whether the trim point has moved.
func (v View) NoteNeed(now host.Instant) (moved bool) {
	if v.Level < format.Level5 { // or the copy has just been loaded, and knows no level yet
		return false
	}
	var need files.Need
	for r := range v.Names.Named {
		if !r.Reset && v.Files.Lacks(v.Log, r.Seq) {
			need = files.Need{Named: true, After: max(need.After, r.Seq)}
		}
	}
	return v.Files.SetNeed(need, now)
}

// HoldOlder looks after the changes that a name needs, and that this copy does not have. With always, it does so
// even for a name that would take a snapshot. It reports whether the trim point has moved.
//
// Each copy trims by itself, so a name may start, on the active, before what this one has trimmed. Once a commit shows
// that, the copy forgets that it trimmed, and so fetches what the others have. And while a node that may have those changes is
// silent, they do not count as gone, however long that lasts. The search ends all the same, so that it holds up no move.
func (v View) HoldOlder(m *partmap.Map, always bool) (moved bool) {
	needed := false
	for r := range v.Names.Named {
		if v.owes(&r, always) {
			lacked := v.Files.Want(v.Log, r.Seq)
			needed = needed || lacked
		}
	}
	lacks := v.Files.MaySearch(v.Log) && v.Files.Bounds().Gone.Index < v.Log.PiecesStart().Index
	return v.Files.SetNeeded(needed, lacks, v.Sources(m))
}

// owes reports whether the changes after a name's position are worth any wait.
func (v View) owes(r *record.Consumer, always bool) bool {
	if r.Reset || r.Seq < max(v.oldestBranchSeq(), v.Files.Bounds().Gone.Seq) {
		return false
	}
	// A name with Resync has said that a snapshot will do.
	return always || !r.Filter.Resync
}

func (v View) oldestBranchSeq() record.Seq {
	if len(v.Log.Branches) == 0 {
		return v.Log.Last.Seq
	}
	return v.Log.Branches[0].Seq
}
