package command

import (
	"iter"
	"math"
	"math/rand/v2"
	"strconv"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// This file holds what hashes, sets, sorted sets and lists do alike.

// lookup returns key's value, which is empty if it is missing, or false after writing an error.
func (c *Call) lookup(key []byte, t record.Type) (store.Value, bool) {
	v, err := c.Tx.GetAs(key, t)
	return v, err == nil || c.fail(errWrongType)
}

// peek is lookup of Args[1] for a command that passes over due fields. It also returns the number of the other members.
func (c *Call) peek(t record.Type) (v store.Value, n int, ok bool) {
	v, n = c.Tx.Peek(c.Args[1])
	return v, n, !v.Exists() || v.Type() == t || c.fail(errWrongType)
}

// edit opens key's collection, or returns false after writing an error.
func (c *Call) edit(key []byte, t record.Type) (*store.Editor, bool) {
	ed, err := c.Tx.Edit(key, t)
	return ed, err == nil || c.fail(errWrongType)
}

// length makes STRLEN, HLEN, SCARD, ZCARD and LLEN.
func length(t record.Type) func(*Call) {
	return func(c *Call) {
		if v, ok := c.lookup(c.Args[1], t); ok {
			c.count(v.Len())
		}
	}
}

func sisMember(c *Call) {
	if v, ok := c.lookup(c.Args[1], record.Set); ok {
		_, found := v.Get(c.Args[2])
		c.Out.Flag(found)
	}
}

// removeMembers makes SREM and ZREM.
func removeMembers(t record.Type) func(*Call) {
	return func(c *Call) {
		if removed, ok := c.remove(c.Args[1], t, c.Args[2:]...); ok {
			c.count(removed)
		}
	}
}

func (c *Call) remove(key []byte, t record.Type, names ...[]byte) (removed int, ok bool) {
	ed, ok := c.edit(key, t)
	if !ok {
		return 0, false
	}
	return removeAll(ed, names), true
}

// removeAll closes the editor.
func removeAll(ed *store.Editor, names [][]byte) (removed int) {
	for _, name := range names {
		if ed.Remove(name) {
			removed++
		}
	}
	ed.Done()
	return removed
}

// pairs starts a reply of n members, each with its value if withValues. RESP3 nests the pairs.
func (c *Call) pairs(n int, withValues bool) {
	if withValues && !c.Out.Resp3() {
		n *= 2
	}
	c.Out.Array(n)
}

// pair writes one member of such a reply.
func (c *Call) pair(t record.Type, it store.Item, withValue bool) {
	switch {
	case !withValue:
		c.Out.Bulk(it.Name)
	case t == record.SortedSet:
		c.scorePair(it.Name, it.Score(), c.Out.Resp3())
	default:
		if c.Out.Resp3() {
			c.Out.Array(2)
		}
		c.Out.Bulk(it.Name)
		c.Out.Bulk(it.Value)
	}
}

func (c *Call) scorePair(name []byte, score float64, nested bool) {
	if nested {
		c.Out.Array(2)
	}
	c.Out.Bulk(name)
	c.Out.Double(score)
}

func (c *Call) newRand() *rand.Rand { return rand.New(rand.NewPCG(c.Server.Random(), 0)) }

// sample picks n different ranks below size. It shuffles only the first n, and notes just what moved.
func (c *Call) sample(n, size int) []int {
	r, ranks, moved := c.newRand(), make([]int, n), make(map[int]int)
	for i := range ranks {
		j := i + r.IntN(size-i)
		ranks[i] = j + moved[j]
		moved[j] = i + moved[i] - j
	}
	return ranks
}

// randomMembers makes HRANDFIELD, ZRANDMEMBER and, with no option, SRANDMEMBER.
func randomMembers(t record.Type, option string) func(*Call) {
	return func(c *Call) {
		if len(c.Args) == 2 {
			if v, ok := c.pool(t); ok && v.Len() > 0 {
				c.Out.Bulk(v.At(int(c.Server.Random() % uint64(v.Len()))).Name)
			} else if ok {
				c.Out.Null()
			}
			return
		}
		withValues := len(c.Args) > 3
		if withValues && option == "" {
			c.fail(ErrTextSyntax)
			return
		}
		switch n, ok := c.negatable(c.Args[2]); {
		case !ok:
		case len(c.Args) > 4 || withValues && !Is(c.Args[3], option):
			c.fail(ErrTextSyntax)
		case withValues && max(n, -n) > math.MaxInt64/2:
			c.fail("ERR value is out of range")
		default:
			if v, ok := c.pool(t); ok {
				c.writeRandom(v, int(n), withValues)
			}
		}
	}
}

// maxRepeats is how many empty members fit in a reply.
const maxRepeats = maxReplyBytes / 6

// writeRandom writes n different members, or -n that may repeat.
func (c *Call) writeRandom(v pool, n int, withValues bool) {
	switch start := len(c.Out.Buf); {
	case n >= v.Len() || v.Len() == 0:
		c.pairs(v.Len(), withValues)
		for it := range v.All() {
			c.pair(v.Type(), it, withValues)
		}
	case n >= 0:
		c.pairs(n, withValues)
		for _, rank := range c.sample(n, v.Len()) {
			c.pair(v.Type(), v.At(rank), withValues)
		}
	case -n > maxRepeats:
		c.fail(errReplyTooLong)
	default:
		c.pairs(-n, withValues)
		for r := c.newRand(); n < 0; n++ {
			if c.pair(v.Type(), v.At(r.IntN(v.Len())), withValues); c.overlong(start) {
				return
			}
		}
	}
}

// scanOptions is what follows the cursor of SCAN and its kin.
type scanOptions struct {
	count    int
	pattern  []byte // nil for all
	glob     *glob  // of the pattern, once it is needed
	typeName []byte // nil for all
	noValues bool
}

func (o *scanOptions) wants(name []byte) bool {
	if o.pattern != nil && o.glob == nil {
		o.glob = compileGlob(o.pattern)
	}
	return o.glob == nil || o.glob.matches(name)
}

// size is that of looking at so many members, of so many bytes in all.
func (o *scanOptions) size(members, bytes int) int {
	const globStepsPerMember = 64
	if o.pattern == nil {
		return members + bytes/bytesPerMember
	}
	return members + bytes*globWords(o.pattern)/globStepsPerMember
}

// scanSize is for HSCAN, SSCAN and ZSCAN.
func scanSize(c *Call) int {
	o := scanOptions{count: defaultScanCount}
	v, _ := c.Tx.Peek(c.Args[1])
	for i := 3; i+1 < len(c.Args); i++ {
		if Is(c.Args[i], "match") {
			i++
			o.pattern = c.Args[i]
		} else if Is(c.Args[i], "count") {
			n, _ := resp.ParseInt(c.Args[i+1])
			o.count = int(n)
		}
	}
	if o.count = max(0, min(o.count, v.Len())); v.Len() <= wholeScanMembers || c.Tx.IsGuest(c.Args[1]) {
		o.count = v.Len()
	}
	if o.count == 0 || v.Type() == record.String || v.Type() >= record.List {
		return 0
	}
	return o.size(o.count, o.count*(v.EncodedBytes()/v.Len()))
}

const defaultScanCount = 10

func (c *Call) cursor(arg []byte) (uint64, bool) {
	n, err := strconv.ParseUint(view(arg[:min(len(arg), 32)]), 10, 64)
	return n, err == nil || c.fail("ERR invalid cursor")
}

// scanOptions reads those of a scan of a collection, or with record.None of the keys.
func (c *Call) scanOptions(args [][]byte, t record.Type) (o scanOptions, ok bool) {
	for o.count = defaultScanCount; len(args) > 0; {
		switch {
		case Is(args[0], "novalues") && t != record.Hash:
			return o, c.fail("ERR NOVALUES option can only be used in HSCAN")
		case Is(args[0], "noscores") && t != record.SortedSet:
			return o, c.fail("ERR NOSCORES option can only be used in ZSCAN")
		case Is(args[0], "novalues"), Is(args[0], "noscores"):
			o.noValues, args = true, args[1:]
			continue
		case len(args) < 2:
			return o, c.fail(ErrTextSyntax)
		case Is(args[0], "count"):
			n, ok := c.integer(args[1])
			if o.count = int(min(n, math.MaxInt32)); !ok || n < 1 {
				return o, ok && c.fail(ErrTextSyntax)
			}
		case Is(args[0], "match"):
			if !c.checkPattern(args[1]) {
				return o, false
			}
			o.pattern = append([]byte{}, args[1]...)
		case Is(args[0], "type") && t == record.None:
			o.typeName = []byte(clip(args[1], 16))
		default:
			return o, c.fail(ErrTextSyntax)
		}
		args = args[2:]
	}
	return o, true
}

// wholeScanMembers is the size up to which one call scans a whole collection, as in Redis.
const wholeScanMembers = 128

// scanMembers makes HSCAN, SSCAN and ZSCAN.
func scanMembers(t record.Type) func(*Call) {
	return func(c *Call) {
		cursor, ok := c.cursor(c.Args[2])
		if !ok {
			return
		}
		v, length, ok := c.peek(t)
		if !ok {
			return
		}
		if !v.Exists() {
			writeScan(c.Out, 0, 0, nil)
			return
		}
		o, ok := c.scanOptions(c.Args[3:], t)
		if !ok {
			return
		}
		if v.Len() <= wholeScanMembers {
			o.count = math.MaxInt32
		}
		if c.Tx.IsGuest(c.Args[1]) { // no cursor from here would hold in its own partition, nor the other way
			cursor, o.count = 0, math.MaxInt32
		}
		var found resp.Writer // in RESP2, because a score is a string here in either protocol
		n, due := 0, c.Tx.DueFields(v, length)
		cursor = v.Scan(cursor, o.count, func(it store.Item) {
			if !o.wants(it.Name) || due.Has(it.Name) {
				return
			}
			found.Bulk(it.Name)
			switch n++; {
			case o.noValues:
			case t == record.Hash:
				found.Bulk(it.Value)
			case t == record.SortedSet:
				found.Double(it.Score())
			}
		})
		if t != record.Set && !o.noValues {
			n *= 2
		}
		writeScan(c.Out, cursor, n, found.Buf)
	}
}

func writeScan(w *resp.Writer, cursor uint64, n int, found []byte) {
	w.Array(2)
	w.BulkString(strconv.FormatUint(cursor, 10))
	w.Array(n)
	w.Raw(found)
}

func (c *Call) names(items iter.Seq[store.Item]) {
	for it := range items {
		c.Out.Bulk(it.Name)
	}
}

// ranked yields the items with from <= rank < to, falling if reverse.
func ranked(v store.Value, from, to int, reverse bool) iter.Seq[store.Item] {
	if reverse {
		return v.Backward(from, to)
	}
	return v.Range(from, to)
}

// atEnd returns the ranks of the first n items, or the last.
func atEnd(v store.Value, n int, last bool) (from, to int) {
	if last {
		return v.Len() - n, v.Len()
	}
	return 0, n
}
