package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/auth"
)

// ErrUnavailable means that a node is out of reach, or is not serving a partition at
// the moment. Another try, at whichever node is its active by then, may succeed.
var ErrUnavailable = errors.New("unavailable")

// Conn is one authenticated connection, for commands that depend on those before them.
type Conn struct {
	conn    *public.Conn
	addr    string
	answers int
	calling sync.Mutex // against KeepAlive and keepLoggedIn
	closed  context.CancelFunc
}

// Dial connects to one node.
func (c *Client) Dial(ctx context.Context, addr string) (*Conn, error) {
	conn, err := c.connect(ctx, addr)
	if err != nil {
		return nil, transient(addr, err)
	}
	return conn, nil
}

// connect returns a connection to a node that has answered PING, and is in no other cluster than the client's.
func (c *Client) connect(ctx context.Context, addr string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	login := c.options.Login()
	if login.CurrentPassword != nil {
		login.Password = login.CurrentPassword() // from no later than the login
	}
	conn, err := public.Dial(ctx, addr, login)
	if err != nil {
		return nil, explain(err)
	}
	if _, err := conn.Call(ctx, "PING"); err != nil {
		conn.Close()
		return nil, explain(err)
	}
	if err := c.own.admit(ctx, conn, addr); err != nil {
		conn.Close()
		return nil, explain(err)
	}
	open, closed := context.WithCancel(context.WithoutCancel(ctx))
	made := &Conn{conn: conn, addr: addr, closed: closed}
	if login.CurrentPassword != nil {
		go made.keepLoggedIn(open, login)
	}
	return made, nil
}

// keepLoggedIn logs in again when the password has changed, so that the node can tell that the old one is out of use.
func (c *Conn) keepLoggedIn(open context.Context, login public.Login) {
	for Pause(open, time.Second) == nil {
		if password := login.CurrentPassword(); password != login.Password {
			c.calling.Lock()
			ctx, cancel := context.WithTimeout(open, requestTimeout)
			if _, err := c.conn.Call(ctx, "AUTH", cmp.Or(login.User, auth.DefaultUser), password); err == nil { // a refusal leaves the old login
				login.Password = password
			}
			cancel()
			c.calling.Unlock()
		}
	}
}

// awaitTurn takes calling. A ping that has it may never be answered, so a caller that gives up closes the connection.
func (c *Conn) awaitTurn(ctx context.Context) {
	if !c.calling.TryLock() {
		defer context.AfterFunc(ctx, c.Close)()
		c.calling.Lock()
	}
}

// Call returns a command's reply: a string, an int64, a []any or nil. It waits for as long as ctx lasts.
func (c *Conn) Call(ctx context.Context, args ...any) (any, error) {
	c.awaitTurn(ctx)
	defer c.calling.Unlock()
	reply, err := c.conn.Call(ctx, wordsOf(args)...)
	if err == nil {
		c.answers++
		return reply, nil
	}
	if _, moved := public.MovedTo(err); moved || public.Busy(err) {
		return nil, transient(c.addr, errors.New(public.Message(err)))
	}
	return nil, transient(c.addr, explain(err))
}

// CallAll is that of the public client.
func (c *Conn) CallAll(ctx context.Context, commands [][]any) ([]any, error) {
	all := make([][]string, len(commands))
	for i, args := range commands {
		all[i] = wordsOf(args)
	}
	c.awaitTurn(ctx)
	defer c.calling.Unlock()
	replies, err := c.conn.CallAll(ctx, all)
	if err != nil {
		return nil, transient(c.addr, explain(err))
	}
	c.answers++
	return replies, nil
}

// KeepAlive pings the node between calls, so that it does not take a caller that has other work for a stalled one.
func (c *Conn) KeepAlive(ctx context.Context, every time.Duration) (stop func()) {
	pausing, cancel := context.WithCancel(ctx)
	var pinging sync.WaitGroup
	pinging.Go(func() {
		for Pause(pausing, every) == nil {
			if c.calling.TryLock() {
				_, _ = c.conn.Call(ctx, "PING") // the next call meets a failure too
				c.calling.Unlock()
			}
		}
	})
	return func() {
		cancel()
		defer time.AfterFunc(requestTimeout, c.Close).Stop()
		pinging.Wait()
	}
}

func wordsOf(args []any) []string {
	words := make([]string, len(args))
	for i, arg := range args {
		if b, ok := arg.([]byte); ok {
			words[i] = string(b)
		} else {
			words[i] = fmt.Sprint(arg)
		}
	}
	return words
}

// Answers counts the calls that have succeeded.
func (c *Conn) Answers() int { return c.answers }

// Close closes the connection.
func (c *Conn) Close() {
	c.closed()
	c.conn.Close()
}

func transient(addr string, err error) error {
	if errors.As(err, new(Refusal)) {
		return fmt.Errorf("%s: %w", addr, err)
	}
	return fmt.Errorf("%s is %w: %w", addr, ErrUnavailable, err)
}

var advice = map[string]Refusal{
	"NOAUTH": "the node wants a password: set BATON_PASSWORD or --password-file",
	"NOTLS":  "the node takes only TLS connections: pass --tls, or --tls-ca with its authority's file",
}

// Advise replaces a refusal that a flag would have avoided by one that names the flag. It passes any other error on.
func Advise(err error) error {
	if refusal, ok := advice[public.Code(err)]; ok {
		return refusal
	}
	return err
}

// explain turns a failure into the errors that callers match and people read.
func explain(err error) error {
	var network *net.OpError
	switch code := public.Code(err); {
	case code == "TRYAGAIN":
		if reason, ok := strings.CutSuffix(public.Message(err), ": "+admin.ErrRetry.Error()); ok {
			return notYet(strings.TrimPrefix(reason, "TRYAGAIN "))
		}
		return ErrTryAgain
	case advice[code] != "":
		return Advise(err)
	case code != "":
		return Refusal(strings.TrimPrefix(public.Message(err), "ERR "))
	case errors.Is(err, context.DeadlineExceeded):
		return errors.New("timed out")
	case errors.As(err, &network):
		return network.Err
	}
	return err
}
