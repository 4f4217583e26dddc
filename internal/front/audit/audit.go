// Package audit tells operators who was refused, and who has done what to the cluster: in the log, in counters, and for ACL LOG.
package audit

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/platform/rank"
)

// Kind is a kind of event.
type Kind uint8

// The kinds.
const (
	FailedLogin Kind = iota + 1
	Refusal
	OldPassword // a login with one
	Operation   // an operator's command
	Routine     // one that a tool repeats, for each partition or each second
)

// Kinds says how each is logged. Whoever can connect can cause the first three, at any rate.
var Kinds = [...]struct {
	Name, message string
	level         slog.Level
	ration        ration
}{
	FailedLogin: {"failed_login", "login failed", slog.LevelWarn, ration{time.Minute, 20, 20}},
	Refusal:     {"refused_command", "command refused", slog.LevelWarn, ration{time.Minute, 20, 20}},
	OldPassword: {"old_password", "login with an old password", slog.LevelInfo, ration{10 * time.Minute, 0, 256}},
	Operation:   {"operation", "operator's command", slog.LevelInfo, ration{time.Minute, 120, 64}},
	Routine:     {"routine", "operator's command", slog.LevelInfo, ration{10 * time.Minute, 0, 64}},
}

// Stranger stands for a name that is no user's, which may be a password in the wrong place. No user's name has a space.
const Stranger = "(no such user)"

const (
	// NotLoggedIn is the Reason for a command that came before a login. As in Redis, it is not in ACL LOG.
	NotLoggedIn = "not logged in"
	// TooManyGuesses is that for a login whose password was not looked at.
	TooManyGuesses = "too many guesses"
)

// maxTextBytes bounds what is kept of a client's own text.
const maxTextBytes = 256

// Event is one thing that a client did. Nothing in it may hold a password or a value.
type Event struct {
	Kind       Kind
	User, Addr string
	Command    string // its name in the table, or an HTTP route
	Detail     string // what an operator's command was about
	Reason     string // for a refusal: command, key, channel, database or NotLoggedIn
	// These are only for ACL LOG, which needs the admin right, so Object may be a key.
	Context, Object, ClientInfo string
}

// Log is one process's. It is safe for concurrent use, and a nil one keeps nothing.
type Log struct {
	users            func() auth.Users
	lines, sheddable *slog.Logger
	counts           [len(Kinds)]atomic.Uint64

	mu      rank.Mutex[rank.Leaf]
	books   map[owner]*book
	entries []Entry // newest first
	nextID  int64
}

// New returns one that writes operators' commands to lines, and the rest to sheddable, which should give way to other lines.
func New(users func() auth.Users, lines, sheddable *slog.Logger) *Log {
	return &Log{users: users, lines: lines, sheddable: sheddable, books: map[owner]*book{}}
}

// Note takes an event.
func (l *Log) Note(e Event) {
	if l == nil {
		return
	}
	if e.Kind == FailedLogin && l.users().GrantOf(e.User).Rights == 0 {
		e.User = Stranger
	}
	e.Detail, e.Object = clip(e.Detail), clip(e.Object)
	l.counts[e.Kind].Add(1)
	l.mu.Lock()
	if e.Kind <= Refusal && e.Reason != NotLoggedIn {
		l.enter(&e)
	}
	granted := l.draw(&e)
	l.mu.Unlock()
	if granted {
		l.write(&e)
	}
}

// IsOld reports whether a password is the older of a user's two.
func (l *Log) IsOld(user, password string) bool { return l != nil && l.users().IsOld(user, password) }

// Count returns how many events of a kind there have been, with a line or without.
func (l *Log) Count(k Kind) uint64 { return l.counts[k].Load() }

// write leaves the quoting to slog, whose handlers let no value end a field or a line.
func (l *Log) write(e *Event, more ...slog.Attr) {
	var attrs []slog.Attr
	for _, field := range [][2]string{{"user", e.User}, {"addr", e.Addr}, {"command", e.Command}, {"detail", e.Detail}, {"reason", e.Reason}} {
		if field[1] != "" {
			attrs = append(attrs, slog.String(field[0], field[1]))
		}
	}
	to := l.sheddable
	if e.Kind >= Operation {
		to = l.lines
	}
	to.LogAttrs(context.Background(), Kinds[e.Kind].level, Kinds[e.Kind].message, append(attrs, more...)...)
}

func clip(text string) string {
	if len(text) > maxTextBytes {
		return text[:maxTextBytes] + "..."
	}
	return text
}
