package redisio

import (
	"errors"
	"strconv"
	"sync"

	"example.com/baton/client"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// A draft is a value that is written in several commands. On a Stage it is built under another name than its key.
type draft struct {
	*Writer
	key, name []byte
	typ       record.Type
}

func (w *Writer) begin(key []byte, t record.Type) *draft {
	d := &draft{w, key, key, t}
	if w.Stage != nil {
		d.name = w.Stage.Aside(key)
	}
	w.To.Add("DEL", d.name)
	if w.Stage != nil && t == record.Hash { // so that there is something to rename, though all its fields expire
		w.To.Add("HSET", d.name, d.name, nil)
	}
	return d
}

// finish sets the deadline last, lest the value expire half made.
func (d *draft) finish(deadline int64) {
	expire := func() {
		if deadline != 0 {
			d.To.Add("PEXPIREAT", d.key, Number(deadline))
		}
	}
	if d.Stage == nil {
		expire()
		return
	}
	d.Stage.Commit(func() {
		d.To.Add("RENAME", d.name, d.key)
		if d.typ == record.Hash {
			d.To.Add("HDEL", d.key, d.name)
		}
		expire()
	})
}

// abandon is for a value that could not be read whole. d is nil if none of it has been written.
func (w *Writer) abandon(key []byte, d *draft, why error) {
	if d != nil {
		w.To.Add("DEL", d.name)
	}
	if errors.As(why, new(rdb.Unsupported)) {
		w.To.Add("DEL", key)
	}
}

// Tag returns the least number that hashes to a slot.
func Tag(slot int) int { return slotTags()[slot] }

var slotTags = sync.OnceValue(func() (tags []int) {
	tags = make([]int, client.Slots)
	for n, left := 1, len(tags); left > 0; n++ {
		if slot := resp.Slot(strconv.AppendInt(nil, int64(n), 10)); tags[slot] == 0 {
			tags[slot], left = n, left-1
		}
	}
	return tags
})
