package blockfile

import (
	"bufio"
	"encoding/binary"
)

// keptBytes is the largest buffer that NextBytes leaves a file.
const keptBytes = 1 << 20

// NextBytes returns the size of the next block without reading it, or 0 if Next will fail. The last block that Next
// returned is not valid afterwards, since a large buffer is freed.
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
