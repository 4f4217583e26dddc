package command

import (
	"slices"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// This file holds the commands on the deadlines of a hash's fields. Their replies and errors are those of Valkey 9.

// What such a command answers for each field.
const (
	fieldMissing   = -2
	fieldPermanent = -1
	fieldRefused   = 0
	fieldChanged   = 1
	fieldRemoved   = 2
)

const errNumFields = "ERR numfields should be greater than 0 and match the provided number of fields"

// countedFields returns the arguments after the count at Args[at], which come in groups of width.
func (c *Call) countedFields(at, width int, errText string) ([][]byte, bool) {
	n, ok := c.integer(c.Args[at])
	fields := c.Args[at+1:]
	return fields, ok && (n > 0 && n == int64(len(fields)/width) && len(fields)%width == 0 || c.fail(errText))
}

// onlyFields returns the fields of a command that has no options.
func (c *Call) onlyFields(errCount string) ([][]byte, bool) {
	if !Is(c.Args[2], "fields") {
		return nil, c.fail(ErrTextSyntax)
	}
	return c.countedFields(3, 1, errCount)
}

// fieldsAfter passes the options from Args[first] up to the word FIELDS to parse, and returns the fields after it.
func (c *Call) fieldsAfter(first, width int, parse func(options [][]byte) bool) ([][]byte, bool) {
	options := c.Args[first : len(c.Args)-1]
	n := slices.IndexFunc(options, func(arg []byte) bool { return Is(arg, "fields") })
	if n < 0 {
		return nil, c.fail(errNumFields)
	}
	if !parse(options[:n]) {
		return nil, false
	}
	return c.countedFields(first+n+1, width, errNumFields)
}

// fieldDeadline returns 0 if no time was given. Unlike a key's, the time may be 0.
func (l *lifetime) fieldDeadline(c *Call) (int64, bool) {
	if l.unit == nil {
		return 0, true
	}
	n, ok := c.integer(l.amount)
	if !ok || n < 0 && !c.badExpiry() {
		return 0, false
	}
	deadline, ok := c.deadline(n, l.unit)
	return min(max(deadline, 1), record.MaxFieldDeadline), ok
}

// eachField answers with what change does to each of the fields.
func (c *Call) eachField(fields [][]byte, change func(ed *store.Editor, field []byte) int) {
	ed, ok := c.editFields(fields, 1)
	if !ok {
		return
	}
	c.Out.Array(len(fields))
	for _, field := range fields {
		if _, exists := ed.Get(field); exists {
			c.count(change(ed, field))
		} else {
			c.count(fieldMissing)
		}
	}
	ed.Done()
}

// hexpire makes HEXPIRE and its kin.
func hexpire(unit *timeUnit) func(*Call) {
	return func(c *Call) {
		var only expiryCondition
		fields, ok := c.fieldsAfter(3, 1, func(options [][]byte) bool { return only.parse(c, options) })
		if !ok {
			return
		}
		life := lifetime{unit: unit, amount: c.Args[2]}
		deadline, ok := life.fieldDeadline(c)
		if !ok {
			return
		}
		c.eachField(fields, func(ed *store.Editor, field []byte) int {
			if !only.allows(c, ed.Deadline(field), deadline) {
				return fieldRefused
			}
			if ed.SetDeadline(field, deadline); deadline <= c.Tx.Now() {
				return fieldRemoved
			}
			return fieldChanged
		})
	}
}

func hpersist(c *Call) {
	if fields, ok := c.onlyFields(errNumFields); ok {
		c.eachField(fields, func(ed *store.Editor, field []byte) int {
			if ed.Deadline(field) == 0 {
				return fieldPermanent
			}
			ed.SetDeadline(field, 0)
			return fieldChanged
		})
	}
}

// fieldsToLive makes HTTL and its kin.
func fieldsToLive(unit *timeUnit) func(*Call) {
	return func(c *Call) {
		fields, ok := c.onlyFields(ErrTextSyntax)
		if !ok {
			return
		}
		v, ok := c.hashFields(fields)
		if !ok {
			return
		}
		c.Out.Array(len(fields))
		deadlines := c.Tx.FieldDeadlines(c.Args[1])
		for _, field := range fields {
			_, exists := v.Get(field)
			c.writeDeadline(exists, deadlines.Of(field), unit)
		}
	}
}

// takeFields answers with the fields' values, and changes each that exists right after reading it.
func (c *Call) takeFields(fields [][]byte, change func(ed *store.Editor, field []byte)) {
	ed, ok := c.editFields(fields, 1)
	if !ok {
		return
	}
	defer ed.Done()
	size := 0
	for _, field := range fields { // first, since a command that fails must have changed nothing
		value, _ := ed.Get(field)
		if size += len(value); size > maxReplyBytes {
			c.fail(errReplyTooLong)
			return
		}
	}
	c.Out.Array(len(fields))
	for _, field := range fields {
		value, exists := ed.Get(field)
		if c.bulkOrNull(value, exists); exists {
			change(ed, field)
		}
	}
}

func hgetDel(c *Call) {
	if fields, ok := c.onlyFields(errNumFields); ok {
		c.takeFields(fields, func(ed *store.Editor, field []byte) { ed.Remove(field) })
	}
}

func hgetEx(c *Call) {
	var life lifetime
	fields, ok := c.fieldsAfter(2, 1, func(options [][]byte) (ok bool) {
		for len(options) > 0 {
			if options, ok = life.cut(options, "persist"); !ok {
				return c.fail(ErrTextSyntax)
			}
		}
		return true
	})
	if ok {
		_, ok = c.hashFields(nil)
	}
	if !ok {
		return
	}
	if deadline, ok := life.fieldDeadline(c); ok {
		c.takeFields(fields, func(ed *store.Editor, field []byte) {
			if deadline != 0 || life.flag {
				ed.SetDeadline(field, deadline)
			}
		})
	}
}

// hsetOptions are those of HSETEX. NX and XX are about the key, and FNX and FXX about every one of the fields.
type hsetOptions struct {
	nx, xx, fnx, fxx bool
	lifetime
}

func (o *hsetOptions) parse(c *Call, options [][]byte) (ok bool) {
	for len(options) > 0 {
		switch option := options[0]; {
		case Is(option, "nx") && !o.xx:
			o.nx, options = true, options[1:]
		case Is(option, "xx") && !o.nx:
			o.xx, options = true, options[1:]
		case Is(option, "fnx") && !o.fxx:
			o.fnx, options = true, options[1:]
		case Is(option, "fxx") && !o.fnx:
			o.fxx, options = true, options[1:]
		default:
			if options, ok = o.cut(options, "keepttl"); !ok {
				return c.fail(ErrTextSyntax)
			}
		}
	}
	return true
}

func hsetEx(c *Call) {
	var o hsetOptions
	pairs, ok := c.fieldsAfter(2, 2, func(options [][]byte) bool { return o.parse(c, options) })
	if ok {
		_, ok = c.hashFields(nil)
	}
	if !ok {
		return
	}
	if (o.nx || o.xx) && c.Tx.Get(c.Args[1]).Exists() == o.nx {
		c.Out.Int(0)
		return
	}
	deadline, ok := o.fieldDeadline(c)
	if !ok {
		return
	}
	ed, _ := c.editFields(pairs, 2) // the type has been checked
	defer ed.Done()
	deadlines := make([]int64, 0, 8)
	for pair := range slices.Chunk(pairs, 2) {
		if o.fnx || o.fxx {
			if _, exists := ed.Get(pair[0]); exists == o.fnx {
				c.Out.Int(0)
				return
			}
		}
		if o.flag {
			deadline = ed.Deadline(pair[0])
		}
		deadlines = append(deadlines, deadline)
	}
	for pair := range slices.Chunk(pairs, 2) {
		ed.Set(pair[0], pair[1])
	}
	for i, deadline := range deadlines {
		ed.SetDeadline(pairs[2*i], deadline)
	}
	c.Out.Int(1)
}
