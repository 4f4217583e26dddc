package changes

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"example.com/baton/client"
)

const (
	tick         = 50 * time.Millisecond // between looks at what is late
	maxPause     = 500 * time.Millisecond
	lateAfter    = 25 * time.Millisecond
	silenceLimit = 5 * time.Second // then a connection is replaced, in case only it is dead
	mostSilences = 6               // that each double silenceLimit, until a batch has come
	warnEvery    = 10 * time.Second
)

// A router gets each request to its partition's active, wherever that goes.
//
// The map alone says where that is. A few nodes push it (see feeds), its version only rises, and a
// request moves the moment that the map names another node for it.
//
// Silence moves nothing, since a frozen node and a healthy one that has parked a command look alike.
// Nor does MOVED, which has no version. It shows that the node's map and the router's differ, but not
// which is newer, and just after a failover it may name the dead node. So the request is sent to the
// same node again shortly, unless a push moves it first. Both only make the router doubt its feeds.
type router struct {
	cfg        Config
	history    ID
	firstToken uint64 // the token for the time at which it connected, or 0
	// deliver takes the events of a READ. It must call link.release when it has room for more.
	deliver func(*link, []Event)
	// leftCluster, if set, is called once the router has gone over to another cluster with the same history.
	leftCluster func()

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu       sync.Mutex // guards what follows, the links, the requests and the Consumer
	changed  sync.Cond
	err      error // why the router stopped
	pin      *client.Pin
	routes   *client.Map
	links    map[linkKey]*link
	queued   map[linkKey]int // the batches that Poll has yet to take, which outlast their link
	silences map[string]int  // by address: the READs in a row that were given up
	width    int             // the most links that it has had
	requests requests        // all that are unanswered or standing
	troubled requests        // those whose attempts have begun to fail, which includes all that have no link
	feeds    feeds
	// membersAt is the partition whose active lists the processes of names: 0, unless that is down.
	// Each new connection says which, and trouble makes new feeds.
	membersAt int
	level     int // the format level, by the map
	retries   *time.Timer
	retryAt   time.Time // when that fires, or zero

	loginRefused      bool      // see watchPassword
	lastCause         error     // of a lost link
	warned, refusedAt time.Time // when it last logged that partitions are out of reach, and another cluster
}

type requests map[*request]struct{}

// A request is a command that is sent until its partition's active answers it.
type request struct {
	partition int
	command   func() []string // called for each attempt
	// answered runs under the mutex. Its error stops the router.
	answered func(reply any, refused error) error
	// standing marks an OPEN. It is kept after its answer, and sent again if its link is lost.
	standing bool
	// aside puts it on a second link to its node. A node slows a whole connection while any of its streams is far behind.
	aside bool
	// prompt puts it on a link that has no streams, so that its reply waits behind no batch.
	prompt bool
	// ended is told when the map takes a standing request away from a node that has answered it.
	ended func()

	link      *link // nil between attempts
	attempt   int
	addr      string    // of the last attempt
	retryAt   time.Time // unless the map changes first
	troubled  time.Time // when attempts at that address began to fail, or zero
	unreached bool      // the last one got no answer at all
}

// pause is the time between tries for a trouble of this age. It is short at first, as a node is seldom
// more than a millisecond behind the map. It stays at 20 ms for as long as a failover may take.
func pause(age time.Duration) time.Duration {
	return min(max(min(age/2, 20*time.Millisecond), age/200, time.Millisecond), maxPause)
}

// connect learns the cluster from the seeds. The caller sets deliver before it opens a stream.
func connect(ctx context.Context, cfg Config) (*router, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	var password string // from before any login
	if cfg.CurrentPassword != nil {
		password = cfg.CurrentPassword()
	}
	pin := client.NewPin(cfg.Addrs...)
	pin.SetPeers(cfg.Peers...)
	pin.Choose(client.Identity{Cluster: cfg.Cluster})
	found, err := discover(ctx, &cfg, pin)
	if err != nil {
		return nil, err
	}
	r := &router{
		cfg: cfg, history: found.history, links: map[linkKey]*link{}, requests: requests{}, troubled: requests{}, silences: map[string]int{},
		queued: map[linkKey]int{}, firstToken: found.token,
		pin: pin, routes: client.NewPinnedMap(found.partitions, pin),
		feeds: feeds{known: map[string]bool{}},
	}
	r.changed.L = &r.mu
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.learn(found.whole)
	r.locked(r.sweep)
	r.every(tick, r.sweep)
	if cfg.CurrentPassword != nil {
		r.workers.Go(func() { r.watchPassword(password) })
	}
	if len(cfg.Peers) > 0 {
		r.workers.Go(r.watchPeers)
	}
	return r, nil
}

// atLevel4 reports whether every node knows the options that came with that format level.
func (r *router) atLevel4() bool { return r.level >= 4 }

func (r *router) close() {
	r.locked(func() { r.fail(ErrClosed) })
	r.workers.Wait()
}

// fail stops the router for good.
func (r *router) fail(err error) {
	if r.err == nil {
		r.err = err
		r.stop()
		r.changed.Broadcast()
	}
}

func (r *router) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// every runs f under the mutex, periodically, until the router stops.
func (r *router) every(period time.Duration, f func()) {
	r.workers.Go(func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case <-r.ctx.Done():
				return
			case <-ticker.C:
				r.locked(f)
			}
		}
	})
}

// await lets go of the mutex until done returns true, the router stops or ctx ends.
func (r *router) await(ctx context.Context, done func() bool) error {
	defer context.AfterFunc(ctx, func() { r.locked(r.changed.Broadcast) })()
	for ctx.Err() == nil {
		if done() {
			return nil
		}
		if r.err != nil {
			return r.err
		}
		r.changed.Wait()
	}
	return ctx.Err()
}

// callAll submits the requests and waits for all their answers.
func (r *router) callAll(ctx context.Context, requests ...*request) error {
	for _, q := range requests {
		r.submit(q)
	}
	err := r.await(ctx, func() bool {
		for ; len(requests) > 0; requests = requests[1:] {
			if r.pending(requests[0]) {
				return false
			}
		}
		return true
	})
	for _, q := range requests {
		r.cancel(q)
	}
	if err == nil {
		err = r.err
	}
	return err
}

func (r *router) pending(q *request) bool {
	_, pending := r.requests[q]
	return pending
}

func (r *router) submit(q *request) {
	r.requests[q] = struct{}{}
	r.send(q)
}

func (r *router) cancel(q *request) {
	r.withdraw(q)
	delete(r.requests, q)
	delete(r.troubled, q)
}

func (r *router) send(q *request) {
	if r.err != nil {
		return
	}
	r.withdraw(q)
	q.attempt++
	if q.addr = r.routes.Active(q.partition); q.addr == "" { // an unused database, which any node has made
		q.addr = r.routes.Active(rand.IntN(r.routes.Partitions()))
	}
	q.link = r.linkTo(linkKey{q.addr, q.aside, q.prompt, r.lane(q.partition)})
	q.link.requests[q] = struct{}{}
	q.link.send(dueReply{request: q, attempt: q.attempt}, q.command()...)
}

// withdraw gives up the present attempt. Whatever it still brings is dropped.
func (r *router) withdraw(q *request) {
	if q.link != nil && q.standing {
		q.link.send(dueReply{}, "CHANGES.CLOSE", strconv.Itoa(q.partition))
	}
	q.detach()
}

func (q *request) detach() {
	if q.link == nil {
		return
	}
	if q.standing {
		delete(q.link.streams, q.partition)
	}
	delete(q.link.requests, q)
	q.link = nil
}

// retry sends q again after a pause, and at least after this long.
func (r *router) retry(q *request, now time.Time, least time.Duration) {
	if q.detach(); q.troubled.IsZero() {
		q.troubled, r.troubled[q] = now, struct{}{}
	}
	q.retryAt = now.Add(max(pause(now.Sub(q.troubled)), linger(r.width), least))
	r.wakeAt(q.retryAt)
}

func (r *router) wakeAt(at time.Time) {
	if !r.retryAt.IsZero() && !at.Before(r.retryAt) {
		return
	}
	if r.retries != nil {
		r.retries.Stop()
	}
	r.retryAt, r.retries = at, time.AfterFunc(time.Until(at), func() { r.locked(r.resend) })
}

// resend sends the requests whose pause is over.
func (r *router) resend() {
	now := time.Now()
	r.retryAt = time.Time{}
	for q := range r.troubled {
		switch {
		case q.link != nil:
		case q.retryAt.After(now):
			r.wakeAt(q.retryAt)
		default:
			r.send(q)
		}
	}
}

func (r *router) calm(q *request) {
	q.troubled = time.Time{}
	delete(r.troubled, q)
}

// learn reports whether it believed the news. If so, the requests that it concerns have moved.
func (r *router) learn(n client.News) bool {
	moves := false
	for p, addr := range n.Actives {
		moves = moves || addr != r.routes.Active(p)
	}
	if !r.routes.Learn(n) {
		return false
	}
	r.level = n.Level
	if moves {
		r.feeds.keep(r.pin)
		r.reroute()
	}
	return true
}

func (r *router) reroute() {
	for q := range r.requests {
		if active := r.routes.Active(q.partition); active == q.addr || active == "" {
			continue
		}
		if q.link != nil && q.link.streams[q.partition] == q {
			q.ended()
		}
		r.calm(q)
		r.send(q)
	}
	r.changed.Broadcast()
}

func (r *router) answer(q *request, reply any, refused error) {
	if q.unreached = false; busy(refused) || client.Code(refused) == "MOVED" {
		r.retry(q, time.Now(), 0)
		return
	}
	l := q.link
	r.calm(q)
	if q.standing && refused == nil {
		l.streams[q.partition] = q
	} else {
		q.detach()
		delete(r.requests, q)
	}
	if err := q.answered(reply, refused); err != nil {
		r.fail(err)
	}
	l.readMore()
	r.changed.Broadcast()
}

// lose closes a link, and sends its requests again.
func (r *router) lose(l *link, cause error) {
	l.hangUp()
	if r.links[l.linkKey] != l || r.err != nil {
		return
	}
	delete(r.links, l.linkKey)
	r.miss(l.addr, cause)
	if hopeless(cause) {
		r.fail(cause)
		return
	}
	if r.lastCause = cause; len(l.streams) > 0 {
		r.cfg.Logger.Warn("lost the connection to a node", "node", l.addr, "cause", cause)
	}
	now := time.Now()
	for q := range l.requests {
		q.unreached = true
		r.retry(q, now, 0)
	}
}

var errSilent = errors.New("no reply for at least " + silenceLimit.String())

// sweep runs every tick. It replaces connections that seem dead, and has the feeds tended.
func (r *router) sweep() {
	now := time.Now()
	for _, l := range r.links {
		if l.silence(now) > silenceLimit<<r.silences[l.addr] {
			if l.due[0].read() { // perhaps one transaction takes that long to make, and would on the next connection too
				r.silences[l.addr] = min(r.silences[l.addr]+1, mostSilences)
			}
			r.lose(l, errSilent)
		}
	}
	var youngest, oldest time.Duration
	for _, age := range r.troubles(now) {
		if oldest = max(oldest, age); age >= tick && (youngest == 0 || age < youngest) {
			youngest = age
		}
	}
	r.tendFeeds(now, youngest, oldest)
	if oldest > warnEvery && now.Sub(r.warned) > warnEvery {
		r.warned = now
		r.cfg.Logger.Warn("some partitions are out of reach; still trying", "for", oldest.Round(time.Second), "last_error", r.lastCause)
	}
}

// troubles returns the age of each troubled request, and the silence of each overdue node that has any request.
func (r *router) troubles(now time.Time) (ages []time.Duration) {
	for q := range r.troubled {
		ages = append(ages, now.Sub(q.troubled))
	}
	for _, l := range r.links {
		if len(l.requests) > 0 && l.overdue(now) {
			ages = append(ages, l.silence(now))
		}
	}
	return ages
}
