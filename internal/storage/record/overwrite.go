package record

import "encoding/binary"

// Overwriting is the value of an Overwrite. It says what it replaced, so it can be played backwards too.
//
//	| offset | old length | length of part | part | replaced |
type Overwriting struct {
	Offset, OldLength int
	// Part goes at Offset, after zeros if the string is shorter. Replaced is the old bytes under it.
	Part, Replaced []byte
}

// NewOverwriting describes writing part into old at an offset. It shares their memory.
func NewOverwriting(old []byte, offset int, part []byte) Overwriting {
	return Overwriting{offset, len(old), part, old[min(offset, len(old)):min(offset+len(part), len(old))]}
}

// Length is that of the string afterwards.
func (o *Overwriting) Length() int { return max(o.OldLength, o.Offset+len(o.Part)) }

// Append appends o's encoding to b.
func (o *Overwriting) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(o.Offset)), uint64(o.OldLength))
	return append(AppendElement(b, o.Part), o.Replaced...)
}

// ParseOverwriting undoes Append.
func ParseOverwriting(b []byte) (o Overwriting, err error) {
	offset, length, b, err := CutSplice(b)
	if err != nil || offset > MaxBytes || length > MaxBytes {
		return o, ErrMalformed
	}
	o.Offset, o.OldLength = int(offset), int(length)
	if o.Part, o.Replaced, err = CutElement(b); len(o.Replaced) != max(0, min(len(o.Part), o.OldLength-o.Offset)) {
		return o, ErrMalformed
	}
	return o, err
}

// Do changes a string of OldLength bytes, in place if it has the capacity.
func (o *Overwriting) Do(s []byte) []byte {
	s = append(s, make([]byte, o.Length()-len(s))...)
	copy(s[o.Offset:], o.Part)
	return s
}

// Undo reverses Do, in place.
func (o *Overwriting) Undo(s []byte) []byte {
	copy(s[o.Offset:], o.Replaced)
	return s[:o.OldLength]
}
