package store

import (
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
)

// A replica applies many records at a time. Each change is decoded and hashed once, and the memory that a group of them
// will need is asked for before the first is applied, so that their cache misses overlap.

const groupChanges = 16

// upcoming is a change of a group.
type upcoming struct {
	record.Change
	hash      keyHash
	near      []slot // among which its key most likely is
	first     bool   // of its record
	malformed bool
}

// runReader yields the changes of a run of records.
type runReader struct {
	run  record.Run
	body []byte // what is left of the last record that was cut off
}

func (r *runReader) next(u *upcoming) (more bool) {
	u.first = len(r.body) == 0
	for len(r.body) == 0 {
		if len(r.run) == 0 {
			return false
		}
		var rec record.Record
		rec, r.run = r.run.Cut()
		if rec.Kind() == record.KindChanges {
			r.body = rec.Body()
		}
	}
	var err error
	r.body, err = u.Cut(r.body)
	u.malformed = err != nil
	return true
}

// ApplyRun is Apply for each record of a run. It goes on after a record that fails, and returns the first error.
func (s *Store) ApplyRun(run record.Run) (firstErr error) {
	const aheadBytes = 8 << 10
	s.requireNoUndo()
	s.tx.startReplay(true)
	defer s.tx.endReplay()
	var group [groupChanges]upcoming
	var err error // of the present record
	for r := (runReader{run: run}); len(r.run)+len(r.body) > 0; {
		prefetch.Read(unsafe.SliceData(r.run), min(len(r.run), aheadBytes))
		changes := s.lookAhead(&r, &group)
		for i := range changes {
			u := &changes[i]
			if u.first {
				err = nil
				s.tidy()
			}
			if err == nil {
				err = s.applyUpcoming(u)
			}
			if firstErr == nil {
				firstErr = err
			}
		}
	}
	s.coming = hashedKey{}
	return firstErr
}

func (s *Store) lookAhead(r *runReader, group *[groupChanges]upcoming) []upcoming {
	n := 0
	for ; n < len(group) && r.next(&group[n]); n++ {
		u := &group[n]
		u.hash, u.near = keyHash(s.hash(u.Key)), nil
		s.keys.prefetchSegment(u.hash)
	}
	if s.keys.directory == nil {
		return group[:n]
	}
	for i := range n {
		group[i].near = s.keys.prefetchSlots(group[i].hash)
	}
	for i := range n {
		prefetchMatch(group[i].near, group[i].hash)
	}
	return group[:n]
}

func (s *Store) applyUpcoming(u *upcoming) error {
	if u.malformed {
		return record.ErrMalformed
	}
	s.coming = hashedKey{u.Key, u.hash}
	if err := s.tx.apply(&u.Change); err != nil {
		return misfit(&u.Change, err)
	}
	return nil
}
