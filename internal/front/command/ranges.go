package command

import (
	"bytes"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Every range of a sorted set, however it is given, comes down to two ranks.

type rangeKind uint8

const (
	byAny rangeKind = iota // an option may choose, and direction too
	byRank
	byScore
	byLex
)

// rangeForm is how one command gives a range.
type rangeForm struct {
	kind    rangeKind
	reverse bool
	stores  bool // Args[1] is a destination, and the source follows
}

// selection is the members that a command's arguments choose.
type selection struct {
	store.Value
	from, to            int
	reverse, withScores bool
}

// choose reads the arguments without writing, so that it can also tell a command's size.
func (f rangeForm) choose(c *Call) (s selection, errText string) {
	args := c.Args[1:]
	if f.stores {
		args = args[1:]
	}
	kind, reverse := f.kind, f.reverse
	offset, limit := int64(0), int64(-1)
	for options := args[3:]; len(options) > 0; options = options[1:] {
		switch option := options[0]; {
		case Is(option, "withscores") && !f.stores:
			s.withScores = true
		case Is(option, "limit") && len(options) > 2:
			var okOffset, okLimit bool
			offset, okOffset = resp.ParseInt(options[1])
			if limit, okLimit = resp.ParseInt(options[2]); !okOffset || !okLimit {
				return s, ErrTextNotInteger
			}
			options = options[2:]
		case Is(option, "rev") && f.kind == byAny && !reverse:
			reverse = true
		case Is(option, "byscore") && kind == byAny:
			kind = byScore
		case Is(option, "bylex") && kind == byAny:
			kind = byLex
		default:
			return s, ErrTextSyntax
		}
	}
	kind = max(kind, byRank)
	if kind == byRank && limit != -1 {
		return s, "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX"
	}
	if kind == byLex && s.withScores {
		return s, "ERR syntax error, WITHSCORES not supported in combination with BYLEX"
	}
	v, err := c.Tx.GetAs(args[0], record.SortedSet)
	if err != nil {
		v = store.Value{}
	}
	s.Value, s.reverse = v, reverse
	if errText = s.bound(kind, args[1], args[2]); errText == "" && err != nil {
		errText = errWrongType
	}
	if kind != byRank {
		s.narrow(offset, limit)
	}
	return s, errText
}

// bound sets from and to by the range's two ends, which are in the order of travel.
func (s *selection) bound(kind rangeKind, first, last []byte) (errText string) {
	if kind == byRank {
		start, okStart := resp.ParseInt(first)
		stop, okStop := resp.ParseInt(last)
		if !okStart || !okStop {
			return ErrTextNotInteger
		}
		if s.from, s.to = span(start, stop, s.Len()); s.reverse {
			s.from, s.to = s.Len()-s.to, s.Len()-s.from
		}
		return ""
	}
	if s.reverse {
		first, last = last, first
	}
	rank, errText := scoreRank, "ERR min or max is not a float"
	if kind == byLex {
		rank, errText = nameRank, "ERR min or max not valid string range item"
	}
	from, okFrom := rank(s.Value, first, false)
	to, okTo := rank(s.Value, last, true)
	if !okFrom || !okTo {
		return errText
	}
	s.from, s.to = from, max(from, to)
	return ""
}

// scoreRank counts the members that come before one end of a range.
func scoreRank(v store.Value, end []byte, upper bool) (int, bool) {
	end, exclusive := bytes.CutPrefix(end, []byte("("))
	score, _, ok := strtod(bytes.TrimLeft(end, " \t\r\n"))
	return v.CountBelowScore(score, upper != exclusive), ok || len(end) == 0
}

// nameRank is scoreRank for names.
func nameRank(v store.Value, end []byte, upper bool) (int, bool) {
	switch {
	case string(end) == "-":
		return 0, true
	case string(end) == "+":
		return v.Len(), true
	case len(end) > 0 && (end[0] == '(' || end[0] == '['):
		return v.CountBelowName(end[1:], upper != (end[0] == '(')), true
	}
	return 0, false
}

// narrow applies LIMIT.
func (s *selection) narrow(offset, limit int64) {
	n := int64(s.to-s.from) - offset
	if offset < 0 || n <= 0 {
		s.to = s.from
		return
	}
	if limit >= 0 {
		n = min(n, limit)
	}
	if s.reverse {
		s.to -= int(offset)
		s.from = s.to - int(n)
	} else {
		s.from += int(offset)
		s.to = s.from + int(n)
	}
}

func (f rangeForm) size(c *Call) int {
	if s, errText := f.choose(c); errText == "" {
		return partSize(s.Value, s.to-s.from)
	}
	return 0
}

func (f rangeForm) selected(c *Call) (selection, bool) {
	s, errText := f.choose(c)
	return s, errText == "" || c.fail(errText)
}

func (f rangeForm) list(c *Call) {
	if s, ok := f.selected(c); ok {
		c.pairs(s.to-s.from, s.withScores)
		for it := range ranked(s.Value, s.from, s.to, s.reverse) {
			c.pair(record.SortedSet, it, s.withScores)
		}
	}
}

func (f rangeForm) count(c *Call) {
	if s, ok := f.selected(c); ok {
		c.count(s.to - s.from)
	}
}

func (f rangeForm) remove(c *Call) {
	if s, ok := f.selected(c); ok {
		c.count(s.to - s.from)
		c.removeRanks(c.Args[1], s.from, s.to)
	}
}

func (f rangeForm) store(c *Call) {
	if s, ok := f.selected(c); ok {
		out := result{storedAs: record.SortedSet}
		if out.expect(s.to-s.from, s.to-s.from, 0) {
			for it := range s.Range(s.from, s.to) {
				if !out.add(member{it.Name, it.Score()}) {
					break
				}
			}
		}
		c.storeMembers(c.Args[1], &out)
	}
}
