package redisio

import (
	"crypto/rand"
	"errors"
	"strconv"
	"strings"
	"sync"

	"example.com/baton/client"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// A draft is a value that is written in several commands. On a Stage it is built under another name than its key.
//
// A cache may evict it half made, and the later parts would then make it anew. So there it is built in place, and gets a
// far deadline with its first part. If it lacks that at the end, it is not whole, and is deleted.
type draft struct {
	*Writer
	key, name []byte
	keeper    []byte // a field that keeps a hash in being though all the others expire, or nil
}

var (
	farDeadline = []byte("32503680000000") // in the year 3000
	keeperField = []byte("baton:import:" + rand.Text())
)

// witness gives a draft its far deadline, after the first command.
type witness struct {
	Commands
	key  []byte
	done bool
}

func (w *witness) Add(name string, args ...[]byte) {
	if w.Commands.Add(name, args...); !w.done {
		w.Commands.Add("PEXPIREAT", w.key, farDeadline)
		w.done = true
	}
}

func (w *Writer) begin(key []byte, t record.Type) *draft {
	d := &draft{Writer: w, key: key, name: key}
	if w.Stage != nil && !w.Evicts {
		d.name = w.Stage.Aside(key)
	}
	if w.To.Add("DEL", d.name); w.Evicts {
		own := *w
		own.To = &witness{Commands: w.To, key: key}
		d.Writer = &own
	}
	if t == record.Hash && (w.Stage != nil || w.Evicts) {
		d.keeper = keeperField
		d.To.Add("HSET", d.name, d.keeper, nil)
	}
	return d
}

// finish sets the deadline last, lest the value expire half made.
func (d *draft) finish(deadline int64) {
	complete := func() {
		if d.keeper != nil {
			d.To.Add("HDEL", d.key, d.keeper)
		}
		if deadline != 0 {
			d.To.Add("PEXPIREAT", d.key, Number(deadline))
		} else if d.Evicts {
			d.To.Add("PERSIST", d.key)
		}
	}
	switch {
	case d.Evicts:
		d.To.Add("PEXPIREAT", d.key, wordOne, []byte("NX"))
		complete()
	case d.Stage == nil:
		complete()
	default:
		d.Stage.Commit(func() {
			d.To.Add("RENAME", d.name, d.key)
			complete()
		})
	}
}

// FinishEvicting is Finish for a Writer that Evicts. It passes over the refusals of a stream that was evicted half made.
func (c *Conn) FinishEvicting() error {
	_, err := c.replies(c.awaited(), func(refusal error) bool {
		text := client.Message(refusal)
		return client.Code(refusal) == "NOGROUP" || text == "ERR no such key" || strings.Contains(text, "requires the key to exist")
	})
	return err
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
