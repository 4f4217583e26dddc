package session

import (
	"errors"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// backupSince serves BATON BACKUP p SINCE branch index seq bytes, which returns a history.Sequel as CBOR.
// It keeps no state, so its caller can go on at another node.
func (s *session) backupSince(args [][]byte) bool {
	w := &words{rest: args[2:]}
	p, _ := w.number(), w.next()
	branch, after, bytes := w.id(), record.Point{Index: record.Index(w.number()), Seq: record.Seq(w.number())}, min(w.number(), maxBatchBytes)
	c, slot, done := s.target(p, w)
	if c == nil {
		return done
	}
	// The gate shows that this copy holds every write that was acknowledged before now.
	m := s.Map()
	nowMs, database := s.request.NowMs-m.SkewMs, m.DatabaseOf(c.ID())
	nothingLost := database != 0 && !m.Database(database).Restored && m.RestoredEpoch != 0 && m.LossEpoch(c.ID()) == m.RestoredEpoch+1
	d, g, v := c.Describe(&s.request)
	if v.Outcome != partition.Go {
		return s.turnAway(v, c.ID(), slot)
	}
	g.Stamp(s.host.Now())
	s.schedule(s.in(scheduler.Backfill), func(thread *scheduler.Job, out *resp.Writer) func() {
		switch sequel, err := c.ReadSequel(s.host.Disk(), d.Epoch, branch, after, int(bytes)); {
		case errors.Is(err, partition.ErrEpochChanged), errors.Is(err, partition.ErrBusy):
			out.Error("TRYAGAIN " + err.Error())
		case err != nil:
			out.Error("ERR " + err.Error())
		default:
			sequel.NowMs, sequel.NothingLost = nowMs, nothingLost
			out.Bulk(peer.Encode(&sequel))
			thread.Step(len(sequel.Run))
		}
		return func() { s.hold(&g, s.replyStart, false).since = s.host.Now() }
	})
	return true
}
