package session

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// corkTime is how long replies wait for the write behind them in the pipeline.
const corkTime = 10 * time.Millisecond

func (s *session) flush(now host.Instant) error {
	if len(s.out.Buf) > smallBytes {
		s.largeAt = now
	}
	if !s.unwritten() {
		return nil
	}
	// A pipeline's replies go in one write, unless that would keep them waiting for long.
	if s.holding() && s.sendable()-s.sent < smallBytes {
		if until := s.held[s.head].since.Add(corkTime); now < until {
			s.wroteAt = now
			s.task.RunBy(until)
			return nil
		}
	}
	if s.sendElsewhere() {
		return nil
	}
	// Sending a whole batch of changes would keep the worker from its other connections for a millisecond.
	end := s.sendable()
	if s.reader != nil && len(s.out.Buf) <= 2*maxBatchBytes {
		end = min(end, s.sent+sliceBytes)
	}
	n, err := s.socket.Write(s.out.Buf[s.sent:end])
	if s.sent += n; n > 0 {
		s.wroteAt = now
	}
	if s.sent == end && s.unwritten() {
		s.task.Post()
	} else if s.sent > 0 && s.unsent() <= s.sent {
		s.dropSent()
	}
	return err
}
