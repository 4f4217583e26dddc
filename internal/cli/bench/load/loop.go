package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/platform/host"
)

const (
	tickInterval = int64(2 * time.Millisecond)
	// maxBacklog bounds the requests that one loop keeps waiting. An open loop sheds the rest.
	maxBacklog = 1 << 18
	never      = math.MaxInt64
	// lastBatches is the end of a run in which WAITAOF's are not timed.
	lastBatches = int64(50 * time.Millisecond)
)

// call is a request on its way.
type call struct {
	request Request // nil once abandoned
	due     int64   // when it should have been sent
	first   int64   // when it first was
	sent    int64   // when it last was
	slot    uint16
	replies uint8
	write   bool
	retried bool
	outcome check.Outcome // of a write that awaits WAITAOF
}

type loop struct {
	Shape
	cluster *Cluster
	plan    *Plan
	source  Source  // nil once it has no more
	prober  *prober // in place of a source
	offset  float64 // staggers how loops round their shares of connections

	poller  host.Poller
	lanes   []*lane // by node id
	conns   []*conn // by token, with holes
	free    []uint32
	open    int // connections
	busy    int // connections with a batch in flight
	turn    int
	mapSeen int64
	backlog int    // calls in the lanes' queues
	resting []call // to be tried again at the next tick
	active  int    // calls that have not finished
	nextDue float64
	in, out []byte
	reply   Reply
	stats   *Stats

	oldest       atomic.Int64 // no attempt in flight began earlier
	done, errors atomic.Int64

	mu     sync.Mutex
	dialed []dialed
	ended  bool
}

func newLoop(c *Cluster, plan *Plan, shape Shape, begin int64) *loop {
	l := &loop{Shape: shape, cluster: c, plan: plan, nextDue: float64(begin), in: make([]byte, 256<<10), stats: newStats()}
	l.stats.From, l.stats.Until = begin+int64(l.Warmup), never
	if !l.isJob() {
		l.stats.Until = l.stats.From + int64(l.Duration)
	}
	if shape.Trace {
		l.stats.Timeline = NewTimeline(l.stats.From)
	}
	l.oldest.Store(begin)
	return l
}

func (l *loop) isJob() bool { return l.Duration == 0 }

func (l *loop) run(ctx context.Context) (err error) {
	defer l.oldest.Store(never)
	if l.poller, err = l.cluster.host.NewPoller(); err != nil {
		return err
	}
	defer l.close()
	var tokens []uint32
	var nextTick int64
	for {
		now := Now()
		if now >= nextTick || l.cluster.changes.Load() != l.mapSeen {
			if ctx.Err() != nil {
				l.stats.Until = min(l.stats.Until, now)
			}
			l.tick(now)
			nextTick = now + tickInterval
		}
		l.adopt(now)
		wake := min(nextTick, l.arrive(now))
		l.dispatch()
		if l.active == 0 && (now >= l.stats.Until || l.source == nil && l.prober == nil) {
			l.stats.Until = min(l.stats.Until, now)
			return nil
		}
		tokens = l.poller.Wait(time.Duration(max(wake-Now(), 0)), tokens[:0])
		for _, token := range tokens {
			if c := l.conns[token]; c != nil {
				l.serve(c)
			}
		}
	}
}

// arrive queues the requests that are due, and returns when the next will be.
func (l *loop) arrive(now int64) int64 {
	switch {
	case l.prober != nil && now < l.stats.Until:
		return l.prober.arrive(l, now)
	case l.Rate > 0 && l.source != nil:
		// Arrivals are a Poisson process. A loop that has fallen behind makes them in
		// runs, so that it still reads its replies.
		for n := 0; n < 4096 && int64(l.nextDue) <= min(now, l.stats.Until); n++ {
			l.stats.Timeline.arrived(int64(l.nextDue), now, l.backlog >= maxBacklog)
			if l.backlog < maxBacklog {
				l.start(l.source(), int64(l.nextDue))
			} else {
				l.countError("shed")
				l.stats.GivenUp++
			}
			l.nextDue += rand.ExpFloat64() * 1e9 / l.Rate
		}
		if int64(l.nextDue) <= l.stats.Until {
			return int64(l.nextDue)
		}
	}
	if now >= l.stats.Until {
		l.source = nil
	}
	return never
}

// fill draws a closed loop's next batch for a lane. What it draws for other lanes
// waits there, up to a limit, so that a slow node does not hold up the rest.
func (l *loop) fill(ln *lane) {
	for tries := 0; ln.queue.len() < l.Pipeline && l.source != nil && tries < 64*l.Pipeline*len(l.lanes); tries++ {
		if l.isJob() && l.backlog >= maxBacklog {
			return
		}
		request := l.source()
		if request == nil {
			l.source = nil
			return
		}
		slot, _ := request.Route()
		if other := l.lane(l.cluster.owner(slot)); l.isJob() || other.queue.len() < 4*l.Pipeline+16 {
			l.start(request, 0)
		} else {
			request.Release()
		}
	}
}

func (l *loop) start(request Request, due int64) {
	slot, write := request.Route()
	l.active++
	l.enqueue(call{request: request, slot: uint16(slot), write: write, due: due})
}

func (l *loop) enqueue(c call) {
	l.lane(l.cluster.owner(int(c.slot))).queue.push(c)
	l.backlog++
}

// dispatch gives a batch to every connection that can take one.
func (l *loop) dispatch() {
	closed := l.Rate == 0 && l.prober == nil
	for range l.lanes {
		if closed && l.busy >= l.Connections {
			return // there are more nodes than callers
		}
		l.turn = (l.turn + 1) % len(l.lanes)
		for ln := l.lanes[l.turn]; ln != nil && len(ln.idle) > 0 && (!closed || l.busy < l.Connections); {
			if closed && ln.share > 0 {
				l.fill(ln)
			}
			if ln.queue.len() == 0 {
				break
			}
			l.send(ln)
		}
	}
}

// tick does what need not be prompt.
func (l *loop) tick(now int64) {
	if changes := l.cluster.changes.Load(); changes != l.mapSeen {
		l.mapSeen = changes
		l.reroute()
	}
	resting := l.resting
	l.resting = nil
	for _, c := range resting {
		l.enqueue(c)
	}
	oldest := now
	for _, c := range l.conns {
		if c != nil && c.inFlight.len() > 0 {
			oldest = min(oldest, c.inFlight.all()[0].sent)
			l.watch(c, now)
		}
	}
	l.oldest.Store(oldest)
	for _, ln := range l.lanes {
		if ln != nil {
			l.tend(ln, now)
		}
	}
}

// fail ends an attempt that got no answer or an error, and tries again if that is safe and wanted.
func (l *loop) fail(c call, kind string, outcome check.Outcome, retry bool, now int64) {
	l.countError(kind)
	if !c.write {
		outcome = check.Refused
	}
	c.request.End(outcome, now)
	// Those who go on after a write in doubt do so with a new write.
	retry = retry && (outcome == check.Refused || l.Resend) || l.isJob() || l.prober != nil
	switch {
	case !retry || l.late(c, now):
		l.finish(c, false, now)
	case c.retried:
		l.resting = append(l.resting, c)
	default:
		c.retried = true
		l.enqueue(c)
	}
}

// late reports whether it is time to give up on c. Probes last as long as the run.
func (l *loop) late(c call, now int64) bool {
	if l.prober != nil {
		return now-int64(l.Timeout) > l.stats.Until
	}
	return c.due != 0 && now-c.due > int64(l.Timeout)
}

func (l *loop) finish(c call, ok bool, now int64) {
	s := l.stats
	l.active--
	latencies := s.latenciesOf(&c)
	c.request.Release()
	if l.prober != nil {
		c.first = l.prober.finish(c, now)
	}
	if ok {
		l.done.Add(1)
	} else {
		s.GivenUp++
		if l.isJob() {
			l.source = nil
		}
	}
	// Valkey's replicas report a sync when the next WAITAOF asks, or else once a
	// second. So a run's last batches are slow only because they are the last.
	if now < s.From || l.WaitAOF && now > s.Until && c.sent > s.Until-lastBatches {
		return
	}
	s.Timeline.finished(&c, l.cluster.owner(int(c.slot)), ok, now)
	if c.write && c.first != 0 {
		s.WriteWait.Extend(Wait{Slot: int(c.slot), Since: max(c.first, s.From), End: now})
	}
	if !ok {
		return
	}
	if now <= s.Until {
		s.Done++
	}
	latencies.Record(now - c.due)
}

func (s *Stats) latenciesOf(c *call) Histogram {
	if !c.write {
		return s.Reads
	}
	if x, ok := c.request.(Crossing); ok && x.Across() {
		return s.Crossings
	}
	return s.Writes
}

func (l *loop) countError(kind string) {
	l.stats.Errors[kind]++
	l.errors.Add(1)
}
