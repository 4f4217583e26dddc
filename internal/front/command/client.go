package command

import (
	"sync/atomic"

	"example.com/baton/internal/front/auth"
)

const defaultUser = "default"

// Client is what commands know of one connection. Other threads may read ID, the
// addresses, CreatedMs and Labels. The rest belongs to whoever runs its commands.
type Client struct {
	ID              uint64
	Addr, LocalAddr string // host:port
	CreatedMs       int64
	Rights          auth.Rights // 0 until it authenticates

	labels    atomic.Pointer[Labels]
	anonymous auth.Rights
	tracking  bool
	caching   cachingState
}

// Labels is what a connection has said of itself. A published value never changes.
type Labels struct {
	Name, LibName, LibVersion string
	User                      string
	Proto                     int // HELLO sets this and the Proto of its Call's Out
}

// NewClient returns a new connection's state. anonymous is what it may do without
// authenticating: 0 if the cluster has passwords.
func NewClient(id uint64, addr, localAddr string, nowMs int64, anonymous auth.Rights) *Client {
	cl := &Client{ID: id, Addr: addr, LocalAddr: localAddr, CreatedMs: nowMs, anonymous: anonymous}
	cl.labels.Store(&Labels{})
	cl.Reset()
	return cl
}

// Reset does RESET's part. The caller must also return its Writer to RESP2.
func (cl *Client) Reset() {
	cl.Rights, cl.tracking, cl.caching = cl.anonymous, false, notCaching
	cl.relabel(func(l *Labels) { l.Name, l.User, l.Proto = "", defaultUser, 2 })
}

// Labels returns the latest labels.
func (cl *Client) Labels() Labels { return *cl.labels.Load() }

func (cl *Client) relabel(change func(*Labels)) {
	l := cl.Labels()
	change(&l)
	cl.labels.Store(&l)
}

// Admit returns the error that refuses a command, or "". Call it exactly once for
// each request that passes Lookup, in the order sent, queued ones included. Inside
// MULTI a refusal must abort the transaction.
func (cl *Client) Admit(s *Spec) (errText string) {
	if cl.caching != notCaching && cl.wouldCache(s) {
		return errNoCaching
	}
	return cl.permit(s)
}

func (cl *Client) permit(s *Spec) (errText string) {
	switch {
	case cl.Rights == 0 && !s.NoAuth:
		return ErrTextNoAuth
	case cl.Rights&s.Rights != s.Rights:
		return "NOPERM User " + cl.Labels().User + " has no permissions to run the '" + s.Name + "' command"
	}
	return ""
}
