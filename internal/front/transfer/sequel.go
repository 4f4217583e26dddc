package transfer

import (
	"errors"
	"math"

	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/feed"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// backupSince serves BATON BACKUP p SINCE branch index seq bytes, which returns a history.Sequel as CBOR.
// It keeps no state, so its caller can go on at another node.
func (s *Transfers) backupSince(args [][]byte) bool {
	w := &exec.Words{Rest: args[2:]}
	p, _ := w.Number(), w.Next()
	branch, after, bytes := w.Branch(), record.Point{Index: record.Index(w.Number()), Seq: record.Seq(w.Number())}, min(w.Number(), feed.MaxBatchBytes)
	c, slot, done := s.conn.Target(p, w)
	if c == nil {
		return done
	}
	// The gate shows that this copy holds every write that was acknowledged before now.
	m := s.x.Env.Map()
	nowMs := s.x.Request.NowMs - m.SkewMs
	d, g, v := partition.DescribeLog(c, &s.x.Request)
	if v.Outcome != partition.Go {
		return s.conn.TurnAway(v, c.ID(), slot)
	}
	g.Stamp(s.x.Host.Now())
	encode := func(sequel *history.Sequel) []byte {
		sequel.NowMs, sequel.NothingLost = nowMs, m.BeganAfterLoss(c.ID(), sequel.Branches)
		return peer.Encode(sequel)
	}
	// An archive asks every partition each second. For so little, the way to another thread and back costs more than the work.
	const atOnceBytes = 32 << 10
	if sequel, err := c.PeekSequel(d.Epoch, branch, after, int(min(bytes, atOnceBytes))); err == nil {
		start := len(s.x.Out.Buf)
		s.x.Out.Bulk(encode(&sequel))
		s.x.Hold(&g, start, false)
		return true
	}
	s.x.Schedule(s.x.InClass(scheduler.Backfill), func(thread *scheduler.Job, out *resp.Writer) func() {
		switch sequel, err := c.ReadSequel(s.x.Host.Disk(), d.Epoch, branch, after, int(bytes)); {
		case errors.Is(err, partition.ErrEpochChanged), errors.Is(err, partition.ErrBusy):
			out.Error("TRYAGAIN " + err.Error())
		case err != nil:
			out.Error("ERR " + err.Error())
		default:
			out.Bulk(encode(&sequel))
			thread.Step(len(sequel.Run))
		}
		return func() { s.x.Hold(&g, s.x.ReplyStart, false).Since = s.x.Host.Now() }
	})
	return true
}

// backupHold serves BATON BACKUP p HOLD name branch seq time, which says how far an archive has come,
// and BATON BACKUP p RELEASE name, which forgets it.
func (s *Transfers) backupHold(args [][]byte) bool {
	w := &exec.Words{Rest: args[2:]}
	p, release := w.Number(), command.Is(w.Next(), "release")
	at, markMs := record.Consumer{Name: string(w.Next())}, int64(0)
	if !release {
		at.Branch, at.Seq, markMs = w.Branch(), record.Seq(w.Number()), int64(w.Number())
	}
	if !history.IsArchive(at) {
		w.Fail("ERR that is no archive's name")
	}
	c, slot, done := s.conn.Target(p, w)
	if c == nil {
		return done
	}
	var g partition.Gate
	var v partition.Verdict
	var err error
	if release {
		g, v, err = c.ForgetConsumer(at.Name, &s.x.Request)
	} else {
		g, v, err = c.HoldForArchive(at, markMs, &s.x.Request)
	}
	if v.Outcome != partition.Go {
		return s.conn.TurnAway(v, c.ID(), slot)
	}
	start := len(s.x.Out.Buf)
	if err != nil {
		s.x.Out.Error("ERR " + err.Error())
	} else {
		s.x.Out.OK()
	}
	s.x.Hold(&g, start, false)
	return true
}

// backupTies serves BATON BACKUP p TIES index time [keep], which returns a history.Ties as CBOR. Any copy answers it.
func (s *Transfers) backupTies(args [][]byte) bool {
	w := &exec.Words{Rest: args[2:]}
	p, _, from, sinceMs := w.Number(), w.Next(), record.Index(w.Number()), int64(w.Number())
	k, keep := s.x.Env.Keeper(), record.Index(math.MaxInt64)
	if w.More() {
		keep = record.Index(w.Number())
	}
	if k == nil || p >= uint64(k.Copies.Partitions()) || w.More() {
		w.Fail("ERR there is no such partition here")
	} else {
		s.conn.CheckDatabase(w, k.Env.Settings.DatabaseOf(record.PartitionID(p)))
	}
	if w.Why != "" {
		s.x.Out.Error(w.Why)
		return true
	}
	s.x.Offload(s.x.Host.Go, func(out *resp.Writer) func() {
		ties, err := k.Copies.Peek(record.PartitionID(p)).ReadTies(s.x.Host.Disk(), from, keep, sinceMs, feed.MaxBatchBytes)
		if err != nil {
			out.Error("TRYAGAIN " + err.Error())
		} else {
			out.Bulk(peer.Encode(&ties))
		}
		return nil
	})
	return true
}
