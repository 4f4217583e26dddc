package gateway_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/simhost"
)

const (
	ms                     = time.Millisecond
	partitions             = 8
	plainAddr, clusterAddr = "gateway:6379", "gateway:6380"
)

// world is three real nodes and a gateway of one worker, so that all clients share its links, on a simulated host.
type world struct {
	*simhost.World
	*gateway.Gateway
	t        *testing.T
	config   gateway.Config
	machines []*simhost.Machine
	nodes    []*node.Node
	front    *simhost.Machine
	clients  *simhost.Process
	level    format.Level // at which its cluster begins
	alone    bool         // its nodes join nobody

	generalWay     bool          // for the nodes that start from now on
	leases         bool          // likewise
	historyBudget  int64         // of the nodes that start from now on
	allowanceBytes int64         // likewise
	dawdle         time.Duration // for which a node's next random number takes
	dawdleEach     time.Duration // and every one
	threadDelay    time.Duration // before each new thread of a node's begins
}

func newWorld(t *testing.T, config gateway.Config) *world {
	t.Parallel()
	return newSerialWorld(t, config)
}

func newSerialWorld(t *testing.T, config gateway.Config) *world {
	return newWorldAt(t, config, format.Latest)
}

// atEachLevel runs a test at the oldest format level and at the latest.
func atEachLevel(t *testing.T, config gateway.Config, test func(*world)) {
	t.Parallel()
	for _, level := range []format.Level{format.Oldest, format.Latest} {
		t.Run(fmt.Sprint("level ", int(level)), func(t *testing.T) {
			t.Parallel()
			test(newWorldAt(t, config, level))
		})
	}
}

func newWorldAt(t *testing.T, config gateway.Config, level format.Level) *world {
	w := &world{World: simhost.NewWorld(1), t: t, config: config, level: level, nodes: make([]*node.Node, 3), historyBudget: 1 << 30}
	w.SocketBytes, w.ShortIO = 256<<10, 0.02
	for i := range w.nodes {
		w.machines = append(w.machines, w.NewMachine(fmt.Sprint("n", i)))
		w.config.Nodes = append(w.config.Nodes, fmt.Sprint("n", i, ":7000"))
	}
	w.front, w.clients = w.NewMachine("gateway"), w.NewMachine("clients").Boot()
	w.found(partitions)
	p := w.front.Boot()
	w.config.Addr, w.config.ClusterAddr, w.config.Crossings = plainAddr, clusterAddr, true
	w.Gateway = must(gateway.Start(p, w.config, must(p.Listen(plainAddr)), must(p.Listen(clusterAddr))))
	w.pass(100 * ms)
	t.Cleanup(w.Close)
	return w
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *world) found(partitions int) {
	for i := range w.nodes {
		w.start(i)
	}
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: 3, Partitions: partitions, Copies: 3, MinCopies: 2, Level: w.level}})
	w.settle()
}

func (w *world) start(i int) {
	p, name, arena := w.machines[i].Boot(), w.machines[i].Name(), store.NewArena()
	w.t.Cleanup(func() { w.Close(); arena.Close() })
	config := node.Config{
		Profile: partmap.Profile{Name: name, Machine: name, Addr: name + ":7000", PeerAddr: name + ":8000"},
		Join:    []string{fmt.Sprint("n", (i+1)%3, ":8000"), fmt.Sprint("n", (i+2)%3, ":8000")},
		Version: "test", Users: w.config.Users, Log: slog.New(slog.DiscardHandler), Arena: arena, Workers: 1, MaxConnections: 100,
		MemoryLimit: 1 << 30, JournalBytes: 16 << 20, HistoryBudget: w.historyBudget, FailureTimeout: node.DefaultFailureTimeout, RebuildAfter: time.Hour,
		AllowanceBytes: w.allowanceBytes, GeneralWay: w.generalWay, ReadLeases: w.leases, Audit: w.config.Audit,
	}
	if w.nodes[i] = nil; w.alone {
		config.Join = nil
	}
	p.Go(func() {
		w.nodes[i] = must(node.Start(dawdler{p, w}, config, must(p.Listen(config.Addr)), must(p.Listen(config.PeerAddr))))
	})
	w.await(func() bool { return w.nodes[i] != nil })
}

func (w *world) await(done func() bool) {
	w.t.Helper()
	if err := w.RunUntil(done, 2*time.Minute); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) pass(d time.Duration) {
	if err := w.Run(d); err != nil {
		w.t.Fatal(err)
	}
}

// ask sends an operator's request to the first node, which must be running.
func (w *world) ask(q admin.Request) (result any) {
	done := false
	w.machines[0].Process().Go(func() {
		result, _ = w.nodes[0].Admin(q)
		done = true
	})
	w.await(func() bool { return done })
	return result
}

func (w *world) settle() (s *admin.Status) {
	for began := w.Now(); s == nil || !s.Settled; s, _ = w.ask(admin.Request{Op: admin.OpStatus}).(*admin.Status) {
		if w.pass(200 * ms); w.Now() > began+time.Minute {
			w.t.Fatalf("the cluster does not settle: %+v", s)
		}
	}
	return s
}

// active returns the machine that serves a key.
func (w *world) active(key string) *simhost.Machine {
	name := w.settle().Partitions[resp.Slot([]byte(key))*partitions/partmap.Slots].Active
	return w.machines[name[1]-'0']
}

// keyApartFrom returns a key that another node serves.
func (w *world) keyApartFrom(key string) string {
	for i, m := 0, w.active(key); ; i++ {
		if other := fmt.Sprint("other", i); w.active(other) != m {
			return other
		}
	}
}

func (w *world) restartAll() {
	for _, m := range w.machines {
		m.Process().Kill()
	}
	for i := range w.machines {
		w.start(i)
	}
}

// conn is a client. Its calls run the world until they return.
type conn struct {
	host.Conn
	w     *world
	in    []byte
	block []byte
}

func (w *world) dial() *conn { return w.dialFrom(w.clients, plainAddr) }

func (w *world) dialFrom(p *simhost.Process, addr string) *conn {
	c := &conn{Conn: must(p.Dial(addr, time.Second)), w: w}
	c.SetTimeout(20 * time.Second)
	return c
}

// send writes commands, whose arguments have spaces between them and a tilde for each space within.
func (c *conn) send(commands ...string) *conn {
	c.w.t.Helper()
	var out resp.Writer
	for _, command := range commands {
		words := strings.Fields(command)
		for i := range words {
			words[i] = strings.ReplaceAll(words[i], "~", " ")
		}
		out.Strings(words...)
	}
	return c.raw(string(out.Buf))
}

func (c *conn) raw(text string) *conn {
	c.w.t.Helper()
	if _, err := c.Write([]byte(text)); err != nil {
		c.w.t.Fatal(err)
	}
	return c
}

func (c *conn) receive() (commandtest.Reply, error) {
	for {
		if _, _, whole := resp.CutReply(c.in); whole { // which copies nothing of a reply that is still arriving
			reply, rest, _ := commandtest.CutReply(c.in)
			c.in = rest
			return reply, nil
		}
		if c.block == nil {
			c.block = make([]byte, 64<<10)
		}
		n, err := c.Read(c.block)
		if c.in = append(c.in, c.block[:n]...); err != nil {
			return commandtest.Reply{}, err
		}
	}
}

func (c *conn) next() commandtest.Reply {
	c.w.t.Helper()
	reply, err := c.receive()
	if err != nil {
		c.w.t.Fatal(err)
	}
	return reply
}

// expect takes replies, as Reply.String writes them. If one ends in "…", more may follow.
func (c *conn) expect(want ...string) *conn {
	c.w.t.Helper()
	for i := range want {
		got := c.next().String()
		if start, open := strings.CutSuffix(want[i], "…"); got != want[i] && (!open || !strings.HasPrefix(got, start)) {
			c.w.t.Fatalf("reply %d is %.200s, want %.200s", i, got, want[i])
		}
	}
	return c
}

// says is given commands and their replies in turn, and sends them all at once.
func (c *conn) says(pairs ...string) *conn {
	c.w.t.Helper()
	var commands, replies []string
	for i := 0; i < len(pairs); i += 2 {
		commands, replies = append(commands, pairs[i]), append(replies, pairs[i+1])
	}
	return c.send(commands...).expect(replies...)
}

func (c *conn) expectEnd() {
	c.w.t.Helper()
	began := c.w.Now()
	if reply, err := c.receive(); err == nil || c.w.Now()-began > 15*time.Second {
		c.w.t.Fatalf("the connection is still open: %.100s, %v", reply, err)
	}
}

// shop returns users whose passwords are their names backwards.
func shop() func() auth.Users {
	users := must(auth.ParseUsers("shop data pohs\nindexer streams rexedni\nroot all toor"))
	return func() auth.Users { return users }
}

// ration lets a process run and pauses it, so many times in turn. Work takes no simulated time, and only some builds
// preempt, so this is how a test makes a process slow.
func (w *world) ration(p *simhost.Process, runs, waits time.Duration, times int) {
	w.Preempt = 0
	p.Resume()
	if times > 0 {
		w.After(runs, p.Pause)
		w.After(runs+waits, func() { w.ration(p, runs, waits, times-1) })
	}
}
