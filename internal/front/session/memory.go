package session

import (
	"time"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Every connection may hold a little memory. For more, it must first ask the node's allowance.
//
// A request asks when it declares its length, and its socket is not read until the answer is yes. A running job cannot
// wait, since it has the partition to itself. So it only tries for memory as it goes. If that fails, it is undone,
// waits in line for the amount that it lacked, and runs again. A stream does the same for a large record.
//
// Work that has all the memory that it needs depends only on its own client to finish and give it back. So a client
// that reads its replies is at worst slowed. One that has stopped is closed early, but only if it keeps another waiting.

const (
	// laneBytes is how much of its earlier requests a link may still hold when it enters the lane.
	laneBytes = 8 * exec.SmallBytes
	// inTheWayTime is how long a client may stall while another waits for the memory that it holds.
	inTheWayTime = 5 * time.Second
)

// requestBytes is the memory that the session's input, transaction, link and messages hold beyond what is free.
func (s *session) requestBytes(inputBytes int) int {
	return max(0, inputBytes-s.Socket.KeptBytes()) + max(0, s.multi.bytes+s.link.HeldBytes()+s.postingBytes+s.relay.RequestBytes()-exec.SmallBytes)
}

// standingBytes is the memory that the session holds until its client says otherwise.
func (s *session) standingBytes() int {
	_, watchBytes := s.multi.Watched()
	return watchBytes + s.streams.FilterBytes() + s.link.WatchBytes()
}

// MayKeep reports whether the session may hold more such memory. It does not wait, since none may ever be given back.
func (s *session) MayKeep(more int) bool {
	total := s.standingBytes() + more
	return total <= exec.SmallBytes || s.standing.Try(total-exec.SmallBytes)
}

// expectInput asks for the buffer that an incomplete request is known to need.
//
// A link carries many clients' commands, which must not all wait for other connections' slow uploads. So links also
// take turns in a lane of their own, each until its request has run. Any user may open a link, so each has a lane.
func (s *session) expectInput() {
	inLane := s.expected > 0 && s.lane.Bytes() > 0
	if s.expected, s.starved = 0, false; len(s.Socket.Input()) > 0 && !s.Socket.Keeps(s.Parser.Needs()) {
		buffer := loop.BufferFor(s.Parser.Needs())
		mayEnter := s.link != nil && s.link.Bytes < laneBytes
		if mayEnter && !inLane && s.lane.Bytes() > 0 {
			s.lane.Release() // that turn was the last request's
		}
		if mayEnter && s.lane.Bytes() == 0 && !s.lane.Waiting() {
			s.lane = s.srv.Allowance.Lane(s.Client.Labels().User, s.Task)
		}
		granted := !inLane && s.requests.Ask(s.requestBytes(buffer)) || (inLane || mayEnter) && s.lane.Ask(buffer)
		if s.starved = !granted; granted {
			s.expected = buffer
			s.Socket.Expect(buffer)
		}
	}
}

// mayHoldInput asks, or only tries, for more memory for requests.
func (s *session) mayHoldInput(more int, ask func(*allowance.Claim, int) bool) bool {
	total := s.requestBytes(s.Socket.InputBytes()) + more
	return total <= exec.SmallBytes || ask(&s.requests, total)
}

// output is the claim that the session's replies count against.
func (s *session) output() *allowance.Claim {
	if s.streams.Used() {
		return s.streams.Claim()
	}
	return &s.replyClaim
}

// outputInTheWay reports whether others wait for the memory of the session's replies.
func (s *session) outputInTheWay() bool { return !s.lent && s.output().InTheWay() }

// stallDeadline is when to give up on a client that has done nothing since then, while it holds those claims.
func (s *session) stallDeadline(since, now host.Instant, claims ...*allowance.Claim) host.Instant {
	for _, c := range claims {
		if c.InTheWay() {
			return since.Add(inTheWayTime)
		}
		if c.Bytes() > 0 {
			s.Task.RunBy(max(since.Add(inTheWayTime), now.Add(exec.RecheckTime)))
		}
	}
	return host.Never
}

// account brings the session's claims in line with what it holds.
func (s *session) account() {
	s.requests.Settle(s.requestBytes(max(s.Socket.InputBytes(), s.expected)))
	if s.expected == 0 && (s.link == nil || s.link.Bytes < laneBytes) {
		s.lane.Settle(0)
	} else {
		s.lane.Settle(s.lane.Bytes())
	}
	if !s.Busy {
		s.standing.Settle(max(0, s.standingBytes()-exec.SmallBytes))
	}
	if s.dataBytes > cap(s.Out.Buf) {
		s.countAsData(cap(s.Out.Buf))
	}
	if !s.lent {
		s.output().Settle(max(0, cap(s.Out.Buf)-s.dataBytes-exec.SmallBytes) + max(0, cap(s.unasked)-exec.SmallBytes) + s.relay.ReplyBytes())
	}
	if s.streams.Used() {
		s.replyClaim.Settle(0)
	}
	s.EndWork()
}

func (s *session) releaseMemory() {
	s.countAsData(0)
	s.requests.Release()
	s.lane.Release()
	s.standing.Release()
	s.replyClaim.Release()
	s.output().Release()
	s.DropWork()
}
