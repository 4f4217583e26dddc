package session

import (
	"bytes"
	"time"

	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// A node cannot see whether its links' requests come from a crowd, which can afford a beat, or from a few busy callers. So
// gateways say what beat they keep (gateway/base/pace.go). The node keeps their mean, if they bring most of its input.

// leastGathered is how many requests a beat must gather to be worth its delay. Each stands for its replicas' packets too.
// A gateway that keeps none itself only offers one, and its requests count for less: only a busy node should delay them.
const leastGathered, leastOffered = 1, 8

// beats adds up what links have said since a time. Any thread may use it.
type beats struct {
	mu    rank.Mutex[rank.Leaf]
	since host.Instant
	told  toldBeats
	// The server's totals at that time.
	bytesIn, calls uint64
}

// toldBeats weighs each link's beat by its input.
type toldBeats struct{ bytes, byteMicros, offeredBytes int64 }

func (s *session) onceBeat(args [][]byte) bool {
	micros, ok := resp.ParseInt(args[1])
	offered := len(args) == 3 && bytes.EqualFold(args[2], []byte("IFBUSY"))
	if !ok || micros < 0 || len(args) > 2 && !offered {
		s.Out.Error("ERR that is no length of a beat")
		return true
	}
	told := toldBeats{bytes: s.Socket.Offset() - s.toldBeatAt}
	s.toldBeatAt += told.bytes
	if told.byteMicros = told.bytes * min(micros, loop.LongestBeat.Microseconds()); offered {
		told.offeredBytes = told.bytes
	}
	s.srv.hearBeat(told, s.Request.Now)
	s.Out.Simple("OK")
	s.beatUnanswered = true
	return true
}

// corksBeatsReply reports that the reply to ONCE.BEAT is all the output, and should wait for the link's next answer. Nobody
// needs it, and on a link with few requests it would be a packet in fifteen.
func (s *session) corksBeatsReply(now host.Instant) bool {
	s.beatUnanswered = s.beatUnanswered && s.Unsent() == len("+OK\r\n") && !s.link.Idle() && now < s.unsentSince.Add(conn.CorkTime)
	return s.beatUnanswered
}

func (srv *Server) hearBeat(told toldBeats, now host.Instant) {
	b := &srv.beats
	b.mu.Lock()
	b.told = toldBeats{b.told.bytes + told.bytes, b.told.byteMicros + told.byteMicros, b.told.offeredBytes + told.offeredBytes}
	took := now.Sub(b.since)
	if took < loop.BeatWindow*7/8 {
		b.mu.Unlock()
		return
	}
	traffic := srv.Traffic()
	length := b.told.beat(int64(traffic.BytesIn-b.bytesIn), int64(traffic.Total()-b.calls)*int64(max(srv.cfg.Magnify, 1)), took)
	b.since, b.told, b.bytesIn, b.calls = now, toldBeats{}, traffic.BytesIn, traffic.Total()
	b.mu.Unlock()
	srv.cfg.Crew.SetBeat(length, now)
}

// beat is the node's, if all its clients have sent so many bytes and commands in some time.
func (t toldBeats) beat(bytes, calls int64, took time.Duration) time.Duration {
	if t.bytes <= bytes/3 { // the links' reports are not in step with the window, so half would be missed now and then
		return 0
	}
	length := time.Duration(t.byteMicros/t.bytes) * time.Microsecond
	least := time.Duration(leastGathered)
	if t.offeredBytes > t.bytes/2 {
		least = leastOffered
	}
	if length*time.Duration(calls) < least*took {
		return 0
	}
	return length
}
