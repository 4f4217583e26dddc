package redisio

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
)

const (
	// OwnPrefix starts the names of the keys in which the way back keeps its place. They are no part of the data.
	OwnPrefix = "baton:follow:"
	// SealKey is in a Redis that belongs to a way back.
	SealKey = OwnPrefix + "seal"
	// ImportName is the client name of an import's replication links.
	ImportName = "baton-import"

	// PartItems and partBytes: one command carries at most this much of a collection, unless one item is larger. Lua unpacks only 8,000 arguments.
	PartItems, partBytes = 1000, 1 << 20
	stagedPartItems      = 50 * PartItems
	// MaxCommandBytes is safely under what a gateway takes.
	MaxCommandBytes = 31 << 20
)

// Scan calls visit with each page of the selected database's keys, leaving out the way back's own.
func (c *Conn) Scan(database int, visit func(keys [][]byte) error) error {
	for cursor := "0"; ; {
		c.Select(database)
		page, err := c.Call("SCAN", cursor, "COUNT", "1000")
		if err != nil {
			return err
		}
		var keys [][]byte
		for _, item := range Items(Item(page, 1)) {
			if key := Bytes(item); !bytes.HasPrefix(key, []byte(OwnPrefix)) {
				keys = append(keys, key)
			}
		}
		if err := visit(keys); err != nil {
			return err
		}
		if cursor = string(Bytes(Item(page, 0))); cursor == "0" {
			return nil
		}
	}
}

// Holdable reports whether a reply of TYPE names a type that Baton has.
func Holdable(typ any) bool {
	for t := record.String; t <= record.LastType; t++ {
		if t.String() == string(Bytes(typ)) {
			return true
		}
	}
	return false
}

// Held is what a key held at one moment.
type Held struct {
	Payload  []byte // nil if the key was missing
	Deadline int64  // Unix milliseconds, or 0 for none
	// Offset is where the server's replication stream stood, if that was asked for.
	Offset int64
}

// Fetch says how to read keys from a server.
type Fetch struct {
	// Rough is for Redis 6 and older, which tell only the time left. The deadline may then be a millisecond off.
	Rough  bool
	Offset bool
}

// Ask queues a transaction that reads a key.
func (f Fetch) Ask(c *Conn, key []byte) {
	c.Add("MULTI")
	if c.Add("DUMP", key); f.Rough {
		c.Add("PTTL", key)
		c.Add("TIME")
	} else {
		c.Add("PEXPIRETIME", key)
	}
	if f.Offset {
		c.Add("ROLE")
	}
	c.Add("EXEC")
}

// Take returns the answer to the oldest Ask.
func (f Fetch) Take(c *Conn) (Held, error) {
	commands := 2
	for _, more := range [...]bool{f.Rough, f.Offset} {
		if more {
			commands++
		}
	}
	reply, err := c.Replies(commands + 2)
	held := Held{Payload: Bytes(Item(reply, 0)), Deadline: Int(Item(reply, 1))}
	switch {
	case held.Deadline == -2: // Redis 6 can expire a key inside a transaction
		held = Held{}
	case held.Deadline < 0:
		held.Deadline = 0
	case f.Rough:
		held.Deadline += Int(Item(Item(reply, 2), 0))*1000 + Int(Item(Item(reply, 2), 1))/1000
	}
	if f.Offset {
		held.Offset = Int(Item(Item(reply, commands-1), 1))
	}
	return held, err
}

// A Value yields its items once, as rdb.Value does.
type Value interface {
	Type() record.Type
	Each(func(rdb.Item) bool) error
}

// Commands takes commands, and keeps none of their bytes unless it copies them.
type Commands interface {
	Add(name string, args ...[]byte)
}

// A Stage is Baton, taking commands that may be cut off or refused at any point.
type Stage interface {
	// Aside returns a name that is not in use, in a key's slot.
	Aside(key []byte) []byte
	// Commit sends the commands that add adds as one transaction, and only once all earlier ones have succeeded.
	Commit(add func())
}

// Writer turns values into commands that Redis and Baton both take.
type Writer struct {
	To Commands
	// Stage keeps a key's old value until the new one is whole. It is nil if there is no old value, or To is one script.
	Stage Stage
	// Scripted says that Lua sends the commands, so none may be TooWide.
	Scripted bool
	// PortableOnly says that the server may crash on a payload that is not rdb.Portable.
	PortableOnly bool
	// Evicts says that the server may evict any key between two commands. See FinishEvicting.
	Evicts bool

	items   []rdb.Item
	bytes   int // in items
	args    [][]byte
	payload []byte
}

var (
	wordPXAT, wordReplace, wordAbsolute = []byte("PXAT"), []byte("REPLACE"), []byte("ABSTTL")
	wordFields, wordOne                 = []byte("FIELDS"), []byte("1")

	adders = [...]string{record.Hash: "HSET", record.Set: "SADD", record.SortedSet: "ZADD", record.List: "RPUSH"}
)

// Put replaces a key. A small value takes one command, and a large one comes in parts. If the value is one that Baton
// cannot hold, the key is deleted.
func (w *Writer) Put(key []byte, v Value, deadline int64) error {
	t, fits := v.Type(), true
	if t == record.Timeline {
		return w.putTimeline(key, v, deadline)
	}
	w.items, w.bytes = w.items[:0], 0
	var parts *draft
	nextPart := func() {
		if parts == nil {
			parts = w.begin(key, t)
		}
		parts.Grow(parts.name, t, w.items)
		w.items, w.bytes = w.items[:0], 0
	}
	timed, mostItems := false, PartItems
	if w.Stage != nil { // where a value in parts costs a wait
		mostItems = stagedPartItems
	}
	err := v.Each(func(it rdb.Item) bool {
		size := len(it.Name) + len(it.Value)
		if len(w.items) == mostItems || len(w.items) > 0 && w.bytes+size > partBytes {
			nextPart()
		}
		w.items, w.bytes, timed = append(w.items, it), w.bytes+size, timed || it.Deadline != 0
		fits = size < MaxCommandBytes
		return fits
	})
	if err == nil && !fits {
		err = rdb.Unsupported("a field whose name and value take over 31 MiB")
	}
	switch {
	case err != nil:
		w.abandon(key, parts, err)
	case len(w.items) == 0:
		w.To.Add("DEL", key)
	case t == record.String && deadline == 0:
		w.To.Add("SET", key, w.items[0].Name)
	case t == record.String:
		w.To.Add("SET", key, w.items[0].Name, wordPXAT, Number(deadline))
	case parts == nil && w.bytes <= partBytes && (!timed || w.Stage != nil): // Redis refuses a timed payload
		w.restore(key, t, w.items, timed, deadline)
	default:
		nextPart()
		parts.finish(deadline)
	}
	clear(w.items)
	return err
}

func (w *Writer) restore(key []byte, t record.Type, items []rdb.Item, timed bool, deadline int64) {
	b := rdb.Build(w.payload[:0], t, len(items), timed)
	for _, it := range items {
		b.Add(it)
	}
	w.payload = b.Finish()
	w.To.Add("RESTORE", key, Number(deadline), w.payload, wordReplace, wordAbsolute)
}

// Grow adds items to a collection, or replaces them.
func (w *Writer) Grow(key []byte, t record.Type, items []rdb.Item) {
	w.args = append(w.args[:0], key)
	for i, it := range items {
		switch t {
		case record.Hash:
			w.args = append(w.args, it.Name, it.Value)
		case record.SortedSet:
			w.args = append(w.args, scoreText(it.Score), it.Name)
		default:
			w.args = append(w.args, it.Name)
		}
		if (i+1)%PartItems == 0 || i+1 == len(items) {
			w.To.Add(adders[t], w.args...)
			w.args = w.args[:1]
		}
	}
	timed := map[int64][][]byte{}
	for _, it := range items {
		if it.Deadline != 0 {
			timed[it.Deadline] = append(timed[it.Deadline], it.Name)
		}
	}
	w.ExpireFields(key, timed)
}

// ExpireFields gives fields their deadlines, or none for 0.
func (w *Writer) ExpireFields(key []byte, byDeadline map[int64][][]byte) {
	for deadline, all := range byDeadline {
		for names := range slices.Chunk(all, PartItems) {
			fields := append([][]byte{wordFields, Number(int64(len(names)))}, names...)
			if deadline == 0 {
				w.To.Add("HPERSIST", append([][]byte{key}, fields...)...)
			} else {
				w.To.Add("HPEXPIREAT", append([][]byte{key, Number(deadline)}, fields...)...)
			}
		}
	}
}

func scoreText(score float64) []byte {
	if math.IsInf(score, 0) {
		return []byte(strconv.FormatFloat(score, 'g', -1, 64)[:1] + "inf")
	}
	return strconv.AppendFloat(nil, score, 'g', -1, 64)
}
