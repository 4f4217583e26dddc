package command

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// ErrTextTooLarge answers a command, transaction or script whose changes would not fit in one record.
const ErrTextTooLarge = "ERR the changes would be larger than 32 MiB"

func del(c *Call) {
	n := 0
	for _, key := range c.Args[1:] {
		if c.Tx.Delete(key) {
			n++
		}
	}
	c.count(n)
}

func exists(c *Call) {
	n := 0
	for _, key := range c.Args[1:] {
		if c.Tx.Get(key).Exists() {
			n++
		}
	}
	c.count(n)
}

func typeOf(c *Call) { c.Out.Simple(c.Tx.Get(c.Args[1]).Type().String()) }

// copyable checks a value that must be logged whole.
func (c *Call) copyable(v store.Value) bool {
	return v.EncodedBytes() < record.MaxBytes || c.fail(ErrTextTooLarge)
}

func rename(c *Call) {
	if v := c.Tx.Get(c.Args[1]); !v.Exists() {
		c.fail(errNoSuchKey)
	} else if c.copyable(v) {
		c.Tx.Rename(c.Args[1], c.Args[2])
		c.Out.OK()
	}
}

func renameNX(c *Call) {
	taken := c.Tx.Get(c.Args[2]).Exists()
	if v := c.Tx.Get(c.Args[1]); !v.Exists() {
		c.fail(errNoSuchKey)
	} else if taken || c.copyable(v) {
		c.Out.Flag(!taken && c.Tx.Rename(c.Args[1], c.Args[2]))
	}
}

func copyKey(c *Call) {
	from, to, replace := c.Args[1], c.Args[2], false
	for args := c.Args[3:]; len(args) > 0; args = args[1:] {
		ok := true
		switch {
		case Is(args[0], "replace"):
			replace = true
		case Is(args[0], "db") && len(args) > 1:
			args = args[1:]
			var db int64
			db, ok = c.integer(args[0])
			ok = ok && (db == int64(int32(db)) || c.fail("ERR value is out of range, value must between -2147483648 and 2147483647"))
			ok = ok && (0 <= db && db < partmap.Databases || c.fail(errNoSuchDatabase))
			ok = ok && (int(db) == c.Client.database || c.fail("ERR a key cannot be copied to another database"))
		default:
			ok = c.fail(ErrTextSyntax)
		}
		if !ok {
			return
		}
	}
	switch {
	case bytes.Equal(from, to):
		c.fail("ERR source and destination objects are the same")
	case !replace && c.Tx.Get(to).Exists():
		c.Out.Int(0)
	case c.copyable(c.Tx.Get(from)):
		c.Out.Flag(c.Tx.Copy(from, to))
	}
}

// DUMP's payload is Baton's own. The value is encoded as in a change.
//
//	| version: 1 | type: 1 | value | CRC-32C of what precedes, little-endian: 4 |
const (
	dumpVersion       = 0xb1
	dumpOverheadBytes = 6
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func dump(c *Call) {
	switch v := c.Tx.Get(c.Args[1]); {
	case !v.Exists():
		c.Out.Null()
	case v.EncodedBytes()+dumpOverheadBytes > resp.MaxValueBytes:
		c.fail("ERR the payload would be larger than the 16 MiB that RESTORE accepts")
	default:
		payload := append(make([]byte, 0, v.EncodedBytes()+dumpOverheadBytes), dumpVersion, byte(v.Type()))
		payload = v.AppendTo(payload)
		c.Out.Bulk(binary.LittleEndian.AppendUint32(payload, crc32.Checksum(payload, castagnoli)))
	}
}

func restore(c *Call) {
	key, payload := c.Args[1], c.Args[3]
	replace, unit, ok := c.restoreOptions()
	if !ok {
		return
	}
	if !replace && c.Tx.Get(key).Exists() {
		c.fail("BUSYKEY Target key name already exists.")
		return
	}
	deadline, ok := c.integer(c.Args[2])
	if !ok || deadline < 0 && !c.fail("ERR Invalid TTL value, must be >= 0") {
		return
	}
	end := len(payload) - crc32.Size
	if len(payload) < dumpOverheadBytes || payload[0] != dumpVersion ||
		crc32.Checksum(payload[:end], castagnoli) != binary.LittleEndian.Uint32(payload[end:]) {
		c.fail("ERR DUMP payload version or checksum are wrong")
		return
	}
	if deadline != 0 {
		deadline, ok = c.deadline(deadline, unit)
	}
	switch t := record.Type(payload[1]); {
	case !ok:
	case deadline != 0 && deadline <= c.Tx.Now():
		c.Tx.Delete(key)
		c.Out.OK()
	case t == record.None || t > record.List || c.Tx.Put(key, t, payload[2:end], deadline) != nil:
		c.fail("ERR Bad data format")
	default:
		c.Out.OK()
	}
}

// restoreOptions checks IDLETIME and FREQ and then drops them, since they only guide eviction.
func (c *Call) restoreOptions() (replace bool, unit *timeUnit, ok bool) {
	unit = milliseconds
	var idle, freq bool
	for args := c.Args[4:]; len(args) > 0; args = args[1:] {
		switch {
		case Is(args[0], "replace"):
			replace = true
		case Is(args[0], "absttl"):
			unit = unixMilliseconds
		case len(args) > 1 && (Is(args[0], "idletime") && !freq || Is(args[0], "freq") && !idle):
			idle, freq, args = !Is(args[0], "freq"), Is(args[0], "freq"), args[1:]
			switch n, ok := c.integer(args[0]); {
			case !ok:
				return false, nil, false
			case idle && n < 0:
				return false, nil, c.fail("ERR Invalid IDLETIME value, must be >= 0")
			case freq && (n < 0 || n > 255):
				return false, nil, c.fail("ERR Invalid FREQ value, must be >= 0 and <= 255")
			}
		default:
			return false, nil, c.fail(ErrTextSyntax)
		}
	}
	return replace, unit, true
}
