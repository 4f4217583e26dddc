package command

import (
	"bytes"
	"math"
	"slices"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func (c *Call) list() (store.Value, bool) { return c.lookup(c.Args[1], record.List) }

// splice changes a list that has been looked up.
func (c *Call) splice(key []byte, from, to int, insert ...[]byte) {
	if to > from || len(insert) > 0 {
		must(c.Tx.Splice(key, from, to-from, insert...))
	}
}

// push makes LPUSH, RPUSH, LPUSHX and RPUSHX.
func push(right, mustExist bool) func(*Call) {
	return func(c *Call) {
		v, ok := c.list()
		if !ok {
			return
		}
		if mustExist && !v.Exists() {
			c.Out.Int(0)
			return
		}
		elements := c.Args[2:]
		if !right && len(elements) > 1 {
			elements = slices.Clone(elements)
			slices.Reverse(elements)
		}
		c.count(v.Len() + len(elements))
		at, _ := atEnd(v, 0, right)
		c.splice(c.Args[1], at, at, elements...)
	}
}

// pop makes LPOP and RPOP.
func pop(name string, right bool) func(*Call) {
	errTooMany := WrongArity(name)
	return func(c *Call) {
		n, given, ok := c.popCount(errTooMany)
		if !ok {
			return
		}
		switch v, ok := c.list(); {
		case !ok:
		case v.Exists() && given:
			popElements(c, c.Args[1], v, min(n, v.Len()), right)
		case v.Exists():
			from, to := atEnd(v, 1, right)
			c.Out.Bulk(v.At(from).Name)
			c.splice(c.Args[1], from, to)
		case given:
			c.Out.NullArray()
		default:
			c.Out.Null()
		}
	}
}

func popElements(c *Call, key []byte, v store.Value, n int, right bool) {
	from, to := atEnd(v, n, right)
	c.Out.Array(n)
	c.names(ranked(v, from, to, right))
	c.splice(key, from, to)
}

func lmove(c *Call) {
	if fromRight, toRight, ok := c.moveEnds(); ok {
		c.moveElement(fromRight, toRight)
	}
}

// moveEnds reads the two ends that LMOVE and BLMOVE name.
func (c *Call) moveEnds() (fromRight, toRight, ok bool) {
	for _, end := range c.Args[3:5] {
		if !Is(end, "left") && !Is(end, "right") {
			return false, false, c.fail(ErrTextSyntax)
		}
	}
	return Is(c.Args[3], "right"), Is(c.Args[4], "right"), true
}

func rpopLpush(c *Call) { c.moveElement(true, false) }

func (c *Call) moveElement(fromRight, toRight bool) {
	source, ok := c.list()
	if !ok {
		return
	}
	if !source.Exists() {
		c.Out.Null()
		return
	}
	target, ok := c.lookup(c.Args[2], record.List)
	if !ok {
		return
	}
	from, _ := atEnd(source, 1, fromRight)
	to, _ := atEnd(target, 0, toRight)
	element := source.At(from).Name
	c.Out.Bulk(element)
	// Push first: a list that was emptied on the way would lose its deadline.
	c.splice(c.Args[2], to, to, element)
	if !toRight && bytes.Equal(c.Args[1], c.Args[2]) {
		from++
	}
	c.splice(c.Args[1], from, from+1)
}

// position reads the index at Args[2], which counts from the end if negative.
func (c *Call) position(v store.Value) (rank int, inside, ok bool) {
	i, ok := c.integer(c.Args[2])
	if i < 0 {
		i += int64(v.Len())
	}
	return int(i), 0 <= i && i < int64(v.Len()), ok
}

func lindex(c *Call) {
	v, ok := c.list()
	if !ok {
		return
	}
	if !v.Exists() {
		c.Out.Null()
	} else if rank, inside, ok := c.position(v); ok && inside {
		c.Out.Bulk(v.At(rank).Name)
	} else if ok {
		c.Out.Null()
	}
}

func lset(c *Call) {
	v, ok := c.list()
	if !ok || !v.Exists() && !c.fail(errNoSuchKey) {
		return
	}
	if rank, inside, ok := c.position(v); ok && (inside || c.fail("ERR index out of range")) {
		c.splice(c.Args[1], rank, rank+1, c.Args[3])
		c.Out.OK()
	}
}

// listSpan reads the key, start and stop of LRANGE and LTRIM.
func (c *Call) listSpan() (v store.Value, from, to int, ok bool) {
	start, stop, ok := c.indexes(2)
	if ok {
		if v, ok = c.list(); ok {
			from, to = span(start, stop, v.Len())
		}
	}
	return v, from, to, ok
}

func lrange(c *Call) {
	if v, from, to, ok := c.listSpan(); ok {
		c.Out.Array(to - from)
		c.names(v.Range(from, to))
	}
}

func ltrim(c *Call) {
	v, from, to, ok := c.listSpan()
	if !ok {
		return
	}
	if c.Out.OK(); from == to {
		c.Tx.Delete(c.Args[1])
		return
	}
	c.splice(c.Args[1], to, v.Len())
	c.splice(c.Args[1], 0, from)
}

// find returns the ranks of up to most copies of element (all, if most is 0), among the
// first or last within items. It passes over the first skip that it meets.
func (c *Call) find(v store.Value, element []byte, fromRight bool, within int, skip, most int64) (ranks []int) {
	from, to := atEnd(v, within, fromRight)
	rank, step := from, 1
	if fromRight {
		rank, step = to-1, -1
	}
	for it := range ranked(v, from, to, fromRight) {
		if bytes.Equal(it.Name, element) {
			if skip--; skip < 0 {
				if ranks = append(ranks, rank); int64(len(ranks)) == most {
					within = rank - from + 1
					if fromRight {
						within = to - rank
					}
					break
				}
			}
		}
		rank += step
	}
	c.visited = partSize(v, within)
	return ranks
}

// searchSize is that of a search for so many copies of an element. In a long list it tries the near end, where queues
// have what they look for, since that takes far less than moving to a thread.
func (c *Call) searchSize(element []byte, fromRight bool, copies int64) int {
	const nearSize = heavySize / 10
	v := c.Tx.Get(c.Args[1])
	whole, near := partSize(v, v.Len()), nearSize/(1+len(element)/bytesPerMember)
	if whole <= nearSize || v.Type() != record.List || copies <= 0 || copies > int64(near) {
		return whole
	}
	if int64(len(c.find(v, element, fromRight, min(near, v.Len()), 0, copies))) < copies {
		return whole
	}
	return c.visited
}

// byPivot is for LINSERT.
func byPivot(c *Call) int { return c.searchSize(c.Args[3], false, 1) }

// byCopies is for LREM.
func byCopies(c *Call) int {
	n, _ := resp.ParseInt(c.Args[2])
	return c.searchSize(c.Args[3], n < 0, max(n, -n))
}

// byPosition is for LPOS.
func byPosition(c *Call) int {
	if len(c.Args) > 3 {
		return wholeKey(c)
	}
	return c.searchSize(c.Args[2], false, 1)
}

func linsert(c *Call) {
	after := Is(c.Args[2], "after")
	if !after && !Is(c.Args[2], "before") {
		c.fail(ErrTextSyntax)
		return
	}
	v, ok := c.list()
	if !ok {
		return
	}
	switch ranks := c.find(v, c.Args[3], false, v.Len(), 0, 1); {
	case !v.Exists():
		c.Out.Int(0)
	case len(ranks) == 0:
		c.Out.Int(-1)
	default:
		if c.count(v.Len() + 1); after {
			ranks[0]++
		}
		c.splice(c.Args[1], ranks[0], ranks[0], c.Args[4])
	}
}

func lrem(c *Call) {
	n, ok := c.integer(c.Args[2])
	if !ok {
		return
	}
	v, ok := c.list()
	if !ok {
		return
	}
	ranks := c.find(v, c.Args[3], n < 0, v.Len(), 0, max(n, -n))
	if c.count(len(ranks)); n >= 0 {
		slices.Reverse(ranks)
	}
	c.removeElements(c.Args[1], v, ranks)
}

// removeElements takes falling ranks, and makes one splice for each run of neighbours. But each splice logs the key.
// If that might not fit, a splice also spans the gaps that take less to put back. It gives up once the record is too large.
func (c *Call) removeElements(key []byte, v store.Value, ranks []int) {
	const headBytes, mostKept = 16, 1 << 16
	spliceBytes, widestGap := len(key)+headBytes, 0
	if changes, _ := c.Tx.Changes(); len(changes)+len(ranks)*spliceBytes > record.MaxBytes {
		widestGap = spliceBytes
	}
	for len(ranks) > 0 {
		var kept [][]byte
		run := 1
		for ; run < len(ranks) && len(kept) < mostKept; run++ {
			before, bytes := len(kept), 0
			for it := range v.Backward(ranks[run]+1, ranks[run-1]) {
				if kept, bytes = append(kept, it.Name), bytes+1+len(it.Name); bytes > widestGap {
					break
				}
			}
			if bytes > widestGap {
				kept = kept[:before]
				break
			}
		}
		slices.Reverse(kept)
		c.splice(key, ranks[run-1], ranks[0]+1, kept...)
		if changes, _ := c.Tx.Changes(); len(changes) > record.MaxBytes {
			return
		}
		if ranks = ranks[run:]; len(ranks) > 0 {
			v = c.Tx.Get(key)
		}
	}
}

func lpos(c *Call) {
	rank, most, within := int64(1), int64(1), int64(0)
	counted := false
	for options := c.Args[3:]; len(options) > 0; options = options[2:] {
		var ok bool
		switch {
		case len(options) > 1 && Is(options[0], "rank"):
			rank, ok = c.negatable(options[1])
			ok = ok && (rank != 0 || c.fail("ERR RANK can't be zero: use 1 to start from the first match, "+
				"2 from the second ... or use negative to start from the end of the list"))
		case len(options) > 1 && Is(options[0], "count"):
			most, ok = c.atLeast(options[1], 0, "ERR COUNT can't be negative")
			counted = true
		case len(options) > 1 && Is(options[0], "maxlen"):
			within, ok = c.atLeast(options[1], 0, "ERR MAXLEN can't be negative")
		default:
			ok = c.fail(ErrTextSyntax)
		}
		if !ok {
			return
		}
	}
	v, ok := c.list()
	if !ok {
		return
	}
	if within == 0 {
		within = math.MaxInt64
	}
	ranks := c.find(v, c.Args[2], rank < 0, min(int(within), v.Len()), max(rank, -rank)-1, most)
	if counted {
		c.Out.Array(len(ranks))
	} else if len(ranks) == 0 {
		c.Out.Null()
	}
	for _, rank := range ranks {
		c.count(rank)
	}
}
