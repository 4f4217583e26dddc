package command

import (
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// hashFields is lookup for a command that looks only at these fields, and so need not wait for others to expire.
func (c *Call) hashFields(fields [][]byte) (store.Value, bool) {
	v, err := c.Tx.GetFields(c.Args[1], fields, 1)
	return v, err == nil || c.fail(errWrongType)
}

// editFields opens the hash at Args[1] for fields[0], fields[step] and so on, or returns false after writing an error.
func (c *Call) editFields(fields [][]byte, step int) (*store.Editor, bool) {
	ed, err := c.Tx.EditFields(c.Args[1], fields, step)
	return ed, err == nil || c.fail(errWrongType)
}

func (c *Call) setFields() (added int, ok bool) {
	if !c.inPairs(2) {
		return 0, false
	}
	ed, ok := c.editFields(c.Args[2:], 2)
	if !ok {
		return 0, false
	}
	for i := 2; i < len(c.Args); i += 2 {
		if ed.Set(c.Args[i], c.Args[i+1]) {
			added++
		}
	}
	ed.Done()
	return added, true
}

func hset(c *Call) {
	if added, ok := c.setFields(); ok {
		c.count(added)
	}
}

func hmset(c *Call) {
	if _, ok := c.setFields(); ok {
		c.Out.OK()
	}
}

// updateField sets the field at Args[2] to what update makes of it, unless that returns false. It keeps its deadline.
func (c *Call) updateField(update func(old []byte, exists bool) ([]byte, bool)) {
	if ed, ok := c.editFields(c.Args[2:3], 1); ok {
		if value, ok := update(ed.Get(c.Args[2])); ok {
			deadline := ed.Deadline(c.Args[2])
			ed.Set(c.Args[2], value)
			ed.SetDeadline(c.Args[2], deadline)
		}
		ed.Done()
	}
}

func hsetNX(c *Call) {
	c.updateField(func(_ []byte, exists bool) ([]byte, bool) {
		c.Out.Flag(!exists)
		return c.Args[3], !exists
	})
}

func hincrBy(c *Call) {
	if by, ok := c.integer(c.Args[3]); ok {
		c.updateField(func(old []byte, exists bool) ([]byte, bool) {
			return c.addInteger(old, exists, by, "ERR hash value is not an integer")
		})
	}
}

func hincrByFloat(c *Call) {
	switch by, ok := parseLongDouble(c.Args[3]); {
	case !ok:
		c.fail(errNotFloat)
	case by.IsInf():
		c.fail("ERR value is NaN or Infinity")
	default:
		c.updateField(func(old []byte, exists bool) ([]byte, bool) {
			return c.addFloat(old, exists, by, "ERR hash value is not a float")
		})
	}
}

func hdel(c *Call) {
	if ed, ok := c.editFields(c.Args[2:], 1); ok {
		c.count(removeAll(ed, c.Args[2:]))
	}
}

func hlen(c *Call) {
	if v, fields := c.Tx.Peek(c.Args[1]); !v.Exists() || v.Type() == record.Hash || c.fail(errWrongType) {
		c.count(fields)
	}
}

func hexists(c *Call) {
	if v, ok := c.hashFields(c.Args[2:]); ok {
		_, found := v.Get(c.Args[2])
		c.Out.Flag(found)
	}
}

func hget(c *Call) {
	if v, ok := c.hashFields(c.Args[2:]); ok {
		showField(c, v)
	}
}

func showField(c *Call, v store.Value) { c.bulkOrNull(v.Get(c.Args[2])) }

func hmget(c *Call) {
	v, ok := c.hashFields(c.Args[2:])
	if !ok {
		return
	}
	start := len(c.Out.Buf)
	c.Out.Array(len(c.Args) - 2)
	for _, field := range c.Args[2:] {
		if c.bulkOrNull(v.Get(field)); c.overlong(start) {
			return
		}
	}
}

func hstrlen(c *Call) {
	if v, ok := c.hashFields(c.Args[2:]); ok {
		value, _ := v.Get(c.Args[2])
		c.count(len(value))
	}
}

func hgetAll(c *Call) { c.listFields(true, true) }
func hkeys(c *Call)   { c.listFields(true, false) }
func hvals(c *Call)   { c.listFields(false, true) }

func (c *Call) listFields(names, values bool) {
	if v, n, ok := c.peek(record.Hash); ok {
		c.showFields(v, n, c.Tx.DueFields(v, n), names, values)
	}
}

func showHash(c *Call, v store.Value) { c.showFields(v, v.Len(), store.DueFields{}, true, true) }

// showFields lists the n fields that are not due.
func (c *Call) showFields(v store.Value, n int, due store.DueFields, names, values bool) {
	if names && values {
		c.Out.Map(n)
	} else {
		c.Out.Array(n)
	}
	for it := range v.All() {
		if due.Has(it.Name) {
			continue
		}
		if names {
			c.Out.Bulk(it.Name)
		}
		if values {
			c.Out.Bulk(it.Value)
		}
	}
}

// byFields is wholeKey for those, which need not wait for due fields to expire.
func byFields(c *Call) int {
	v, _ := c.Tx.Peek(c.Args[1])
	return partSize(v, v.Len())
}

// byRandomFields is for HRANDFIELD, which has to list the fields if many are due.
func byRandomFields(c *Call) int {
	v, n := c.Tx.Peek(c.Args[1])
	if n == v.Len() && v.Exists() || fewAreDue(v, n) {
		return byRandomCount(c)
	}
	repeats := int64(0)
	if len(c.Args) > 2 {
		repeats, _ = resp.ParseInt(c.Args[2])
	}
	return partSize(v, v.Len()+int(-max(min(repeats, 0), -maxRepeats)))
}
