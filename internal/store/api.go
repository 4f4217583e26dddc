// Package store holds one partition copy's keyspace in memory.
//
// Byte slices that a Tx or a Value returns point outside the Go heap. They must
// not be written to. They stay valid until the Tx ends, even if their key is
// changed meanwhile, so they may be passed back to any mutator. Arguments are copied.
package store

import (
	"errors"
	"iter"

	"example.com/baton/internal/record"
)

// Limits that callers check before they write. Apply and Put refuse more.
const (
	MaxKeyBytes   = 64 << 10
	MaxValueBytes = 16 << 20 // for a string, a list's element, or a member's name or value
)

// ErrWrongType reports a key that holds another type than the one asked for.
var ErrWrongType = errors.New("key holds another type")

const unbuilt = "store: not built yet"

// Arena is the memory of all of a node's stores. It is safe for concurrent use.
type Arena struct{}

// NewArena returns an arena that has mapped nothing yet.
func NewArena() *Arena { return &Arena{} }

// Used is the number of bytes that stores hold.
func (a *Arena) Used() int64 { panic(unbuilt) }

// Reclaim frees a little of what closed stores left behind.
func (a *Arena) Reclaim() (more bool) { panic(unbuilt) }

// Close unmaps everything.
func (a *Arena) Close() { panic(unbuilt) }

// Store is one keyspace. It is not safe for concurrent use.
type Store struct{}

// New returns an empty store. The seed keys its hash, and so fixes the order of scans.
func New(a *Arena, seed uint64) *Store { return &Store{} }

func (s *Store) Close()                            { panic(unbuilt) }
func (s *Store) Len() int                          { panic(unbuilt) }
func (s *Store) Expiring() int                     { panic(unbuilt) }
func (s *Store) Bytes() int64                      { panic(unbuilt) }
func (s *Store) Apply(changes []byte) error        { panic(unbuilt) }
func (s *Store) Begin(nowMs int64, buf []byte) *Tx { panic(unbuilt) }
func (s *Store) Release(through record.Index)      { panic(unbuilt) }
func (s *Store) Undo(to record.Index)              { panic(unbuilt) }
func (s *Store) NextDeadline() int64               { panic(unbuilt) }
func (s *Store) Snapshot() *Snapshot               { panic(unbuilt) }

// Reclaim frees a little of what was deleted but was too large to free at once.
// Writes do so too; call it on a timer for the sake of idle stores.
func (s *Store) Reclaim() (more bool) { panic(unbuilt) }

// Snapshot reads out the state at its start.
type Snapshot struct{}

func (sn *Snapshot) Next(buf []byte, maxBytes int) (out []byte, done bool) { panic(unbuilt) }
func (sn *Snapshot) Close()                                                { panic(unbuilt) }

// Tx is one command, transaction or script. Every method that names a key first
// expires it if it is due. Deadlines are Unix milliseconds, or 0 for none.
type Tx struct{}

func (tx *Tx) Changes() (buf []byte, count int)  { panic(unbuilt) }
func (tx *Tx) Now() int64                        { panic(unbuilt) }
func (tx *Tx) Abort()                            { panic(unbuilt) }
func (tx *Tx) Commit(i record.Index)             { panic(unbuilt) }
func (tx *Tx) ExpireDue(maxKeys int) (more bool) { panic(unbuilt) }

// Len counts the keys, those that are due but not yet expired included.
func (tx *Tx) Len() int { panic(unbuilt) }

// Get returns key's value, which reads as empty if there is none.
func (tx *Tx) Get(key []byte) Value { panic(unbuilt) }

// GetAs is Get, but returns ErrWrongType if the key exists with another type.
func (tx *Tx) GetAs(key []byte, t record.Type) (Value, error) { panic(unbuilt) }

// SetString replaces whatever key holds, and its deadline.
func (tx *Tx) SetString(key, value []byte, deadline int64) { panic(unbuilt) }

// Put replaces whatever key holds with a value encoded as by Value.AppendTo. It
// returns record.ErrMalformed, and changes nothing, for a bad or empty collection.
func (tx *Tx) Put(key []byte, t record.Type, value []byte, deadline int64) error { panic(unbuilt) }

// SetDeadline replaces key's deadline, and reports whether the key exists.
func (tx *Tx) SetDeadline(key []byte, deadline int64) bool { panic(unbuilt) }

// Delete removes key, and reports whether it existed.
func (tx *Tx) Delete(key []byte) bool { panic(unbuilt) }

// Copy gives to the value and deadline of from, and reports whether from exists.
// It logs the whole value: see Value.EncodedBytes.
func (tx *Tx) Copy(from, to []byte) bool { panic(unbuilt) }

// Rename is Copy, then Delete of from unless the two are the same.
func (tx *Tx) Rename(from, to []byte) bool { panic(unbuilt) }

// Clear removes every key.
func (tx *Tx) Clear() { panic(unbuilt) }

// Scan visits about count keys from cursor, skipping those that are due. A scan
// starts and ends at cursor 0, and visits exactly once each key that exists
// throughout. Visit must not use the Tx.
func (tx *Tx) Scan(cursor uint32, count int, visit func(key []byte, t record.Type)) (next uint32) {
	panic(unbuilt)
}

// RandomKey picks a key that is not due, by 64 random bits.
func (tx *Tx) RandomKey(random uint64) (key []byte, ok bool) { panic(unbuilt) }

// Splice replaces count elements of a list, from index start, with insert. It
// creates a missing list and deletes an emptied one. The range must lie within the list.
func (tx *Tx) Splice(key []byte, start, count int, insert ...[]byte) error { panic(unbuilt) }

// Edit opens the hash, set or sorted set at key, or an empty one if there is
// none. It may return ErrWrongType. Until Done, use the Tx for nothing else.
func (tx *Tx) Edit(key []byte, t record.Type) (*Editor, error) { panic(unbuilt) }

// Editor changes the members of one collection, and logs them as one change.
type Editor struct{}

// Len counts the members.
func (ed *Editor) Len() int { panic(unbuilt) }

// Get returns a member's value, which is valid only until the editor's next call.
func (ed *Editor) Get(name []byte) (value []byte, ok bool) { panic(unbuilt) }

// Score returns the score of a sorted set's member.
func (ed *Editor) Score(name []byte) (score float64, ok bool) { panic(unbuilt) }

// Set adds or replaces a member of a hash, or with a nil value of a set.
func (ed *Editor) Set(name, value []byte) (added bool) { panic(unbuilt) }

// SetScore adds or moves a sorted set's member. The score must not be NaN.
func (ed *Editor) SetScore(name []byte, score float64) (added bool) { panic(unbuilt) }

// Remove removes a member, and reports whether it existed.
func (ed *Editor) Remove(name []byte) bool { panic(unbuilt) }

// Done logs a Put for a new key, a Delete for an emptied one, a Patch for any
// other, or nothing if nothing changed. Call it once.
func (ed *Editor) Done() { panic(unbuilt) }

// Item is a member of a collection. A list's element is a Name with no Value.
type Item struct{ Name, Value []byte }

// Score decodes the value of a sorted set's member.
func (it Item) Score() float64 { panic(unbuilt) }

// Value is a view of what a key holds, valid until that key is next written. The
// zero Value is a missing key, and reads as an empty string or collection.
//
// Every collection's items have ranks from 0. A list's follow its order and a
// sorted set's follow score, then name. So a range by score or name is two rank
// lookups and a Range, and a uniformly random member is At(random rank).
type Value struct{}

// Exists reports whether the key exists.
func (v Value) Exists() bool { panic(unbuilt) }

// Type is record.None for a missing key.
func (v Value) Type() record.Type { panic(unbuilt) }

// Deadline is in Unix milliseconds, or 0 for none.
func (v Value) Deadline() int64 { panic(unbuilt) }

// Bytes returns a string's value.
func (v Value) Bytes() []byte { panic(unbuilt) }

// Len counts a collection's items or a string's bytes.
func (v Value) Len() int { panic(unbuilt) }

// Packed reports whether a collection is small enough to be held in one piece.
func (v Value) Packed() bool { panic(unbuilt) }

// EncodedBytes is how much AppendTo appends. It takes constant time.
func (v Value) EncodedBytes() int { panic(unbuilt) }

// AppendTo appends the whole value, encoded as in a Put.
func (v Value) AppendTo(b []byte) []byte { panic(unbuilt) }

// Get looks up a member of a hash, set or sorted set.
func (v Value) Get(name []byte) (value []byte, ok bool) { panic(unbuilt) }

// Score returns the score of a sorted set's member.
func (v Value) Score(name []byte) (score float64, ok bool) { panic(unbuilt) }

// At returns the item of a rank below Len.
func (v Value) At(rank int) Item { panic(unbuilt) }

// All yields every item by rising rank.
func (v Value) All() iter.Seq[Item] { panic(unbuilt) }

// Range yields the items with from <= rank < to, rising. Ranks outside the collection are ignored.
func (v Value) Range(from, to int) iter.Seq[Item] { panic(unbuilt) }

// Backward yields the same items as Range, last first.
func (v Value) Backward(from, to int) iter.Seq[Item] { panic(unbuilt) }

// Rank returns the rank of a sorted set's member.
func (v Value) Rank(name []byte) (rank int, ok bool) { panic(unbuilt) }

// CountBelowScore counts a sorted set's members whose score is below score, or equal if orEqual.
func (v Value) CountBelowScore(score float64, orEqual bool) int { panic(unbuilt) }

// CountBelowName is CountBelowScore for names, in a sorted set whose scores are all the same.
func (v Value) CountBelowName(name []byte, orEqual bool) int { panic(unbuilt) }

// Scan visits about count members of a hash, set or sorted set from cursor, or
// all of a packed one. A scan starts and ends at cursor 0, and visits each
// member that exists throughout. Cursors are below 2^48.
func (v Value) Scan(cursor uint64, count int, visit func(Item)) (next uint64) { panic(unbuilt) }
