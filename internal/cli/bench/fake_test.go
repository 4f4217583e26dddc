package bench

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/changestest"
)

const (
	fakePartitions = 64
	fakeID         = "0000000100000001" // its history, and its only branch
)

// fake is a cluster whose nodes share one store. It is right until a test gives it a fault.
type fake struct {
	listeners []net.Listener
	addrs     []string

	mu        sync.Mutex
	owners    [fakePartitions]int
	entries   [fakePartitions]struct{ owner, version int } // the map, as last told
	version   int
	slotsOnly bool           // as any other server
	asked     map[string]int // how often each command came
	frozen    map[int]bool
	stuck     map[string]int // how often each command has met a frozen node
	closed    bool
	store     map[string]*item
	logs      [fakePartitions][]fakeChange
	written   map[string]int // how often each value was sent
	fault     fault
	calls     int
}

type item struct {
	values   []string // a string, or a hash's names and values
	previous []string
	deadline time.Time
}

type fakeChange struct {
	op, key string
	values  []string
	last    bool
}

// A fault is a set of hooks, which run under the fake's lock.
type fault struct {
	// command may answer in place of run.
	command func(args []string, w *resp.Writer, run func(*resp.Writer))
	// log may alter what a command adds to its partition's stream.
	log func(made []fakeChange) []fakeChange
	// event may send something before a partition's changes, or hold them back.
	event func(partition int, from *int, w *resp.Writer) (events int, hold bool)
}

func newFake(t *testing.T, nodes int) *fake {
	f := &fake{frozen: map[int]bool{}, store: map[string]*item{}, written: map[string]int{}, asked: map[string]int{}, stuck: map[string]int{}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		f.addrs, f.listeners = append(f.addrs, listener.Addr().String()), append(f.listeners, listener)
		running.Go(func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				running.Go(func() { f.serve(node, conn) })
			}
		})
	}
	t.Cleanup(func() { f.change(func() { f.closed = true }) })
	f.change(func() {
		for p := range f.owners {
			f.owners[p] = p % nodes
		}
	})
	return f
}

func (f *fake) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// every reports true once in n calls.
func (f *fake) every(n int) bool {
	f.calls++
	return f.calls%n == 0
}

func partitionOf(key string) int { return resp.Slot([]byte(key)) * fakePartitions / load.Slots }

// hangUp, as a whole reply, makes the fake close the connection instead.
const hangUp = "hang up"

type fakeSession struct {
	node    int
	queued  [][]string // nil outside a transaction
	streams map[int]*int
}

func (f *fake) serve(node int, conn net.Conn) {
	defer conn.Close()
	s := &fakeSession{node: node, streams: map[int]*int{}}
	parser := resp.Parser{Limits: resp.Limits{Args: 100, ArgBytes: 1 << 20, RequestBytes: 2 << 20}}
	var in, out []byte
	for chunk := make([]byte, 16<<10); ; {
		words, n, err := parser.Parse(in)
		if err != nil {
			return
		}
		if n == 0 {
			if _, err := conn.Write(out); err != nil {
				return
			}
			if n, err = conn.Read(chunk); err != nil {
				return
			}
			in, out = append(in, chunk[:n]...), out[:0]
			continue
		}
		var args []string
		for _, word := range words {
			args = append(args, string(word))
		}
		if in = in[n:]; args[0] == "CHANGES.READ" {
			time.Sleep(2 * time.Millisecond)
		}
		reply := f.handle(s, args)
		if string(reply) == hangUp {
			return
		}
		out = append(out, reply...)
	}
}

// await returns once something holds of the fake, or it has been closed.
func (f *fake) await(holds func() bool) {
	for done := false; !done; time.Sleep(time.Millisecond) {
		f.change(func() { done = f.closed || holds() })
	}
}

// awaitWrites returns once the fake has got a few hundred more.
func (f *fake) awaitWrites() {
	var before int
	f.change(func() { before = f.asked["SET"] })
	f.await(func() bool { return f.asked["SET"] > before+300 })
}

// awaitStuckLoad returns once a frozen node has got a request of the workload.
func (f *fake) awaitStuckLoad() {
	f.await(func() bool {
		for command := range f.stuck {
			if command != "CLUSTER" && !strings.HasPrefix(command, "CHANGES.") {
				return true
			}
		}
		return false
	})
}

func (f *fake) handle(s *fakeSession, args []string) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.frozen[s.node] {
		f.stuck[args[0]]++
	}
	for f.frozen[s.node] && !f.closed {
		f.mu.Unlock()
		time.Sleep(time.Millisecond)
		f.mu.Lock()
	}
	w := &resp.Writer{Proto: 2}
	switch f.asked[args[0]]++; args[0] {
	case "PING", "SCRIPT":
		w.OK()
	case "WAITAOF":
		f.hooked(args, w, func(w *resp.Writer) { w.Raw([]byte("*2\r\n:1\r\n:2\r\n")) })
	case "CLUSTER":
		switch f.asked[args[1]]++; {
		case args[1] == "SLOTS":
			f.slots(w)
		case f.slotsOnly:
			w.Error("ERR unknown subcommand")
		default:
			f.actives(args[2], w)
		}
	case "CHANGES.INFO":
		w.Raw(fmt.Appendf(nil, "*4\r\n$7\r\nhistory\r\n$16\r\n%s\r\n$10\r\npartitions\r\n:%d\r\n", fakeID, fakePartitions))
	case "CHANGES.OPEN":
		f.open(s, args, w)
	case "CHANGES.CLOSE":
		p, _ := strconv.Atoi(args[1])
		delete(s.streams, p)
		w.Int(1)
	case "CHANGES.READ":
		f.read(s, w)
	case "MULTI":
		s.queued = [][]string{}
		w.OK()
	case "EXEC":
		f.run(s, []string{"EXEC", s.queued[0][1]}, s.queued, w)
		s.queued = nil
	default:
		if s.queued == nil {
			f.run(s, args, [][]string{args}, w)
		} else {
			s.queued = append(s.queued, args)
			w.Simple("QUEUED")
		}
	}
	return w.Buf
}

func (f *fake) hooked(args []string, w *resp.Writer, run func(*resp.Writer)) {
	if f.fault.command == nil {
		run(w)
	} else {
		f.fault.command(args, w, run)
	}
}

func (f *fake) redirected(s *fakeSession, p int, w *resp.Writer) bool {
	if f.owners[p] != s.node {
		w.Error(fmt.Sprintf("MOVED %d %s", p*load.Slots/fakePartitions, f.addrs[f.owners[p]]))
	}
	return f.owners[p] != s.node
}

func keyOf(args []string) string {
	if args[0] == "EVALSHA" {
		return args[3]
	}
	return args[1]
}

func (f *fake) run(s *fakeSession, args []string, commands [][]string, w *resp.Writer) {
	p := partitionOf(keyOf(args))
	if args[0] == "SET" {
		f.written[args[1]+args[2]]++
	}
	if f.redirected(s, p, w) {
		return
	}
	f.hooked(args, w, func(w *resp.Writer) {
		if args[0] == "EXEC" {
			w.Array(len(commands))
		}
		var made []fakeChange
		for _, command := range commands {
			made = append(made, f.execute(command, w)...)
		}
		if len(made) > 0 {
			if made[len(made)-1].last = true; f.fault.log != nil {
				made = f.fault.log(made)
			}
			f.logs[p] = append(f.logs[p], made...)
		}
	})
}

func (f *fake) live(key string) []string {
	if it := f.store[key]; it != nil && time.Now().Before(it.deadline) {
		return it.values
	}
	return nil
}

func (f *fake) put(op, key, holdMillis string, values ...string) []fakeChange {
	life := time.Hour
	if ms, err := strconv.Atoi(holdMillis); err == nil {
		life = time.Duration(ms) * time.Millisecond
	}
	f.store[key] = &item{values: values, previous: f.live(key), deadline: time.Now().Add(life)}
	return []fakeChange{{op: op, key: key, values: values}}
}

func (f *fake) execute(args []string, w *resp.Writer) (made []fakeChange) {
	old := f.live(args[1])
	switch {
	case args[0] == "GET" && old == nil, args[0] == "SET" && args[3] == "NX" && old != nil:
		w.Null()
	case args[0] == "GET":
		w.BulkString(old[0])
	case args[0] == "HGETALL":
		w.Strings(old...)
	case args[0] == "EXPIRE":
		w.Flag(old != nil)
	case args[0] == "SET":
		w.OK()
		return f.put("put", args[1], strings.Join(args[5:], ""), args[2])
	case args[0] == "HSET":
		w.Int(int64(2 - len(old)/2))
		return f.put("patch", args[1], "", args[2:]...)
	case args[0] == "EVALSHA":
		n, _ := strconv.Atoi(args[2])
		for _, key := range args[3:][:n] {
			if f.live(key) != nil {
				w.Int(0)
				return nil
			}
		}
		for i, key := range args[3:][:n] {
			made = append(made, f.put("put", key, args[3+n], args[4+n+i])...)
		}
		w.Int(1)
	default:
		w.Error("ERR unknown command")
	}
	return made
}

func (f *fake) actives(version string, w *resp.Writer) {
	since, _ := strconv.Atoi(version)
	for p, owner := range f.owners {
		if e := &f.entries[p]; e.owner != owner || e.version == 0 {
			f.version++
			e.owner, e.version = owner, f.version
		}
	}
	w.Raw(fmt.Appendf(nil, "*6\r\n+version\r\n:%d\r\n+partitions\r\n:%d\r\n+actives\r\n", f.version, fakePartitions))
	start, changed := len(w.Buf), 0
	for p, owner := range f.owners {
		if f.entries[p].version > since {
			changed++
			w.Array(2)
			w.BulkString(f.addrs[owner])
			w.Int(int64(p))
		}
	}
	w.InsertArray(start, changed)
}

func (f *fake) slots(w *resp.Writer) {
	const size = load.Slots / fakePartitions
	w.Array(fakePartitions)
	for p, owner := range f.owners {
		host, port, _ := net.SplitHostPort(f.addrs[owner])
		w.Raw(fmt.Appendf(nil, "*3\r\n:%d\r\n:%d\r\n*3\r\n$%d\r\n%s\r\n:%s\r\n", p*size, (p+1)*size-1, len(host), host, port))
		w.BulkString(fmt.Sprintf("%040d", owner))
	}
}

func (f *fake) open(s *fakeSession, args []string, w *resp.Writer) {
	p, _ := strconv.Atoi(args[1])
	if f.redirected(s, p, w) {
		return
	}
	from := len(f.logs[p])
	switch args[2] {
	case "START":
		from = 0
	case "FROM":
		from, _ = strconv.Atoi(args[5])
	}
	s.streams[p] = &from
	w.Map(6)
	for _, name := range []string{"history", "branch"} {
		w.BulkString(name)
		w.BulkString(fakeID)
	}
	for name, n := range map[string]int{"epoch": 1, "seq": from, "saved": len(f.logs[p])} {
		w.BulkString(name)
		w.Int(int64(n))
	}
	w.BulkString("log")
	w.Raw([]byte("*1\r\n*2\r\n$16\r\n" + fakeID + "\r\n:0\r\n"))
}

func beginEvent(w *resp.Writer, p int, kind string, seq int) {
	w.Array(5)
	w.Int(int64(p))
	w.BulkString(kind)
	w.BulkString(fakeID)
	w.Int(int64(seq))
}

func (f *fake) read(s *fakeSession, w *resp.Writer) {
	events := 0
	for p, from := range s.streams {
		if f.owners[p] != s.node {
			beginEvent(w, p, "end", *from)
			w.BulkString("epoch-changed")
			delete(s.streams, p)
			events++
			continue
		}
		if f.fault.event != nil {
			n, hold := f.fault.event(p, from, w)
			if events += n; hold {
				continue
			}
		}
		if *from == len(f.logs[p]) {
			continue
		}
		events++
		beginEvent(w, p, "changes", len(f.logs[p]))
		w.Array(len(f.logs[p]) - *from)
		for _, c := range f.logs[p][*from:] {
			*from++
			change := changes.Change{Seq: uint64(*from), Key: []byte(c.key), Type: changes.TypeHash, DeadlineMs: 1, TimeMs: 1, Last: c.last}
			if change.Op, _ = changes.ParseOp(c.op); len(c.values) == 1 {
				change.Type, change.Value = changes.TypeString, []byte(c.values[0])
			}
			for i := 1; i < len(c.values); i += 2 {
				change.Members = append(change.Members, changes.Member{Name: []byte(c.values[i-1]), Value: []byte(c.values[i])})
			}
			w.Bulk(changestest.Pack(change))
		}
	}
	w.InsertArray(0, events)
}
