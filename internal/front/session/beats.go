package session

import (
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// A node cannot see whether its links' requests come from a crowd, which can afford a beat, or from a few busy callers. So
// gateways say what beat they keep (gateway/base/pace.go). The node keeps their mean, if they bring most of its input.

// leastGathered is how many requests a beat must gather to be worth its delay. Each stands for its replicas' packets too.
const leastGathered = 1

// beats adds up what links have said since a time. Any thread may use it.
type beats struct {
	mu    rank.Mutex[rank.Leaf]
	since host.Instant
	told  toldBeats
	// The server's totals at that time.
	bytesIn, calls uint64
}

// toldBeats weighs each link's beat by its input.
type toldBeats struct{ bytes, byteMicros int64 }

func (s *session) onceBeat(args [][]byte) bool {
	micros, ok := resp.ParseInt(args[1])
	if !ok || micros < 0 {
		s.Out.Error("ERR that is no length of a beat")
		return true
	}
	bytes := s.Socket.Offset() - s.toldBeatAt
	s.toldBeatAt += bytes
	s.srv.hearBeat(min(micros, loop.LongestBeat.Microseconds()), bytes, s.Request.Now)
	s.Out.Simple("OK")
	return true
}

func (srv *Server) hearBeat(micros, bytes int64, now host.Instant) {
	b := &srv.beats
	b.mu.Lock()
	b.told.bytes, b.told.byteMicros = b.told.bytes+bytes, b.told.byteMicros+bytes*micros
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
	if length*time.Duration(calls) < leastGathered*took {
		return 0
	}
	return length
}
