package session

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/relay"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// A session forwards a command by sending it to a gateway inside the node, which runs it once through any role change.
// Its reply is held like any other, so commands for other partitions go on here meanwhile. Those for its own partition
// follow it for as long as any is unanswered, which keeps their order.

// maxRelayBytes is how far a session's commands run ahead of the forwarder.
const maxRelayBytes = 1 << 20

// forward sends a job to its partition's active, and reports whether it is done with. w is set if it is a WATCH.
func (s *session) forward(j *exec.Job, w *watch) (done bool) {
	p := s.Env.Keeper().Env.Settings.PartitionOf(j.Slot)
	if s.forwardMustWait(j, p) {
		if s.Settled() { // which may have redirected a command, so this one is routed anew
			s.Task.Post()
		}
		return false
	}
	if s.inDoubt.Bar(pubsub.Way(p)) && j.MayPublish(s.srv.Scripts()) {
		s.FailJob(pubsub.ErrTextBehindDoubt)
		return true
	}
	if s.relay.RequestBytes() > maxRelayBytes || !s.mayHoldInput(jobBytes(j), (*allowance.Claim).Ask) {
		return false
	}
	if err := s.openRelay(); err != nil {
		s.decline(&s.Out, s.unavailable("UNAVAILABLE The command cannot be forwarded: "+err.Error(), nil))
		return true
	}
	f := relay.Request{Partition: p}
	if w != nil {
		f.Confirm, w.relay = w.confirm, s.relay
	}
	s.relay.Send(j, f, s.Op.Pop, s.Request.Now)
	if s.Op.Pop != nil {
		s.ContinueWith(s.awaitForwardedPop)
	} else if w != nil || slices.ContainsFunc(j.Steps, relay.Stays) { // nothing may run here before a watch is in place
		s.ContinueWith(s.Settled)
	}
	start := len(s.Out.Buf)
	s.Out.OK() // to be replaced
	h := s.HoldFree(start)
	h.Forwarded, h.Write = true, j.Writes()
	if slices.ContainsFunc(j.Steps, func(st exec.Step) bool { return st.Spec.MayTakeOut() }) {
		h.Popped = 1
	}
	s.noteJob(h.Write)
	s.srv.forwards.Add(1)
	return true
}

// forwardMustWait reports whether a job must not leave before some held reply is settled.
func (s *session) forwardMustWait(j *exec.Job, p record.PartitionID) bool {
	if s.Op.Pop != nil || s.relay != nil && !s.relay.Serves(s.Client) {
		return s.Holding()
	}
	publishes := j.MayPublish(s.srv.Scripts())
	return slices.ContainsFunc(s.Held[s.Head:], func(h exec.HeldReply) bool {
		return !h.Forwarded && (publishes || !h.Free && h.Partition() == p)
	})
}

func (s *session) openRelay() (err error) {
	if !s.relay.Serves(s.Client) {
		s.relay.Close()
		s.relay, err = s.newRelay()
	}
	return err
}

func (s *session) newRelay() (*relay.Relay, error) {
	forwarder, err := s.srv.inside.Forwarder()
	if err != nil {
		return nil, err
	}
	password := s.Client.Password()
	if s.srv.users().Open() {
		password = ""
	}
	ours, theirs := loop.NewPipe()
	r := relay.New(s.Task.AttachPipe(ours), s.Client)
	forwarder.Serve(theirs, s.Client.Fork(), password, s.inDoubt.Share())
	return r, nil
}

func (s *session) closeRelays() {
	s.relay.Close()
	s.reruns.relay.Close()
	s.relay, s.reruns.relay = nil, nil
}

// tendRelay sends what the session's turn has forwarded.
func (s *session) tendRelay() {
	r := s.relay
	full := r.RequestBytes() > maxRelayBytes
	r.Flush()
	if full && r.RequestBytes() == 0 {
		s.Task.Post()
	}
	if s.Closing() {
		r.AbandonPop()
	}
	r.Skip()
}

// settleForwarded is for the first held reply. It reports whether the forwarder has given it.
func (s *session) settleForwarded(h *exec.HeldReply, r *relay.Relay) bool {
	f, reply, ok := r.Take(s.mayHoldReply)
	if !ok {
		return false
	}
	switch {
	case reply != nil, f.Blocks && s.Closing():
	case h.Write:
		reply = []byte("-" + errUnknown + "\r\n")
	default:
		reply = []byte("-UNAVAILABLE The command could not be forwarded\r\n")
	}
	failed, unknown := bytes.HasPrefix(reply, []byte("-")), bytes.HasPrefix(reply, []byte("-UNKNOWN"))
	if unknown || bytes.HasPrefix(reply, []byte("-UNAVAILABLE")) {
		held := h
		if f.Blocks { // it is still the present request
			held = nil
		}
		reply = []byte("-" + s.unavailable(string(reply[1:]), held))
		s.giveUpReruns(f.Partition)
	}
	if unknown {
		s.worker.Unknowns.Add(1)
		s.wroteTo(0)
	} else if h.Write {
		s.wroteTo(s.Env.Map().MinCopies)
		s.oweForwarded(f, h, reply)
	}
	if f.Confirm != nil {
		f.Confirm(!failed)
	}
	reply = f.RunOwnSteps(&s.Executor, reply)
	s.Failed = s.Failed || failed
	s.replace(h, reply)
	return true
}

// mayHoldReply reports whether to read more from the relay, which has given so many bytes of a reply.
func (s *session) mayHoldReply(bytes int) bool {
	if s.Sendable()-s.Sent >= exec.SmallBytes {
		if !s.Socket.Full() {
			s.Task.Post()
		}
		return false
	}
	return bytes < exec.SmallBytes || s.output().Ask(cap(s.Out.Buf)+2*bytes)
}

// awaitForwardedPop keeps later commands from starting, and looks out for the client's leaving.
func (s *session) awaitForwardedPop() (done bool) {
	if s.Settled() {
		return true
	}
	s.Op.Listens = len(s.Socket.Input()) < exec.SmallBytes
	s.readOn()
	if s.hasLeft(s.Op.Pop) {
		s.Advance(conn.Closing)
	}
	return s.Closing()
}
