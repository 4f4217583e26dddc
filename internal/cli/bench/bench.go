// Package bench puts a Redis Cluster under load, checks every answer and every
// stream, and reports how fast it was.
//
// Package load sends the requests, and package check holds the history that they
// are judged against. This package says what they are.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
)

// Config describes the data, and who follows it.
type Config struct {
	Target    load.Target
	Workload  Workload
	Seed      uint64
	Keys      int
	ValueSize int
	Skew      float64       // of the Zipf distribution; 0 is uniform
	Hold      time.Duration // how long a seat is held
	// Lifetime is how long the other keys last. Everything must be over by then.
	Lifetime  time.Duration
	Consumers int
	// OwnKeys has the consumers ask only for this run's keys, so that they can keep up beside a far heavier load.
	OwnKeys bool
	// Probe adds a light write to every partition, to time outages precisely.
	Probe bool
	// Timeout is how long a request, or a consumer that makes no progress, is waited for.
	Timeout time.Duration
	// Threads is how many loops send requests; 0 suits the machine.
	Threads int
	// Progress is as in load.Plan.
	Progress func(elapsed time.Duration, done, errors int64)
}

// Limits on a Config and a Shape.
const (
	maxKeys        = 1 << 30
	maxValueSize   = 16 << 20
	maxConnections = 100_000
	maxPipeline    = 4096
	minHold        = 200 * time.Millisecond
)

func (c *Config) validate() error {
	switch {
	case c.Keys < 1 || c.Keys > maxKeys:
		return fmt.Errorf("there must be from 1 to %d keys", maxKeys)
	case c.ValueSize < stampBytes || c.ValueSize > maxValueSize:
		return fmt.Errorf("values must have from %d to %d bytes", stampBytes, maxValueSize)
	case !(c.Skew >= 0 && c.Skew < 1):
		return errors.New("the Zipf skew must be at least 0 and below 1")
	case c.Hold < minHold:
		return fmt.Errorf("a seat must be held for at least %v", minHold)
	case c.Consumers < 0 || c.Consumers > check.MaxConsumers:
		return fmt.Errorf("there can be from 0 to %d consumers", check.MaxConsumers)
	case c.Threads < 0 || c.Timeout <= 0 || c.Lifetime < time.Second:
		return errors.New("threads, the timeout and the keys' lifetime must be positive")
	}
	return nil
}

// Validate says whether Run would accept a shape.
func Validate(s load.Shape) error {
	switch {
	case s.Connections < 1 || s.Connections > maxConnections:
		return fmt.Errorf("there must be from 1 to %d connections", maxConnections)
	case s.Pipeline < 1 || s.Pipeline > maxPipeline:
		return fmt.Errorf("a pipeline must have from 1 to %d requests", maxPipeline)
	case !(s.Rate >= 0 && s.Rate <= 1e9):
		return errors.New("the rate must be from 0 to 1e9")
	case s.Duration <= 0 || s.Warmup < 0:
		return errors.New("the duration must be positive, and the warm-up not negative")
	}
	return nil
}

// Bench is one set of keys in a cluster. Call Preload, then Run as often as you like, then ReadBack.
type Bench struct {
	Config
	// id is in every key. It does not come from the seed, so runs never share keys.
	id         uint32
	cluster    *load.Cluster
	checker    *check.Checker
	partitions int
	spaces     []*space
	probes     *space
	steps      []step
	weights    []float64
	setup      [][]string
	shoppers   int
	preloaded  bool
	callers    uint64 // how many there have been
	consumers  []*consumer

	lifetime, holdMillis string // as commands give them
}

// Open connects to the cluster. It writes nothing.
func Open(cfg Config) (_ *Bench, err error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	if cfg.Threads == 0 {
		cfg.Threads = defaultThreads(cfg.Consumers)
	}
	b := &Bench{
		Config: cfg, id: rand.Uint32(), checker: check.New(load.Now, cfg.Consumers),
		lifetime:   strconv.Itoa(int(cfg.Lifetime.Seconds())),
		holdMillis: strconv.Itoa(int(cfg.Hold.Milliseconds())),
	}
	if b.steps, err = cfg.Workload.build(b); err != nil {
		return nil, err
	}
	if b.cluster, err = load.Connect(cfg.Target); err != nil {
		return nil, err
	}
	if err := b.survey(); err != nil {
		b.Close()
		return nil, err
	}
	if cfg.Probe {
		b.addProbes()
	}
	b.weigh()
	return b, nil
}

// weigh samples each slot's share of the requests.
func (b *Bench) weigh() {
	b.weights = make([]float64, load.Slots)
	for c, n := b.newCaller(), 0; n < 200_000; n++ {
		o := c.next()
		slot, _ := o.Route()
		b.weights[slot]++
		o.Release()
	}
}

// survey learns the partitions, and that the cluster can run the workload's scripts.
func (b *Bench) survey() error {
	for _, command := range b.setup {
		if _, err := b.cluster.Ask(command...); err != nil {
			return fmt.Errorf("the workload needs scripts: %w", err)
		}
	}
	reply, err := b.cluster.Ask("CHANGES.INFO")
	if refusal := (*load.ReplyError)(nil); errors.As(err, &refusal) {
		if b.Consumers > 0 {
			return fmt.Errorf("consumers need a cluster with streams: %w", err)
		}
		b.partitions = 1024 // a cluster with no partitions is probed as if it had these
		return nil
	}
	for i := 1; i+1 < len(reply); i += 2 {
		if string(reply[i].Text) == "partitions" {
			b.partitions, err = strconv.Atoi(string(reply[i+1].Text))
		}
	}
	if err == nil && (b.partitions < 1 || load.Slots%b.partitions != 0) {
		err = fmt.Errorf("CHANGES.INFO was answered %v", reply)
	}
	return err
}

// addProbes finds a key in each partition.
func (b *Bench) addProbes() {
	keys := numbered("probe:"+b.tag(), "")
	numbers, partitions := make([]int, b.partitions), map[int]int{}
	for i := 1; len(partitions) < b.partitions; i++ {
		if p := b.partitionOf(resp.Slot(keys.name(nil, i))); numbers[p] == 0 {
			numbers[p], partitions[i] = i, p+1
		}
	}
	b.probes = b.add(b.partitions, space{size: headBytes + stampBytes, headed: true, read: get, naming: naming{
		name:  func(out []byte, p int) []byte { return keys.name(out, numbers[p]) },
		index: func(key []byte) int { return partitions[keys.index(key)] - 1 },
	}})
}

func (b *Bench) partitionOf(slot int) int { return slot * b.partitions / load.Slots }

func (b *Bench) tag() string { return fmt.Sprintf("%08x", b.id) }

func (b *Bench) newCaller() *caller {
	b.callers++
	return &caller{Bench: b, random: rand.New(rand.NewPCG(b.Seed, mix(b.callers)))}
}

// Close stops the consumers and disconnects. The keys expire by themselves.
func (b *Bench) Close() {
	for _, c := range b.consumers {
		c.stop()
	}
	b.cluster.Close()
}

// Preload writes the keys, and then starts the consumers.
func (b *Bench) Preload(ctx context.Context) error {
	for _, s := range b.spaces {
		if err := b.each(ctx, s, len(s.slots), s.preload); err != nil {
			return fmt.Errorf("preload: %w", err)
		}
		if err := b.each(ctx, s, s.immortal, expire); err != nil {
			return fmt.Errorf("preload: %w", err)
		}
	}
	if found := b.checker.Violations(); len(found) > 0 {
		return fmt.Errorf("preload: %s: %s", found[0].Kind, found[0].Examples[0])
	}
	b.preloaded = true
	return b.follow(ctx)
}

// ReadBack reads every key once more.
func (b *Bench) ReadBack(ctx context.Context) error {
	for _, s := range b.spaces {
		if err := b.each(ctx, s, len(s.slots), s.read); err != nil {
			return fmt.Errorf("read back: %w", err)
		}
	}
	return nil
}

// MapChanges returns the last few times at which the load saw slots move.
func (b *Bench) MapChanges() []int64 { return b.cluster.Moves() }

// Violations returns every broken promise so far.
func (b *Bench) Violations() []check.Violation { return b.checker.Violations() }

// each runs cmd, if there is one, on the first n keys of s.
func (b *Bench) each(ctx context.Context, s *space, n int, cmd *command) error {
	if cmd == nil || n == 0 {
		return nil
	}
	const batchBytes = 32 << 10
	stats, err := b.cluster.Run(ctx, load.Plan{
		Shape: load.Shape{
			Connections: max(32, 4*b.cluster.Nodes(nil)), Pipeline: min(max(batchBytes/(s.size+1), 1), 128),
			Threads: b.Threads, Timeout: b.Timeout,
		},
		Checker: b.checker,
		NewSource: func(loop, loops int) load.Source {
			c, i := b.newCaller(), loop*n/loops
			return func() load.Request {
				if i == (loop+1)*n/loops {
					return nil
				}
				i++
				return c.newOp(cmd, s, i-1)
			}
		},
	})
	if err == nil && stats.GivenUp > 0 {
		err = fmt.Errorf("%s kept failing: %s", cmd.name, describeErrors(stats.Errors))
	}
	return errors.Join(err, ctx.Err())
}

// Run puts the cluster under load, and waits for the consumers to catch up. If ctx
// ends it stops early, and reports on what it did.
func (b *Bench) Run(ctx context.Context, shape load.Shape) (*Report, error) {
	if err := Validate(shape); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	shape.Threads, shape.Timeout = b.Threads, b.Timeout
	var callers []*caller
	plan := load.Plan{Shape: shape, Weights: b.weights, Setup: b.setup, Checker: b.checker}
	plan.NewSource = func(int, int) load.Source {
		c := b.newCaller()
		callers = append(callers, c)
		return func() load.Request { return c.next() }
	}
	plan.Progress = func(elapsed time.Duration, done, errors int64) {
		if b.overwhelmed() {
			stop()
		}
		if b.Progress != nil {
			b.Progress(elapsed, done, errors)
		}
	}
	if b.Probe {
		c := b.newCaller()
		plan.Probe = &load.Probe{Partitions: b.partitions, New: func(partition int, since int64) load.Request {
			o := c.newOp(set, b.probes, partition)
			o.head = uint64(since)
			return o
		}}
	}
	plan.Started = func(from int64) {
		for _, c := range b.consumers {
			c.measureFrom(from, shape.Trace)
		}
	}
	stats, err := b.cluster.Run(ctx, plan)
	if err != nil {
		return nil, err
	}
	b.awaitConsumers()
	return b.report(shape, stats, callers), nil
}
