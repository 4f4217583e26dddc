// Package admit decides what becomes of a job while a copy of its partition is short of room.
//
// Each job has a class, and each partition a shortage, which is the worst of its members'. One table says whether the job
// runs, waits or is refused. replica/keeper/room.go says how a disk goes from one shortage to the next.
package admit

// Shortage is a resource that a node has run out of. A higher one is worse. The numbers are part of the peer protocol.
type Shortage uint8

// The shortages.
const (
	None             Shortage = iota
	AwaitsTrim                // the disk is full of history that can go
	Memory                    // of the node, or of the database
	Disk                      // it is full, and no trim would help
	History                   // its budget is full of changes that a named consumer has not read
	DeletesOnly               // the disk is full, and half of the journal
	DeletesUntilTrim          // likewise, but a trim can make room
	CommitsOnly               // the rest of the journal is for consumers' commits, the ends of loans and role changes
	shortages
)

// Cause is what a client is told has run out: Memory, Disk or History, or else None.
func (s Shortage) Cause() Shortage {
	if s == AwaitsTrim || s >= DeletesOnly {
		return Disk
	}
	return s
}

// Class says what a job may add to a log and to the keys.
type Class uint8

// The classes.
const (
	// Read logs nothing, unless it meets a key that is due. If there is no room for that, it is undone.
	Read Class = iota
	// ExpiringRead is a read that is likely to log an expiry.
	ExpiringRead
	// Delete logs next to nothing, and may make room. So does what a delete needs, such as a request id.
	// A message that a saved transaction owes has this class too, since it cannot be refused.
	Delete
	// Change adds no data, but may log much: RENAME, a pop, or expiry.
	Change
	// MayGrow is a script or a message. If it runs at a shortage, it is itself to refuse what would add data.
	MayGrow
	// Grow adds data.
	Grow
	// Unlock is a small record that ends a loan. It is last, since nodes send each other the numbers of the rest.
	Unlock
	classes
)

// Writes reports whether a job of the class is meant to log a record.
func (c Class) Writes() bool { return c >= Delete }

// Action is what becomes of a job.
type Action uint8

// The actions.
const (
	Run Action = iota
	Wait
	Refuse
	// alone is Wait for a job that holds up only its own client, and else Refuse, since no end is in sight.
	alone
)

var table = [classes][shortages]Action{
	//            None, AwaitsTrim, Memory, Disk, History, DeletesOnly, DeletesUntilTrim, CommitsOnly
	Read:         {Run, Run, Run, Run, Run, Run, Run, Run},
	ExpiringRead: {Run, Run, Run, Run, Run, Run, Run, Wait},
	Delete:       {Run, Run, Run, Run, Run, Run, Run, Wait},
	Change:       {Run, Run, Run, Run, Run, alone, Wait, Wait},
	MayGrow:      {Run, Wait, Run, Run, Run, alone, Wait, Wait},
	Grow:         {Run, Wait, Refuse, Refuse, Refuse, Refuse, Wait, Wait}, // a numbered write's refusal is logged, so it needs room too
	Unlock:       {Run, Run, Run, Run, Run, Run, Run, Run},
}

// Decide returns Run, Wait or Refuse. A job is shared if other clients' requests are queued behind it.
func Decide(c Class, s Shortage, shared bool) Action {
	switch a := table[c][s]; {
	case a != alone:
		return a
	case shared:
		return Refuse
	}
	return Wait
}

// Yield says which records a write lets leave memory first, once the node's logs hold their budget of those.
type Yield uint8

// The yields.
const (
	ToNothing Yield = iota
	ToHuge
	ToLarge // which includes the huge
)
