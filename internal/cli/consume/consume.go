// Package consume is the gateway's CHANGES.CONSUME: a named consumer for clients that do no routing of their own.
//
// Each client is one member of the name, which the gateway runs for it with package changes. The client
// holds only a cursor, as in SCAN. A cursor names a member and the last batch that it was given:
//
//   - Sending it back acknowledges that batch, and asks for the next.
//   - Sending the one before, as a client does that has lost a reply, gets the same batch again.
//   - Any other is from a member that has gone, with this gateway's last run or on another gateway. The client joins
//     afresh, is told so, and gets again what was not committed. The cursor also has the name's generation, so
//     this brings back no name that has been forgotten, and the cluster, so a sink that has followed another is rewound.
//
// So a call is safe to repeat, and stock clients may reconnect and resend as they like. A member belongs
// to no connection, for the sake of pools. It leaves shortly after the connection that last used it.
package consume

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/resp"
)

const (
	maxMembers     = 64
	maxIDBytes     = 64      // of a member
	readAheadBytes = 4 << 20 // for each member
	// A join has joinTimeout, and as long as joinDials take. It needs about 21 round trips, and a dial at least one.
	joinTimeout, joinDials = 4 * time.Second, 24
	// moreLinks is how many a member has besides one to each node: three for the map, and one for its name.
	moreLinks = 4
	// reconnectTime is how long a member outlives its connection.
	reconnectTime = time.Second
	// releaseTime is how long it does so for a successor, which learns from the client's next call what to acknowledge.
	releaseTime = 10 * time.Second
)

// A Service holds a gateway's members.
type Service struct {
	// Predecessor, if set before the first call, is Release in the gateway that this one has taken over from.
	Predecessor func(user, member string, batch uint64) changes.Seat
	// HasSuccessor says that connections which close are going to another gateway.
	HasSuccessor atomic.Bool

	nodeTLS     func() *tls.Config
	log         *slog.Logger
	joinTimeout time.Duration

	mu      sync.Mutex
	members map[string]*member // by id
	joining int
	leaving sync.WaitGroup
}

// New returns a Service that reaches the nodes with what nodeTLS returns, which may be nil.
func New(nodeTLS func() *tls.Config, log *slog.Logger) *Service {
	return &Service{nodeTLS: nodeTLS, log: log, joinTimeout: joinTimeout, members: map[string]*member{}}
}

// Close has every member commit what was acknowledged, and leave.
func (s *Service) Close() {
	s.dismiss(func(*member) bool { return true })
	s.leaving.Wait()
}

// Release has a member acknowledge a batch, commit and leave, since its client is about to join again.
// It answers with the seat for that, or "" if neither this gateway nor an earlier one has the member.
func (s *Service) Release(user, id string, batch uint64, answer func(changes.Seat)) {
	id, _, _ = strings.Cut(id, "_") // a successor of v0.4.0 leaves the cursor's cluster on
	s.mu.Lock()
	m := s.members[id]
	if m == nil || m.user != user {
		s.mu.Unlock()
		answer(s.inherit(user, id, batch))
		return
	}
	delete(s.members, id)
	s.leaving.Add(1)
	s.mu.Unlock()
	defer s.leaving.Done()
	answer(m.handOver(batch))
}

// inherit returns the seat of an earlier gateway's member, or "".
func (s *Service) inherit(user, id string, batch uint64) changes.Seat {
	if s.Predecessor == nil || id == "" || len(id) > maxIDBytes {
		return ""
	}
	return s.Predecessor(user, id, batch)
}

// Vacant reports that there is no member.
func (s *Service) Vacant() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.members) == 0
}

func (s *Service) full() bool { return len(s.members)+s.joining >= maxMembers }

// dismiss closes the members that match. The test runs under the mutex.
func (s *Service) dismiss(match func(*member) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range slices.Collect(maps.Values(s.members)) {
		if match(m) {
			delete(s.members, m.id)
			s.leaving.Go(m.close)
		}
	}
}

// A connection is one of the gateway's clients.
type connection struct {
	*Service
	ctx    context.Context
	cancel context.CancelFunc
	// waits ends the wait of one call for its lines. The Service's mutex guards both.
	waits     context.Context
	interrupt context.CancelFunc
}

// NewConsumer is for gateway.Config.
func (s *Service) NewConsumer() base.Consumer {
	c := &connection{Service: s}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.waits, c.interrupt = context.WithCancel(c.ctx)
	return c
}

func (c *connection) Interrupt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.interrupt()
}

// next is the member's, until Interrupt.
func (c *connection) next(m *member, number uint64, r *request) (batch, error) {
	b, err := m.next(c.waits, number, r)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waits.Err() != nil {
		c.waits, c.interrupt = context.WithCancel(c.ctx)
	}
	return b, err
}

func (c *connection) HangUp() {
	c.cancel()
	grace := reconnectTime
	if c.HasSuccessor.Load() {
		grace = releaseTime
	}
	time.AfterFunc(grace, func() { c.dismiss(func(m *member) bool { return m.usedBy == c }) })
}

func (c *connection) Consume(call base.ConsumeCall, out *resp.Writer) {
	r, err := parse(call.Args)
	if err != nil {
		out.Error(err.Error())
		return
	}
	c.dismiss(func(m *member) bool {
		return m.id == r.member && m.user == call.User && !c.accessOf(call).allows(m.access)
	})
	m, number := c.find(r, call)
	if m == nil {
		if why := r.beyond(call); why != "" {
			out.Error(why)
			return
		}
		r.config.Seat = c.inherit(call.User, r.member, r.number)
		if m, err = c.join(r, call); err != nil {
			out.Error(refusal("UNAVAILABLE", err))
			return
		}
	}
	b, err := c.next(m, number, r)
	_, refused := errors.AsType[*changes.AuthError](err)
	switch {
	case refused && m.password != call.Password:
		// The client has changed its password since it joined, and the old one is gone. Rejoining at the change
		// itself would make no progress in a pool whose connections have both.
		c.dismiss(func(other *member) bool { return other == m })
		c.Consume(call, out)
	case errors.Is(err, errOldCursor):
		out.Error(refusal("ERR", err))
	case err != nil:
		c.dismiss(func(other *member) bool { return other == m })
		out.Error(refusal("ERR", err))
	default:
		out.Array(2)
		out.BulkString(b.String())
		out.Array(len(b.lines))
		for _, line := range b.lines {
			line.write(out, call.Flush)
		}
	}
}

// access is how a member reaches the nodes. A restore or a reload may change it, and the client then rejoins.
type access struct {
	cluster string
	tls     *tls.Config
	grant   auth.Grant
}

// allows reports whether a caller may go on with a member, and so have what that has read ahead.
func (a access) allows(member access) bool {
	return a.cluster == member.cluster && a.tls == member.tls && a.grant.Covers(member.grant)
}

func (s *Service) accessOf(call base.ConsumeCall) access {
	return access{call.Cluster, s.nodeTLS(), call.Grant}
}

// find returns the member that a cursor names and the number of its batch, or nil and 0.
func (c *connection) find(r *request, call base.ConsumeCall) (*member, uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.members[r.member]
	if m == nil || m.user != call.User || !c.accessOf(call).allows(m.access) || m.name != r.config.Name || c.ctx.Err() != nil {
		return nil, 0
	}
	m.usedBy, m.stallsAt = c, r.stallsAt()
	return m, r.number
}

func (c *connection) join(r *request, call base.ConsumeCall) (*member, error) {
	// A member that its client has abandoned would hold its partitions until it stalled. But readers may
	// share a connection, so one that only comes back dismisses nobody, or they would do that to each other for ever.
	c.dismiss(func(m *member) bool { return m.usedBy == c && m.name == r.config.Name && r.member == "" })
	// A pool may keep a connection for ever. A client that was only slow rejoins.
	giveBack := call.Borrow(len(call.Nodes) + moreLinks)
	c.dismiss(func(m *member) bool { return (c.full() || giveBack == nil) && time.Now().After(m.stallsAt) })
	if giveBack == nil {
		return nil, errors.New("the gateway's limit on open files leaves no room for another consumer")
	}
	m, err := c.follow(r, call, giveBack)
	if err != nil {
		giveBack()
	}
	return m, err
}

func (c *connection) follow(r *request, call base.ConsumeCall, giveBack func()) (*member, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.full() {
		return nil, fmt.Errorf("a gateway serves at most %d consumers at once", maxMembers)
	}
	cfg, by := r.config, c.accessOf(call)
	cfg.Addrs, cfg.TLS, cfg.Logger, cfg.ReadAheadBytes = call.Nodes, by.tls, c.log.With("consumer", cfg.Name), readAheadBytes
	cfg.Cluster = call.Cluster
	if call.Password != "" {
		cfg.User, cfg.Password = call.User, call.Password
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.joinTimeout+joinDials*call.DialTime())
	defer cancel()
	c.joining++
	c.mu.Unlock()
	consumer, err := changes.Follow(ctx, cfg)
	c.mu.Lock()
	if c.joining--; errors.Is(err, context.DeadlineExceeded) {
		return nil, errors.New("the cluster did not answer in time")
	} else if err != nil {
		return nil, err
	}
	if c.ctx.Err() != nil { // HangUp may have looked already
		c.leaving.Go(consumer.Close)
		return nil, c.ctx.Err()
	}
	m := &member{id: rand.Text(), user: call.User, password: call.Password, name: cfg.Name, access: by, consumer: consumer, giveBack: giveBack, usedBy: c, rejoined: r.member != ""}
	c.members[m.id], m.stallsAt = m, r.stallsAt()
	return m, nil
}

// refusal passes a node's refusal on, unless the client would take that for a reason to go elsewhere.
func refusal(code string, err error) string {
	switch {
	case errors.As(err, new(*changes.MismatchError)):
		code = "MISMATCH"
	case errors.As(err, new(*changes.ForgottenError)):
		code = "FORGOTTEN"
	case errors.As(err, new(*changes.UnsupportedError)):
		code = "UNSUPPORTED"
	case errors.As(err, new(*changes.UnsureError)):
		code, err = "UNSURE", fmt.Errorf("%w: say which, with IFUNSURE NEW or IFUNSURE LOST", err)
	case client.Message(err) != "" && !client.Busy(err):
		return client.Message(err)
	}
	return code + " " + strings.Join(strings.Fields(err.Error()), " ")
}
