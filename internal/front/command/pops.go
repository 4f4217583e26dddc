package command

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Run never blocks: a blocking pop that finds nothing answers null, as it does in a transaction or a script.
// To block, the caller asks ParsePop what to wait for, and runs the command when that has come.

// A waiting command is held in memory, and has a place in the queue of each key.
const maxAwaitedKeys, maxAwaitedBytes = 1024, 256 << 10

// Pop is what a blocking command waits for.
type Pop struct {
	Keys    [][]byte // any of which will do
	Type    record.Type
	Timeout time.Duration // 0 for none
	// Wants has one for each key of a timeline. Those of XREAD are its last arguments, so that resolving one changes the command.
	Wants [][]byte
	// Arrive, if not nil, is what the command changes even when it finds nothing.
	Arrive func(*store.Tx)

	take func() // from the Tx of the Call that it was parsed in
}

// Blocks reports whether s is a blocking pop.
func (s *Spec) Blocks() bool { return s.parsePop != nil }

// ParsePop reads a blocking pop whose arguments have passed Slot, or else writes an error.
func (s *Spec) ParsePop(c *Call) (p Pop, ok bool) {
	if p, ok = s.parsePop(c); !ok {
		return p, false
	}
	bytes := 0
	for _, arg := range c.Args {
		bytes += len(arg)
	}
	return p, len(p.Keys) <= maxAwaitedKeys && bytes <= maxAwaitedBytes || c.fail("ERR a blocking command has at most 1,024 keys and 256 KiB")
}

// WithTimeout returns a blocking pop's arguments with another timeout, which is never "for ever".
func (s *Spec) WithTimeout(args [][]byte, timeout time.Duration) [][]byte {
	place := len(args) - 1
	if strings.HasSuffix(s.Name, "mpop") {
		place = 1
	}
	args, timeout = slices.Clone(args), max(timeout, time.Millisecond)
	if s.keys.find != nil {
		r, _ := parseRead(args)
		args[r.blockAt] = strconv.AppendInt(nil, (timeout + time.Millisecond - 1).Milliseconds(), 10)
	} else {
		args[place] = strconv.AppendFloat(nil, timeout.Seconds(), 'f', -1, 64)
	}
	return args
}

// blockingForm is what Lookup gives in place of a command, if the arguments ask it to block.
type blockingForm struct {
	Spec
	asked func(args [][]byte) bool
}

func (s *Spec) mayBlock(asked func([][]byte) bool, parse func(*Call) (Pop, bool)) *Spec {
	s.blocking = &blockingForm{Spec{parsePop: parse}, asked}
	return s
}

// complete copies the rest from the command, once the table is finished.
func (b *blockingForm) complete(s *Spec) {
	parse := b.parsePop
	b.Spec = *s
	b.parsePop = parse
}

// blocks makes a blocking pop.
func blocks(usage string, arity int, parse func(*Call) (Pop, bool), summary string) *Spec {
	s := handsOver(usage, arity, func(c *Call) {
		if p, ok := parse(c); ok {
			p.take()
		}
	}, summary)
	s.parsePop = parse
	return s
}

func (s *Spec) growing() *Spec {
	s.Grows = true
	return s
}

// timeout reads a number of seconds. One too long for a Duration is as good as none.
func (c *Call) timeout(arg []byte) (time.Duration, bool) {
	seconds, inRange, ok := strtod(arg)
	ms := math.Ceil(seconds * 1000)
	if ms == 0 && !inRange { // too small to tell from 0, which would mean for ever
		ms = 1
	}
	switch {
	case !ok:
		return 0, c.fail("ERR timeout is not a float or out of range")
	case ms < 0:
		return 0, c.fail("ERR timeout is negative")
	case ms >= math.MaxInt64:
		return 0, c.fail("ERR timeout is out of range")
	case ms > float64(math.MaxInt64/2/time.Millisecond):
		return 0, true
	}
	return time.Duration(ms) * time.Millisecond, true
}

// blockingPop makes BLPOP, BRPOP, BZPOPMIN and BZPOPMAX.
func blockingPop(t record.Type, high bool) func(*Call) (Pop, bool) {
	return func(c *Call) (Pop, bool) {
		last := len(c.Args) - 1
		keys := c.Args[1:last]
		timeout, ok := c.timeout(c.Args[last])
		return Pop{Keys: keys, Type: t, Timeout: timeout, take: func() {
			c.popFirst(keys, t, func(key []byte, v store.Value) { c.popOne(key, v, high) })
		}}, ok
	}
}

// popOne answers with the key, the element, and its score if it has one.
func (c *Call) popOne(key []byte, v store.Value, high bool) {
	if v.Type() == record.SortedSet {
		c.Out.Array(3)
		c.Out.Bulk(key)
		c.popScores(key, v, 1, high, false)
		return
	}
	from, to := atEnd(v, 1, high)
	c.Out.Array(2)
	c.Out.Bulk(key)
	c.Out.Bulk(v.At(from).Name)
	c.splice(key, from, to)
}

// blockingMultiPop makes BLMPOP and BZMPOP.
func blockingMultiPop(m multiPop) func(*Call) (Pop, bool) {
	return func(c *Call) (p Pop, ok bool) {
		keys, rest := c.counted(2)
		n, high, ok := m.options(c, rest)
		if !ok {
			return p, false
		}
		timeout, ok := c.timeout(c.Args[1])
		return Pop{Keys: keys, Type: m.Type, Timeout: timeout, take: func() { m.take(c, keys, n, high) }}, ok
	}
}

func blmove(c *Call) (p Pop, ok bool) {
	fromRight, toRight, ok := c.moveEnds()
	if !ok {
		return p, false
	}
	return c.blockingMove(fromRight, toRight)
}

func brpopLpush(c *Call) (Pop, bool) { return c.blockingMove(true, false) }

func (c *Call) blockingMove(fromRight, toRight bool) (Pop, bool) {
	timeout, ok := c.timeout(c.Args[len(c.Args)-1])
	return Pop{Keys: c.Args[1:2], Type: record.List, Timeout: timeout, take: func() { c.moveElement(fromRight, toRight) }}, ok
}

// multiPop is LMPOP or ZMPOP.
type multiPop struct {
	record.Type
	low, high string // the words for the two ends
	pop       func(c *Call, key []byte, v store.Value, n int, high bool)
}

var (
	lmpop = multiPop{record.List, "left", "right", popElements}
	zmpop = multiPop{record.SortedSet, "min", "max", popNestedScores}
)

func (m multiPop) run(c *Call) {
	keys, rest := c.counted(1)
	if n, high, ok := m.options(c, rest); ok {
		m.take(c, keys, n, high)
	}
}

// options reads the arguments after the keys.
func (m multiPop) options(c *Call, rest [][]byte) (count int, high, ok bool) {
	if high = Is(rest[0], m.high); !high && !Is(rest[0], m.low) {
		return 0, false, c.fail(ErrTextSyntax)
	}
	n, ok := int64(1), true
	if rest = rest[1:]; len(rest) > 1 && Is(rest[0], "count") {
		n, ok = c.atLeast(rest[1], 1, "ERR count should be greater than 0")
		rest = rest[2:]
	}
	return int(n), high, ok && (len(rest) == 0 || c.fail(ErrTextSyntax))
}

func (m multiPop) take(c *Call, keys [][]byte, n int, high bool) {
	c.popFirst(keys, m.Type, func(key []byte, v store.Value) {
		c.Out.Array(2)
		c.Out.Bulk(key)
		m.pop(c, key, v, min(n, v.Len()), high)
	})
}

// popFirst has pop answer from the first of some keys that exists.
func (c *Call) popFirst(keys [][]byte, t record.Type, pop func(key []byte, v store.Value)) {
	for _, key := range keys {
		v, ok := c.lookup(key, t)
		if !ok {
			return
		}
		if v.Exists() {
			pop(key, v)
			return
		}
	}
	c.Out.NullArray()
}
