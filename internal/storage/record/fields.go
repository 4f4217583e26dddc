package record

import (
	"encoding/binary"
	"math"
)

// A TouchFields has the value of a sorted set's Patch: each field's score is its deadline, and a removal
// takes the deadline away. An ExpireFields has that of a hash's: each field with its last value, or as a removal if that is long.

// MaxFieldDeadline is the latest that a score holds exactly. It is in the year 287,396.
const MaxFieldDeadline = 1 << 53

// AppendFieldDeadline appends a field of a TouchFields. A deadline of 0 is none.
func AppendFieldDeadline(b, name []byte, deadline int64) []byte {
	var score [8]byte
	binary.LittleEndian.PutUint64(score[:], math.Float64bits(float64(deadline)))
	return AppendMember(b, Member{Name: name, Value: score[:], Removed: deadline == 0})
}

// FieldDeadline undoes AppendFieldDeadline.
func (m Member) FieldDeadline() int64 {
	if m.Removed {
		return 0
	}
	return int64(math.Float64frombits(binary.LittleEndian.Uint64(m.Value)))
}
