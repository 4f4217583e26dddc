package replication

import (
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const bulkTimeout = 5 * time.Second

type want uint8

const (
	wantSnapshot want = iota // its Base, its blocks, then an empty frame
	wantRecords              // a stretch that starts at Index
	wantOlder                // a stretch that ends before Index
)

// bulkRequest is answered as its Want says. If it cannot be, the connection is closed.
type bulkRequest struct {
	Want      want
	Partition record.PartitionID
	Epoch     record.Epoch
	Index     record.Index
	// Paced is false for records written since the fill began, or it might never catch up.
	Paced bool
}

// stretch describes the records in the next frame. If First is 0 there are none, and no such frame.
type stretch struct {
	First, Last, Saved record.Index
	Branch, Previous   record.BranchID
	Seq                record.Seq
}

// ServeBulk answers a filler's requests until one fails.
func (ls *Links) ServeBulk(c *peer.Conn) {
	defer c.Close()
	c.SetTimeout(bulkTimeout)
	buf := make([]byte, 0, 256<<10)
	for !ls.stopped.Load() {
		var q bulkRequest
		if c.ReceiveValue(&q) != nil || int(q.Partition) >= ls.Copies.Partitions() {
			return
		}
		serve := ls.sendRecords
		if q.Want == wantSnapshot {
			serve = ls.sendSnapshot
		}
		if err := serve(c, &q, buf); err != nil {
			ls.Log.Debug("fill ended", "to", c.Remote.Name, "partition", q.Partition, "error", err)
			return
		}
	}
}

func (ls *Links) sendSnapshot(c *peer.Conn, q *bulkRequest, _ []byte) error {
	source := ls.Copies.Peek(q.Partition)
	s, err := source.OpenSnapshot(ls.host.Disk(), q.Epoch)
	if err != nil {
		return err
	}
	defer s.Close()
	for err = c.SendValue(&s.Base); err == nil; {
		var block []byte
		if block, err = s.Next(); errors.Is(err, io.EOF) {
			return c.Send()
		} else if err != nil {
			source.ReadFailed(nil, err)
			break
		}
		if !source.Leads(q.Epoch) {
			return partition.ErrEpochChanged
		}
		ls.paceSending(len(block))
		err = c.Send(block)
	}
	return err
}

func (ls *Links) sendRecords(c *peer.Conn, q *bulkRequest, buf []byte) error {
	source := ls.Copies.Peek(q.Partition)
	read := source.ReadLog
	if q.Want == wantOlder {
		read = source.ReadOlder
	}
	s, err := read(q.Epoch, q.Index)
	if err != nil {
		return err
	}
	if err := s.Load(ls.host.Disk(), buf); err != nil {
		source.ReadFailed(&s.Extent, err)
		return err
	}
	if q.Want == wantOlder || q.Paced {
		ls.paceSending(len(s.Run))
	}
	if err := c.SendValue(stretch{s.First, s.Last, s.Saved, s.Branch, s.Previous, s.Seq}); err != nil || s.Empty() {
		return err
	}
	return c.Send(s.Run)
}

// fetch asks for a stretch. Its Run is valid until the connection is next used.
func fetch(c *peer.Conn, q bulkRequest) (s partition.Stretch, err error) {
	var h stretch
	if err := c.SendValue(q); err != nil {
		return s, err
	}
	if err := c.ReceiveValue(&h); err != nil || h.First == 0 {
		return s, err
	}
	s = partition.Stretch{Extent: partition.Extent{First: h.First, Last: h.Last, Branch: h.Branch}, Saved: h.Saved, Previous: h.Previous, Seq: h.Seq}
	if s.Run, err = c.Receive(); err != nil {
		return s, err
	}
	if count, err := s.Run.Check(); err != nil || record.Index(count) != h.Last+1-h.First {
		return s, fmt.Errorf("records %d to %d: %w", h.First, h.Last, record.ErrMalformed)
	}
	return s, nil
}
