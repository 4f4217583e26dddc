package session

import (
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/tagged"
)

// A gateway cannot make a new link with a password that has been removed, and so would be left in doubt of all that it had
// sent. So its link is told, and stays for a while. Anybody can pass for a gateway, so the link can only end what it has
// begun: it gets the replies of writes that have run, and learns when their messages have been posted.

const revokeTime = 5 * time.Second

func (s *session) Revoked() bool { return s.revoked }

// revoke ends a connection whose password has been removed.
func (s *session) revoke() {
	if l := s.Client.Labels(); l.Name != "gateway" || l.Proto != 3 || s.Busy || s.Op.Pop != nil {
		s.srv.Kill(s.Client)
		return
	}
	if s.revoked {
		return
	}
	s.revoked, s.unasked = true, append(s.unasked, once.Revoked...)
	s.ear.Close()
	s.Task.Post()
	s.Host.Go(func() {
		s.Host.Sleep(revokeTime)
		s.srv.Kill(s.Client)
	})
}

// keepsLink reports whether a revoked link may send a command. Those that would listen, read or write have no effect.
func keepsLink(spec *command.Spec) bool {
	_, isTagged := tagged.VerbOf(spec)
	return isTagged || slices.Contains([]string{"ping", "cluster|identity", "cluster|follow", "baton|gateway", "baton|confine", "once.load", "once.beat", "listen.as", "listen.to", "listen.from", "listen.again", "listen.off", "listen.unused", "listen.told"}, spec.Name)
}
