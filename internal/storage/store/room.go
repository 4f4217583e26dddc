package store

import (
	"errors"
	"math"
	"unsafe"

	"example.com/baton/internal/storage/record"
)

// The memory limit is checked before a Tx begins, so one Tx may pass it. But a byte of a record can take 26 in memory, and
// a command's undo more still. So a Tx that has grown by more than a record's worth must also stay within the limit.
//
// Only the commands that exist to add data are refused at the limit. But others can add some too, and so can a script.
// So far past the limit, every write is judged by what its keys really gain.

const (
	// maxExcessBytes is how far past the limit that is.
	maxExcessBytes = record.MaxBytes
	// maxOverdraftBytes is what a store may gain even then, since a queue must take a little memory to drain.
	maxOverdraftBytes = 32 << 10
)

// ErrNoRoom says that a Tx would pass a limit on memory. It must be aborted.
var ErrNoRoom = errors.New("the changes do not fit in memory")

// SetRoom tells the arena how to find the bytes that are left under the node's limit. Call it before making stores.
func (a *Arena) SetRoom(room func() int64) { a.room = room }

// Room returns them.
func (a *Arena) Room() int64 {
	if a.room == nil {
		return math.MaxInt64 / 2
	}
	return a.room()
}

// Growth is the memory that the store has taken in this Tx.
func (tx *Tx) Growth() int64 { return tx.store.Bytes() - tx.bytesAtBegin }

// SetReplicasRoom says how many more bytes every other copy of the store could take, which is negative past a limit.
// 0 means that it is not known. Any thread may call it, even while a Tx runs.
func (s *Store) SetReplicasRoom(bytes int64) { s.replicasRoom.Store(bytes) }

// Room is how many more bytes every copy of the store could take, as far as is known. It is negative past a limit.
func (tx *Tx) Room() int64 {
	room := tx.store.arena.Room()
	if theirs := tx.store.replicasRoom.Load(); theirs != 0 {
		room = min(room, theirs)
	}
	if tx.Limit != 0 {
		room = min(room, tx.Limit-tx.store.Bytes())
	}
	return room
}

// FarPastLimit reports whether a Tx with that Room must be told what its keys gain.
func FarPastLimit(room int64) bool { return room < -maxExcessBytes }

// MostPastLimit is the most that a node may hold without being FarPastLimit.
func MostPastLimit(limit int64) int64 { return limit + maxExcessBytes }

// Slack is how much more the keys may gain, if the Tx is FarPastLimit.
func (tx *Tx) Slack() int { return int(maxOverdraftBytes - tx.overdraft) }

// Charge tells it what they have. Weights are estimates, so it believes no more than the store has grown by.
func (tx *Tx) Charge(gain int64) {
	tx.overdraft = min(tx.overdraft+gain, tx.store.overdraft+max(tx.Growth(), 0))
}

// ChargeAhead is for what a later Tx will add, which cannot be refused. Unless it returns ErrNoRoom, the charge
// stays, with those before it, even if this Tx is aborted.
func (tx *Tx) ChargeAhead(gain int64) error {
	tx.overdraft += gain
	if err := tx.EndCommand(false); err != nil {
		return err
	}
	tx.store.overdraft = max(tx.overdraft, 0)
	return nil
}

// hasRoom reports whether the Tx may take so many more bytes.
func (tx *Tx) hasRoom(more int) bool {
	s := tx.store
	wanted := int64(more + (len(s.undo.steps)-tx.steps)*int(unsafe.Sizeof(step{})))
	growth := tx.Growth() + wanted
	if growth <= record.MaxBytes {
		return true
	}
	if room := s.replicasRoom.Load(); room != 0 && growth > room {
		return false
	}
	return wanted <= s.arena.Room()-s.arena.promised.Load()+tx.promised && (tx.Limit == 0 || s.Bytes()+wanted <= tx.Limit)
}

// expect comes before a large collection, or part of one, is built from items of so many encoded bytes.
func (tx *Tx) expect(t record.Type, items, bytes int) bool {
	if tx.unlogged && tx.guests == nil { // a replay must be made, and a store of deadlines is counted with its owner
		return true
	}
	wanted := largeBytes(t, items, bytes)
	if tx.endPromise(); wanted > record.MaxBytes { // first, so that two Txs cannot both take the last room
		tx.promised = int64(wanted)
		tx.store.arena.promised.Add(tx.promised)
	}
	tx.refused = tx.refused || !tx.hasRoom(wanted)
	return !tx.refused
}

func (tx *Tx) endPromise() {
	if tx.promised != 0 {
		tx.store.arena.promised.Add(-tx.promised)
		tx.promised = 0
	}
}

// EndCommand ends the life of the bytes that the Tx has returned so far. It returns ErrNoRoom if a write was left
// out for lack of memory, or if the Tx has taken too much. Unless the command is one that adds data, steps of undo
// alone are never too much, or a long range could not be removed to make room.
func (tx *Tx) EndCommand(grows bool) error {
	tx.endPromise()
	if tx.store.releaseSuperseded(); tx.overdraft != 0 && !FarPastLimit(tx.Room()) {
		tx.overdraft = 0
	}
	if tx.refused || tx.overdraft > maxOverdraftBytes || (grows || tx.Growth() > record.MaxBytes) && !tx.hasRoom(0) {
		return ErrNoRoom
	}
	return nil
}
