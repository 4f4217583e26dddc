package partition

import "example.com/baton/internal/storage/record"

// Sparing an owner
//
// An owner that is deposed loses all that it has not committed, and a snapshot cannot be committed in part. A process
// that keeps crashing and claiming could so keep a healthy one from ever getting anywhere. A claim may therefore ask to
// spare an owner that is in a snapshot, or that has said that it lost its last turn's work, until that commits.
//
// The partition cannot tell whether that owner is well. It names it, and the claimant looks in the member list.

// sparedOwner returns the member that should keep a name for now, if any.
func (c *Copy) sparedOwner(consumer *record.Consumer) string {
	behind := consumer.Seq < c.log.SavedPoint().Seq
	for _, s := range c.streams {
		if s.name == consumer.Name && s.invested && (consumer.Reset || behind) {
			return s.member
		}
	}
	return ""
}

// NoteSnapshot says that the stream's snapshot has begun. Until then its owner has nothing to lose, so processes that
// start together share the snapshots.
func (s *Stream) NoteSnapshot() {
	s.copy.lock()
	defer s.copy.unlock()
	s.invested = true
}

func (c *Copy) noteCommit(name string) {
	for _, s := range c.streams {
		if s.name == name {
			s.invested = false
		}
	}
}
