package rdb

import (
	"bytes"
	"errors"
	"io"
	"strconv"
)

// ErrNotRDB says that the input does not start as an RDB file does.
var ErrNotRDB = errors.New("not an RDB file")

// What may stand between keys, in place of a layout's number.
const (
	opArrivingSlots = 243 + iota // in Valkey
	opSlotSizes
	opFunctions
	_
	opModuleData
	opIdleTime
	opFrequency
	opProperty
	opDatabaseSize
	opDeadline
	opDeadlineSeconds
	opSelect
	opEnd
)

// firstSummedVersion is the first whose files end in a checksum.
const firstSummedVersion = 5

// Key is a key of a File.
type Key struct {
	Database int
	Name     []byte // nil if it is over 16 MiB
	Deadline int64  // Unix milliseconds, or 0 for none
	Value
}

// File reads a snapshot:
//
//	| "REDIS" or "VALKEY", then the version: 9 in all | keys, and facts about them | 0xff | checksum: 8 |
type File struct {
	// Key is the one that Next found.
	Key Key
	// Functions counts the libraries of functions so far.
	Functions int
	// StreamDatabase is the one that is selected in the replication stream that follows the file.
	StreamDatabase int
	// Arriving has the slots that were on their way to the server. The file has only some of their keys.
	Arriving Slots
	// BaseOfLog says that the snapshot starts an append-only file, whose later writes are elsewhere.
	BaseOfLog bool

	d        decoder
	database int
	ended    bool
}

// NewFile reads the start of a file. Any error comes from Err.
func NewFile(r io.Reader) *File {
	f := &File{d: decoder{input: input{src: r}}}
	f.Key.Value = Value{&f.d}
	head := f.d.take(9)
	digits, ok := bytes.CutPrefix(head, []byte("REDIS"))
	if !ok {
		digits, ok = bytes.CutPrefix(head, []byte("VALKEY"))
	}
	var err error
	if f.d.version, err = strconv.Atoi(string(digits)); (!ok || err != nil) && (f.d.err == nil || errors.Is(f.d.err, ErrDamaged)) {
		f.d.err = ErrNotRDB
	}
	return f
}

// Next moves to the next key. It returns false after the last one, once it has checked the checksum, or after an error.
func (f *File) Next() bool {
	d := &f.d
	if d.layout.read != nil {
		_ = f.Key.Each(nil) // damage sticks
	}
	for f.Key.Deadline = 0; d.err == nil && !f.ended; {
		op := d.byte()
		if f.readFact(op) {
			continue
		}
		d.choose(op)
		f.Key.Database, f.Key.Name = f.database, d.string()
		d.skipping, d.oversize = false, false
		return d.err == nil
	}
	return false
}

// readFact reads what follows op, unless that is a key.
func (f *File) readFact(op byte) bool {
	d := &f.d
	defer func() { d.skipping, d.oversize = false, false }()
	switch op {
	case opArrivingSlots:
		if d.version < firstValkeyVersion {
			return false
		}
		d.string() // the migration's name
		for n := d.length(); n > 0 && d.err == nil; n-- {
			f.Arriving = append(f.Arriving, [2]uint64{d.length(), d.length()})
		}
	case opSlotSizes:
		d.skipLengths(3)
	case opFunctions:
		f.Functions++
		d.string()
	case opModuleData:
		d.skipping = true
		d.skipModule()
	case opIdleTime:
		d.length()
	case opFrequency:
		d.byte()
	case opProperty:
		switch name, value := d.string(), d.string(); string(name) {
		case "repl-stream-db":
			f.StreamDatabase, _ = strconv.Atoi(string(value))
		case "aof-base":
			f.BaseOfLog = string(value) == "1"
		case "cluster-asm-task":
			f.Arriving = append(f.Arriving, arrivingInRedis(string(value))...)
		}
	case opDatabaseSize:
		d.skipLengths(2)
	case opDeadline:
		f.Key.Deadline = max(d.signed(8), 1)
	case opDeadlineSeconds:
		f.Key.Deadline = max(d.signed(4)*1000, 1)
	case opSelect:
		f.database = int(min(d.length(), 1<<31))
	case opEnd:
		f.end()
	default:
		return false
	}
	return true
}

// end accepts a checksum of 0, which a server with `rdbchecksum no` writes.
func (f *File) end() {
	d := &f.d
	if f.ended = true; d.version >= firstSummedVersion {
		want := checksum(d.sum, d.buf[:d.pos])
		if got := d.little(8); got != want && got != 0 {
			d.damaged("the checksum is wrong")
		}
	}
}

// Err returns the error that stopped Next, if any did.
func (f *File) Err() error { return f.d.err }

// Offset returns how many bytes have been decoded.
func (f *File) Offset() int64 { return f.d.offset() }

// Rest returns the bytes after the end of the file that were read along with it.
func (f *File) Rest() []byte { return f.d.buf[f.d.pos:] }
