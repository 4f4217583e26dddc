package session

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// A job with keys has its messages logged in its own record, and its partition posts them (mail_order.go). The session
// itself sends home, as letters, a PUBLISH and the messages of a job without keys, which are attached to its reply.
//
// It posts its letters in the order of its commands, each when those before it are saved and their partitions have posted
// their mail. Either way, a reply is held until its messages are saved at their homes.

const maxPostingBytes = 8 << 20

// outgoing is what a session knows of its held replies' mail.
type outgoing struct {
	mailed       bool // some may have mail
	postingBytes int
	inDoubt      pubsub.Doubts
}

// publish serves PUBLISH and SPUBLISH.
func (s *session) publish(args [][]byte) (done bool) {
	m := command.MessageOf(args)
	if why := pubsub.NameRefusal(len(m.Channel)); why != "" {
		s.Out.Error(why)
		return true
	}
	if s.awaitsUnpolledReads() {
		return false
	}
	home := pubsub.Home(m.Sharded, m.Channel)
	if s.refuseMessages(home) || s.sendOn(home) {
		return true
	}
	size := exec.ArgBytes(args)
	if s.postingBytes > maxPostingBytes && !s.Settled() || s.postingBytes+size > exec.SmallBytes && !s.mayHoldInput(size, (*allowance.Claim).Ask) {
		return false
	}
	if c, done := s.Courier(); c == nil {
		return done
	}
	start := len(s.Out.Buf)
	s.Out.Int(0) // most counts take as many bytes
	s.HoldFree(start).Posting = &exec.Posting{Way: pubsub.Letter, Mail: make(pubsub.Mail, 0, size).With(&m), Bytes: size, Home: home}
	s.noteJob(true)
	s.mailed, s.postingBytes = true, s.postingBytes+size
	return true
}

// sendOn redirects a message to its home's active if this node is leaving, and reports whether it has.
// Otherwise its client would stay until the connection is cut, with a message in doubt.
func (s *session) sendOn(home int) bool {
	m := s.Env.Map()
	if !s.srv.leaving.Load() || m == nil {
		return false
	}
	p := m.PartitionOf(home)
	to := m.Entries[p].Active
	if to.Node == s.Env.Self() || !m.Live(to) || m.Node(to.Node).Stopping {
		return false
	}
	if s.redirectLosesData() && !s.outstayed() {
		s.seekPause()
		return false
	}
	s.decline(&s.Out, s.redirect(p, s.Env.RefusalFor(partition.Verdict{Outcome: partition.Moved, Active: to.Node}), home))
	return true
}

// postMail sees to the mail of the held replies, as far as their gates are open.
func (s *session) postMail(now host.Instant) {
	s.Stamp(now)
	s.mailed = s.Holding()
	inOutbox := false // some of it so far
	for i := s.Head; i < len(s.Held); i++ {
		h := &s.Held[i]
		if h.Refused || h.Forwarded || !h.Free && h.Poll(s.Task, now).Outcome != partition.Go {
			return
		}
		reply := s.Out.Buf[h.Start:h.End]
		switch _, mailed := h.Receipt(); {
		case mailed:
			if h.Posting == nil {
				h.Posting = &exec.Posting{Way: pubsub.Way(h.Partition()), Reply: bytes.Clone(reply)}
				s.srv.inside.Inquire(&h.Gate, h.Publications, s.endOf(h.Posting))
			}
			inOutbox = inOutbox || h.Posting.Outcome == nil
		case !s.hasLetters(h):
		case inOutbox:
			return
		case h.Posting == nil:
			h.Posting = &exec.Posting{Way: pubsub.Letter}
			h.Posting.Mail, h.Posting.Reply = pubsub.Detach(bytes.Clone(reply))
			s.post(h.Posting)
		case h.Posting.Mail != nil:
			s.post(h.Posting)
		}
	}
}

// post sends letters whose turn has come.
func (s *session) post(p *exec.Posting) {
	mail := p.Mail
	p.Mail = nil
	if s.inDoubt.Bar(pubsub.Letter) {
		p.Outcome = new([]byte("-" + pubsub.ErrTextBehindDoubt + "\r\n"))
		return
	}
	s.srv.inside.PostHome(mail, p.Reply != nil, s.endOf(p))
}

// endOf returns what any thread is to call with the outcome of a posting, however late that comes.
func (s *session) endOf(p *exec.Posting) func(outcome []byte) {
	w, task := s.worker, s.Task
	return func(outcome []byte) {
		outcome = bytes.Clone(outcome)
		w.Do(func() {
			p.Outcome = &outcome
			if p.Settle != nil {
				p.Settle()
			}
			task.Post()
		})
	}
}

func (s *session) hasMail(h *exec.HeldReply) bool {
	_, mailed := h.Receipt()
	return mailed || s.hasLetters(h)
}

func (s *session) hasLetters(h *exec.HeldReply) bool {
	return h.Free || pubsub.HasMail(s.Out.Buf[h.Start:h.End])
}

// settleMail is for the first held reply, whose gate is open. It reports whether its mail is done with.
func (s *session) settleMail(h *exec.HeldReply, now host.Instant) bool {
	if h.Posting == nil || h.Posting.Mail != nil {
		s.postMail(now)
	}
	p := h.Posting
	if p.Outcome == nil {
		if s.Waits(h, partition.Verdict{Outcome: partition.Wait, Until: host.Never}, now) {
			return false
		}
		p.Settle = s.inDoubt.Add(p.Way)
	}
	reply := queue.ReplyAfter(p.Reply, h.Publications, p.Outcome)
	s.postingBytes -= p.Bytes
	s.Out.Buf = slices.Replace(s.Out.Buf, h.Start, h.End, reply...)
	if grown := len(reply) - (h.End - h.Start); grown != 0 {
		s.Shift(s.Head+1, grown)
	}
	return true
}
