// Package client sends operators' requests to a cluster.
//
// A frozen node accepts connections and never answers. So the client first finds
// a node that answers PING, trying several at once if need be, and only then
// sends the request, to that node alone. Only a status, which changes nothing, is asked
// of a second node while the first still owes its answer.
package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/cluster/admin"
)

const (
	stagger        = 100 * time.Millisecond // before the next address is tried as well
	statusPatience = time.Second            // before another node is asked as well
	connectTimeout = 2 * time.Second
	requestTimeout = 6 * time.Second // above the time in which a node must answer
)

// ErrTryAgain means that the cluster has no controller for now, and did nothing.
var ErrTryAgain = errors.New("the cluster has no controller")

// notYet is an ErrTryAgain for which the node gave another reason, such as that it is loading.
type notYet string

func (e notYet) Error() string { return string(e) }
func (notYet) Unwrap() error   { return ErrTryAgain }

// ErrUnreachable means that no node answered. A request may still have taken effect.
var ErrUnreachable = errors.New("no node answers")

// Refusal is a node's reason for rejecting a request or a password.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Options say how to reach a cluster.
type Options struct {
	Addrs           []string // client addresses of some of its nodes
	User, Password  string
	TLS             *tls.Config        // nil for plain TCP
	CurrentTLS      func() *tls.Config // if set, replaces TLS for each new connection
	CurrentPassword func() string      // likewise
}

// Login returns all but the addresses.
func (o Options) Login() public.Login {
	return public.Login{User: o.User, Password: o.Password, TLS: o.TLS, CurrentTLS: o.CurrentTLS, CurrentPassword: o.CurrentPassword}
}

// Client holds no connection between requests. It is safe for concurrent use.
type Client struct {
	options  Options
	own      *ownCluster  // nil if any cluster will do
	answered atomic.Value // the address that last answered, which is tried first
}

// New returns a client.
func New(options Options) *Client { return &Client{options: options} }

// Addrs returns the addresses that the client was given.
func (c *Client) Addrs() []string { return c.options.Addrs }

// At returns a client with the same credentials that talks to these nodes only. They must be of c's cluster, if it has one.
func (c *Client) At(addrs ...string) *Client {
	options := c.options
	options.Addrs = addrs
	return &Client{options: options, own: c.own}
}

// Widened returns a client that also knows a few of the status's nodes, and so outlasts those that c was given.
// It keeps to the status's cluster.
func (c *Client) Widened(status *admin.Status) *Client {
	const few = 16
	options := c.options
	options.Addrs = slices.Clone(options.Addrs)
	for _, i := range rand.Perm(len(status.Nodes)) {
		if n := status.Nodes[i]; n.Up && len(options.Addrs) < len(c.options.Addrs)+few && !slices.Contains(options.Addrs, n.Addr) {
			options.Addrs = append(options.Addrs, n.Addr)
		}
	}
	own := newOwnCluster(c.options.Addrs, public.Identity{Cluster: status.Cluster, History: status.History})
	own.pin.SetNodes(options.Addrs[len(c.options.Addrs):])
	return &Client{options: options, own: own}
}

// Do sends a request and decodes its result into result, which may be nil.
func (c *Client) Do(ctx context.Context, req admin.Request, result any) error {
	return c.untilFinal(ctx, 1, func(ctx context.Context, conn *Conn) (bool, error) {
		err := conn.Do(ctx, req, result)
		return err == nil || errors.As(err, new(Refusal)), err
	})
}

// Node describes the first node that answers.
func (c *Client) Node(ctx context.Context) (admin.Node, error) {
	var node admin.Node
	err := c.Do(ctx, admin.Request{Op: admin.OpNode}, &node)
	return node, err
}

// Status returns the cluster's state. A node that is cut off has an old view,
// so one that knows of no controller is believed only if no other does.
func (c *Client) Status(ctx context.Context) (*admin.Status, error) {
	var mu sync.Mutex
	var best *admin.Status
	var all []*admin.Status
	err := c.untilFinal(ctx, 2, func(ctx context.Context, conn *Conn) (bool, error) {
		status := new(admin.Status)
		if err := conn.Do(ctx, admin.Request{Op: admin.OpStatus}, status); err != nil {
			return false, err
		}
		mu.Lock()
		defer mu.Unlock()
		all = append(all, status)
		if best == nil || best.Controller == "" && (status.Controller != "" || len(status.Nodes) > len(best.Nodes)) {
			best = status
		}
		return status.Controller != "", nil
	})
	if best == nil {
		return nil, err
	}
	if best.Controller == "" {
		for _, other := range all {
			addProblems(best, other)
		}
	}
	return best, nil
}

// untilFinal runs try on one node after another until it calls an outcome final. It does not wait
// for long on a slow node while fewer than atOnce tries are running.
func (c *Client) untilFinal(ctx context.Context, atOnce int, try func(context.Context, *Conn) (final bool, err error)) error {
	addrs := slices.Clone(c.options.Addrs)
	if last, ok := c.answered.Load().(string); ok {
		i := slices.Index(addrs, last)
		addrs = slices.Concat(addrs[i:], addrs[:i])
	}
	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		addr  string
		final bool
		err   error
	}
	outcomes, last := make(chan outcome, atOnce), outcome{err: ErrUnreachable}
	for running := 0; len(addrs)+running > 0; {
		if len(addrs) > 0 {
			conn, err := c.firstToAnswer(ctx, addrs)
			if err != nil {
				if last.addr == "" && running == 0 || ctx.Err() != nil {
					return err
				}
				addrs = nil
				continue
			}
			addrs, running = slices.DeleteFunc(addrs, func(addr string) bool { return addr == conn.addr }), running+1
			tries.Go(func() {
				defer conn.Close()
				final, err := try(ctx, conn)
				outcomes <- outcome{conn.addr, final, err}
			})
		}
		var impatient <-chan time.Time
		if running < atOnce {
			impatient = time.After(statusPatience)
		}
		select {
		case <-impatient:
		case o := <-outcomes:
			if o.final || !errors.Is(last.err, ErrTryAgain) { // a node that answered says more than one that hung up
				last = o
			}
			if running--; last.final {
				c.answered.Store(last.addr)
				return last.err
			}
		}
	}
	return last.err
}

// firstToAnswer starts on the next address whenever one fails. While they are slow it doubles
// their number, since the nodes that fail together are often neighbours in the list.
func (c *Client) firstToAnswer(ctx context.Context, addrs []string) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed := make(chan *Conn), make(chan error, len(addrs))
	var failures []string
	var refusal error
	for started, batch := 0, 1; len(failures) < len(addrs); {
		for upTo := min(started+batch, len(addrs)); started < upTo; started++ {
			go c.offer(ctx, addrs[started], connected, failed)
		}
		batch = 1
		select {
		case conn := <-connected:
			return conn, nil
		case err := <-failed:
			if errors.As(err, new(Refusal)) {
				refusal = err
			}
			failures = append(failures, err.Error())
		case <-time.After(stagger):
			batch = started
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	slices.Sort(failures)
	return nil, fmt.Errorf("%w: %s", ErrUnreachable, strings.Join(failures[:min(len(failures), 4)], "; "))
}

func (c *Client) offer(ctx context.Context, addr string, connected chan<- *Conn, failed chan<- error) {
	conn, err := c.connect(ctx, addr)
	if err != nil {
		failed <- fmt.Errorf("%s: %w", addr, err)
		return
	}
	select {
	case connected <- conn:
	case <-ctx.Done():
		conn.Close()
	}
}

// Do sends an operator's request on this connection.
func (c *Conn) Do(ctx context.Context, req admin.Request, result any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := json.Marshal(req)
	if err != nil {
		return err
	}
	c.calling.Lock()
	defer c.calling.Unlock()
	reply, err := c.conn.Call(ctx, "BATON", "ADMIN", string(body))
	switch err = explain(err); {
	case errors.Is(err, ErrTryAgain), errors.As(err, new(Refusal)):
		return err
	case err != nil:
		return fmt.Errorf("%w: %s: %w", ErrUnreachable, c.addr, err)
	case result == nil:
		return nil
	}
	text, _ := reply.(string)
	if err := json.Unmarshal([]byte(text), result); err != nil {
		return fmt.Errorf("read the answer of %s: %w", c.addr, err)
	}
	return nil
}
