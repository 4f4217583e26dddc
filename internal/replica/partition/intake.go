package partition

import (
	"errors"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/keys"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// Why a step of a fill or a stream is refused.
var (
	ErrEpochChanged = errors.New("the epoch has changed")
	ErrTrimmed      = errors.New("the records have been trimmed")
)

// Intake is the state of a replica or a pending copy while it follows one epoch's active over one link. The active's
// side of it is a Follower.
type Intake struct {
	copy   *Copy
	epoch  record.Epoch
	inlet  *Inlet
	listed bool

	began   host.Instant
	reading Reading // of the active's clock

	state followerState // unopened until its Position is sent
	// told is the active's saved point. The copy's own never passes what it has synced, so that
	// no snapshot gets ahead of the journal.
	told        record.Index
	toldHistory stock   // what its last History message said
	toldBacklog backlog // and its last Backlog message
	gaining

	kept       record.Index // the end of its log when it accepted an offer, until it is sent a later record
	owesAccept bool

	row row // see pile.go
}

// Copy returns the copy that follows.
func (f *Intake) Copy() *Copy { return f.copy }

// Epoch returns the epoch that it follows.
func (f *Intake) Epoch() record.Epoch { return f.epoch }

// Active returns the member that it follows.
func (f *Intake) Active() partmap.Member { return f.inlet.From }

func (f *Intake) list() { f.inlet.ready.add(f.copy, f, &f.listed) }

// fromActive takes a message from an active. After Fill or Refill it returns who is to be filled.
func (c *Copy) fromActive(in *Inlet, m *Message, now host.Instant) *Intake {
	if m.Kind == Append {
		m.Body = fromPeer(m.Body)
	}
	c.lock()
	defer c.unlock()
	if m.opens() {
		if f := c.startIntake(in, m.Epoch, now); f != nil && m.Kind == Offer {
			f.considerOffer(m, now)
		}
		return nil
	}
	f := c.follow
	if f == nil || f.inlet != in || f.epoch != m.Epoch {
		return nil
	}
	if f.state != live && (m.Kind == Append || m.Kind == Saved) { // of an offer that it has not accepted
		return nil
	}
	discards := (m.Kind == Fill || m.Kind == Refill) && m.Index < c.log.Last.Index
	if view := c.env.view.Load(); discards && view != nil && !c.mayDiscard(view) {
		f.state = unopened // it tells its Position again once it is vetted
		return nil
	}
	switch m.Kind {
	case Start:
		f.start(m.Index)
	case Fill:
		c.cut(m.Index)
		fallthrough
	case Refill:
		f.state, f.told, f.toldHistory, f.kept = filling, 0, lacking, 0
		f.readClock(m, now)
		return f
	case Append:
		if first, run := f.withoutKept(m.Index, m.Body); f.kept == 0 {
			f.take(first, run, m.Saved)
		}
		in.awaitFrame(c.log.LastFrame())
	case Saved:
		f.told = max(f.told, m.Saved)
		f.save()
	}
	f.readClock(m, now)
	return nil
}

// start cuts the log to the part that agrees with the active's, whose records the copy takes from now on.
func (f *Intake) start(keep record.Index) {
	f.copy.cut(keep)
	f.state, f.copy.keepsLogIn = live, f.epoch
	f.tellHistory()
	f.tellBacklog()
	f.inlet.awaitFrame(f.copy.log.LastFrame())
}

// fromPeer is keepable for a run that came in a frame. A very long one has a buffer of its own, and needs no copy.
func fromPeer(run record.Run) record.Run {
	if len(run) > loop.LongBytes {
		return run
	}
	return log.Keepable(run)
}

func (c *Copy) startIntake(in *Inlet, epoch record.Epoch, now host.Instant) *Intake {
	if epoch < c.seal || epoch == c.seal && c.lead != nil {
		return nil
	}
	if epoch > c.seal {
		c.becomeInactive(pending, epoch, now)
	}
	c.endIntake()
	c.follow, c.joined = &Intake{copy: c, epoch: epoch, inlet: in, began: now}, epoch
	c.present.ExpectRecords()
	c.useLane(in.lane)
	c.follow.list()
	if c.entry.Epoch == epoch {
		c.resettle()
	}
	return c.follow
}

// mayAnswer reports whether the copy may say yet where its log stands, which lets the active cut it. An unfit one
// waits for the epoch's map, which tells it whether it may ask for a refill.
func (f *Intake) mayAnswer() bool {
	c := f.copy
	return c.keys.Owner() != keys.Swap && c.mayFollow(f.epoch) && (!c.unfit() || c.entry.Epoch == f.epoch)
}

// recentBranches leaves out those before the saved point. They could only lead to a refill, as finding none does.
func (c *Copy) recentBranches() record.FailoverLog {
	return c.log.Branches[max(0, c.log.Branches.Find(c.log.Saved)):]
}

// endIntake stops following, so that the link's acknowledgements and leases no longer count for this copy. It queues
// the Leave before it reads the promise: see rule 3 in lease.go.
func (c *Copy) endIntake() {
	f := c.follow
	if f == nil {
		return
	}
	c.follow = nil
	f.list()
	c.grantedUntil, c.grantedEpoch = max(c.grantedUntil, host.Instant(f.inlet.promise.Load())), f.epoch
}

func (f *Intake) take(first record.Index, run record.Run, saved record.Index) {
	c := f.copy
	if first != c.log.Last.Index+1 {
		panic(c.broken("was sent record %d, but the log ends at %d", first, c.log.Last.Index))
	}
	f.told = max(f.told, saved)
	f.save()
	c.append(run, c.env.Journal.Route(), 0)
	f.tellBacklog()
}

func (f *Intake) save() {
	f.copy.save(min(f.told, f.copy.log.Synced))
	f.tellBacklog()
}

// stock is what a follower says of its older history.
type stock uint8

const (
	lacking stock = iota
	complete
	cramped // complete, but see files.Files.Cramped. It arises only from format level 5 on.
)

func (f *Intake) history() stock {
	switch {
	case f.state != live || f.copy.lacksHistory():
		return lacking
	case f.copy.files.Cramped():
		return cramped
	}
	return complete
}

// tellHistory sends the active a History message, if there is news of its older history since the last.
func (f *Intake) tellHistory() {
	if f.history() != f.toldHistory {
		f.list()
	}
}

// pull appends what is to be sent to the active.
func (f *Intake) pull(out []byte) []byte {
	c := f.copy
	c.lock()
	defer c.unlock()
	f.listed = false
	m := Message{Partition: c.id, Epoch: f.epoch}
	if c.follow == f {
		out = f.pullBacklog(f.pullAccept(out))
	}
	switch l := &c.log; {
	case c.follow != f:
		m.Kind = Leave
	case c.keys.Owner() == keys.Swap, f.state == unopened && !f.mayAnswer():
		return out
	case f.state == unopened:
		m.Kind, m.Index, m.Saved, m.Body = Position, l.Last.Index, l.Saved, appendBranches(nil, c.recentBranches())
		if f.wantsRefill() {
			m.Body = nil // with no branches, none of its saved records agrees with the active's
		}
		f.state, c.toldPosition = asked, f.epoch
	case f.history() != f.toldHistory:
		f.toldHistory = f.history()
		m.Kind, m.Index = History, record.Index(f.toldHistory)
	default:
		return out
	}
	return m.Append(out)
}

// unfollow tells the copy that a link from an active broke.
func (c *Copy) unfollow(in *Inlet, now host.Instant) {
	c.lock()
	defer c.unlock()
	if c.follow != nil && c.follow.inlet == in {
		c.endIntake()
		c.unsettle(now)
	}
}

// Current reports whether the copy still follows through this intake.
func (f *Intake) Current() bool {
	_, err := f.Next()
	return err == nil
}

// Next returns the index of the record that a fill should fetch next.
func (f *Intake) Next() (record.Index, error) {
	c := f.copy
	c.lock()
	defer c.unlock()
	if c.follow != f {
		return 0, ErrEpochChanged
	}
	return c.log.Last.Index + 1, nil
}

// Fill takes records that a fill has fetched.
func (f *Intake) Fill(s *files.Stretch) error {
	c, run := f.copy, fromPeer(s.Run)
	c.lock()
	defer c.unlock()
	if c.follow != f {
		return ErrEpochChanged
	}
	f.take(s.First, run, s.Saved)
	return nil
}

// EndFill tells the active where the copy now stands, whether or not the fill got far.
func (f *Intake) EndFill() {
	c := f.copy
	c.lock()
	defer c.unlock()
	f.state = unopened
	f.list()
}
