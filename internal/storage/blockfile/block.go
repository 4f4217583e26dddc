// Package blockfile is what every file but the journal is made of: a name for
// its format, a version, and checksummed blocks.
//
//	| format: 8 | version: 4 | label block | block… | end block |
//	block: | length: 4 | checksum: 4 | bytes |
//
// The label says whose the file is and where it belongs. Each block's CRC-32C continues from the one
// before, and so from the label: a block is valid only at its own position, in its own file.
// The end block is empty. Files of format 1 have no label.
package blockfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

const (
	preambleBytes = 12
	headerBytes   = 8
	maxBlockBytes = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues a CRC-32C over b.
func Checksum(crc uint32, b []byte) uint32 { return crc32.Update(crc, castagnoli, b) }

// Encoder frames one file's blocks.
type Encoder struct{ crc uint32 }

// Start appends what a file begins with.
func (e *Encoder) Start(b []byte, l Label) []byte { return e.StartWith(b, l, Current) }

// StartWith is Start for a file with that stamp.
func (e *Encoder) StartWith(b []byte, l Label, s Stamp) []byte { return e.start(b, l, s, s) }

func (e *Encoder) start(b []byte, l Label, stamp, contents Stamp) []byte {
	b = binary.LittleEndian.AppendUint32(append(b, l.Format...), uint32(stamp))
	e.crc = Checksum(0, b[len(b)-preambleBytes:])
	label := labelBlock{l.Owner, l.Place, contents}.encode()
	return append(e.Header(b, label), label...)
}

// Header appends the header that must precede block.
func (e *Encoder) Header(b, block []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(block)))
	e.crc = Checksum(Checksum(e.crc, b[len(b)-4:]), block)
	return binary.LittleEndian.AppendUint32(b, e.crc)
}

// Reader reads one file's blocks.
type Reader struct {
	// Encoder continues the file after the last good block, which ends at Offset.
	Encoder
	Offset int64
	// Stamp is the format of the blocks' contents.
	Stamp Stamp
	// Label has only its Format, unless the file is Labelled.
	Label    Label
	Labelled bool

	r   io.Reader
	buf []byte
}

// NewReader checks that r holds a file of format f, whoever's it is. Follow it with Expect.
func NewReader(r io.Reader, f Format) (*Reader, error) {
	var b [preambleBytes]byte
	if err := readFull(r, b[:]); err != nil {
		return nil, err
	}
	if Format(b[:8]) != f {
		return nil, fmt.Errorf("%w: it does not start with %q", ErrCorrupt, f)
	}
	blocks := &Reader{
		Encoder: Encoder{Checksum(0, b[:])}, Offset: preambleBytes,
		Stamp: Stamp(binary.LittleEndian.Uint32(b[8:])), Label: Label{Format: f}, r: r,
	}
	if blocks.Stamp != Format1 {
		if err := blocks.readLabel(); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// Next returns the next block, which is valid until the next call, or io.EOF at the end block.
func (r *Reader) Next() ([]byte, error) {
	block, err := r.block()
	if err == nil && len(block) == 0 {
		r.buf = nil // the file may stay open while another is read
		return nil, io.EOF
	}
	return block, err
}

func (r *Reader) block() ([]byte, error) {
	var h [headerBytes]byte
	if err := readFull(r.r, h[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(h[:]))
	if size > maxBlockBytes {
		return nil, fmt.Errorf("%w: a block of %d bytes at offset %d", ErrCorrupt, size, r.Offset)
	}
	r.buf = slices.Grow(r.buf[:0], size)[:size]
	if err := readFull(r.r, r.buf); err != nil {
		return nil, err
	}
	crc := Checksum(Checksum(r.crc, h[:4]), r.buf)
	if crc != binary.LittleEndian.Uint32(h[4:]) {
		return nil, fmt.Errorf("%w: wrong checksum at offset %d", ErrCorrupt, r.Offset)
	}
	r.crc, r.Offset = crc, r.Offset+int64(headerBytes+size)
	return r.buf, nil
}

func readFull(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends early", ErrCorrupt)
	}
	return Classify(err)
}
