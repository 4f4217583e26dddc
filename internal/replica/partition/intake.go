package partition

import (
	"errors"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/record"
)

// Why a step of a fill or a stream is refused.
var (
	ErrEpochChanged = errors.New("the epoch has changed")
	ErrTrimmed      = errors.New("the records have been trimmed")
)

// Inlet is a link from an active, as the copies that follow it see it.
type Inlet struct {
	*Ready[*Intake]
	From partmap.Member
	Lane *journal.Lane // of the link's worker, if it has one
}

// Intake is the state of a replica or a pending copy, for one epoch and one link.
type Intake struct {
	copy   *Copy
	epoch  record.Epoch
	inlet  *Inlet
	listed bool

	state followerState // unopened until its Position is sent
	// told is the active's saved point. The copy's own never passes what it has synced, so that
	// no snapshot gets ahead of the journal.
	told  record.Index
	acked record.Index
}

// Copy returns the copy that follows.
func (f *Intake) Copy() *Copy { return f.copy }

// Epoch returns the epoch that it follows.
func (f *Intake) Epoch() record.Epoch { return f.epoch }

// Active returns the member that it follows.
func (f *Intake) Active() partmap.Member { return f.inlet.From }

func (f *Intake) list() { f.inlet.add(f.copy, f, &f.listed) }

// FromActive takes a message from an active. After Fill or Refill it returns who is to be filled.
func (c *Copy) FromActive(in *Inlet, m *Message, now host.Instant) *Intake {
	if m.Kind == Append {
		m.Body = keepable(m.Body)
	}
	c.lock()
	defer c.unlock()
	if m.Kind == Open {
		c.startIntake(in, m.Epoch, now)
		return nil
	}
	f := c.follow
	if f == nil || f.inlet != in || f.epoch != m.Epoch {
		return nil
	}
	switch m.Kind {
	case Start:
		c.cut(m.Index)
		f.state, f.acked = live, 0
		f.synced()
	case Fill:
		c.cut(m.Index)
		fallthrough
	case Refill:
		f.state, f.told = filling, 0
		return f
	case Append:
		if f.take(m.Index, m.Body, m.Saved); len(m.Body) > 0 {
			c.clock.heardMs, c.clock.heardAt = c.log.timeMs, now
		}
	}
	return nil
}

func (c *Copy) startIntake(in *Inlet, epoch record.Epoch, now host.Instant) {
	if epoch < c.seal || epoch == c.seal && c.lead != nil {
		return
	}
	if epoch > c.seal {
		c.becomeInactive(pending, epoch, now)
	}
	c.follow, c.joined = &Intake{copy: c, epoch: epoch, inlet: in}, epoch
	c.useLane(in.Lane)
	c.grant(now)
	c.follow.list()
	if c.entry.Epoch == epoch {
		c.resettle()
	}
}

func (f *Intake) take(first record.Index, run record.Run, saved record.Index) {
	c := f.copy
	if first != c.log.last.Index+1 {
		panic(c.broken("was sent record %d, but the log ends at %d", first, c.log.last.Index))
	}
	f.told = max(f.told, saved)
	c.save(min(f.told, c.synced()))
	c.append(run)
	c.awaitSync()
}

func (f *Intake) synced() {
	c := f.copy
	c.save(min(f.told, c.synced()))
	if c.awaitSync(); f.state == live {
		f.list()
	}
}

// Pull appends what is to be sent to the active.
func (f *Intake) Pull(out []byte) []byte {
	c := f.copy
	c.lock()
	defer c.unlock()
	f.listed = false
	m := Message{Partition: c.id, Epoch: f.epoch}
	switch l := &c.log; {
	case c.follow != f || c.keysOwner == swap:
		return out
	case f.state == unopened:
		// Branches before the saved point could only lead to a refill, as finding none does.
		m.Kind, m.Index, m.Saved, m.Body = Position, l.last.Index, l.saved, encodePosition(c.env.Lease, l.branches[max(0, l.branches.Find(l.saved)):])
		f.state = asked
	case f.state == live && l.synced > f.acked:
		m.Kind, m.Index, f.acked = Ack, l.synced, l.synced
	default:
		return out
	}
	return m.append(out)
}

// grant promises not to open an epoch while a lease that was asked for before received may last.
func (c *Copy) grant(received host.Instant) {
	c.grantedUntil, c.grantedEpoch = max(c.grantedUntil, c.env.grantEnd(received)), c.seal
}

// Ask is a heartbeat's request for leases.
type Ask struct {
	From     partmap.Member
	Received host.Instant
}

// What Grant returns in place of an index.
const (
	Nobody = -1 - iota // the copy follows none of them
	Pinned             // see Copy.Pinned
)

// Grant grants a lease to the one of those asking that this copy follows, and returns its index.
func (c *Copy) Grant(asks []Ask) (g Grant, to int) {
	if !c.mu.LockSoon() {
		return g, Pinned
	}
	defer c.unlock()
	for i, ask := range asks {
		if c.follow != nil && c.follow.inlet.From == ask.From {
			c.grant(ask.Received)
			return Grant{Partition: c.id, Epoch: c.seal, For: c.env.Lease, HasHistory: c.follow.state == live && !c.lacksHistory()}, i
		}
	}
	return g, Nobody
}

// Unfollow tells the copy that a link from an active broke.
func (c *Copy) Unfollow(in *Inlet, now host.Instant) {
	c.lock()
	defer c.unlock()
	if c.follow != nil && c.follow.inlet == in {
		c.follow = nil
		c.unsettle(now)
	}
}

// Next returns the index of the record that a fill should fetch next.
func (f *Intake) Next() (record.Index, error) {
	c := f.copy
	c.lock()
	defer c.unlock()
	if c.follow != f {
		return 0, ErrEpochChanged
	}
	return c.log.last.Index + 1, nil
}

// Fill takes records that a fill has fetched.
func (f *Intake) Fill(s *Stretch) error {
	c, run := f.copy, keepable(s.Run)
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
