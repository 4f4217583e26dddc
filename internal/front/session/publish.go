package session

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Only a numbered PUBLISH on its channel's home is logged where it runs. Every other message is mail, which whoever holds
// the client's connection posts home. A job's mail is attached to its reply, and so is seen only once the job is saved.
//
// A session posts its mail in the order of its commands, each when those before it are saved. The reply is held until the
// messages are saved too.

const (
	maxMailBytes    = record.MaxBytes - 1<<20
	maxPostingBytes = 8 << 20
)

// Publish implements command.Channels.
func (x *executor) Publish(cl *command.Client, m record.Message) (subscribers int, errText string) {
	if why := pubsub.Refusal(cl.Limits, &m); why != "" {
		return 0, why
	}
	if why := x.hub.refusal(&m); why != "" && !x.owed {
		return 0, why
	}
	if len(x.mail)+len(m.Channel)+len(m.Payload) > maxMailBytes {
		return 0, "ERR a transaction or script publishes at most 31 MiB"
	}
	x.mail = x.mail.With(&m)
	if len(x.mail) > smallBytes && !x.Reserve(2*len(x.mail)) {
		x.mail = x.mail[:1] // the job is undone for want of memory
	}
	return x.hub.audienceOf(&m), ""
}

// takeMail is called when a job that has published has run, with that error. Its reply runs from start to the end of out.
func (x *executor) takeMail(j *job, t *partition.Txn, out *[]byte, start int, err error) error {
	mail := x.mail
	if x.mail = mail[:0]; cap(mail) > keptTrackBytes {
		x.mail = nil
	}
	switch {
	case err != nil || x.lacks != 0:
		return err
	case j.exec || !j.steps[0].spec.Publishes():
		*out = mail.Attach(*out, start)
		return nil
	}
	x.message = command.MessageOf(j.steps[0].args)
	switch {
	case x.Keeper().Env.Settings.PartitionOf(pubsub.Home(x.message.Sharded, x.message.Channel)) != x.Keeper().Env.Settings.PartitionOf(j.slot):
		return errors.New("ERR the channel's home is not the partition that the request names")
	case t.Full != partition.NoLimit && t.Full != partition.MemoryLimit && !j.owed:
		return errors.New(limitErrors[t.Full])
	}
	t.Publish(&x.message)
	return nil
}

// outgoing is what a session knows of its held replies' mail.
type outgoing struct {
	mailed       bool // some may have mail
	postingBytes int
	late         *lateMail
}

// posting is the mail of a held reply.
type posting struct {
	mail  pubsub.Mail // until it is posted
	bytes int
	home  int    // of a PUBLISH
	reply []byte // to give if all goes well; nil for a PUBLISH, whose reply comes from its home
	// outcome is set by the courier's thread.
	outcome atomic.Pointer[[]byte]
}

// holdFree holds a reply that has no gate.
func (x *executor) holdFree(start int) *heldReply {
	h := x.hold(&partition.Gate{}, start, false)
	h.free = true
	return h
}

// holdMail holds the reply of a job without keys, if it has mail.
func (x *executor) holdMail(start int) {
	if pubsub.HasMail(x.out.Buf[start:]) {
		x.holdFree(start)
	}
}

// publish serves PUBLISH and SPUBLISH.
func (s *session) publish(args [][]byte) (done bool) {
	m := command.MessageOf(args)
	if why := pubsub.Refusal(s.client.Limits, &m); why != "" {
		s.out.Error(why)
		return true
	}
	home := pubsub.Home(m.Sharded, m.Channel)
	if s.refuseMessages(&s.out, home) || s.sendOn(home) {
		return true
	}
	size := argBytes(args)
	if s.postingBytes > maxPostingBytes && !s.settled() || s.postingBytes+size > smallBytes && !s.mayHoldInput(size, (*allowance.Claim).Ask) {
		return false
	}
	if c, done := s.courier(); c == nil {
		return done
	}
	start := len(s.out.Buf)
	s.out.Int(0) // most counts take as many bytes
	s.holdFree(start).posting = &posting{mail: make(pubsub.Mail, 0, size).With(&m), bytes: size, home: home}
	s.mailed, s.postingBytes = true, s.postingBytes+size
	return true
}

// sendOn redirects a message to its home's active if this node is leaving, and reports whether it has.
// Otherwise its client would stay until the connection is cut, with a message in doubt.
func (s *session) sendOn(home int) bool {
	m := s.Map()
	if !s.leaving.Load() || m == nil {
		return false
	}
	p := m.PartitionOf(home)
	to := m.Entries[p].Active
	if to.Node == s.Self() || !m.Live(to) || m.Node(to.Node).Stopping {
		return false
	}
	s.refuseFrom(p, s.refusalFor(partition.Verdict{Outcome: partition.Moved, Active: to.Node}), home)
	return true
}

// refuseMail gives up the mail of a held reply without keys, which has not been posted. Only a PUBLISH has a posting yet.
func (s *session) refuseMail(out *resp.Writer, p *posting) {
	home := noHome
	if p != nil {
		home, s.postingBytes = p.home, s.postingBytes-p.bytes
	}
	if !s.refuseMessages(out, home) {
		s.refuse(out, refusal{text: errBehind}, 0)
	}
}

// postMail posts the mail of the held replies, as far as their gates are open.
func (s *session) postMail(now host.Instant) {
	s.stamp(now)
	s.mailed = s.holding()
	for i := s.head; i < len(s.held); i++ {
		h := &s.held[i]
		if h.refused || !h.free && h.Poll(s.task, now).Outcome != partition.Go {
			return
		}
		if reply := s.out.Buf[h.start:h.end]; h.posting == nil && pubsub.HasMail(reply) {
			h.posting = new(posting)
			h.posting.mail, h.posting.reply = pubsub.Detach(bytes.Clone(reply))
		}
		if p := h.posting; p != nil && p.mail != nil {
			s.post(p)
		}
	}
}

func (s *session) post(p *posting) {
	mail, task := p.mail, s.task
	done := func(reply []byte) {
		p.outcome.Store(new(bytes.Clone(reply)))
		task.Post()
	}
	p.mail = nil
	s.late.makeWay(mail)
	s.postHome(mail, p.reply != nil, done)
}

// postHome gives mail to the node's courier.
func (srv *Server) postHome(mail pubsub.Mail, owed bool, done func(outcome []byte)) {
	if c, err := srv.startCourier(); err != nil {
		done([]byte("-ERR " + err.Error() + "\r\n"))
	} else {
		c.Post(mail, owed, done)
	}
}

func (s *session) hasMail(h *heldReply) bool {
	return h.free || pubsub.HasMail(s.out.Buf[h.start:h.end])
}

// settleMail is for the first held reply, whose gate is open. It reports whether its mail is done with.
func (s *session) settleMail(h *heldReply, now host.Instant) bool {
	if h.posting == nil || h.posting.mail != nil {
		s.postMail(now)
	}
	p := h.posting
	outcome := p.outcome.Load()
	if outcome == nil && s.waits(h, partition.Verdict{Outcome: partition.Wait, Until: host.Never}, now) {
		return false
	}
	reply := gateway.ReplyAfter(p.reply, outcome)
	s.postingBytes -= p.bytes
	s.out.Buf = slices.Replace(s.out.Buf, h.start, h.end, reply...)
	if grown := len(reply) - (h.end - h.start); grown != 0 {
		s.shift(s.head+1, grown)
	}
	return true
}
