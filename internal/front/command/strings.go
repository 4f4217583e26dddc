package command

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"strconv"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// str returns the string at Args[1].
func (c *Call) str() (store.Value, bool) { return c.lookup(c.Args[1], record.String) }

func get(c *Call) {
	if v, ok := c.str(); ok {
		showString(c, v)
	}
}

func showString(c *Call, v store.Value) { c.bulkOrNull(v.Bytes(), v.Exists()) }

func getDel(c *Call) {
	if v, ok := c.str(); ok {
		c.bulkOrNull(v.Bytes(), v.Exists())
		c.Tx.Delete(c.Args[1])
	}
}

func getSet(c *Call) {
	if v, ok := c.str(); ok {
		c.bulkOrNull(v.Bytes(), v.Exists())
		c.Tx.SetString(c.Args[1], c.Args[2], 0)
	}
}

// lifetime is the option of SET or GETEX that says what becomes of the deadline.
type lifetime struct {
	unit   *timeUnit
	amount []byte
	flag   bool // KEEPTTL or PERSIST
}

// cut takes an option off the front of args, if it is one and agrees with those before it.
func (l *lifetime) cut(args [][]byte, flag string) (rest [][]byte, ok bool) {
	if Is(args[0], flag) {
		l.flag = true
		return args[1:], l.unit == nil
	}
	for _, unit := range timeUnits {
		if Is(args[0], unit.option) && len(args) > 1 && !l.flag && (l.unit == nil || l.unit == unit) {
			l.unit, l.amount = unit, args[1]
			return args[2:], true
		}
	}
	return nil, false
}

// deadline returns 0 if no time was given.
func (l *lifetime) deadline(c *Call) (int64, bool) {
	if l.unit == nil {
		return 0, true
	}
	n, ok := c.integer(l.amount)
	if !ok {
		return 0, false
	}
	if n <= 0 {
		return 0, c.badExpiry()
	}
	return c.deadline(n, l.unit)
}

func set(c *Call) {
	key := c.Args[1]
	var nx, xx, ifEq, getOld, ok bool
	var expected []byte
	var life lifetime
	for args := c.Args[3:]; len(args) > 0; {
		switch option := args[0]; {
		case Is(option, "nx") && !xx && !ifEq:
			nx, args = true, args[1:]
		case Is(option, "xx") && !nx && !ifEq:
			xx, args = true, args[1:]
		case Is(option, "ifeq") && !nx && !xx && !ifEq && len(args) > 1:
			ifEq, expected, args = true, args[1], args[2:]
		case Is(option, "get"):
			getOld, args = true, args[1:]
		default:
			if args, ok = life.cut(args, "keepttl"); !ok {
				c.fail(ErrTextSyntax)
				return
			}
		}
	}
	deadline, ok := life.deadline(c)
	if !ok {
		return
	}
	var old store.Value
	if getOld || ifEq {
		if old, ok = c.str(); !ok {
			return
		}
	} else if nx || xx || life.flag {
		old = c.Tx.Get(key)
	}
	refused := nx && old.Exists() || (xx || ifEq) && !old.Exists() || ifEq && !bytes.Equal(old.Bytes(), expected)
	switch {
	case getOld:
		c.bulkOrNull(old.Bytes(), old.Exists())
	case refused:
		c.Out.Null()
	default:
		c.Out.OK()
	}
	switch {
	case refused:
	case life.flag:
		c.Tx.SetString(key, c.Args[2], old.Deadline())
	case deadline != 0 && deadline <= c.Tx.Now():
		c.Tx.Delete(key)
	default:
		c.Tx.SetString(key, c.Args[2], deadline)
	}
}

func setNX(c *Call) {
	missing := !c.Tx.Get(c.Args[1]).Exists()
	if c.Out.Flag(missing); missing {
		c.Tx.SetString(c.Args[1], c.Args[2], 0)
	}
}

// setFor makes SETEX and PSETEX.
func setFor(unit *timeUnit) func(*Call) {
	return func(c *Call) {
		life := lifetime{unit: unit, amount: c.Args[2]}
		if deadline, ok := life.deadline(c); ok {
			c.Tx.SetString(c.Args[1], c.Args[3], deadline)
			c.Out.OK()
		}
	}
}

func getEx(c *Call) {
	var life lifetime
	for args := c.Args[2:]; len(args) > 0; {
		var ok bool
		if args, ok = life.cut(args, "persist"); !ok {
			c.fail(ErrTextSyntax)
			return
		}
	}
	v, ok := c.str()
	if !ok {
		return
	}
	if !v.Exists() {
		c.Out.Null()
		return
	}
	deadline, ok := life.deadline(c)
	if !ok {
		return
	}
	c.Out.Bulk(v.Bytes())
	if deadline != 0 {
		c.expireAt(c.Args[1], deadline)
	} else if life.flag && v.Deadline() != 0 {
		c.Tx.SetDeadline(c.Args[1], 0)
	}
}

func delIfEq(c *Call) {
	if v, ok := c.str(); ok {
		c.Out.Flag(bytes.Equal(v.Bytes(), c.Args[2]) && c.Tx.Delete(c.Args[1]))
	}
}

func mget(c *Call) {
	start := len(c.Out.Buf)
	c.Out.Array(len(c.Args) - 1)
	for _, key := range c.Args[1:] {
		v, _ := c.Tx.GetAs(key, record.String)
		if c.bulkOrNull(v.Bytes(), v.Type() == record.String); c.overlong(start) {
			return
		}
	}
}

// inPairs checks that the arguments from Args[first] come in twos.
func (c *Call) inPairs(first int) bool {
	return (len(c.Args)-first)%2 == 0 || c.fail(WrongArity(c.name()))
}

func (c *Call) setAll() {
	for i := 1; i < len(c.Args); i += 2 {
		c.Tx.SetString(c.Args[i], c.Args[i+1], 0)
	}
}

func mset(c *Call) {
	if c.inPairs(1) {
		c.setAll()
		c.Out.OK()
	}
}

func msetNX(c *Call) {
	if !c.inPairs(1) {
		return
	}
	for i := 1; i < len(c.Args); i += 2 {
		if c.Tx.Get(c.Args[i]).Exists() {
			c.Out.Int(0)
			return
		}
	}
	c.setAll()
	c.Out.Int(1)
}

func incr(c *Call) { c.increase(1) }
func decr(c *Call) { c.increase(-1) }

func incrBy(c *Call) {
	if n, ok := c.integer(c.Args[2]); ok {
		c.increase(n)
	}
}

func decrBy(c *Call) {
	if n, ok := c.integer(c.Args[2]); ok && (n > math.MinInt64 || c.fail("ERR decrement would overflow")) {
		c.increase(-n)
	}
}

func (c *Call) increase(by int64) {
	if v, ok := c.str(); ok {
		if text, ok := c.addInteger(v.Bytes(), v.Exists(), by, ErrTextNotInteger); ok {
			c.Tx.SetString(c.Args[1], text, v.Deadline())
		}
	}
}

// addInteger answers with old plus by, and returns that as text, which lies in c.Out's spare room.
func (c *Call) addInteger(old []byte, exists bool, by int64, errNotInteger string) ([]byte, bool) {
	n, ok := resp.ParseInt(old)
	if exists && !ok {
		return nil, c.fail(errNotInteger)
	}
	if n, ok = add(n, by); !ok {
		return nil, c.fail(errOverflow)
	}
	c.Out.Int(n)
	c.Out.Buf = slices.Grow(c.Out.Buf, len("-9223372036854775808"))
	return strconv.AppendInt(c.Out.Buf[len(c.Out.Buf):], n, 10), true
}

// addFloat answers with old plus by, and returns that as text.
func (c *Call) addFloat(old []byte, exists bool, by *big.Float, errNotFloat string) ([]byte, bool) {
	n, ok := parseLongDouble(old)
	if !exists {
		n = new(big.Float)
	} else if !ok {
		return nil, c.fail(errNotFloat)
	}
	text, ok := addLongDoubles(n, by)
	if !ok {
		return nil, c.fail(errNotFinite)
	}
	c.Out.Bulk(text)
	return text, true
}

func incrByFloat(c *Call) {
	v, ok := c.str()
	if !ok {
		return
	}
	if by, ok := parseLongDouble(c.Args[2]); !ok {
		c.fail(errNotFloat)
	} else if text, ok := c.addFloat(v.Bytes(), v.Exists(), by, errNotFloat); ok {
		c.Tx.SetString(c.Args[1], text, v.Deadline())
	}
}

func appendString(c *Call) {
	if v, ok := c.str(); ok {
		c.overwrite(int64(v.Len()), c.Args[2])
	}
}

func setRange(c *Call) {
	offset, ok := c.integer(c.Args[2])
	if !ok || offset < 0 && !c.fail("ERR offset is out of range") {
		return
	}
	if v, ok := c.str(); ok && len(c.Args[3]) == 0 {
		c.count(v.Len())
	} else if ok {
		c.overwrite(offset, c.Args[3])
	}
}

func (c *Call) overwrite(offset int64, part []byte) {
	if offset > int64(store.MaxValueBytes-len(part)) {
		c.fail(errValueTooLong)
		return
	}
	length, _ := c.Tx.Overwrite(c.Args[1], int(offset), part, store.LongTextBytes) // str has checked the type
	c.count(length)
}

func getRange(c *Call) {
	start, stop, ok := c.indexes(2)
	if !ok {
		return
	}
	v, ok := c.str()
	if !ok {
		return
	}
	if start < 0 && stop < 0 && start > stop {
		c.Out.Bulk(nil)
		return
	}
	from, to := span(start, max(stop, -int64(v.Len())), v.Len()) // unlike a list's, stop never falls before the first
	c.Out.Bulk(v.Bytes()[from:to])
}
