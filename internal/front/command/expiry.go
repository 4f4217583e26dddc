package command

import (
	"math"

	"example.com/baton/internal/storage/record"
)

// timeUnit is one of the four ways to give a deadline.
type timeUnit struct {
	option   string // of SET and GETEX
	ms       int64
	absolute bool
}

var (
	seconds          = &timeUnit{"ex", 1000, false}
	milliseconds     = &timeUnit{"px", 1, false}
	unixSeconds      = &timeUnit{"exat", 1000, true}
	unixMilliseconds = &timeUnit{"pxat", 1, true}
	timeUnits        = [...]*timeUnit{seconds, milliseconds, unixSeconds, unixMilliseconds}
)

func (u *timeUnit) round(ms int64) int64 { return ms/u.ms + ms%u.ms*2/u.ms }

func (c *Call) badExpiry() bool {
	return c.fail("ERR invalid expire time in '" + c.name() + "' command")
}

// skewMs is how far the steady clock, by which deadlines are kept, is ahead of the time of day.
func (c *Call) skewMs() int64 {
	if m := c.Server.Map(); m != nil {
		return m.SkewMs
	}
	return 0
}

// shift adds ms to a positive time, without overflow, and without making it the zero that means none.
func shift(timeMs, ms int64) int64 {
	if sum, ok := add(timeMs, ms); ok {
		return max(sum, 1)
	}
	return math.MaxInt64
}

// fromTimeOfDay turns a positive one into a deadline for the command's first key. A guest's deadlines are shifted while it
// is away, so that its lifetimes are right. A time of day must be the same here as in its own partition.
func (c *Call) fromTimeOfDay(ms int64) int64 {
	return record.ShiftDeadline(shift(ms, c.skewMs()), -c.Tx.AheadMs(c.Args[1]))
}

// timeOfDay is the inverse.
func (c *Call) timeOfDay(deadline int64) int64 {
	return shift(record.ShiftDeadline(deadline, c.Tx.AheadMs(c.Args[1])), -c.skewMs())
}

// deadline turns n units into a time of the steady clock, which may have passed. It is for the command's first key.
func (c *Call) deadline(n int64, unit *timeUnit) (int64, bool) {
	ms, ok := n*unit.ms, math.MinInt64/unit.ms <= n && n <= math.MaxInt64/unit.ms
	if ok && !unit.absolute {
		if ms, ok = add(ms, c.Tx.Now()); ok && n > 0 {
			ms = shift(ms, c.MarginMs)
			c.Lifetimes.add(c.Args[1], ms)
		}
	} else if ms > 0 {
		ms = c.fromTimeOfDay(ms)
	}
	return ms, ok || c.badExpiry()
}

func (c *Call) expireAt(key []byte, deadline int64) {
	if deadline <= c.Tx.Now() {
		c.Tx.Delete(key)
	} else {
		c.Tx.SetDeadline(key, deadline)
	}
}

// expiryCondition is the options of EXPIRE, HEXPIRE and their kin.
type expiryCondition struct{ nx, xx, gt, lt bool }

func (e *expiryCondition) parse(c *Call, options [][]byte) bool {
	for _, option := range options {
		switch {
		case Is(option, "nx"):
			e.nx = true
		case Is(option, "xx"):
			e.xx = true
		case Is(option, "gt"):
			e.gt = true
		case Is(option, "lt"):
			e.lt = true
		default:
			return c.fail("ERR Unsupported option " + clip(option, 128))
		}
	}
	if e.nx && (e.xx || e.gt || e.lt) {
		return c.fail("ERR NX and XX, GT or LT options at the same time are not compatible")
	}
	return !e.gt || !e.lt || c.fail("ERR GT and LT options at the same time are not compatible")
}

// allows reports whether a deadline may replace the old one, which is 0 for none.
func (e expiryCondition) allows(c *Call, old, deadline int64) bool {
	if old == 0 {
		return !e.xx && !e.gt
	}
	if e.gt || e.lt {
		c.Lifetimes.compare(c.Args[1], old, deadline)
	}
	return !e.nx && (!e.gt || deadline > old) && (!e.lt || deadline < old)
}

// expire makes EXPIRE and its kin.
func expire(unit *timeUnit) func(*Call) {
	return func(c *Call) {
		var only expiryCondition
		if !only.parse(c, c.Args[3:]) {
			return
		}
		n, ok := c.integer(c.Args[2])
		if !ok {
			return
		}
		deadline, ok := c.deadline(n, unit)
		if !ok {
			return
		}
		v, _ := c.Tx.Peek(c.Args[1])
		allowed := v.Exists() && only.allows(c, v.Deadline(), deadline)
		if c.Out.Flag(allowed); allowed {
			c.expireAt(c.Args[1], deadline)
		}
	}
}

// timeToLive makes TTL and its kin.
func timeToLive(unit *timeUnit) func(*Call) {
	return func(c *Call) {
		v := c.Tx.Inspect(c.Args[1])
		c.writeDeadline(v.Exists(), v.Deadline(), unit)
	}
}

// writeDeadline answers with that of a key or field.
func (c *Call) writeDeadline(exists bool, ms int64, unit *timeUnit) {
	switch {
	case !exists:
		c.Out.Int(-2)
	case ms == 0:
		c.Out.Int(-1)
	default:
		if unit.absolute {
			ms = c.timeOfDay(ms)
		} else {
			ms -= c.Tx.Now()
		}
		c.Out.Int(unit.round(ms))
	}
}

func persist(c *Call) {
	v, _ := c.Tx.Peek(c.Args[1])
	c.Out.Flag(v.Deadline() != 0 && c.Tx.SetDeadline(c.Args[1], 0))
}
