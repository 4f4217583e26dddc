package command

import (
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// A command's size is about how many members it will touch, told in constant time
// for each key.

const (
	// heavySize is what an event loop can spare: about half a millisecond.
	heavySize = 5000
	// bytesPerMember is how much can be copied in the time of one member.
	bytesPerMember = 256
)

func (s *Spec) sizeOf(c *Call) int {
	if s.size == nil {
		return len(c.Args)
	}
	return len(c.Args) + s.size(c)
}

// HasOpenSize reports whether its work depends on how much its keys hold, and not only on its arguments.
func (s *Spec) HasOpenSize() bool { return s.size != nil }

// Turn is what a job has used of an event loop's time. Its zero value is ready.
type Turn struct{ size int }

// ShortTurn returns one that admits only so much as makes a reply of 32 KiB or less.
func ShortTurn() Turn { return Turn{size: heavySize - 32<<10/bytesPerMember} }

// Admits reports whether the job can also run a command there, after so many bytes of replies and changes.
func (t *Turn) Admits(s *Spec, c *Call, bytes int) bool {
	if s.Scope != Keyed && s.size == nil {
		return s.Heavy == nil || !s.Heavy(c)
	}
	if len(c.Args) > heavySize {
		return false
	}
	t.size += s.sizeOf(c)
	return t.size+bytes/bytesPerMember <= heavySize
}

// Reserve asks the Room of a writer for about the memory that the command will need while it runs.
func (s *Spec) Reserve(c *Call, room resp.Room) bool {
	if room == nil || s.size == nil {
		return true
	}
	size := s.sizeOf(c)
	return size <= heavySize || room.Reserve(len(c.Out.Buf)+size*bytesPerMember)
}

// partSize is the size of n of v's items.
func partSize(v store.Value, n int) int {
	if v.Len() == 0 {
		return 0
	}
	if v.Type() == record.String {
		return v.Len() / bytesPerMember
	}
	return n + n*(v.AboutBytes()/v.Len())/bytesPerMember
}

func (c *Call) keySize(key []byte) int {
	v := c.Tx.Get(key)
	return partSize(v, v.Len())
}

func wholeKey(c *Call) int { return c.keySize(c.Args[1]) }

// wholeKeys is for commands that read all of every key.
func wholeKeys(c *Call) (n int) {
	for key := range byName.find(c.Args[0]).Keys(c.Args) {
		n += c.keySize(key)
	}
	return n
}

// operandSizes yields the size of each key of an intersection or a difference, but for one that takes the result.
func (c *Call) operandSizes(yield func(i, size int) bool) {
	s, i := byName.find(c.Args[0]), 0
	if s.Write {
		i--
	}
	for key := range s.Keys(c.Args) {
		if size := c.keySize(key); i >= 0 && !yield(i, size) {
			return
		}
		i++
	}
}

// byIntersection looks each member of the smallest key up in the others.
func byIntersection(c *Call) int {
	smallest, keys := 0, 0
	for i, size := range c.operandSizes {
		if keys++; i == 0 || size < smallest {
			smallest = size
		}
	}
	return smallest * keys
}

// byDifference spends on no key more than on the first.
func byDifference(c *Call) (n int) {
	first := 0
	for i, size := range c.operandSizes {
		if i == 0 {
			first = size
		}
		n += min(first, size)
	}
	return n
}

// byCount is for an optional count at Args[2].
func byCount(c *Call) int {
	if len(c.Args) < 3 {
		return 0
	}
	n, _ := resp.ParseInt(c.Args[2])
	v := c.Tx.Get(c.Args[1])
	return partSize(v, max(min(int(n), v.Len()), 0))
}

// byRandomCount is byCount where a negative count repeats members.
func byRandomCount(c *Call) int {
	if len(c.Args) > 2 {
		if n, _ := resp.ParseInt(c.Args[2]); -maxRepeats <= n && n < 0 {
			return partSize(c.Tx.Get(c.Args[1]), int(-n))
		}
	}
	return byCount(c)
}

// byCountOption is for a COUNT among the options.
func byCountOption(c *Call) int {
	if n := countOption(c); n > 0 {
		return min(n, wholeKeys(c))
	}
	return 0
}

func countOption(c *Call) (n int) {
	for i := 2; i+1 < len(c.Args); i++ {
		if Is(c.Args[i], "count") {
			count, _ := resp.ParseInt(c.Args[i+1])
			n = max(n, int(count))
		}
	}
	return n
}

func (c *Call) spanSizes() (inside, outside int) {
	start, _ := resp.ParseInt(c.Args[2])
	stop, _ := resp.ParseInt(c.Args[3])
	v := c.Tx.Get(c.Args[1])
	from, to := span(start, stop, v.Len())
	return partSize(v, to-from), partSize(v, v.Len()-(to-from))
}

func insideSpan(c *Call) int {
	n, _ := c.spanSizes()
	return n
}

func outsideSpan(c *Call) int {
	_, n := c.spanSizes()
	return n
}

// byOffset is for SETRANGE, which can make a long string from a short request.
func byOffset(c *Call) int {
	offset, _ := resp.ParseInt(c.Args[2])
	return c.overwriteSize(c.Tx.Get(c.Args[1]), int(max(0, min(offset, store.MaxValueBytes))), len(c.Args[3]), store.LongTextBytes)
}

// byEnd is for APPEND.
func byEnd(c *Call) int {
	v := c.Tx.Get(c.Args[1])
	return c.overwriteSize(v, len(v.Bytes()), len(c.Args[2]), store.LongTextBytes)
}

func (c *Call) overwriteSize(v store.Value, offset, bytes, longBytes int) int {
	if c.Tx.OverwritesInPlace(v, offset, bytes, longBytes) {
		return (max(0, offset-v.Len()) + bytes) / bytesPerMember
	}
	return max(len(v.Bytes()), offset+bytes) / bytesPerMember
}

// bySource is for SCRIPT LOAD, which compiles.
func bySource(c *Call) int { return len(c.Args[2]) * stepsPerSourceByte / stepsPerMember }
