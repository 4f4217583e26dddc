package session

import (
	"bytes"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/tagged"
)

// A read that passes a subscription does harm only if a message then passes it too. So a lone node's reads need no poll
// until its first command that may publish. That command polls for them all, and waits for the subscriptions that it finds.
// Reads poll for themselves from then on, since a poll before each message could not cover a read that runs between the two.

// messages is how far a node has come in that. Neither flag is ever cleared.
type messages struct {
	begun atomic.Bool // reads poll
	flow  atomic.Bool // the subscriptions that earlier reads may have passed are answered
}

// awaitsUnpolledReads reports whether a command that may publish has to wait.
func (s *session) awaitsUnpolledReads() bool {
	m, u, sub, now := &s.srv.messages, &s.srv.unconfirmed, &s.subscribing, s.Request.Now
	if m.flow.Load() {
		return false
	}
	if m.begun.Store(true); !s.srv.isLone() {
		m.flow.Store(true)
		return false
	}
	if sub.mailPoll == nil {
		sub.mailPoll = s.joinPoll()
	}
	if sub.mailPoll.HoldsUp(s.Task, now) {
		return true
	}
	holds, left := u.HoldsUpMessage(&sub.lookout, u.Found(sub.mailPoll))
	if !left || now >= sub.mailPoll.Due {
		m.flow.Store(true)
		return false
	}
	if holds {
		s.Task.RunBy(min(now.Add(time.Millisecond+now.Sub(sub.mailPoll.Began)/8), sub.mailPoll.Due))
	}
	return holds
}

// opensGatewayLink reports whether a request is the first of a link, whose later ones may publish unseen by the session.
// The node's own gateways carry only what some session has let through.
func (s *session) opensGatewayLink(spec *command.Spec) bool {
	if s.link != nil || s.peerCheck != nil || spec.Scope != command.Session {
		return false
	}
	_, isTagged := tagged.VerbOf(spec)
	return isTagged
}

// readsEventName reports whether a key is named like a channel of key events, on which any write may publish.
func readsEventName(r *request) bool {
	if r.spec.OneKey() && !bytes.HasPrefix(r.args[1], []byte("_")) { // as nearly all are
		return false
	}
	for key := range r.spec.Keys(r.args) {
		if _, is := command.ParseKeyChannel(key); is {
			return true
		}
	}
	return false
}
