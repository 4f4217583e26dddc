package command

import "math"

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

// deadline turns n units into a time of the steady clock, which may have passed.
func (c *Call) deadline(n int64, unit *timeUnit) (int64, bool) {
	ms, ok := n*unit.ms, math.MinInt64/unit.ms <= n && n <= math.MaxInt64/unit.ms
	if ok && !unit.absolute {
		ms, ok = add(ms, c.Tx.Now())
	} else if ms > 0 {
		ms = shift(ms, c.skewMs())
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

// expire makes EXPIRE and its kin.
func expire(unit *timeUnit) func(*Call) {
	return func(c *Call) {
		var nx, xx, gt, lt bool
		for _, option := range c.Args[3:] {
			switch {
			case Is(option, "nx"):
				nx = true
			case Is(option, "xx"):
				xx = true
			case Is(option, "gt"):
				gt = true
			case Is(option, "lt"):
				lt = true
			default:
				c.fail("ERR Unsupported option " + clip(option, 128))
				return
			}
		}
		if nx && (xx || gt || lt) {
			c.fail("ERR NX and XX, GT or LT options at the same time are not compatible")
			return
		}
		if gt && lt {
			c.fail("ERR GT and LT options at the same time are not compatible")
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
		v := c.Tx.Get(c.Args[1])
		refused := !v.Exists() || xx || gt
		if old := v.Deadline(); old != 0 {
			refused = nx || gt && deadline <= old || lt && deadline >= old
		}
		if c.Out.Flag(!refused); !refused {
			c.expireAt(c.Args[1], deadline)
		}
	}
}

// timeToLive makes TTL and its kin.
func timeToLive(unit *timeUnit) func(*Call) {
	return func(c *Call) {
		v := c.Tx.Get(c.Args[1])
		switch ms := v.Deadline(); {
		case !v.Exists():
			c.Out.Int(-2)
		case ms == 0:
			c.Out.Int(-1)
		default:
			if unit.absolute {
				ms = shift(ms, -c.skewMs())
			} else {
				ms -= c.Tx.Now()
			}
			c.Out.Int(ms/unit.ms + ms%unit.ms*2/unit.ms)
		}
	}
}

func persist(c *Call) {
	c.Out.Flag(c.Tx.Get(c.Args[1]).Deadline() != 0 && c.Tx.SetDeadline(c.Args[1], 0))
}
