package command

import (
	"math"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func (c *Call) sortedSet() (store.Value, bool) { return c.lookup(c.Args[1], record.SortedSet) }

// plainZero turns -0 into 0, as Redis does when it stores a score in a small set.
func plainZero(score float64) float64 {
	if score == 0 {
		return 0
	}
	return score
}

type zaddOptions struct{ nx, xx, gt, lt, ch, incr bool }

func zadd(c *Call)    { c.addScores(zaddOptions{}) }
func zincrBy(c *Call) { c.addScores(zaddOptions{incr: true}) }

// cut takes the options off the front of args.
func (o *zaddOptions) cut(args [][]byte) (pairs [][]byte) {
	for ; len(args) > 0; args = args[1:] {
		switch {
		case Is(args[0], "nx"):
			o.nx = true
		case Is(args[0], "xx"):
			o.xx = true
		case Is(args[0], "gt"):
			o.gt = true
		case Is(args[0], "lt"):
			o.lt = true
		case Is(args[0], "ch"):
			o.ch = true
		case Is(args[0], "incr"):
			o.incr = true
		default:
			return args
		}
	}
	return nil
}

func (o *zaddOptions) check(pairs [][]byte) (errText string) {
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return ErrTextSyntax
	case o.nx && o.xx:
		return "ERR XX and NX options at the same time are not compatible"
	case o.nx && (o.gt || o.lt) || o.gt && o.lt:
		return "ERR GT, LT, and/or NX options at the same time are not compatible"
	case o.incr && len(pairs) > 2:
		return "ERR INCR option supports a single increment-element pair"
	}
	return ""
}

func (c *Call) addScores(o zaddOptions) {
	pairs := o.cut(c.Args[2:])
	if errText := o.check(pairs); errText != "" {
		c.fail(errText)
		return
	}
	scores := make([]float64, 0, 8)
	for i := 0; i < len(pairs); i += 2 {
		score, ok := c.float(pairs[i])
		if !ok {
			return
		}
		scores = append(scores, score)
	}
	ed, ok := c.edit(c.Args[1], record.SortedSet)
	if !ok {
		return
	}
	defer ed.Done()
	counted := 0
	for i, score := range scores {
		name := pairs[2*i+1]
		old, exists := ed.Score(name)
		if o.incr && exists && !o.nx {
			if score += old; math.IsNaN(score) {
				c.fail("ERR resulting score is not a number (NaN)")
				return
			}
		}
		if !exists && o.xx || exists && (o.nx || o.gt && score <= old || o.lt && score >= old) {
			continue
		}
		if !exists || score != old {
			if ed.SetScore(name, plainZero(score)) || o.ch {
				counted++
			}
		}
		if o.incr {
			c.Out.Double(score)
			return
		}
	}
	if o.incr {
		c.Out.Null()
	} else {
		c.count(counted)
	}
}

func (c *Call) scoreOrNull(score float64, found bool) {
	if found {
		c.Out.Double(score)
	} else {
		c.Out.Null()
	}
}

func zscore(c *Call) {
	if v, ok := c.sortedSet(); ok {
		c.scoreOrNull(v.Score(c.Args[2]))
	}
}

func zmscore(c *Call) {
	if v, ok := c.sortedSet(); ok {
		c.Out.Array(len(c.Args) - 2)
		for _, name := range c.Args[2:] {
			c.scoreOrNull(v.Score(name))
		}
	}
}

// zrank makes ZRANK and ZREVRANK.
func zrank(reverse bool) func(*Call) {
	return func(c *Call) {
		withScore := len(c.Args) == 4
		if len(c.Args) > 4 {
			c.fail(WrongArity(c.name()))
			return
		}
		if withScore && !Is(c.Args[3], "withscore") {
			c.fail(ErrTextSyntax)
			return
		}
		v, ok := c.sortedSet()
		if !ok {
			return
		}
		rank, found := v.Rank(c.Args[2])
		if reverse {
			rank = v.Len() - 1 - rank
		}
		switch {
		case found && withScore:
			c.Out.Array(2)
			c.count(rank)
			c.scoreOrNull(v.Score(c.Args[2]))
		case found:
			c.count(rank)
		case withScore:
			c.Out.NullArray()
		default:
			c.Out.Null()
		}
	}
}

// zpop makes ZPOPMIN and ZPOPMAX.
func zpop(high bool) func(*Call) {
	return func(c *Call) {
		n, given, ok := c.popCount(ErrTextSyntax)
		if !ok {
			return
		}
		v, ok := c.sortedSet()
		if !ok {
			return
		}
		n = min(n, v.Len())
		nested := given && c.Out.Resp3()
		if nested {
			c.Out.Array(n)
		} else {
			c.Out.Array(2 * n)
		}
		c.popScores(c.Args[1], v, n, high, nested)
	}
}

func popNestedScores(c *Call, key []byte, v store.Value, n int, high bool) {
	c.Out.Array(n)
	c.popScores(key, v, n, high, true)
}

func (c *Call) popScores(key []byte, v store.Value, n int, high, nested bool) {
	from, to := atEnd(v, n, high)
	for it := range ranked(v, from, to, high) {
		c.scorePair(it.Name, it.Score(), nested)
	}
	c.removeRanks(key, from, to)
}

func (c *Call) removeRanks(key []byte, from, to int) {
	if from < to {
		c.Tx.RemoveRanks(key, from, to)
	}
}
