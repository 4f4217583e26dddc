package session

import (
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
)

// A gateway cannot make a new link with a password that has been removed, and so would be left in doubt of all that it had
// sent. So its link is told, and stays for a while. Anybody can pass for a gateway, so the link can only end what it has
// begun: it gets the replies of writes that have run, and may post the messages of saved transactions.

const (
	revokeTime = 5 * time.Second
	errRevoked = "NOPERM The password that this connection logged in with has been removed"
)

// revoke ends a connection whose password has been removed.
func (s *session) revoke() {
	if l := s.client.Labels(); l.Name != "gateway" || l.Proto != 3 || s.busy || s.op.pop != nil {
		s.Kill(s.client)
		return
	}
	if s.revoked {
		return
	}
	s.revoked, s.unasked = true, append(s.unasked, once.Revoked...)
	s.endPushes()
	s.task.Post()
	s.host.Go(func() {
		s.host.Sleep(revokeTime)
		s.Kill(s.client)
	})
}

// keepsLink reports whether a revoked link may send a command. Those that would listen, read or write have no effect.
func keepsLink(spec *command.Spec) bool {
	_, tagged := verbOf(spec)
	return tagged || slices.Contains([]string{"ping", "cluster|identity", "cluster|follow", "baton|gateway", "listen.to", "listen.from", "listen.off"}, spec.Name)
}

// admit returns the error that refuses a command of a tagged request, or "".
func (tr *track) admit(spec *command.Spec, args [][]byte) (why string) {
	if tr.session.revoked && tr.header.Verb != once.Post {
		return errRevoked
	}
	return tr.client.Readmit(spec, args)
}
