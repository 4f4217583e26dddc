package feed

import (
	"slices"
	"sync"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/poison"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/storage/history"
)

// A consumer that is behind is served by one of the scheduler's threads, which builds its batch and also sends it.
// Sending costs a quarter as much as building, which is more than a worker at peak can spare.

var scratches = sync.Pool{New: func() any { return new([history.PieceBytes]byte) }}

// backfill has another thread finish a batch that the worker has begun.
func (s *Streams) backfill(begun *batch, limit int) {
	r, rest, room := s.reader, batch{claim: begun.claim, limit: limit, events: begun.events, recentMs: begun.recentMs}, limit+limit/8
	buf := s.x.Out.Buf // reuse the last batch's buffer, unless other replies wait in it
	if s.x.Out.Buf = nil; begun.start > 0 {
		s.x.Out.Buf, buf = buf[:begun.start], slices.Clone(buf[begun.start:])
	}
	s.conn.Lend(max(cap(buf), room), func(thread *scheduler.Job, out *resp.Writer) {
		scratch := scratches.Get().(*[history.PieceBytes]byte)
		defer r.place.leave()
		defer scratches.Put(scratch)
		defer poison.Fill(scratch[:])
		out.Buf, rest.out, rest.scratch = slices.Grow(buf, max(0, room-len(buf))), out, scratch[:]
		rest.disk.Disk, rest.thread = r.disk, thread
		defer rest.disk.End()
		if !r.place.wanted() { // prefetching is a job too, which would hold up every batch behind it
			r.prefetch(s.x.Env.Scheduler)
		}
		r.gather(&rest, true)
		out.InsertArray(0, rest.events)
		rest.step()
		r.gave(&rest)
	})
}
