package session

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/loop"
)

// A request to a frozen node gets no error, so its client has no reason to fetch a new map. The other nodes push the
// news instead. Nothing is queued for a client: its session remembers how much it has been told, and tells it the rest
// in one piece once its socket has room.

// following is what a session has asked to be told of the map.
type following struct {
	actives, failovers bool
	version            uint64 // of the map, as last pushed to it
	failover           uint64 // the map index of the last failover that it was told of
	told               uint64 // the index of the map that those were last compared with
}

// audience is a worker's sessions that follow the map.
type audience struct {
	task               *loop.Task
	actives, failovers map[uint64]*session
	failover           uint64 // the map index of the last failover that they were woken for
}

// announce wakes the worker's sessions that follow the map. Those that sent CLUSTER FOLLOW are few, and are woken at
// once. Stock clients may be thousands, so they are woken a few at a time, between the work of the failover itself.
func (srv *Server) announce(w *worker) {
	a := &w.audience
	for _, id := range slices.Sorted(maps.Keys(a.actives)) {
		a.actives[id].Task.Post()
	}
	if last := srv.news.Load().LastFailover(); last != a.failover {
		a.failover = last
		for _, id := range slices.Sorted(maps.Keys(a.failovers)) {
			w.turnover.Add(a.failovers[id].Task.Post)
		}
	}
}

func (s *session) follow(f following) {
	s.following = f
	enlist := func(list map[uint64]*session, wanted bool) {
		if delete(list, s.Client.ID); wanted {
			list[s.Client.ID] = s
		}
	}
	enlist(s.worker.audience.actives, f.actives)
	enlist(s.worker.audience.failovers, f.failovers)
}

// clusterFollow first waits for the replies before it. A push passes held replies, so it could otherwise arrive before
// this command's own.
func (s *session) clusterFollow([][]byte) bool {
	if !s.Settled() {
		return false
	}
	if m := s.Env.Map(); s.outdated(m) {
		s.refuseOutdated(m)
		return true
	}
	f := s.following
	if version, ok := command.Actives(&s.Call); ok {
		f.actives, f.version, f.told = true, version, 0
		s.follow(f)
	}
	return true
}

// maintNotifications takes the request of stock clients to be told of failovers. Addresses are always as advertised.
func (s *session) maintNotifications(args [][]byte) bool {
	switch on := command.Is(args[2], "on"); {
	case !on && !command.Is(args[2], "off") || len(args)%2 == 0:
		s.Out.Error(command.ErrTextSyntax)
	case on && !s.Out.Resp3():
		s.Out.Error("ERR notifications need RESP3")
	default:
		f := s.following
		f.failovers, f.failover = on, s.srv.news.Load().LastFailover()
		s.follow(f)
		s.Out.OK()
	}
	return true
}

// tell adds the pushes that the session is owed.
func (s *session) tell() {
	f, t := &s.following, s.srv.news.Load()
	if t == nil || t.Index == f.told || s.Socket.Full() {
		return
	}
	if f.actives && s.outdated(t.Map) {
		s.srv.Kill(s.Client)
		return
	}
	call := command.Call{Out: &resp.Writer{Buf: s.unasked, Proto: s.Out.Proto}, Server: s.srv}
	if f.told = t.Index; f.actives {
		f.version = command.PushActives(&call, f.version)
	}
	if f.failovers && s.Out.Resp3() {
		f.failover = t.PushFailovers(call.Out, f.failover)
	}
	s.unasked = call.Out.Buf
}
