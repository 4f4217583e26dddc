package trail_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/front/trail/trailtest"
	"example.com/baton/internal/platform/host"
)

// kernel is a connection that has random input, and takes a random part of each write.
type kernel struct {
	host.Socket
	random  *rand.Rand
	read    []byte
	written uint64
	// returning is called where a process is most often killed.
	returning func()
}

func (k *kernel) Read(p []byte) (int, bool, error) {
	for i := range p {
		p[i] = byte(k.random.Uint32())
	}
	k.read = append(k.read, p...)
	k.returning()
	return len(p), true, nil
}

func (k *kernel) Write(p []byte) (int, error) {
	n := k.random.IntN(len(p) + 1)
	k.written += uint64(n)
	k.returning()
	return n, nil
}

type countingFile struct {
	trailtest.File
	released *int
}

func (f countingFile) Release(b []byte) {
	*f.released++
	f.File.Release(b)
}

func TestWhatRemainsIsAllThatHasHappenedSinceTheMark(t *testing.T) {
	wrapped, broken, released := 0, 0, 0
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory, _ := trail.Create(countingFile{trailtest.File{}, &released}, 1)
		k := &kernel{random: random}
		c := memory.NewTrail(k, 0, 0)
		origin := c.Mark(0)
		from := origin
		var begun []trail.Mark
		replies, numbers := map[uint64][]byte{}, map[uint64]trail.Number{}
		k.returning = func() {
			got := memory.Remains(c.Slot, uint64(len(k.read)), k.written)
			if (got != nil) != c.Whole() {
				t.Fatalf("seed %d: the trail is whole only to one side", seed)
			}
			if got != nil && (!bytes.Equal(got.Input, k.read[from.Input-origin.Input:]) || got.Written != origin.Output+k.written-from.Output ||
				!maps.EqualFunc(got.Replies, since(replies, from), bytes.Equal) || !maps.Equal(got.Unanswered, since(numbers, from))) {
				t.Fatalf("seed %d: wrong remains after %d bytes", seed, len(k.read))
			}
		}
		c.MaySpill = seed%2 == 1
		c.Begin(nil, trail.Prelude{}, nil)
		for step := 0; step < 1000 && c.Whole(); step++ {
			switch at := c.Mark(0); random.IntN(4) {
			case 0:
				_, _, _ = c.Read(make([]byte, 1+random.IntN(8000)))
				begun, numbers[at.Input] = append(begun, at), trail.Number{Partition: 1, ID: 2, Number: random.Uint64(), Floor: 3}
				c.Numbered(at.Input, numbers[at.Input])
			case 1:
				for _, command := range begun {
					if replies[command.Input] == nil && random.IntN(3) == 0 {
						delete(numbers, command.Input)
						replies[command.Input] = bytes.Repeat([]byte{byte(step)}, 1+random.IntN(8000))
						c.Replied(command.Input, replies[command.Input])
					}
				}
			case 2:
				_, _ = c.Write(make([]byte, 100))
			default:
				if begun = append(begun, at); random.IntN(1+int(seed*seed)) == 0 { // so the later seeds overflow
					begun = begun[random.IntN(len(begun)):]
					from, from.Output = begun[0], origin.Output+k.written
					c.Advance(begun[0])
				}
				begun = begun[:len(begun)-1]
			}
			k.returning()
		}
		if !c.Whole() {
			broken++
		} else if len(k.read) > 512<<10 {
			wrapped++
		}
	}
	if wrapped == 0 || broken == 0 || released == 0 {
		t.Errorf("%d trails went round their rings, %d overflowed, and %d spills were given back", wrapped, broken, released)
	}
}

func since[T any](all map[uint64]T, from trail.Mark) map[uint64]T {
	some := map[uint64]T{}
	for command, v := range all {
		if command >= from.Input {
			some[command-from.Input] = v
		}
	}
	return some
}

func TestMemoryOfAnotherVersionIsRefused(t *testing.T) {
	file := trailtest.File{}
	_, _ = trail.Create(file, 1)
	file[0][0] = 99
	if _, err := trail.Open(file); err == nil {
		t.Error("it was opened")
	}
}
