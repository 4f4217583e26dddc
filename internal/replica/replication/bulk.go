package replication

import (
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

const bulkTimeout = 5 * time.Second

type want uint8

const (
	wantSnapshot want = iota // its Base, its blocks, then an empty frame; a byte before each block says whether to hurry
	wantRecords              // a stretch that starts at Index
	wantOlder                // a stretch that ends with record Index of Branch, from a copy in any role
)

// bulkRequest is answered as its Want says. If it cannot be, the connection is closed.
type bulkRequest struct {
	Want      want
	Partition record.PartitionID
	Epoch     record.Epoch
	Index     record.Index
	Branch    record.BranchID
	// Paced is false for records written since the fill began, or it might never catch up.
	Paced bool
}

// stretch describes the records in the next frame. If First is 0 there are none, and no such frame.
type stretch struct {
	First, Last, Saved record.Index
	Branch, Previous   record.BranchID
	Seq                record.Seq
	Supply             partition.Supply // the answer to wantOlder
	// Hurry says that the source keeps history beyond its budget until the fill has it.
	Hurry bool
}

// supplier answers one filler. It pins the records that the fill at hand has yet to fetch.
type supplier struct {
	*Links
	conn *peer.Conn
	buf  []byte
	pin  *partition.Pin
}

// ServeBulk answers a filler's requests until one fails.
func (ls *Links) ServeBulk(c *peer.Conn) {
	defer c.Close()
	c.SetTimeout(bulkTimeout)
	u := &supplier{Links: ls, conn: c, buf: make([]byte, 0, history.PieceBytes)}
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
	source := u.Copies.Peek(q.Partition)
	if q.Want != wantRecords || u.pin != nil && u.pin.Partition() != q.Partition {
		u.unpin()
	}
	if q.Want == wantOlder {
		s, supply := source.ReadOlder(q.Index, q.Branch)
		return u.send(source, &s, supply, true)
	}
	if u.pin == nil {
		u.pin = source.Pin()
	}
	if q.Want == wantSnapshot {
		return u.sendSnapshot(source, q)
	}
	u.pin.MoveTo(q.Index)
	s, err := source.ReadLog(q.Epoch, q.Index)
	if err != nil {
		return err
	}
	if s.Empty() {
		u.unpin()
	}
	return u.send(source, &s, partition.Supplied, q.Paced)
}

func (u *supplier) unpin() {
	if u.pin != nil {
		u.pin.Release()
		u.pin = nil
	}
}

func (u *supplier) sendSnapshot(source *partition.Copy, q *bulkRequest) error {
	s, err := source.OpenSnapshot(u.host.Disk(), q.Epoch)
	if err != nil {
		return err
	}
	defer s.Close()
	for block := range s.Blocks() {
		if err := u.conn.Send(block); err != nil {
			return err
		}
	}
	for err == nil {
		var block []byte
		if block, err = s.Next(); errors.Is(err, io.EOF) {
			return u.conn.Send()
		} else if err != nil {
			source.ReadFailed(nil, err)
			break
		}
		if !source.Leads(q.Epoch) {
			return partition.ErrEpochChanged
		}
		u.paceSending(len(block))
		hurry := []byte{0}
		if u.Keeper.KeepsForFill() {
			hurry[0] = 1
		}
		err = u.conn.Send(hurry, block)
	}
	return err
}

func (u *supplier) send(source *partition.Copy, s *partition.Stretch, supply partition.Supply, paced bool) error {
	if err := s.Load(u.host.Disk(), u.buf); err != nil {
		source.ReadFailed(&s.Extent, err)
		return err
	}
	if paced {
		u.paceSending(len(s.Run))
	}
	h := stretch{s.First, s.Last, s.Saved, s.Branch, s.Previous, s.Seq, supply, u.Keeper.KeepsForFill()}
	if err := u.conn.SendValue(h); err != nil || s.Empty() {
		return err
	}
	return u.conn.Send(s.Run)
}

// fetched is a stretch, and what its source said with it.
type fetched struct {
	partition.Stretch
	supply partition.Supply
	hurry  bool
}

// fetch asks for a stretch. Its Run is valid until the connection is next used.
func fetch(c *peer.Conn, q bulkRequest) (s fetched, err error) {
	var h stretch
	if err := c.SendValue(q); err != nil {
		return s, err
	}
	if err := c.ReceiveValue(&h); err != nil {
		return s, err
	}
	if s.supply, s.hurry = h.Supply, h.Hurry; h.First == 0 {
		return s, nil
	}
	s.Stretch = partition.Stretch{Extent: partition.Extent{First: h.First, Last: h.Last, Branch: h.Branch}, Saved: h.Saved, Previous: h.Previous, Seq: h.Seq}
	if s.Run, err = c.Receive(); err != nil {
		return s, err
	}
	if count, err := s.Run.Check(); err != nil || record.Index(count) != h.Last+1-h.First {
		return s, fmt.Errorf("records %d to %d: %w", h.First, h.Last, record.ErrMalformed)
	}
	return s, nil
}
