package record

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestUvarintsDecodeAsInTheStandardLibrary(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		b := make([]byte, dice.IntN(14))
		for i := range b {
			b[i] = byte(dice.Uint32())
			if dice.IntN(4) > 0 {
				b[i] |= 0x80
			}
		}
		at := dice.IntN(len(b) + 1)
		want, n := binary.Uvarint(b[at:])
		wantNext := at + n
		if n <= 0 {
			want, wantNext = 0, -1
		}
		if got, next := uvarintAt(b, at); got != want || next != wantNext {
			t.Fatalf("at %d of %x: got %d up to %d, want %d up to %d", at, b, got, next, want, wantNext)
		}
	}
}
