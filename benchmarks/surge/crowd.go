package surge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/system"
)

const (
	// step is how finely a run is divided.
	step = 100 * time.Millisecond
	// drainTime is how long the last replies are waited for.
	drainTime = 10 * time.Second
	// An open loop makes its requests each tick, up to tickCommands before it reads again.
	tick, tickCommands = 200 * time.Microsecond, 4096
)

// crowd is some connections and their load. Package load will not do for it: its connections await each batch's replies,
// and it tries refused requests again.
type crowd struct {
	addrs   []string // over which the connections are spread
	conns   int
	threads int
	batch   int // commands that are sent together
	mix     mix
	page    *page // if the mix reads one
	// rate is the commands a second that are sent regardless of replies. If it is nil, each connection sends its next
	// batch when the last is answered.
	rate func(elapsed time.Duration) float64
	// meanwhile, if not nil, begins with the load.
	meanwhile func() error
}

// slice is what happened in one step.
type slice struct {
	answered int             // commands that were served in it
	due      [outcomes]int   // what became of those that were due in it. One that got no reply is in doubt.
	took     *load.Histogram // by those of them that were served
}

type timeline []slice

func newTimeline(lasts time.Duration) timeline {
	t := make(timeline, lasts/step)
	for i := range t {
		t[i].took = new(load.NewHistogram())
	}
	return t
}

func (s *slice) add(other slice) {
	s.answered += other.answered
	s.took.Add(*other.took)
	for o, n := range other.due {
		s.due[o] += n
	}
}

func (t timeline) between(from, until time.Duration) slice {
	sum := newTimeline(step)[0]
	for _, s := range t[from/step : until/step] {
		sum.add(s)
	}
	return sum
}

func (t timeline) rate(from, until time.Duration) float64 {
	return float64(t.between(from, until).answered) / (until - from).Seconds()
}

// offer runs some crowds side by side, and returns what happened to each.
func offer(ctx context.Context, lasts time.Duration, crowds ...crowd) ([]timeline, error) {
	lanes := make([][]*lane, len(crowds))
	for i, c := range crowds {
		for thread := range c.threads {
			l, err := newLane(c, thread, lasts)
			if err != nil {
				return nil, err
			}
			lanes[i] = append(lanes[i], l)
		}
	}
	var group errgroup.Group
	began := load.Now()
	for _, c := range crowds {
		if c.meanwhile != nil {
			group.Go(c.meanwhile)
		}
	}
	for _, l := range slices.Concat(lanes...) {
		l.began = began
		defer context.AfterFunc(ctx, l.Stop)()
		group.Go(func() error {
			l.Run()
			return l.err
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	sums := make([]timeline, len(crowds))
	for i := range sums {
		sums[i] = newTimeline(lasts)
		for _, l := range lanes[i] {
			for at, s := range l.timeline {
				sums[i][at].add(s)
			}
		}
	}
	return sums, err
}

// lane is one thread's share of a crowd.
type lane struct {
	*loop.Loop
	crowd
	host       host.Host
	task       *loop.Task
	all        []*conn
	lasts      time.Duration
	began      int64
	next       time.Duration // when the next batch is due
	unanswered int
	timeline   timeline
	stopping   bool
	err        error
}

func newLane(c crowd, thread int, lasts time.Duration) (_ *lane, err error) {
	l := &lane{crowd: c, host: new(system.Host), lasts: lasts, timeline: newTimeline(lasts)}
	if l.Loop, err = loop.New(l.host); err != nil {
		return nil, err
	}
	for i := range c.conns / c.threads {
		dialled, err := l.host.Dial(c.addrs[(thread+i*c.threads)%len(c.addrs)], 5*time.Second)
		if err != nil {
			return nil, err
		}
		n := &conn{lane: l, shopper: shopper{name: fmt.Sprintf("%x:", rand.Uint64()), page: c.page}}
		n.task = l.NewTask(n.run)
		if n.socket, err = n.task.Attach(dialled); err != nil {
			return nil, err
		}
		l.all = append(l.all, n)
	}
	l.task = l.NewTask(l.run)
	l.task.Post()
	return l, nil
}

func (l *lane) elapsed() time.Duration { return time.Duration(load.Now() - l.began) }

func (l *lane) run() {
	now := l.elapsed()
	for n := 0; l.rate != nil && l.next < min(now, l.lasts) && n < tickCommands; n += l.batch {
		l.all[min(rand.IntN(len(l.all)), rand.IntN(2*len(l.all)))].add(l.next) // the busiest gets three times the idlest's
		l.next += time.Duration(rand.ExpFloat64() * float64(l.batch*l.threads) * float64(time.Second) / l.rate(l.next))
	}
	l.task.RunBy(l.host.Now().Add(tick))
	if done := l.unanswered == 0 && (l.rate == nil || l.next >= l.lasts); now < l.lasts || !done && now < l.lasts+drainTime {
		return
	}
	for _, c := range l.all {
		for _, lost := range c.sent {
			l.timeline[lost.due/step].due[inDoubt]++
		}
		c.sent = nil
	}
	l.stopping = true
	l.Stop()
}

type conn struct {
	*lane
	shopper
	task   *loop.Task
	socket *loop.Socket
	out    bytes.Buffer
	sent   []command
}

func (c *conn) add(due time.Duration) {
	for range c.batch {
		text, sent := c.append(c.out.AvailableBuffer(), c.mix(), due)
		c.out.Write(text)
		c.sent = append(c.sent, sent)
	}
	c.unanswered += c.batch
	c.task.Post()
}

func (c *conn) run() {
	if c.stopping {
		return
	}
	err := c.read()
	if now := c.elapsed(); c.rate == nil && len(c.sent) == 0 && now < c.lasts {
		c.add(now)
	}
	n, writeErr := c.socket.Write(c.out.Bytes())
	c.out.Next(n)
	if c.err = cmp.Or(err, writeErr); c.err != nil {
		c.stopping = true
		c.Stop()
	}
}

func (c *conn) read() error {
	_, readErr := c.socket.Fill()
	for now := c.elapsed(); ; c.sent, c.unanswered = c.sent[1:], c.unanswered-1 {
		reply, rest, whole := resp.CutElement(c.socket.Input())
		switch {
		case !whole:
			return readErr
		case len(c.sent) == 0:
			return fmt.Errorf("a reply to nothing: %.80s", reply.Text)
		}
		result, err := c.judge(c.sent[0], reply)
		if err != nil {
			return err
		}
		c.socket.Take(len(c.socket.Input()) - len(rest))
		due := c.sent[0].due
		if c.timeline[due/step].due[result]++; result != served {
			continue
		}
		if c.timeline[due/step].took.Record(int64(now - due)); now < c.lasts {
			c.timeline[now/step].answered++
		}
	}
}
