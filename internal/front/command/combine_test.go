package command

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBitsAreCombinedAsTheyWouldBeByteByByte(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 500 {
		sources := make([][]byte, 1+random.Uint64()%4)
		for i := range sources {
			sources[i] = make([]byte, random.Uint64()%(2<<(random.Uint64()%11)))
			_, _ = random.Read(sources[i])
		}
		for _, op := range []string{"and", "or", "xor", "not"} {
			if op == "not" {
				sources = sources[:1]
			}
			want := make([]byte, len(slices.MaxFunc(sources, func(a, b []byte) int { return len(a) - len(b) })))
			for i := range want {
				if want[i] = byteAt(sources[0], i); op == "not" {
					want[i] = ^want[i]
				}
				for _, s := range sources[1:] {
					a, b := want[i], byteAt(s, i)
					switch op {
					case "and":
						want[i] = a & b
					case "or":
						want[i] = a | b
					default:
						want[i] = a ^ b
					}
				}
			}
			if got := combineBits([]byte(op), slices.Clone(sources)); !bytes.Equal(got, want) {
				t.Fatalf("%s of %x is %x", op, sources, got)
			}
		}
	}
}

func BenchmarkCombineBits(b *testing.B) {
	s := bytes.Repeat([]byte{0x5a}, 128<<10)
	for _, op := range []string{"and", "or", "xor", "not"} {
		b.Run(op, func(b *testing.B) {
			for b.SetBytes(int64(len(s))); b.Loop(); {
				combineBits([]byte(op), [][]byte{s, s, s})
			}
		})
	}
}
