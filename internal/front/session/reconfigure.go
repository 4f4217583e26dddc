package session

import (
	"cmp"
	"math"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

func (srv *Server) users() auth.Users {
	if srv.cfg.Users == nil {
		return nil
	}
	return srv.cfg.Users()
}

// Reconfigure sets new limits. A lower maxConnections closes nobody.
//
// It also closes the connections whose user is gone or has lost a right, or whose password has been removed, and with them
// their streams and queued transactions. The others gain what their user has gained.
func (srv *Server) Reconfigure(maxConnections int, idleTimeout time.Duration) {
	srv.idleTimeout.Store(int64(idleTimeout))
	srv.feeds.LimitFiles(max(cmp.Or(srv.cfg.Descriptors, math.MaxInt32)-maxConnections, 1))
	srv.roster.SetLimit(maxConnections)
	for _, s := range srv.roster.All() {
		s.regrant()
	}
}

// regrant runs on the session's worker, so that a login that read the old users has finished.
func (s *session) regrant() {
	s.worker.Do(func() {
		switch users := s.srv.users(); {
		case s.Client.LostRights(users):
			s.srv.Kill(s.Client)
		case s.Client.LostPassword(users):
			s.revoke()
		case s.revoked: // its password is back, so a new link will do
			s.srv.Kill(s.Client)
		case s.Busy: // another thread is using the client
			s.Host.Go(func() { s.Host.Sleep(10 * time.Millisecond); s.regrant() })
		default:
			s.Client.Regrant(users)
			s.ear.Relimit()
			s.unasked = s.appendGrant(s.unasked, users)
			s.Task.Post() // to mind the new idleTimeout
		}
	})
}

// batonConfine holds a link to what its gateway grants, as well as to what this node does.
func (s *session) batonConfine(args [][]byte) bool {
	var limits []string
	for _, arg := range args[3:] {
		limits = append(limits, string(arg))
	}
	ceiling, err := auth.ParseGrant(string(args[2]), limits)
	switch users := s.srv.users(); {
	case err != nil:
		s.Out.Error("ERR " + err.Error())
	case !s.Client.Labels().LoggedIn:
		s.Out.Error("ERR only a connection that has logged in can be confined")
	case users.GrantOf(s.Client.Labels().User).Within(ceiling).Rights == 0:
		s.Out.Error(once.NothingInCommon)
	default:
		s.Client.Confine(ceiling, users)
		s.ear.Relimit()
		s.Out.Buf = s.appendGrant(s.Out.Buf, users)
		s.Out.OK()
	}
	return true
}

// appendGrant adds the push that tells a confined link what this node grants its user.
func (s *session) appendGrant(b []byte, users auth.Users) []byte {
	if !s.Client.Confined() || !s.Out.Resp3() {
		return b
	}
	w := resp.Writer{Buf: append(b, once.Granted...)}
	w.Strings(users.GrantOf(s.Client.Labels().User).Words()...)
	return w.Buf
}
