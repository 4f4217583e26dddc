package bench

import (
	"strconv"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/storage/timeline"
)

// The families of Redis streams. An entry has one field, whose value names its key.

// entryParts is the length of an entry in a reply: its array, its id, and an array of the field and the value.
const entryParts = 5

func (o *op) entryValue(out []byte) []byte {
	k := &o.keys[0]
	return k.space.appendValue(words(out, "*", "v"), k.i%k.space.immortal, check.Version(o.start), 0)
}

// entryID returns the id of an entry in a reply, if it is one that its key was given.
func (o *op) entryID(entry load.Reply) (id timeline.ID, ok bool) {
	k := &o.keys[0]
	id, ok = timeline.ParseID(entry[1].Text, 0)
	_, _, belongs := k.space.version(k.i%k.space.immortal, entry[entryParts-1].Text)
	return id, ok && belongs
}

func isID(_ *op, reply load.Reply, _ int64) bool {
	_, ok := timeline.ParseID(reply[0].Text, 0)
	return ok && reply[0].Kind == '$'
}

// streamFamily adds to streams that are trimmed to about their length, and reads the newest page, which must be full and in order.
func streamFamily(b *Bench, w KV) (s *space, read, write *command) {
	length, size := strconv.Itoa(max(w.Members, 1)), min(page, max(w.Members, 1))
	write = &command{name: "XADD", write: true, unchecked: true, judge: isID, send: func(o *op, out []byte) []byte {
		return o.entryValue(words(o.begin(out, 8, "XADD", 0), "MAXLEN", "~", length))
	}}
	count := strconv.Itoa(size)
	read = &command{
		name: "XREVRANGE", unchecked: true,
		send: func(o *op, out []byte) []byte {
			return words(o.begin(out, 6, "XREVRANGE", 0), "+", "-", "COUNT", count)
		},
		judge: func(o *op, reply load.Reply, _ int64) bool {
			right := len(reply) == 1+size*entryParts
			for at, later := 1, timeline.MaxID; right && at < len(reply); at += entryParts {
				id, ok := o.entryID(reply[at:])
				right, later = ok && id.Before(later), id
			}
			return right
		},
	}
	return b.addCollections(w, write, nil), read, write
}

// groupFamily uses streams as queues with a backlog. Each entry that is added is followed by the delivery of the oldest,
// and then by its XACK and XDEL. Those must each find it, which they would not if it had been delivered twice.
func groupFamily(b *Bench, w KV) (s *space, read, write *command) {
	const seqBits = 20
	withID := func(o *op, out []byte) []byte {
		o.caller.scratch = timeline.ID{Ms: o.head >> seqBits, Seq: o.head & (1<<seqBits - 1)}.Append(o.caller.scratch[:0])
		return load.AppendWord(out, o.caller.scratch)
	}
	step := func(name string, next *command, send func(*op, []byte) []byte, judge func(*op, load.Reply, int64) bool) *command {
		return &command{name: name, write: true, unchecked: true, send: send, judge: func(o *op, reply load.Reply, now int64) bool {
			right := judge(o, reply, now)
			if right && next != nil && b.preloaded {
				o.then(next, o.head)
			}
			return right
		}}
	}
	remove := step("XDEL", nil, func(o *op, out []byte) []byte { return withID(o, o.begin(out, 3, "XDEL", 0)) }, expect(':', "1"))
	ack := step("XACK", remove, func(o *op, out []byte) []byte { return withID(o, words(o.begin(out, 4, "XACK", 0), "g")) }, expect(':', "1"))
	deliver := step("XREADGROUP", ack, func(o *op, out []byte) []byte {
		return words(o.key(words(load.AppendHeader(out, 9), "XREADGROUP", "GROUP", "g", "worker", "COUNT", "1", "STREAMS"), 0), ">")
	}, func(o *op, reply load.Reply, _ int64) bool {
		const before = 4 // the arrays of keys and of this key, its name, and the array of entries
		if len(reply) != before+entryParts {
			return false
		}
		id, ok := o.entryID(reply[before:])
		o.head = id.Ms<<seqBits | id.Seq
		return ok
	})
	write = step("XADD", deliver, func(o *op, out []byte) []byte { return o.entryValue(o.begin(out, 5, "XADD", 0)) }, isID)
	read = &command{name: "XLEN", unchecked: true, send: func(o *op, out []byte) []byte { return o.begin(out, 2, "XLEN", 0) }, judge: func(_ *op, reply load.Reply, _ int64) bool {
		n, err := strconv.Atoi(string(reply[0].Text))
		return err == nil && n >= w.Members-1
	}}
	preload := step("XADD", nil, func(o *op, out []byte) []byte { // each key's first member is its group
		if o.keys[0].i >= s.immortal {
			return write.send(o, out)
		}
		return words(o.key(words(load.AppendHeader(out, 6), "XGROUP", "CREATE"), 0), "g", "0", "MKSTREAM")
	}, func(o *op, reply load.Reply, now int64) bool { return is(reply, '+', "OK") || isID(o, reply, now) })
	s = b.addCollections(w, preload, nil)
	return s, read, write
}
