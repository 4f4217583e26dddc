package command

import (
	"encoding/binary"
	"math"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

type member struct {
	name  []byte
	score float64
}

// result gathers the members of a new set or sorted set. If it is to be stored, it gives up as soon as it is known not to fit in a record.
type result struct {
	members  []member
	storedAs record.Type // or None if it is only a reply
	bytes    int         // at least, in a record
}

// framingBytes is the least that a member takes in a record, besides its name.
func framingBytes(t record.Type) int {
	if t == record.SortedSet {
		return 2 + 8
	}
	return 2
}

// nameBytes is the size of the names in a set or sorted set, and of any long ones' lengths.
func nameBytes(v store.Value) int {
	if !v.Exists() {
		return 0
	}
	return v.EncodedBytes() - v.Len()*framingBytes(v.Type())
}

func (r *result) fits() bool { return r.storedAs == record.None || r.bytes < record.MaxBytes }

// expect is told the least and the most members that there will be, and the least size of their names.
// It reports whether they may fit. Room for them is made at once, since the runtime cannot interrupt
// the copying of a growing slice, and a collection that begins meanwhile stops the whole node.
func (r *result) expect(least, most, nameBytes int) bool {
	if r.bytes = nameBytes + least*framingBytes(r.storedAs); !r.fits() {
		return false
	}
	if r.bytes = 0; r.storedAs != record.None {
		most = min(most, record.MaxBytes/framingBytes(r.storedAs)+1)
	}
	r.members = make([]member, 0, most)
	return true
}

// add reports whether the members still fit.
func (r *result) add(m member) bool {
	r.members, r.bytes = append(r.members, m), r.bytes+len(m.name)+framingBytes(r.storedAs)
	return r.fits()
}

// storeMembers replaces key with a result, as one change, and answers with its size.
func (c *Call) storeMembers(key []byte, r *result) {
	if !r.fits() {
		c.fail(ErrTextTooLarge)
		return
	}
	value := make([]byte, 0, r.bytes+r.bytes/64)
	for _, m := range r.members {
		var score []byte
		if r.storedAs == record.SortedSet {
			score = binary.LittleEndian.AppendUint64(make([]byte, 0, 8), math.Float64bits(plainZero(m.score)))
		}
		value = record.AppendMember(value, record.Member{Name: m.name, Value: score})
	}
	if len(r.members) == 0 {
		c.Tx.Delete(key)
	} else {
		must(c.Tx.Put(key, r.storedAs, value, 0))
	}
	c.count(len(r.members))
}
