package changes

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"example.com/baton/client"
)

// shortLife is the least time between the openings of a stream that keeps ending.
const shortLife = 10 * time.Millisecond

// A stream is the Consumer's hold on one partition, across any number of the server's streams.
type stream struct {
	c         *Consumer
	partition int
	request   *request // the one that the stream depends on: an OPEN, or the step before it

	placed    bool     // the positions below are set
	fetched   Position // after the events queued; an OPEN resumes from here
	delivered Position // after the events that Poll has returned

	// log came with the last OPEN. It enters a position only with an event: until a rollback
	// has been received, fetched may lie on a branch that only the older log describes.
	log         []Fork
	openedAt    time.Time
	epoch       uint64 // of the last OPEN, until its end has been queued
	inSnapshot  bool
	snapshotSeq uint64 // of that snapshot
	parts       uint64 // its events with keys so far
	cutShort    bool   // a new epoch has interrupted it, which the caller need not hear if the node goes on with it
	loss        ID     // the newest branch in log that followed a restore or a forced recovery, or 0
	resumed     bool   // from Config.Positions, of which the sink may be ahead
	resyncFor   Reason // why the Consumer itself has asked for a snapshot
	stalls      int    // how often a snapshot has ended as Stalled

	target   uint64 // for Config.UntilNow and InMemory: the lowest saved sequence that an OPEN has reported
	finished bool

	claimed      bool // by a named consumer
	built        bool // the caller has dealt with all that was saved when the stream opened, and has dropped nothing since
	behind       bool // it was built when this process lost touch, and has not been opened since
	standby      bool // it has no claim, and follows only to be ready for one
	token        uint64
	unstored     bool // its given position is the name's start, which the cluster still lacks
	uncommitted  bool
	committed    bool      // something, under this claim
	acknowledged *Position // and not yet sent
	committing   *request  // the last commit that Acknowledge caused

	spared   string // the owner for whose sake the last claim was refused
	sparedAt time.Time
}

// start opens the stream at a saved position, or else at Config.From.
func (s *stream) start(pos Position, saved bool) {
	cfg := &s.c.r.cfg
	if !saved {
		pos = Position{History: s.c.r.history, NeedsSnapshot: cfg.From == Snapshot}
	}
	s.fetched, s.delivered, s.target, s.cutShort = pos, pos, math.MaxUint64, false
	s.placed = saved || cfg.From == Snapshot || cfg.From == Start && cfg.Name == ""
	s.open()
}

func (s *stream) open() {
	s.submit(&request{command: s.openCommand, answered: s.opened, ended: s.moved, standing: true, aside: s.standby})
}

// catchUp has a built partition count as built again only once the caller has dealt with all that is saved by now.
func (s *stream) catchUp() {
	if !s.built || s.c.r.cfg.UntilNow {
		return
	}
	if s.built, s.behind, s.target = false, true, math.MaxUint64; s.claimed || s.standby { // else its claim will open it
		s.open()
	}
}

// moved queues the end that the old active would send, if it is alive, once the stream has left it.
func (s *stream) moved() {
	s.enqueue(&Event{Partition: s.partition, Kind: KindEnd, Reason: EpochChanged, Branch: s.fetched.Branch, Seq: s.fetched.Seq})
}

// submit replaces the stream's request.
func (s *stream) submit(q *request) {
	if s.request != nil {
		s.c.r.cancel(s.request)
	}
	q.partition, s.request = s.partition, q
	s.c.r.submit(q)
}

func (s *stream) openCommand() []string {
	cfg, pos := &s.c.r.cfg, s.fetched
	args := []string{"CHANGES.OPEN", strconv.Itoa(s.partition)}
	switch {
	case pos.NeedsSnapshot:
		args = append(args, "SNAPSHOT")
		if s.cutShort && s.inSnapshot {
			args = append(args, "CONTINUE", decimal(s.epoch), decimal(s.snapshotSeq), decimal(s.parts))
		}
	case !s.placed && cfg.From == Now:
		args = append(args, "NOW")
	case pos.Seq == 0:
		args = append(args, "START")
	default:
		args = append(args, "FROM", pos.History.String(), pos.Branch.String(), decimal(pos.Seq))
		for _, f := range pos.Known {
			args = append(args, "KNOWN", f.Branch.String(), decimal(f.Seq))
		}
	}
	args = append(cfg.appendFilter(args), "PACKED")
	for _, op := range cfg.Accept {
		args = append(args, "ACCEPT", op.String())
	}
	if cfg.RedisStreams {
		args = append(args, "ACCEPT", TypeStream.String())
	}
	if cfg.RenamesIn {
		args = append(args, "ACCEPT", "rename-in")
	}
	if cfg.Transactions {
		args = append(args, "ACCEPT", "part")
	}
	if s.claimed {
		args = s.appendOwner(args)
	}
	return args
}

func (s *stream) opened(reply any, refused error) error {
	switch {
	case client.Code(refused) == "DEPOSED":
		s.depose()
		return nil
	case client.Code(refused) == "WRONGHISTORY":
		return &WrongHistoryError{Partition: s.partition, Position: s.fetched.History}
	case refused != nil:
		return fmt.Errorf("open partition %d: %w", s.partition, s.c.r.cfg.refusal(refused))
	}
	f := fieldsOf(reply)
	history, branch, seq, saved := f.id("history"), f.id("branch"), f.Natural("seq"), f.Natural("saved")
	if f.Value("loss") != nil {
		s.loss = f.id("loss")
	} else if s.loss == 0 && !s.fetched.NeedsRollback() { // an earlier release does not say
		s.loss = s.fetched.Loss
	}
	epoch, continued := f.Natural("epoch"), f.Value("continued") != nil
	s.cutShort = false
	if s.epoch != 0 && s.epoch != epoch && !continued { // its node died and could not say why it ended, or the end was held back
		s.moved()
	}
	if s.log, s.epoch = f.log(), epoch; f.Err() != nil {
		return f.Err()
	}
	if history != s.fetched.History {
		return &WrongHistoryError{s.partition, s.fetched.History, history}
	}
	if cfg := &s.c.r.cfg; cfg.InMemory && !cfg.UntilNow && seq == 0 { // it is built anew
		s.target = saved
	}
	s.openedAt, s.inSnapshot, s.target = time.Now(), continued, min(s.target, saved)
	if s.behind && seq == s.fetched.Seq { // it may have missed nothing, and then no event comes
		s.c.unbuilt = append(s.c.unbuilt, s)
		if s.c.polling > 0 {
			s.c.noteBuilt()
		}
	}
	s.behind = false

	if !s.placed {
		if s.c.r.cfg.From == Start {
			seq = 0
		}
		s.fetched = s.at(branch, seq)
		s.delivered = s.fetched
		if s.c.group != nil {
			s.commitStart()
			return nil
		}
		s.placed = true
	}
	if s.unstored {
		s.storeGiven(seq)
	}
	switch {
	case 0 < seq && seq < s.fetched.Base:
		s.resync(Diverged)
	case seq != s.fetched.Seq: // a rollback is on its way
	case !s.missedLoss():
		s.finishIfDue()
	case s.c.r.cfg.Resync:
		s.resync(Rewound)
	default:
		s.enqueue(&Event{Partition: s.partition, Kind: KindRollback, Reason: Rewound, Branch: branch, Seq: seq})
		s.finishIfDue()
	}
	return nil
}

// missedLoss reports whether changes were lost since the position was stored, unknown to the sink. The node sees nothing
// wrong with a position that survived. But positions are often stored after the sink has acted, so it may hold more.
// A restore that is given up loses its changes too, and only the position shows that.
func (s *stream) missedLoss() bool {
	pos := s.fetched
	return s.resumed && !pos.NeedsSnapshot && s.loss != pos.Loss && (pos.Branch < max(s.loss, pos.Loss) || knownAt(s.log, pos.Branch) == nil)
}

// resync opens the stream again with a snapshot.
func (s *stream) resync(why Reason) {
	s.fetched, s.resyncFor = Position{History: s.fetched.History, NeedsSnapshot: true}, why
	s.open()
}

func (s *stream) at(branch ID, seq uint64) Position {
	if branch == 0 && len(s.log) > 0 {
		branch = s.log[0].Branch // a node may name none for sequence 0, but a sink's position has one
	}
	return Position{History: s.fetched.History, Branch: branch, Seq: seq, Known: knownAt(s.log, branch), Base: min(s.fetched.Base, seq), Loss: s.loss}
}

func (s *stream) finishIfDue() {
	if s.c.r.cfg.UntilNow && !s.fetched.NeedsSnapshot && s.fetched.Seq >= s.target {
		s.finished = true
		s.c.r.cancel(s.request)
	}
}

// receive checks an event, moves the position past it and queues it.
func (s *stream) receive(e *Event) error {
	if problem := s.check(e); problem != "" {
		return &ContinuityError{s.partition, s.fetched, problem}
	}
	if e.Kind == KindEnd && e.Reason == Deposed && s.c.group != nil {
		s.request.detach()
		s.depose()
		return nil
	}
	if e.Kind == KindEnd && e.Reason == EpochChanged && s.inSnapshot && s.c.r.firstToken != 0 { // only nodes that give tokens know CONTINUE
		s.cutShort = true
		s.reopen(e.Reason)
		return nil
	}
	if e.Reason == Requested && s.resyncFor != "" {
		e.Reason, s.resyncFor = s.resyncFor, ""
	}
	s.enqueue(e)
	if e.Reason == Stalled {
		s.stalls++
	}
	if e.Kind == KindEnd {
		s.reopen(e.Reason)
	} else {
		s.finishIfDue()
	}
	return nil
}

func (s *stream) enqueue(e *Event) {
	promised := e.Kind == KindRollback && e.Seq == 0 &&
		(e.Reason == Trimmed || e.Reason == Unsupported || s.c.r.cfg.Resync || s.fetched.NeedsSnapshot)
	switch {
	case promised || e.Kind == KindSnapshotBegin:
		s.fetched = Position{History: s.fetched.History, NeedsSnapshot: true}
	case e.Kind != KindSnapshot && e.Kind != KindEnd:
		s.fetched = s.at(e.Branch, e.Seq)
	}
	if e.Kind == KindEnd {
		s.epoch = 0
	}
	if e.Kind == KindSnapshotEnd {
		s.fetched.Base = e.Seq
	}
	if e.Kind == KindSnapshot {
		s.parts++
	} else {
		s.snapshotSeq, s.parts = e.Seq, 0
	}
	s.inSnapshot = e.Kind == KindSnapshotBegin || e.Kind == KindSnapshot
	e.Resume, e.Token = s.fetched, s.token
	s.c.queue = append(s.c.queue, *e)
}

// reopen follows an end, at once unless that might spin.
func (s *stream) reopen(reason Reason) {
	q, now := s.request, time.Now()
	q.detach()
	switch {
	case reason == ReadFailed:
		s.c.r.retry(q, now, maxPause)
	case now.Sub(s.openedAt) < shortLife:
		s.c.r.retry(q, now, shortLife-now.Sub(s.openedAt))
	default:
		s.c.r.send(q)
	}
}

// check says what, if anything, keeps an event from following the last.
func (s *stream) check(e *Event) string {
	switch e.Kind {
	case KindChanges:
		return s.checkChanges(e)
	case KindRollback:
		if e.Seq > s.fetched.Seq {
			return fmt.Sprintf("a rollback forwards, to %d", e.Seq)
		}
	case KindSnapshot, KindSnapshotEnd:
		if !s.inSnapshot {
			return "part of a snapshot that never began"
		}
	}
	return ""
}

func (s *stream) checkChanges(e *Event) string {
	if s.fetched.NeedsSnapshot {
		return "changes where a snapshot was due"
	}
	filtered, last := len(s.c.r.cfg.Prefixes) > 0, s.fetched.Seq
	for i := range e.Changes {
		seq := e.Changes[i].Seq
		if seq <= last || !filtered && seq != last+1 {
			return fmt.Sprintf("change %d follows %d", seq, last)
		}
		last = seq
	}
	if e.Seq < last || !filtered && e.Seq != last {
		return fmt.Sprintf("position %d follows change %d", e.Seq, last)
	}
	return ""
}
