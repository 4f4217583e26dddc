package blockfile

import (
	"encoding/binary"
	"fmt"
)

// Format names a kind of file, in eight bytes.
type Format string

// Label says what a file is, whose it is, and where it belongs.
type Label struct {
	Format Format
	Owner  Owner
	// Place tells apart an owner's files of one format: a snapshot's partition, or a segment's number.
	Place uint64
}

func (l Label) String() string {
	return fmt.Sprintf("%s %d of node %d in cluster %016x", l.Format, l.Place, l.Owner.Node, l.Owner.Cluster)
}

// labelBlock is the first block of a file:
//
//	| cluster: 8 | node: 4 | place: 8 | contents: 4 |
type labelBlock struct {
	Owner Owner
	Place uint64
	// Contents is the format of the later blocks. It is Format1 in a file that AddLabel has upgraded.
	Contents Stamp
}

func (l labelBlock) encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, l) // fails only for a type with no fixed size
	return b
}

func (r *Reader) readLabel() error {
	block, err := r.block()
	if err != nil {
		return err
	}
	// The stamp is believed only now, so that a flipped bit is not taken for a newer release.
	if err := r.Stamp.Check(); err != nil {
		return err
	}
	var l labelBlock
	if _, err := binary.Decode(block, binary.LittleEndian, &l); err != nil {
		return fmt.Errorf("%w: its label: %w", ErrCorrupt, err)
	}
	r.Label.Owner, r.Label.Place, r.Stamp, r.Labelled = l.Owner, l.Place, l.Contents, true
	return nil
}

// Expect fails with ErrCorrupt unless the file has that label.
func (r *Reader) Expect(want Label) error {
	switch {
	case !r.Labelled:
		return fmt.Errorf("%w: it is of format 1, so nothing shows that it is %v", ErrCorrupt, want)
	case r.Label != want:
		return fmt.Errorf("%w: it is %v, and should be %v", ErrCorrupt, r.Label, want)
	}
	return nil
}
