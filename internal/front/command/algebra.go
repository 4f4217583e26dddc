package command

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Unions, intersections and differences, for sets and sorted sets alike. A set's members score 1.

// maxOperandMembers bounds the work of one of them, since a request can name a large set many times.
const maxOperandMembers = 1 << 26

type operand struct {
	store.Value
	weight float64
}

type operands struct {
	sets      []operand
	aggregate func(total, score float64) float64
}

type setOp func(operands, *result)

// operands looks up keys that must hold sets or the type t.
func (c *Call) operands(keys [][]byte, t record.Type) (operands, bool) {
	in, members := operands{sets: make([]operand, len(keys)), aggregate: sum}, 0
	for i, key := range keys {
		v := c.Tx.Get(key)
		if v.Exists() && v.Type() != record.Set && v.Type() != t {
			return in, c.fail(errWrongType)
		}
		in.sets[i] = operand{v, 1}
		members += v.Len()
	}
	return in, members <= maxOperandMembers || c.fail("ERR the keys hold more than 67108864 members")
}

func (o operand) weigh(it store.Item) float64 {
	if o.Type() == record.Set {
		return o.weight
	}
	return float64(o.weight * it.Score()) // the conversion forbids a fused multiply-add
}

func zeroIfNaN(f float64) float64 {
	if math.IsNaN(f) {
		return 0
	}
	return f
}

func sum(total, score float64) float64 { return zeroIfNaN(total + score) }

func least(total, score float64) float64 {
	if score < total {
		return score
	}
	return total
}

func greatest(total, score float64) float64 { return -least(-total, -score) }

// smallestFirst makes an intersection cheap, and adds scores in Redis's order.
func (in operands) smallestFirst() {
	slices.SortStableFunc(in.sets, func(a, b operand) int { return a.Len() - b.Len() })
}

func union(in operands, out *result) {
	in.smallestFirst()
	largest, total := in.sets[len(in.sets)-1], 0
	for _, o := range in.sets {
		total += o.Len()
	}
	if !out.expect(largest.Len(), total, nameBytes(largest.Value)) {
		return
	}
	place := make(map[string]int, largest.Len())
	for _, o := range in.sets {
		for it := range o.All() {
			score := zeroIfNaN(o.weigh(it))
			if i, seen := place[view(it.Name)]; seen {
				out.members[i].score = in.aggregate(out.members[i].score, score)
			} else if place[view(it.Name)] = len(out.members); !out.add(member{it.Name, score}) {
				return
			}
		}
	}
}

func (in operands) common() iter.Seq[member] {
	return func(yield func(member) bool) {
		in.smallestFirst()
	members:
		for it := range in.sets[0].All() {
			score := zeroIfNaN(in.sets[0].weigh(it))
			for _, o := range in.sets[1:] {
				value, found := o.Get(it.Name)
				if !found {
					continue members
				}
				score = in.aggregate(score, o.weigh(store.Item{Value: value}))
			}
			if !yield(member{it.Name, score}) {
				return
			}
		}
	}
}

func intersection(in operands, out *result) {
	in.smallestFirst()
	out.expect(0, in.sets[0].Len(), 0)
	in.common()(out.add)
}

// countCommon stops at limit, unless that is 0.
func (in operands) countCommon(limit int64) (n int) {
	for range in.common() {
		if n++; int64(n) == limit {
			break
		}
	}
	return n
}

func difference(in operands, out *result) {
	first := in.sets[0]
	out.expect(0, first.Len(), 0)
	// Each other set costs the smaller of its size and the first's: it is either listed or probed.
	listed, probed := map[string]bool{}, []operand(nil)
	for _, o := range in.sets[1:] {
		if o.Len() >= first.Len() {
			probed = append(probed, o)
			continue
		}
		for it := range o.All() {
			listed[view(it.Name)] = true
		}
	}
	for it := range first.All() {
		if !listed[view(it.Name)] && !slices.ContainsFunc(probed, func(o operand) bool {
			_, found := o.Get(it.Name)
			return found
		}) && !out.add(member{it.Name, first.weigh(it)}) {
			return
		}
	}
}

func (c *Call) storeResult(t record.Type, op setOp, in operands) {
	out := result{storedAs: t}
	op(in, &out)
	c.storeMembers(c.Args[1], &out)
}

// must is for errors that the command has already ruled out, and for store.ErrNoRoom, which Perform reports.
func must(err error) {
	if err != nil && !errors.Is(err, store.ErrNoRoom) {
		panic(err)
	}
}

// sortedOperands reads the keys counted at Args[at] and the options after them.
func (c *Call) sortedOperands(at int, weighted bool) (in operands, withScores, ok bool) {
	keys, options := c.counted(at)
	if in, ok = c.operands(keys, record.SortedSet); !ok {
		return in, false, false
	}
	for len(options) > 0 {
		switch {
		case weighted && Is(options[0], "weights") && len(options) > len(keys):
			for i := range keys {
				if in.sets[i].weight, ok = parseFloat(options[1+i]); !ok {
					return in, false, c.fail("ERR weight value is not a float")
				}
			}
			options = options[1+len(keys):]
		case weighted && Is(options[0], "aggregate") && len(options) > 1:
			switch {
			case Is(options[1], "sum"):
				in.aggregate = sum
			case Is(options[1], "min"):
				in.aggregate = least
			case Is(options[1], "max"):
				in.aggregate = greatest
			default:
				return in, false, c.fail(ErrTextSyntax)
			}
			options = options[2:]
		case at == 1 && Is(options[0], "withscores"):
			withScores, options = true, options[1:]
		default:
			return in, false, c.fail(ErrTextSyntax)
		}
	}
	return in, withScores, true
}

// combineSorted makes ZINTER, ZUNION and ZDIFF.
func combineSorted(op setOp, weighted bool) func(*Call) {
	return func(c *Call) {
		in, withScores, ok := c.sortedOperands(1, weighted)
		if !ok {
			return
		}
		var out result
		op(in, &out)
		members := out.members
		slices.SortFunc(members, func(a, b member) int {
			if order := cmp.Compare(a.score, b.score); order != 0 {
				return order
			}
			return bytes.Compare(a.name, b.name)
		})
		c.pairs(len(members), withScores)
		for _, m := range members {
			if withScores {
				c.scorePair(m.name, m.score, c.Out.Resp3())
			} else {
				c.Out.Bulk(m.name)
			}
		}
	}
}

// storeSorted makes ZINTERSTORE, ZUNIONSTORE and ZDIFFSTORE.
func storeSorted(op setOp, weighted bool) func(*Call) {
	return func(c *Call) {
		if in, _, ok := c.sortedOperands(2, weighted); ok {
			c.storeResult(record.SortedSet, op, in)
		}
	}
}

func zinterCard(c *Call) {
	keys, options := c.counted(1)
	if in, ok := c.operands(keys, record.SortedSet); ok {
		if limit, ok := c.cardinalityLimit(options); ok {
			c.count(in.countCommon(limit))
		}
	}
}
