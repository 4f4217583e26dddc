package replication

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
)

// supplier answers one filler. It pins the records that the fill at hand has yet to fetch.
type supplier struct {
	*Links
	conn *peer.Conn
	buf  []byte
	pin  *partition.Pin
	turn hugeTurn
}

// ServeBulk answers a filler's requests until one fails.
func (ls *Links) ServeBulk(c *peer.Conn) {
	defer c.Close()
	c.SetTimeout(supplierTimeout)
	u := &supplier{Links: ls, conn: c, buf: make([]byte, 0, history.PieceBytes), turn: hugeTurn{links: ls, all: &ls.hugeOut}}
	defer u.unpin()
	for !ls.stopped.Load() {
		var q bulkRequest
		if c.ReceiveValue(&q) != nil || int(q.Partition) >= ls.Copies.Partitions() {
			return
		}
		switch err := u.serve(&q); {
		case errors.Is(err, partition.ErrTrimmed):
			ls.Log.Warn("a fill must start again, since records that it needs are gone", "to", c.Remote.Name, "partition", q.Partition)
			return
		case err != nil:
			ls.Log.Debug("fill ended", "to", c.Remote.Name, "partition", q.Partition, "error", err)
			return
		}
	}
}

func (u *supplier) serve(q *bulkRequest) error {
	if q.Want >= endOfWants {
		return fmt.Errorf("there is no request of kind %d", q.Want)
	}
	source := u.Copies.Peek(q.Partition)
	if q.Want != wantRecords || u.pin != nil && u.pin.Partition() != q.Partition {
		u.unpin()
	}
	if q.Want == wantOlder {
		return u.sendOlder(source, q)
	}
	if q.Want == wantHolder {
		return u.conn.SendValue(stretch{Supply: source.HoldsOlder(q.After, q.Index, q.Branch)})
	}
	if u.pin == nil {
		u.pin = source.Pin()
	}
	if q.Want == wantSnapshot {
		return u.sendSnapshot(source, q)
	}
	return u.sendRecords(source, q)
}

func (u *supplier) unpin() {
	if u.pin != nil {
		u.pin.Release()
		u.pin = nil
	}
}

// class is that of a fill's next step. A move counts as healing while history is kept beyond its budget for a fill's sake.
func (u *supplier) class(q *bulkRequest) scheduler.Class {
	class := classOf(u.Map(), q.Partition, u.conn.Remote.Member)
	if class == scheduler.Move && u.Keeper.KeepsForFill() {
		return scheduler.Heal
	}
	return class
}

// advise gives no strain while history is kept for a fill. The filler cannot know the floor that this node's writes call for.
func (u *supplier) advise(class scheduler.Class) advice {
	if u.Keeper.KeepsForFill() {
		return advice{byte(class)}
	}
	return advice{byte(class), byte(u.scheduler.Strain() * 32)}
}

// keys is a snapshot in a file or in memory.
type keys interface {
	Next() ([]byte, error)
	NextBytes() int
	Close()
}

func (u *supplier) openSnapshot(source *partition.Copy, q *bulkRequest) (keys, *history.Base, error) {
	if fresh := source.StartFresh(q.Epoch); fresh != nil {
		u.pin.MoveTo(fresh.Base().Index + 1)
		u.Log.Debug("sending a fresh snapshot", "to", u.conn.Remote.Name, "partition", q.Partition, "seq", fresh.Base().Seq)
		return fresh, fresh.Base(), nil
	}
	s, err := source.OpenSnapshot(u.host.Disk(), q.Epoch)
	if err != nil {
		return nil, nil, err
	}
	return s, &s.Base, nil
}

func (u *supplier) sendSnapshot(source *partition.Copy, q *bulkRequest) error {
	s, base, err := u.openSnapshot(source, q)
	if err != nil {
		return err
	}
	defer s.Close()
	defer u.turn.end()
	for block := range base.Blocks() {
		if err := u.conn.Send(block); err != nil {
			return err
		}
	}
	for blocks := 0; err == nil; blocks++ {
		source.NoteSupplied(u.conn.Remote.Member.Node, partition.Supplied{Blocks: blocks})
		var block []byte
		u.turn.next(s.NextBytes())
		class := u.class(q)
		u.scheduler.Run(class, func(j *scheduler.Job) {
			block, err = s.Next()
			j.Step(len(block))
		})
		switch {
		case errors.Is(err, io.EOF):
			return u.conn.Send()
		case err != nil:
			source.ReadFailed(nil, err)
		default:
			a := u.advise(class)
			err = u.conn.Send(a[:], block)
		}
	}
	return err
}

func (u *supplier) sendRecords(source *partition.Copy, q *bulkRequest) error {
	u.pin.MoveTo(q.Index)
	for next := q.Index; ; {
		s, err := source.ReadLog(q.Epoch, next)
		if err != nil {
			return err
		}
		if s.Empty() {
			if next == q.Index {
				u.unpin()
			}
			return u.conn.SendValue(stretch{})
		}
		class := u.class(q)
		if q.Until = cmp.Or(q.Until, s.Saved); s.First > q.Until {
			class = scheduler.Urgent
		}
		if err := u.send(source, &s, class); err != nil {
			return err
		}
		source.NoteSupplied(u.conn.Remote.Member.Node, partition.Supplied{Index: s.Last})
		next = s.Last + 1
		u.pin.MoveTo(next)
	}
}

func (u *supplier) sendOlder(source *partition.Copy, q *bulkRequest) error {
	class := scheduler.Move
	if q.Awaited {
		class = scheduler.Heal
	}
	for size, last, branch := 0, q.Index, q.Branch; size < olderBytes && last > q.Until; {
		s, supply := source.ReadOlder(last, branch)
		if s.Empty() {
			return u.conn.SendValue(stretch{Supply: supply})
		}
		if err := u.send(source, &s, class); err != nil {
			return err
		}
		size, last, branch = size+len(s.Run), s.First-1, s.Previous
	}
	return u.conn.SendValue(stretch{Supply: files.Supplied})
}

func (u *supplier) send(source *partition.Copy, s *files.Stretch, class scheduler.Class) (err error) {
	u.turn.next(max(s.LoadBytes(), len(s.Run)))
	defer u.turn.end()
	u.scheduler.Run(class, func(j *scheduler.Job) {
		err = s.Load(u.host.Disk(), u.buf)
		j.Step(len(s.Run))
	})
	if err != nil {
		source.ReadFailed(&s.Extent, err)
		return err
	}
	h := stretch{First: s.First, Last: s.Last, Saved: s.Saved, Branch: s.Branch, Previous: s.Previous, Seq: s.Seq, Advice: u.advise(class)}
	if err := u.conn.SendValue(h); err != nil {
		return err
	}
	return u.conn.Send(s.Run)
}
