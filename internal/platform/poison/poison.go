// Package poison makes a use after release fail at once. Whoever gives a buffer up for reuse calls
// Fill. In test builds that overwrites it, so that code which kept a slice of it reads nonsense
// every time, and not only when the buffer happens to be used again. In other builds it costs nothing.
package poison

import "bytes"

// Byte is what a released buffer holds. As a length it is too long, and it is the kind of no record.
const Byte = 0xDB

var page = bytes.Repeat([]byte{Byte}, 4096)

// Fill overwrites b in test builds.
func Fill(b []byte) {
	for Enabled && len(b) > 0 {
		b = b[copy(b, page):]
	}
}
