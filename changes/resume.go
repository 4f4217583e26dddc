package changes

// A record is what a claim says of a name in one partition.
type record struct {
	pos     Position
	stored  bool // pos is set
	rewound bool // the sink may not hold what pos implies, and must roll back to keep
	keep    uint64
}

// resume decides where a partition goes on once it has been claimed. A rewind comes first, and Config.From last.
//
// Config.Positions says where the sink stood when this process started. Any owner since may have taken the sink back and
// committed less, so a given position outranks a commit only if there can have been no such owner. A name that stores
// nothing may have lost what such an owner did. If there was none, opening the given position tells of any loss.
func (s *stream) resume(name record) {
	cfg := &s.c.r.cfg
	given, isGiven := cfg.Positions[s.partition]
	firstOwner := s.c.group.noteClaim(s.partition)
	trusted := cfg.ChecksPositions || firstOwner && (!name.stored || !name.rewound)
	foreign := s.c.group.foreign[s.partition]
	delete(s.c.group.foreign, s.partition)
	switch {
	case cfg.InMemory:
		s.resumeInMemory()
	case foreign && !name.rewound: // this cluster cannot know what the other has given the sink
		s.rewindToSnapshot()
	case isGiven && (!name.stored && !name.rewound || trusted && given.Seq >= name.pos.Seq):
		s.resumed, s.uncommitted, s.unstored = true, true, !name.stored && s.c.startsNow()
		s.start(given, true)
	case name.rewound && isGiven && name.pos.Seq > name.keep: // the sink may have keys from before the name's "now"
		s.rewindToSnapshot()
	case name.rewound:
		s.rewind(name)
	default:
		s.start(name.pos, name.stored)
	}
}

// rewind has the sink forget the partition. That goes for Now too, since joining stored a start, which has then been lost.
func (s *stream) rewind(name record) {
	cfg, pos := &s.c.r.cfg, name.pos
	if cfg.Resync || cfg.From == Snapshot && pos.Seq == 0 {
		pos, name.keep = Position{History: pos.History, NeedsSnapshot: true}, 0
	}
	if cfg.Resync || !pos.NeedsSnapshot { // else the snapshot's own rollback will do
		s.tellRewound(name.keep, pos)
	}
	s.start(pos, true)
}

func (s *stream) rewindToSnapshot() {
	s.resyncFor = Rewound
	s.start(Position{History: s.c.r.history, NeedsSnapshot: true}, true)
}

// tellRewound queues the rollback that a claim reported. The stream resumes later than keep if the
// name began there with Now.
func (s *stream) tellRewound(keep uint64, resume Position) {
	e := Event{Partition: s.partition, Kind: KindRollback, Reason: Rewound, Seq: keep, Resume: resume, Token: s.token}
	if keep == resume.Seq {
		e.Branch = resume.Branch
	}
	s.c.queue = append(s.c.queue, e)
}

// resumeInMemory goes on from what this process holds, whatever the name has committed.
func (s *stream) resumeInMemory() {
	if !s.placed {
		s.start(Position{History: s.c.r.history, NeedsSnapshot: true}, true)
		return
	}
	if s.open(); s.claimed { // or a quiet partition would seem to lag for good
		s.acknowledged, s.uncommitted = new(s.delivered), true
	}
}
