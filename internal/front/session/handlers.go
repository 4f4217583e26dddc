package session

import (
	"encoding/json"
	"errors"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/feed"
	"example.com/baton/internal/front/hearing"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/transfer"
)

// handlers run the table's Session commands. Each reports whether it is done, as dispatch does.
var handlers map[string]func(*session, [][]byte) bool

func init() {
	handlers = map[string]func(*session, [][]byte) bool{
		"multi": (*session).startMulti, "exec": (*session).exec, "discard": (*session).discard,
		"watch": (*session).watch, "unwatch": (*session).unwatch,
		"wait": (*session).wait, "waitaof": (*session).wait, "quit": (*session).quit, "reset": (*session).reset,
		"baton|admin": (*session).batonAdmin, "baton|gateway": (*session).batonGateway, "baton|sweep": (*session).batonSweep,
		"cluster|follow": (*session).clusterFollow, "client|maint_notifications": (*session).maintNotifications,
		"changes.consume": (*session).changesConsume, "baton|confine": (*session).batonConfine, "once.load": (*session).onceLoad,
		"once.beat": (*session).onceBeat,
	}
	for name, serve := range feed.Commands {
		handlers[name] = func(s *session, args [][]byte) bool { return serve(&s.streams, args) }
	}
	for name, serve := range hearing.Commands {
		handlers[name] = func(s *session, args [][]byte) bool { return serve(&s.ear, args) }
	}
	for name, serve := range transfer.Commands {
		handlers[name] = func(s *session, args [][]byte) bool { return serve(&s.transfers, args) }
	}
}

func (s *session) changesConsume([][]byte) bool {
	s.Out.Error("ERR a node does not serve this command: send it to a gateway")
	return true
}

func (s *session) quit([][]byte) bool {
	s.Out.OK()
	s.Advance(conn.Closing)
	s.lingerUntil = s.Request.Now
	return true
}

func (s *session) reset([][]byte) bool {
	if !s.Settled() || !s.link.Idle() {
		return false // an OPEN may be held
	}
	s.link.Close()
	s.link = nil
	s.cleanUp()
	if s.Client.Rights != 0 {
		s.HeardAt = s.Request.Now // only then, or RESET would put off logging in for ever
	}
	s.Client.Reset()
	s.Out.Proto = 2
	s.Out.Simple("RESET")
	return true
}

// wait answers WAIT and WAITAOF. A write's own reply already says that it is synced on every
// member, so they never block: they give the fewest replicas that this connection's writes have had.
func (s *session) wait([][]byte) bool {
	if !s.Settled() {
		return false
	}
	copies := 1
	if m := s.Env.Map(); m != nil {
		copies = m.Copies
	}
	if command.AnswerWait(&s.Call, min(copies, s.fewestCopies)) {
		s.waited = true
	}
	return true
}

func (s *session) batonAdmin(args [][]byte) bool {
	const maxLookBytes = 4 << 10
	if len(args[2]) > maxLookBytes && s.Client.Rights&auth.Admin == 0 {
		s.Out.Error("NOPERM a request this long needs the admin right")
		return true
	}
	var q admin.Request
	if err := json.Unmarshal(args[2], &q); err != nil {
		s.Out.Error("ERR " + err.Error())
		return true
	}
	looks := q.Op == admin.OpNode || q.Op == admin.OpStatus || q.Op == admin.OpLog || q.Op == admin.OpPast
	if !looks && s.Client.Rights&auth.Admin == 0 {
		s.Out.Error("NOPERM this operation needs the admin right")
		return true
	}
	user, limits := s.Client.Labels().User, s.Client.Limits
	if limits != nil && (q.Op == admin.OpLog || q.Op == admin.OpPast) {
		s.Out.Error("NOPERM User " + user + " is limited, and this shows everyone's load")
		return true
	}
	const statusRowBytes = 512 // as it is encoded, and then copied
	if m := s.Env.Map(); q.Op == admin.OpStatus && m != nil && !s.Working.Ask(statusRowBytes*(len(m.Entries)+4*len(m.Nodes))) {
		return false
	}
	if !looks {
		s.noteAdmin(q)
	}
	q.KeyNames, q.ToolLevel = s.Client.Rights&auth.Admin != 0, max(q.ToolLevel, format.Level3)
	s.Offload(s.Host.Go, func(out *resp.Writer) func() {
		result, err := s.Env.Admin(q)
		if status, ok := result.(*admin.Status); ok && limits != nil {
			result = status.WithoutTotals(limits.AllowsAllOf, func(name string) bool { return command.NameRefusal(s.srv.users(), user, limits, name) == "" })
		}
		var b []byte
		if err == nil {
			b, err = json.Marshal(result)
		}
		switch {
		case errors.Is(err, admin.ErrRetry):
			out.Error("TRYAGAIN " + err.Error())
		case err != nil:
			out.Error("ERR " + err.Error())
		default:
			out.Bulk(b)
		}
		return nil
	})
	return true
}
