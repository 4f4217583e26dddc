package store

import (
	"math"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
)

// undoLog lists, oldest first, how to take back each write that is not yet saved.
// A step holds a reference to whatever the write displaced. Large collections
// change in place, so their steps name single items; an undoEdit follows them
// and says whose they are.
type undoLog struct {
	steps   []step
	first   int      // steps before this have been released
	cleared []*table // one for each undoClear
	// fresh is the packed collections that a long Tx has made, and that their keys still hold.
	fresh      map[entry]bool
	superseded []entry // counted references to those that it has replaced since
}

type step struct {
	index record.Index // of the commit, or uncommitted
	entry entry        // a counted reference, or 0
	n     int64
	kind  stepKind
	count int32 // for undoInsertElements
}

const uncommitted = record.Index(math.MaxUint64)

type stepKind uint8

const (
	undoReplace        stepKind = iota // put entry back, with deadline n
	undoCreate                         // remove entry's key
	undoTouch                          // give entry's key the deadline n
	undoClear                          // put the last cleared table back
	undoEdit                           // the item steps before this are about entry's key
	undoSetMember                      // put the member entry back
	undoAddMember                      // remove the member entry
	undoRemoveElement                  // insert the element entry at rank n
	undoInsertElements                 // remove count elements at rank n
	undoOverwrite                      // take back the Overwriting that is entry's value
)

// maxIdleSteps is the capacity that an empty log may keep.
const maxIdleSteps = 256

// push adds a step, which takes over a reference to e.
func (u *undoLog) push(kind stepKind, e entry, n int64) {
	u.steps = append(u.steps, step{})
	st := &u.steps[len(u.steps)-1] // in place: journal/struct-copies.md
	st.index, st.entry, st.n, st.kind = uncommitted, e, n, kind
}

// supersedes reports whether replacing old by v needs no step, because an earlier one of this Tx undoes both. It then takes
// over old's reference. Each write to a packed collection makes a new one, so a loop would pin 4 KiB for every 20 bytes logged.
func (u *undoLog) supersedes(old, v Value) bool {
	const shortSteps = 64 // a Tx of so few is spared the map
	if n := len(u.steps); n < shortSteps || u.steps[n-shortSteps].index != uncommitted {
		return false
	}
	spare := u.fresh[old.entry] && v.Exists()
	if delete(u.fresh, old.entry); v.Packed() {
		if u.fresh == nil {
			u.fresh = map[entry]bool{}
		}
		u.fresh[v.entry] = true
	}
	if spare {
		u.superseded = append(u.superseded, old.entry)
	}
	return spare
}

func (s *Store) releaseSuperseded() {
	if s.deadlines != nil {
		s.deadlines.releaseSuperseded()
	}
	if u := &s.undo; len(u.superseded) > 0 {
		for _, e := range u.superseded {
			s.release(e)
		}
		u.superseded = u.superseded[:0]
	}
}

// forgetFresh comes at the end of a Tx.
func (s *Store) forgetFresh() {
	if s.undo.fresh != nil {
		s.releaseSuperseded()
		s.undo.fresh, s.undo.superseded = nil, nil
	}
}

// oldest returns up to n of the steps that are held.
func (u *undoLog) oldest(n int) []step { return u.steps[u.first:min(u.first+n, len(u.steps))] }

// Release frees the undo of the commits up to and including through.
func (s *Store) Release(through record.Index) {
	u := &s.undo
	end := u.first
	for through = min(through, uncommitted-1); end < len(u.steps) && u.steps[end].index <= through; {
		end++
	}
	if s.releaseUndo(end); s.deadlines != nil {
		s.deadlines.Release(through)
	}
	if s.tx.ended {
		s.tx.buf = nil // or each idle store would pin a buffer, however large
	}
	s.tidy()
}

func (s *Store) releaseUndo(end int) {
	u := &s.undo
	if steps := end - u.first; steps > 1 {
		const mostPrefetched = 32
		for _, st := range u.oldest(min(steps, mostPrefetched)) {
			prefetch.WriteAt(uintptr(st.entry), shortHeaderBytes)
		}
	}
	for _, st := range u.steps[u.first:end] {
		if st.entry != 0 {
			s.release(st.entry)
		} else if st.kind == undoClear {
			s.releaseTable(u.cleared[0])
			u.cleared[0], u.cleared = nil, u.cleared[1:]
		}
	}
	u.first = end
	if rest := u.steps[end:]; len(rest) <= end {
		if cap(u.steps) > max(maxIdleSteps, 4*len(u.steps)) || cap(u.steps) > 64*maxIdleSteps {
			u.steps = nil
		}
		u.steps, u.first = append(u.steps[:0], rest...), 0
	}
}

// Undo reverts the commits above to, newest first.
func (s *Store) Undo(to record.Index) {
	u := &s.undo
	s.forgetFresh()
	var edited entry
	for last := len(u.steps) - 1; last >= u.first && u.steps[last].index > to; last-- {
		st := u.steps[last]
		u.steps = u.steps[:last]
		switch st.kind {
		case undoReplace:
			key := st.entry.key()
			s.replace(s.find(key), key, Value{entry: st.entry.retain(), deadline: st.n})
		case undoCreate:
			key := st.entry.key()
			s.replace(s.find(key), key, Value{})
		case undoTouch:
			key := st.entry.key()
			s.touch(s.find(key), key, st.n)
		case undoClear:
			newest := len(u.cleared) - 1
			s.releaseTable(s.keys)
			s.watch(nil)
			s.keys, u.cleared[newest], u.cleared = u.cleared[newest], nil, u.cleared[:newest]
		case undoEdit:
			key := st.entry.key()
			edited = s.own(s.find(key), key, s.replace)
		case undoOverwrite:
			s.undoOverwrite(st.entry)
		case undoSetMember:
			s.releaseIfAny(s.setMember(edited, st.entry.retain()))
		case undoAddMember:
			s.release(s.removeMember(edited, st.entry.key()))
		case undoRemoveElement:
			s.insertElement(edited, int(st.n), st.entry.retain())
		case undoInsertElements:
			for range st.count {
				s.release(s.removeElement(edited, int(st.n)))
			}
		}
		s.releaseIfAny(st.entry)
	}
	if s.deadlines != nil {
		s.deadlines.Undo(to)
	}
	s.tidy()
}

func (m *memory) releaseIfAny(e entry) {
	if e != 0 {
		m.release(e)
	}
}
