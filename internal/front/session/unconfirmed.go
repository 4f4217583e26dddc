package session

import (
	"cmp"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// A read of a key follows the subscriptions to that name which have come before it (pubsub/unconfirmed.go).

// subscribing is a session's part in that.
type subscribing struct {
	lookout  pubsub.Lookout
	behind   pubsub.Behind
	poll     *pubsub.Poll  // the last that it has joined
	polledTo int64         // the offset in its input up to which reads need no other
	mailPoll *pubsub.Poll  // the one that its first message has joined (first_message.go)
	last     *command.Spec // of the last command that it has taken from the input
	// heldSince is since when its next command has waited, or 0.
	heldSince host.Instant
	afterTurn []func() // to call when it leaves its worker's line
}

// awaitsSubscriptions reports whether the next request must stay in the input. The last one has ended.
func (s *session) awaitsSubscriptions(r *request) bool {
	u, sub := &s.srv.unconfirmed, &s.subscribing
	switch spec := r.spec; {
	case spec == nil || s.Client.Rights == 0:
	case spec.Scope != command.Keyed:
		if pubsub.ChangesSubscriptions(spec) {
			u.Look(&sub.lookout, s.Client, s.Socket)
		} else if s.opensGatewayLink(spec) && s.awaitsUnpolledReads() {
			sub.heldSince = cmp.Or(sub.heldSince, s.Request.Now)
			return true
		}
	case !spec.Write && !s.multi.Open() && (s.awaitsPoll(r) || u.HoldsUp(&sub.lookout, &sub.behind, s.Client, spec, r.args) && s.mayWaitOn()):
		sub.heldSince = cmp.Or(sub.heldSince, s.Request.Now)
		return true
	}
	sub.last, sub.heldSince, sub.behind = r.spec, 0, pubsub.Behind{}
	return false
}

// isLone reports whether the node is a cluster of one. In a larger one, no client can count on its connections' sharing a node.
func (srv *Server) isLone() bool {
	m := srv.news.Load()
	return m != nil && len(m.Nodes) == 1
}

func (s *session) awaitsPoll(r *request) bool {
	if !s.srv.isLone() || !s.srv.messages.begun.Load() && !readsEventName(r) {
		return false
	}
	sub := &s.subscribing
	if at := s.Socket.Offset(); at+int64(r.size) > sub.polledTo {
		sub.poll, sub.polledTo = s.joinPoll(), at+int64(s.Socket.Buffered())
	}
	return sub.poll.HoldsUp(s.Task, s.Request.Now)
}

func (s *session) joinPoll() *pubsub.Poll {
	defer s.worker.polls.Post()
	return s.worker.pollster.Join(s.Task, s.Request.Now)
}

// mayWaitOn looks again soon, unless the read has waited long enough.
func (s *session) mayWaitOn() bool {
	now := s.Request.Now
	waited := now.Sub(cmp.Or(s.subscribing.heldSince, now))
	if now.Sub(s.PipelineCame()) >= gateway.DefaultTimeout {
		return false
	}
	s.Task.RunBy(min(now.Add(time.Millisecond+waited/8), s.PipelineCame().Add(gateway.DefaultTimeout)))
	return true
}

// passSubscriptions is called whenever no operation is under way.
func (s *session) passSubscriptions() {
	if s.subscribing.heldSince == 0 {
		s.srv.unconfirmed.Pass(&s.subscribing.lookout, s.Socket.Offset())
	}
}

// listSubscriptions is for a session that has not got to the end of its input.
func (s *session) listSubscriptions(now host.Instant) {
	u, sub := &s.srv.unconfirmed, &s.subscribing
	deafAt := host.Never
	if s.Socket.Full() {
		deafAt = s.WroteAt.Add(pubsub.DeafTime)
	}
	switch {
	case s.Closing() || now >= deafAt:
		u.Drop(&sub.lookout)
	case s.link != nil || s.Client.Rights == 0 || s.Parser.Skipping() || s.Op.Step != nil && pubsub.BlocksView(sub.last):
	default:
		if s.Parked() && sub.last != nil && pubsub.ChangesSubscriptions(sub.last) && s.Socket.Buffered() < pubsub.LookBytes {
			s.readAhead()
		}
		if u.Look(&sub.lookout, s.Client, s.Socket); sub.lookout.Any() {
			s.Task.RunBy(deafAt)
		}
	}
}

// hasReadEnough bounds the input behind a read that waits.
func (s *session) hasReadEnough() bool {
	return s.subscribing.heldSince != 0 && len(s.Socket.Input()) >= 16<<10
}

// startPoll is a worker's task.
func (srv *Server) startPoll(w *worker) {
	switch done := w.pollster.Start(); {
	case done == nil:
	case srv.doors.Busy():
		srv.doors.AfterArrivals(w.host, w.pollster.Timeout, func() {
			for _, other := range srv.workers {
				other.inTurnover(func() { other.poll(done) })
			}
		})
	default:
		for _, other := range srv.workers {
			other.poll(done)
		}
	}
}

func (w *worker) poll(done func()) { w.AfterInput(func() { w.afterLine(done) }) }

// afterLine calls done once the sessions that are now in line have had their turns.
func (w *worker) afterLine(done func()) {
	if len(w.line) == 0 {
		done()
		return
	}
	last := &w.line[len(w.line)-1].subscribing
	last.afterTurn = append(last.afterTurn, done)
}

func (s *session) endTurn() {
	for _, done := range s.subscribing.afterTurn {
		done()
	}
	s.subscribing.afterTurn = nil
}
