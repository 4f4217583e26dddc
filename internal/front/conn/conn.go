// Package conn is what a node and a gateway share of a client's connection: its stages, its limits, and the roster that
// lists it. What a connection does with its requests and replies is up to the type that embeds a Conn.
package conn

import (
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const (
	// AuthTime and authBytes are all that a connection gets until it has logged in.
	AuthTime  = 10 * time.Second
	authBytes = 32 << 10
	// MaxAheadBytes is how much input that cannot run yet is kept. Many clients read only after sending a whole pipeline.
	MaxAheadBytes = 128 << 20
	// CorkTime is how long a reply waits for those of the same pipeline, so that they share a write.
	CorkTime = 10 * time.Millisecond
	// QuietTime is the pause that a closing connection waits for, if its client is still sending. Input that comes to a
	// closed socket resets the connection, which may destroy the last replies.
	QuietTime = 250 * time.Millisecond
	// LingerTime bounds that wait.
	LingerTime = 5 * time.Second
)

// Stage is how far a connection is on its way out. It never goes back.
type Stage uint8

// The stages, any of which may be skipped.
const (
	Open    Stage = iota
	Closing       // it starts no more commands, and ends once those that have begun are answered
	Parting       // only its socket is left, until the kernel has delivered the replies to its writes
	Closed
)

// Conn is one client's connection. Only its worker uses it, once it has been seated.
type Conn struct {
	Socket *loop.Socket // nil until it is attached
	Parser resp.Parser
	// HeardAt is when input last came. Until the client has logged in, none counts.
	HeardAt host.Instant
	// WroteAt is when the socket last took something, or had nothing waiting.
	WroteAt host.Instant
	Cutoff  Cutoff

	stage        Stage
	strangeBytes int // of requests since it last had rights
	seat         seat
}

// Advance takes the connection to a stage, unless it is further on.
func (c *Conn) Advance(to Stage) { c.stage = max(c.stage, to) }

// Closing reports whether it starts no more commands.
func (c *Conn) Closing() bool { return c.stage >= Closing }

// Closed reports whether nothing is left of it, but perhaps its socket.
func (c *Conn) Closed() bool { return c.stage >= Parting }

// Parting reports whether just its socket is left.
func (c *Conn) Parting() bool { return c.stage == Parting }

// EndParting takes a parting connection to Closed, unless its client is still owed something. Its task then runs
// when that may have changed.
func (c *Conn) EndParting() {
	if c.stage == Parting && !c.Socket.AwaitOwed() {
		c.stage = Closed
	}
}

// Fill reads once, and counts what came.
func (c *Conn) Fill(tally *command.Tally) (heard bool, err error) {
	had := len(c.Socket.Input())
	heard, err = c.Socket.Fill()
	tally.Received(len(c.Socket.Input()) - had)
	return heard, err
}

// DropInput forgets what has been read, and the parser's place in it.
func (c *Conn) DropInput() {
	c.Socket.Take(len(c.Socket.Input()))
	c.Parser.Reset()
}

// NoInput reports that nothing is waiting, here or in the kernel, and that no request has partly come.
func (c *Conn) NoInput() bool {
	return len(c.Socket.Input()) == 0 && !c.Socket.Unread() && !c.Parser.Skipping()
}

// LimitRequests gives the parser the limits of a client with these rights.
func (c *Conn) LimitRequests(rights auth.Rights) {
	c.Parser.Limits = resp.Default
	if rights == 0 {
		c.Parser.Limits = resp.Unauthenticated
	}
}

// Outstays reports whether a request would pass what may be sent without rights.
func (c *Conn) Outstays(bytes int, rights auth.Rights) bool {
	return rights == 0 && c.strangeBytes+bytes > authBytes
}

// TakeRequest removes a request from the input, and counts it if the client has no rights.
func (c *Conn) TakeRequest(bytes int, rights auth.Rights) {
	c.Socket.Take(bytes)
	c.strangeBytes += bytes
	if rights != 0 {
		c.strangeBytes = 0
	}
}

// IdleDeadline is when a connection will have been idle for too long, or when to look again if it is owed a reply.
func (c *Conn) IdleDeadline(timeout time.Duration, now host.Instant) host.Instant {
	due := max(c.HeardAt, c.WroteAt).Add(timeout)
	if now >= due && c.Socket.Owes() {
		return now.Add(time.Second)
	}
	return due
}
