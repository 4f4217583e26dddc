// Package workload runs clients and consumers against a cluster, and records
// all that they send and get for package check.
//
//	w := workload.Start(h, recorder, workload.Small(addrs))
//	… cause faults, then heal them …
//	w.Finish()
//	report := check.Check(recorder.Events(), check.Options{})
//
// It runs on real sockets and in the simulator alike: it takes time, randomness,
// threads and connections only from Host, holds no lock while it calls Host, and
// never ranges over a map.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/check"
)

// Host is the part of host.Host that a workload uses.
type Host interface {
	Now() host.Instant
	Random() uint64
	Go(f func())
	Sleep(d time.Duration)
	NewSignal() host.Signal
	Dial(addr string, timeout time.Duration) (host.Conn, error)
}

// Config sets a workload's size and pace. Start from Default or Small.
type Config struct {
	Addrs    []string // client addresses, as the nodes advertise them
	Password string
	// Run is part of every key, and must be new to the cluster. Processes with
	// the same Run, Groups and GroupLife contend for the same keys, and their
	// records must be checked together.
	Run string
	// Shared says that others write to the cluster too. Their keys and values are left out of the record.
	Shared bool

	Clients      int           // every other one is hasty
	StaleClients int           // stay with a node that has lost its partitions
	Pause        time.Duration // a client's mean wait between batches
	Pipeline     int           // the most calls in a batch
	Families     []Family

	// Gateways each get GatewayClients more clients, which know nothing of the cluster.
	Gateways       []string
	GatewayClients int
	GatewayTimeout time.Duration // as they were started with
	Pipelines      Pipelines
	// Crossings has those clients send transactions, scripts and commands across slots too.
	Crossings bool
	// Bulky adds a client at each gateway whose transactions publish, and rename a value that is too large to travel.
	Bulky bool
	// Sweeps adds clients that list, count and flush the keys amid such transactions, and give them short lifetimes.
	// It needs a cluster that has no other keys, not even those of Messages.
	Sweeps bool
	// AtomicBare says that the format level is 5 or more throughout, so every bare command across slots is atomic.
	AtomicBare bool
	// BelowLevel5, if set, reports that the level is surely still lower, so that no gateway bundles such commands.
	BelowLevel5 func() bool
	// OlderGateways says that some may be of v0.4.0, which runs a bare read across slots in parts.
	OlderGateways bool
	// Messages adds publishers and subscribers, on the nodes and at each gateway.
	Messages bool
	// Cache, unless it is 0, is a database that evicts, and is not among Databases. Clients at each gateway fill it, and
	// others keep what they read there and elsewhere. It needs format level 5.
	Cache int

	// Groups is how many hash tags are in use at once. Each keeps to one
	// partition, and only those partitions are followed.
	Groups int
	// Databases is how many of those above 0 are used too. Each adds groups, whose keys are in different slots.
	Databases int
	// GroupLife is how soon fresh keys replace a group's. It keeps the
	// checker's histories short: aim for a few hundred calls in each.
	GroupLife time.Duration
	TTL       time.Duration // the mean life of a key with a deadline

	Consumers []Style
	Block     time.Duration // of each CHANGES.READ
	Whim      time.Duration // the mean time between a consumer's stalls, restarts or claims

	Haste   time.Duration // how long hasty callers wait for a reply
	Backoff time.Duration // the mean wait after a failure
	Drain   time.Duration // how long Finish lets each of its steps take
}

// Default suits a real cluster: about two thousand calls a second.
func Default(addrs []string) Config {
	return Config{
		Addrs: addrs, Run: "run",
		Clients: 12, StaleClients: 4, Pause: 10 * time.Millisecond, Pipeline: 6, Families: Families(),
		GatewayClients: 6,
		Groups:         16, GroupLife: 2 * time.Second, TTL: 800 * time.Millisecond,
		Consumers: []Style{Steady, Hasty, Slow, Restless, Filtered, Named, Named},
		Block:     100 * time.Millisecond, Whim: 2 * time.Second,
		Haste: 400 * time.Millisecond, Backoff: 25 * time.Millisecond, Drain: 30 * time.Second,
	}
}

// Small suits the simulator: some hundreds of calls in ten seconds.
func Small(addrs []string) Config {
	c := Default(addrs)
	c.Clients, c.StaleClients, c.Pause, c.Pipeline = 4, 1, 150*time.Millisecond, 4
	c.GatewayClients, c.Groups, c.GroupLife = 3, 4, 5*time.Second
	c.Block, c.Backoff = 500*time.Millisecond, 150*time.Millisecond
	return c
}

// Validate refuses a Config that Start cannot run. It leaves Addrs to the caller.
func (c Config) Validate() error {
	for _, f := range c.Families {
		if all := append(Families(), Queues); !slices.Contains(all, f) {
			return fmt.Errorf("there is no family of commands %q: choose from %v", f, all)
		}
	}
	switch {
	case min(c.Clients, c.Groups, c.Pipeline, len(c.Families)) < 1:
		return errors.New("a workload needs at least one client, group, call in a batch and family of commands")
	case min(c.Pause, c.GroupLife, c.TTL, c.Block, c.Whim, c.Haste, c.Backoff, c.Drain) <= 0:
		return errors.New("a workload's pause, group life and other times must be positive")
	case c.Databases < 0 || c.Databases >= check.Databases:
		return fmt.Errorf("a workload uses 0 to %d databases above 0", check.Databases-1)
	case strings.ContainsAny(c.Run, "{}@"):
		return errors.New("a run's name cannot contain braces or @")
	}
	return nil
}

// patience is how long all but the hasty wait for a reply. It is past P5's
// limit, so that the record shows a node that misses it.
const patience = 6 * time.Second

// Workload is a running set of clients and consumers.
type Workload struct {
	host   Host
	record *check.Recorder
	config Config

	clients, consumers *threads
	stopping           atomic.Bool // clients stop, and consumers give up their whims
	abandoned          atomic.Bool // consumers stop, drained or not
	messaging
	caching

	// layout is set once, by the first of the clients' threads.
	layout
	refusal string // why it is not known

	mu      sync.Mutex
	groups  []*group // all that were used, oldest first
	current []*group // by lane
	targets []int64  // by partition: what consumers must reach; nil until it is known
}

// Start starts the clients and consumers, and returns at once. The cluster need not be up yet.
func Start(h Host, record *check.Recorder, config Config) *Workload {
	config.Groups += config.Databases * lanesPerDatabase
	w := &Workload{host: h, record: record, config: config, clients: newThreads(h), consumers: newThreads(h)}
	for _, addr := range config.Gateways {
		record.Add(check.Event{Kind: check.KindGateway, Sent: record.Now(), Node: addr, Timeout: config.GatewayTimeout})
	}
	if config.Cache != 0 {
		record.Add(check.Event{Kind: check.KindCache, Sent: record.Now(), Database: config.Cache})
	}
	w.clients.start(func() {
		if !w.learnLayout() {
			return
		}
		for i := range config.Clients {
			timeout := []time.Duration{config.Haste, patience}[i%2]
			w.clients.start(w.newClient(fmt.Sprint("client", i), timeout).run)
		}
		for i := range config.StaleClients {
			w.clients.start(w.newClient(fmt.Sprint("stale", i), patience).runStale)
		}
		w.startGatewayClients()
		w.startPipelines()
		w.startMessaging()
		w.startCaching()
		for i, style := range config.Consumers {
			w.startConsumer(fmt.Sprint(style, i), style)
		}
	})
	return w
}

// Probe says why a workload could not start, if none of the nodes would answer it now.
func Probe(h Host, config Config) (err error) {
	w := &Workload{host: h, record: check.NewRecorder("probe", 0, func() int64 { return 1 }), config: config}
	for _, addr := range config.Addrs {
		c := w.dial("probe", addr, patience)
		call := c.call("CHANGES.INFO")
		if c.close(); call.Answered() {
			return nil
		}
		err = errors.Join(err, fmt.Errorf("%s: %s", addr, call.Outcome()))
	}
	return cmp.Or(err, errors.New("a workload needs an address"))
}

// Finish stops the clients, writes to each partition, reads every key back and
// waits until the consumers have every change. Call it on one of the host's
// threads, once the faults are healed. If it fails, the record fails its check.
func (w *Workload) Finish() error {
	w.stopping.Store(true)
	w.clients.wait(host.Forever)
	if w.partitions == 0 {
		return fmt.Errorf("no node answered CHANGES.INFO: %s", w.refusal)
	}
	if !w.finishMessaging() || !w.readBack() || !w.consumers.wait(w.config.Drain) {
		w.abandoned.Store(true)
		w.consumers.wait(host.Forever)
		return errors.New("the cluster did not serve the final read-back and drain")
	}
	w.record.Add(check.Event{Kind: check.KindFinished, Sent: w.record.Now()})
	return nil
}

// readBack reports whether the cluster answered all of it.
func (w *Workload) readBack() bool {
	c := w.newClient("final", patience)
	defer c.hangUp()
	for lane := range w.config.Groups {
		if !c.writeLast(lane) {
			return false
		}
	}
	if !w.tryGateways() {
		return false
	}
	for _, g := range w.groups { // the clients have stopped, so nothing adds to it
		if c.insist(g.partition, func() []request { return w.readAll(g) }) == nil {
			return false
		}
	}
	targets := make([]int64, w.partitions+check.Databases)
	for _, p := range w.followed {
		calls := c.insist(p, func() []request { return []request{plain("CHANGES.LOG", fmt.Sprint(p))} })
		if calls == nil {
			return false
		}
		info, _ := check.ParseInfo(calls[0].Reply, check.LogFields...) // the checker reports a bad reply
		targets[p] = info.Saved
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.targets = targets
	return true
}

func (c *client) writeLast(lane int) bool {
	g := c.w.group(lane)
	return c.insist(g.partition, func() []request { return []request{c.marked("APPEND", g.key(text), theMark)} }) != nil
}

// drained reports whether a consumer at seq has all of a partition that it needs.
func (w *Workload) drained(partition int, seq int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.targets != nil && seq >= w.targets[partition]
}

// layout is what never changes in a cluster.
type layout struct {
	history    string
	partitions int
	lanes      []int // each lane's partition
	followed   []int // the same, without repeats
}

func (w *Workload) learnLayout() bool {
	c := w.newClient("setup", w.config.Haste)
	defer c.hangUp()
	var giveUp host.Instant // once Finish waits, the cluster is healed and has only so long
	for !w.stopping.Load() || giveUp == 0 || w.host.Now() < giveUp {
		if w.stopping.Load() && giveUp == 0 {
			giveUp = w.host.Now().Add(w.config.Drain)
		}
		call := c.exchange(pick(w, w.config.Addrs), plain("CHANGES.INFO"))[0]
		info, err := check.ParseInfo(call.Reply, check.InfoFields...)
		if err != nil || info.Partitions < 1 || info.Partitions > check.Slots {
			w.refusal = call.Outcome()
			w.sleep(w.config.Backoff)
			continue
		}
		w.history, w.partitions = info.History, int(info.Partitions)
		for lane := range w.config.Groups - w.config.Databases*lanesPerDatabase {
			// An odd stride reaches every partition, and avoids falling in step with the placement.
			w.lanes = append(w.lanes, (check.PartitionOf(w.config.Run, w.partitions)+lane*61)%w.partitions)
		}
		for _, database := range w.config.databases() {
			w.lanes = append(w.lanes, slices.Repeat([]int{w.partitions + database - 1}, lanesPerDatabase)...)
		}
		w.followed = slices.Compact(slices.Sorted(slices.Values(w.lanes)))
		w.current = make([]*group, len(w.lanes))
		return true
	}
	return false
}

func (w *Workload) random(n int) int { return int(w.host.Random() % uint64(n)) }

func pick[T any](w *Workload, from []T) T { return from[w.random(len(from))] }

// about returns a random time with the given mean.
func (w *Workload) about(mean time.Duration) time.Duration {
	return time.Duration(w.host.Random() % uint64(2*mean+1))
}

func (w *Workload) sleep(mean time.Duration) { w.host.Sleep(w.about(mean)) }

// threads is a sync.WaitGroup that blocks only in the host.
type threads struct {
	host    Host
	running atomic.Int64
	idle    host.Signal
}

func newThreads(h Host) *threads { return &threads{host: h, idle: h.NewSignal()} }

func (t *threads) start(f func()) {
	t.running.Add(1)
	t.host.Go(func() {
		f()
		if t.running.Add(-1) == 0 {
			t.idle.Notify()
		}
	})
}

func (t *threads) wait(timeout time.Duration) bool {
	for t.running.Load() > 0 {
		if !t.idle.Wait(timeout) {
			return false
		}
	}
	return true
}
