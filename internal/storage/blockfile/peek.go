package blockfile

import (
	"bufio"
	"encoding/binary"
)

// keptBytes is the largest buffer that NextBytes leaves a file.
const keptBytes = 1 << 20

// NextBytes returns the size of the next block without reading it, or 0 if Next will fail.
// It ends the life of the last block, and lets go of a large one.
func (f *File) NextBytes() int {
	if cap(f.buf) > keptBytes {
		f.buf = nil
	}
	h, err := f.r.(*bufio.Reader).Peek(headerBytes)
	if err != nil || binary.LittleEndian.Uint32(h) > maxBlockBytes {
		return 0
	}
	return int(binary.LittleEndian.Uint32(h))
}
