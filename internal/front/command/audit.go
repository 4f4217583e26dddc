package command

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/resp"
)

// Context is where a refused command was, as ACL LOG names it.
type Context string

// The contexts.
const (
	AtTop    Context = "toplevel"
	InMulti  Context = "multi"
	InScript Context = "lua"
)

// ContextOf is that of a command from a connection.
func ContextOf(inMulti bool) Context {
	if inMulti {
		return InMulti
	}
	return AtTop
}

// Note adds what the client did to the audit log.
func (c *Call) Note(e audit.Event) {
	if log := c.Server.Audit(); log != nil {
		if e.Addr = c.Client.Addr; e.Kind != audit.FailedLogin && e.Reason != audit.NotLoggedIn {
			e.User = c.Client.Labels().User
		}
		if e.Kind <= audit.Refusal {
			e.ClientInfo = c.Client.describe(c.Server.NowMs(), fixedFields)
		}
		log.Note(e)
	}
}

// NoteRefusal takes any error for a command that has not run, and notes those that are for want of a right or a login.
// args is nil if they are no longer known.
func (c *Call) NoteRefusal(s *Spec, args [][]byte, why string, in Context) {
	switch {
	case strings.HasPrefix(why, "NOPERM"):
		c.Note(c.Client.refusal(s, args, why, in))
	case why == ErrTextNoAuth && s.Name != "ping": // which is how health checks and auth.Knock ask
		c.Note(audit.Event{Kind: audit.Refusal, Command: s.Name, Reason: audit.NotLoggedIn})
	}
}

// KeepRefusal is NoteRefusal inside a job, which may yet be undone and run again.
func (c *Call) KeepRefusal(s *Spec, args [][]byte, why string, in Context) {
	if strings.HasPrefix(why, "NOPERM") {
		c.Notes = append(c.Notes, c.Client.refusal(s, args, why, in))
	}
}

// keepOperation is NoteStart for a command that covers a database above 0, and so runs inside a job. A job's repeats get one note.
func (c *Call) keepOperation(s *Spec) {
	if s.audited == 0 {
		return
	}
	if e := (audit.Event{Kind: s.audited, Command: s.Name, Detail: "database " + strconv.Itoa(c.Client.database)}); !slices.Contains(c.Notes, e) {
		c.Notes = append(c.Notes, e)
	}
}

// NoteKept follows the last run of a job.
func (c *Call) NoteKept() {
	for i := range c.Notes {
		c.Note(c.Notes[i])
	}
}

// NoteReply is NoteRefusal for a command that checks for itself, or that a node has answered.
func (c *Call) NoteReply(s *Spec, reply []byte) {
	in := AtTop
	if s.Scope == Script {
		in, reply = InScript, bytes.TrimPrefix(reply, []byte("-ERR ")) // which it gets once it has written
	} else if !bytes.HasPrefix(reply, []byte("-")) {
		return
	}
	if why := bytes.TrimPrefix(reply, []byte("-")); bytes.HasPrefix(why, []byte("NOPERM")) {
		c.NoteRefusal(s, nil, string(why[:min(len(why), 256)]), in)
	}
}

func (cl *Client) refusal(s *Spec, args [][]byte, why string, in Context) audit.Event {
	reason, object := cl.grounds(s, args, why)
	return audit.Event{Kind: audit.Refusal, Command: s.Name, Reason: reason, Object: object, Context: string(in)}
}

// grounds returns what a refusal was about.
func (cl *Client) grounds(s *Spec, args [][]byte, why string) (reason, object string) {
	const longest = 1 << 10
	switch _, database, ofDatabase := strings.Cut(why, noDatabaseWords); {
	case strings.HasPrefix(why, ErrTextNoChannel) && len(args) > 1:
		return "channel", clip(args[1], longest)
	case strings.HasPrefix(why, ErrTextNoChannel):
		return "channel", ""
	case ofDatabase:
		return "database", strings.TrimSpace(database)
	case !strings.HasPrefix(why, ErrTextNoKey):
		return "command", s.Name
	case args != nil:
		for key := range s.Keys(args) {
			if !cl.MaySee(key) {
				return "key", clip(key, longest)
			}
		}
	}
	return "key", ""
}

// NoteStart notes a command that has been admitted, if it is an operator's.
func (c *Call) NoteStart(s *Spec, args [][]byte) {
	if s.audited != 0 {
		c.noteOperation(s.audited, s, args)
	}
}

// NotePart is NoteStart for one partition's part of such a command.
func (c *Call) NotePart(s *Spec) {
	if s.audited != 0 {
		c.noteOperation(audit.Routine, s, nil)
	}
}

func (c *Call) noteOperation(kind audit.Kind, s *Spec, args [][]byte) {
	var words []string
	if s.detailAt > 0 && len(args) > int(s.detailAt) {
		words = Abridge(args[s.detailAt:])
	}
	c.Note(audit.Event{Kind: kind, Command: s.Name, Detail: strings.Join(words, " ")})
}

// audit marks an operator's command. Its arguments are logged from detailAt on, unless that is 0.
func (s *Spec) audit(kind audit.Kind, detailAt uint8) *Spec {
	s.audited, s.detailAt = kind, detailAt
	return s
}

func (c *Call) noteFailedLogin(user, reason string) {
	name := "auth"
	if Is(c.Args[0], "hello") {
		name = "hello"
	}
	c.Note(audit.Event{Kind: audit.FailedLogin, User: user, Command: name, Reason: reason, Context: string(AtTop), Object: name})
}

func aclLog(c *Call) {
	count, log := int64(10), c.Server.Audit()
	switch {
	case len(c.Args) > 3:
		c.fail("ERR unknown subcommand or wrong number of arguments for '" + clip(c.Args[1], 128) + "'. Try ACL HELP.")
		return
	case len(c.Args) == 2:
	case Is(c.Args[2], "reset"):
		c.Note(audit.Event{Kind: audit.Operation, Command: "acl|log", Detail: "RESET"})
		log.ForgetEntries()
		c.Out.OK()
		return
	default:
		var ok bool
		if count, ok = resp.ParseInt(c.Args[2]); !ok {
			c.fail(ErrTextNotInteger)
			return
		}
	}
	entries, w := log.Entries(), c.Out
	entries = entries[:min(max(count, 0), int64(len(entries)))]
	w.Array(len(entries))
	for _, e := range entries {
		if e.Kind == audit.FailedLogin {
			e.Reason = "auth"
		}
		w.Map(10)
		intField(w, "count", int(e.Count))
		textField(w, "reason", e.Reason)
		textField(w, "context", e.Context)
		textField(w, "object", e.Object)
		textField(w, "username", e.User)
		w.BulkString("age-seconds")
		w.Double(float64(time.Since(e.Updated).Milliseconds()) / 1000)
		textField(w, "client-info", e.ClientInfo)
		intField(w, "entry-id", int(e.ID))
		intField(w, "timestamp-created", int(e.Created.UnixMilli()))
		intField(w, "timestamp-last-updated", int(e.Updated.UnixMilli()))
	}
}

// HasOldPassword reports whether the client logged in with the older of its user's two passwords.
func (cl *Client) HasOldPassword(log *audit.Log) bool {
	return log.IsOld(cl.Labels().User, cl.Password())
}
