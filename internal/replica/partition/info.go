package partition

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// problem says why an active is not serving, if it is not.
func (c *Copy) problem(m *partmap.Map) string {
	l := c.lead
	switch f := c.awaited(); {
	case c.serving(), l.phase == withheld && !c.unfit():
		return ""
	case c.unfit():
		return "a record does not fit the active's keys: if no other copy takes over, run baton recover"
	case l.phase == leaseLost:
		return "the active has lost its lease"
	case l.phase == handingOver:
		return "handing over to " + m.Name(l.successor.Node)
	case l.phase == preparing && c.log.Last.Index == 0 && m.RestoredEpoch != 0:
		return partmap.AwaitsBackup
	case l.mirror.awaited():
		return partmap.AwaitsShipper
	case !l.outwaited:
		return "waiting for earlier leases to run out"
	case f != nil && !m.Live(f.Member):
		return "too few copies: waiting for one to replace that on " + m.Name(f.Node)
	case f != nil:
		return "waiting for " + m.Name(f.Node) + " to sync the branch record"
	default:
		return "waiting for the active's disk"
	}
}

// Info is an active's state, for status and metrics.
type Info struct {
	_              struct{} `cbor:",toarray"` // a status carries one for each partition
	Partition      record.PartitionID
	Epoch          record.Epoch
	Seq            record.Seq
	Problem        string
	Keys, Expiring int
	Bytes          int64 // that its keys take in memory
	Rate           int64 // commands a second, which the node fills in
	Streams        int
	ReplicaLag     record.Index // records
	Consumers      []Lag
}

// Lag is how far behind a named consumer is.
type Lag struct {
	Name    string
	Changes record.Seq
	SinceMs int64         // the time of the oldest change that it has not read
	Archive *ArchiveTimes `cbor:",omitempty"` // in partition 0, if the name is an archive's
}

// Seconds is the age of that change.
func (l Lag) Seconds(nowMs int64) float64 {
	if l.Changes == 0 {
		return 0
	}
	return float64(max(0, nowMs-l.SinceMs)) / 1000
}

// Marks is how far a copy has come, for checks that compare copies.
type Marks struct {
	Last, Synced, Saved record.Index
	Seq                 record.Seq   // of the last change, saved or not
	Opened              record.Epoch // that the copy has opened and still leads, or 0
}

// Marks returns them, in any role.
func (c *Copy) Marks() Marks {
	c.lock()
	defer c.unlock()
	c.countUnsettled()
	m := Marks{Last: c.log.Last.Index, Synced: c.log.Synced, Saved: c.log.Saved, Seq: c.log.Last.Seq}
	if c.lead != nil && c.lead.opened() {
		m.Opened = c.seal
	}
	return m
}

// FailoverLog returns the copy's branches.
func (c *Copy) FailoverLog() record.FailoverLog {
	c.lock()
	defer c.unlock()
	return slices.Clone(c.log.Branches)
}

// Info describes the copy, if it is active.
func (c *Copy) Info(m *partmap.Map) (info Info, leads bool) {
	c.lock()
	defer c.unlock()
	if c.lead == nil {
		return info, false
	}
	info = Info{Partition: c.id, Epoch: c.seal, Seq: c.log.SavedPoint().Seq, Problem: c.problem(m), Streams: len(c.streams)}
	sizes := c.lookAtKeys()
	info.Keys, info.Expiring = sizes.Keys, sizes.Expiring
	info.Bytes = sizes.Bytes
	for _, f := range c.lead.required {
		info.ReplicaLag = max(info.ReplicaLag, c.log.Last.Index-max(f.acked, c.log.Saved))
	}
	for consumer := range c.tables.Names.Named {
		lag := Lag{Name: consumer.Name}
		if c.id == 0 && history.IsArchive(consumer) {
			lag.Archive = archiveTimes(&consumer)
		}
		if consumer.Seq < info.Seq {
			lag.Changes = info.Seq - consumer.Seq
			_, lag.SinceMs = c.log.Seek(max(consumer.Seq, c.log.Floor().Seq))
		}
		info.Consumers = append(info.Consumers, lag)
	}
	return info, true
}
