// Package hearing serves the commands by which a node's connections subscribe to messages, or listen to its hub.
package hearing

import (
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/gateway/forwarder"
	"example.com/baton/internal/front/gateway/topics"
	"example.com/baton/internal/front/hub"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/replica/partition"
)

// Conn is what an ear needs of its connection.
type Conn interface {
	// Courier returns the node's, or else parks or refuses the command.
	Courier() (c *forwarder.Courier, done bool)
	// Revoked reports that its password has been removed.
	Revoked() bool
	Advance(conn.Stage)
}

// Ear is the part of a connection that serves those commands. It belongs to the connection's worker.
type Ear struct {
	pushes *pushes // nil until it subscribes or listens
	x      *exec.Executor
	conn   Conn
	hub    *hub.Hub
	// limitsOf lets topics share the limits that LISTEN.TO has named.
	limitsOf map[string]*auth.Limits
}

// NewEar returns that of a connection, whose commands x runs.
func NewEar(x *exec.Executor, c Conn, h *hub.Hub) Ear { return Ear{x: x, conn: c, hub: h} }

// Commands has the first step of each command, which reports whether the command is done with.
var Commands = map[string]func(s *Ear, args [][]byte) (done bool){
	"subscribe":     (*Ear).subscribe,
	"psubscribe":    (*Ear).subscribe,
	"ssubscribe":    (*Ear).subscribe,
	"unsubscribe":   (*Ear).subscribe,
	"punsubscribe":  (*Ear).subscribe,
	"sunsubscribe":  (*Ear).subscribe,
	"listen.as":     (*Ear).listenAs,
	"listen.to":     (*Ear).listenTo,
	"listen.from":   (*Ear).listenFrom,
	"listen.again":  (*Ear).listenAgain,
	"listen.off":    (*Ear).listenOff,
	"listen.unused": (*Ear).listenUnused,
	"listen.told":   (*Ear).listenTold,
}

// Used reports whether the connection has a mailbox.
func (s *Ear) Used() bool { return s.pushes != nil }

// Listens reports whether it is one of the hub's listeners.
func (s *Ear) Listens() bool { return s.pushes != nil && s.pushes.listener != nil }

// Take is pubsub.Mailbox.Take, once the ear is Used. It also acts on the answer to a command.
func (s *Ear) Take(out *[]byte, unsent int, mayHold func(bytes int) bool) pubsub.Taking {
	t := s.pushes.box.Take(out, unsent, mayHold)
	if t.Answer != nil {
		s.pushes.awaited = false
		if t.Answer.HangsUp {
			s.conn.Advance(conn.Closing)
		}
		s.x.Client.SetSubscribed(t.Answer.Subscribed)
		s.x.Task.Post()
	}
	return t
}

// pushes is that of a connection which has subscribed, or that listens.
type pushes struct {
	box        *pubsub.Mailbox
	subscriber *forwarder.Subscriber
	listener   *hub.Listener
	awaited    bool // the answer to a command
}

// Hears reports whether the connection subscribes or listens now. Its pushes outlast its subscriptions.
func (s *Ear) Hears() bool {
	return s.x.Client.Subscribed || s.Listens()
}

// subscribe serves SUBSCRIBE, UNSUBSCRIBE and their kin. The answer comes through the mailbox, in its place among the messages.
func (s *Ear) subscribe(args [][]byte) bool {
	if !s.x.Settled() {
		return false
	}
	spec, _ := command.Lookup(args)
	if s.x.Env.Keeper() == nil && topics.Subscribes(spec) { // an error would leave some clients deaf (gateway/topics/subscriber.go)
		waits := s.x.Park(s.x.Request.Now.Add(10*time.Millisecond), partition.ParkTime)
		if !waits {
			s.conn.Advance(conn.Closing)
		}
		return !waits
	}
	if s.pushes == nil {
		c, done := s.conn.Courier()
		if c == nil {
			return done
		}
		s.pushes = &pushes{subscriber: c.NewSubscriber(s.x.Task)}
		s.pushes.box = s.pushes.subscriber.Mailbox
	}
	p := s.pushes
	if p.subscriber == nil {
		s.x.Out.Error("ERR a connection that listens cannot subscribe")
		return true
	}
	p.subscriber.Ask(topics.ChangeOf(spec, args, &s.x.Call))
	p.awaited = true
	s.x.ContinueWith(func() bool { return !p.awaited })
	return true
}

// Relimit lets the connection hear all that its user now may.
func (s *Ear) Relimit() {
	switch p, limits := s.pushes, s.x.Client.Limits; {
	case p == nil:
	case p.listener != nil:
		s.hub.SetLimits(p.listener, limits)
	default:
		p.subscriber.SetLimits(limits)
	}
}

// Close ends the subscriptions, or the listening.
func (s *Ear) Close() {
	p := s.pushes
	if s.pushes = nil; p == nil {
		return
	}
	if p.box.Close(); p.listener != nil {
		s.hub.Forget(p.listener)
	} else {
		p.subscriber.Close()
	}
}
