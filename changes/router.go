package changes

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/baton/client"
)

const (
	tick         = 20 * time.Millisecond // the shortest pause between map reads, and between retries
	maxPause     = 500 * time.Millisecond
	lateAfter    = 25 * time.Millisecond
	maxPatience  = time.Second     // for which a node may park a command
	silenceLimit = 5 * time.Second // then a connection is replaced, in case only it is dead
	warnEvery    = 10 * time.Second
)

// A router gets each request to its partition's active, wherever that goes.
//
// A dead node closes its sockets, but a frozen one says nothing, and neither does a healthy one
// that has parked a command. No timeout tells those two apart both quickly and safely, so the
// router does not try. Silence only makes it suspicious, and suspicion only makes it ask a node,
// every tick, what has changed in the map. It leaves a silent node when the map names another.
// A false alarm thus costs little, and the alarm can be very sensitive.
//
// The node asked may be behind. So the map never moves a request off a
// link that is answering: that node will itself say MOVED, or end the stream.
type router struct {
	cfg     Config
	history ID
	// deliver takes the events of a READ. It must call link.release when it has room for more.
	deliver func(*link, []Event)

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu         sync.Mutex // guards what follows, the links, the requests and the Consumer
	changed    sync.Cond
	err        error // why the router stopped
	routes     *client.Map
	links      map[string]*link
	width      int      // the most links that it has had
	requests   requests // all that are unanswered or standing
	troubled   requests // those whose attempts have begun to fail, which includes all that have no link
	mapSources mapSources
	warned     time.Time
}

type requests map[*request]struct{}

// A request is a command that is sent until its partition's active answers it.
type request struct {
	partition int
	command   func() []string // called for each attempt
	// answered runs under the mutex. Its error stops the router.
	answered func(reply any, refused error) error
	// standing marks an OPEN. It outlives its answer, and is sent again if its link is lost.
	standing bool

	link     *link // nil between attempts
	attempt  int
	addr     string    // of the last attempt
	retryAt  time.Time // unless the map changes first
	troubled time.Time // when attempts began to fail, or zero

	leftAt   time.Time     // when it last left a silent node
	patience time.Duration // the silence that it must meet to leave another
}

// pause is the time between tries for a trouble of this age: a tick for as long as a failover may
// take, then longer.
func pause(age time.Duration) time.Duration { return min(max(age/200, tick), maxPause) }

// connect learns the cluster from the seeds. The caller sets deliver before it opens a stream.
func connect(ctx context.Context, cfg Config) (*router, error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	found, err := discover(ctx, &cfg)
	if err != nil {
		return nil, err
	}
	r := &router{
		cfg: cfg, history: found.history, links: map[string]*link{}, requests: requests{}, troubled: requests{},
		routes:     client.NewMap(len(found.whole.Actives)),
		mapSources: mapSources{known: map[string]bool{}, links: map[string]*link{}},
	}
	r.changed.L = &r.mu
	r.ctx, r.stop = context.WithCancel(context.Background())
	for _, addr := range cfg.Addrs {
		r.mapSources.add(addr)
	}
	r.learn(found.whole)
	r.every(tick, r.sweep)
	return r, nil
}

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
			if _, waiting := r.requests[requests[0]]; waiting {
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
	q.addr = r.routes.Active(q.partition)
	q.link = r.linkTo(q.addr)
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

// trouble notes that q's attempts have begun to fail.
func (r *router) trouble(q *request, now time.Time) { q.troubled, r.troubled[q] = now, struct{}{} }

// retry sends q again after an attempt that is over. The first retry is free, as one redirect or
// one closed connection is routine.
func (r *router) retry(q *request) {
	q.detach()
	now := time.Now()
	if q.troubled.IsZero() {
		r.trouble(q, now)
		r.send(q)
		return
	}
	q.retryAt = now.Add(max(pause(now.Sub(q.troubled)), linger(r.width)) - tick) // the sweep adds up to a tick
}

func (r *router) answer(q *request, reply any, refused error) {
	if addr, moved := client.MovedTo(refused); moved {
		r.routes.Redirect(q.partition, addr, time.Now())
		r.retry(q)
		return
	}
	if busy(refused) {
		r.retry(q)
		return
	}
	l := q.link
	q.troubled = time.Time{}
	delete(r.troubled, q)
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

// lose closes a link. The next sweep sends its requests again.
func (r *router) lose(l *link, cause error) {
	l.hangUp()
	l.closed = true
	if r.links[l.addr] != l || r.err != nil {
		return
	}
	delete(r.links, l.addr)
	if hopeless(cause) {
		r.fail(cause)
		return
	}
	if len(l.streams) > 0 {
		r.cfg.Logger.Warn("lost the connection to a node", "node", l.addr, "cause", cause)
	}
	now := time.Now()
	for q := range l.requests {
		if q.troubled.IsZero() {
			r.trouble(q, now) // no free retry: a node that hangs up at once would make it a hot loop
		}
		r.retry(q)
	}
}

var errSilent = errors.New("no reply for " + silenceLimit.String())

// sweep runs every tick. It retries what is due, and reads the map while anything looks wrong.
func (r *router) sweep() {
	now := time.Now()
	for _, l := range r.links {
		if l.silence(now) > silenceLimit {
			r.lose(l, errSilent)
		}
	}
	r.reroute(now)

	troubled, youngest, oldest := false, time.Duration(0), time.Duration(0)
	for _, q := range r.doubtful(now) {
		var age time.Duration
		switch {
		case !q.troubled.IsZero():
			age = now.Sub(q.troubled)
		case q.link != nil && q.link.overdue(now):
			age = q.link.silence(now)
		default:
			continue
		}
		if !troubled || age < youngest {
			youngest = age
		}
		troubled, oldest = true, max(oldest, age)
	}
	if troubled {
		r.askForMap(now, youngest, oldest)
	}
	r.mapSources.rest(now)
	if oldest > warnEvery && now.Sub(r.warned) > warnEvery {
		r.warned = now
		r.cfg.Logger.Warn("some partitions are out of reach; still trying", "for", oldest.Round(time.Second))
	}
}

// doubtful lists the requests that are troubled, or whose node is overdue.
func (r *router) doubtful(now time.Time) []*request {
	list := slices.Collect(maps.Keys(r.troubled))
	for _, l := range r.links {
		if !l.overdue(now) {
			continue
		}
		for q := range l.requests {
			if q.troubled.IsZero() {
				list = append(list, q)
			}
		}
	}
	return list
}

// reroute sends again each request whose pause is over, or whose node is in doubt and no longer
// on the map.
func (r *router) reroute(now time.Time) {
	for _, q := range r.doubtful(now) {
		moved := r.routes.Active(q.partition) != q.addr
		if q.link == nil && (moved || !now.Before(q.retryAt)) || q.link != nil && moved && r.gainsByLeaving(q, now) {
			r.send(q)
		}
	}
}

// gainsByLeaving reports whether q should give up its attempt for the node that the map names, and
// counts it if so. Two slow nodes whose maps disagree would pass q back and forth faster than either
// answers. So it goes only to a node that is less late, and waits longer each time.
func (r *router) gainsByLeaving(q *request, now time.Time) bool {
	if now.Sub(q.leftAt) > 2*maxPatience {
		q.patience = 0
	}
	late, other := q.link.lateness(now), r.links[r.routes.Active(q.partition)]
	if late <= 0 || q.link.silence(now) < q.patience || other != nil && other.lateness(now) >= late {
		return false
	}
	q.leftAt, q.patience = now, min(4*max(q.patience, lateAfter), maxPatience)
	return true
}
