package keys

// Owner is who may use the store. Any but the copy does so outside the lock.
type Owner uint8

// The owners.
const (
	TheCopy     Owner = iota
	LongCommand       // a command or script on another thread
	Reserved          // for the thread whose turn it is
	Background        // applying or undoing a large record
	Swap              // the whole copy is being replaced, and takes no part in anything
)

func (o Owner) String() string {
	return [...]string{"the copy", "a long command", "a reservation", "the background", "a swap"}[o]
}

// Owner returns the present one.
func (k *Keys) Owner() Owner { return k.owner }

// Lent reports that the store must not be touched, even under the lock.
func (k *Keys) Lent() bool { return k.owner != TheCopy }

// Pass changes the owner.
func (k *Keys) Pass(from, to Owner) {
	if k.owner != from {
		panic(k.broken("the keys cannot pass from %v to %v, since %v has them", from, to, k.owner))
	}
	k.owner = to
}

// Sizes is the store's counts when they were last read. It is used instead of the store while that is lent.
type Sizes struct {
	Keys, Expiring      int
	Bytes, NextDeadline int64
	FileBytes           int64 // that a snapshot of them would take
	Stale               bool  // look again as soon as they are back
}

// Measure brings s up to date, if it can.
func (k *Keys) Measure(s *Sizes) {
	switch d := k.Store; {
	case k.Lent():
		s.Stale = true
	case d != nil:
		*s = Sizes{Keys: d.Len(), Expiring: d.Expiring(), Bytes: d.Bytes(), FileBytes: d.SnapshotBytes(), NextDeadline: d.NextDeadline()}
	}
}
