package command_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// node is a Server that runs commands as a connection would, with no replicas or disk.
type node struct {
	command.Caches
	t       testing.TB
	m       *partmap.Map
	stores  []*store.Store
	mirrors []*store.Store // are given only the changes
	arena   *store.Arena
	index   record.Index
	nowMs   int64
	extraUs int64
	rand    *rand.Rand
	budget  command.Budget

	clients, killed []*command.Client
	out             resp.Writer
	changes         []byte // of the latest Tx
}

const partitions = 4

func (n *node) Guide() *partmap.Node { return nil }

// newNode returns node 1, active for every partition. Node 2 is in the map too.
func newNode(t testing.TB) *node {
	n := &node{t: t, nowMs: 1_700_000_000_000, rand: rand.New(rand.NewPCG(1, 2)), budget: command.Budget{Steps: command.FullSteps}}
	n.place(1, 1, 1, 1)
	n.m.BeginAt(format.Latest)
	arena := store.NewArena()
	n.arena = arena
	t.Cleanup(arena.Close)
	for range n.m.AllPartitions() {
		n.stores, n.mirrors = append(n.stores, store.New(arena, 1)), append(n.mirrors, store.New(arena, 2))
	}
	n.connect(auth.All)
	return n
}

func (n *node) place(actives ...partmap.NodeID) {
	n.m = &partmap.Map{Settings: partmap.Settings{Cluster: 0xc, Partitions: partitions}}
	for id := partmap.NodeID(1); id <= 2; id++ {
		n.m.Nodes = append(n.m.Nodes, &partmap.Node{ID: id, Profile: partmap.Profile{
			Addr: fmt.Sprintf("127.0.0.1:700%d", id), PeerAddr: fmt.Sprintf("127.0.0.1:800%d", id),
		}})
	}
	for _, id := range actives {
		n.m.Entries = append(n.m.Entries, &partmap.Entry{Epoch: 1, Index: 5, Active: partmap.Member{Node: id}})
	}
}

// connect makes the client that sends the commands from now on.
func (n *node) connect(anonymous auth.Rights) {
	id := len(n.clients) + 1
	n.clients = append(n.clients, command.NewClient(uint64(id), fmt.Sprintf("127.0.0.1:%d", id), "127.0.0.1:7001", n.nowMs, anonymous))
	n.out.Proto = 2
}

func (n *node) Map() *partmap.Map          { return n.m }
func (n *node) Self() partmap.NodeID       { return 1 }
func (n *node) Clients() []*command.Client { return append([]*command.Client(nil), n.clients...) }
func (n *node) Kill(c *command.Client)     { n.killed = append(n.killed, c) }
func (n *node) NowMs() int64               { return n.nowMs }
func (n *node) NowUs() int64               { return n.nowMs*1000 + n.extraUs }
func (n *node) Random() uint64             { return n.rand.Uint64() }
func (n *node) Info() command.Info {
	return command.Info{Data: &admin.Totals{MemoryLimit: 1000, Databases: []admin.KeyCount{{Keys: 3}}}}
}

func (n *node) Authenticate(_, user, password string) (auth.Grant, bool) {
	return auth.Grant{Rights: n.rights(user, password)}, false
}

func (n *node) rights(user, password string) auth.Rights {
	return map[string]auth.Rights{"default:all": auth.All, "app:data": auth.Data, "indexer:streams": auth.Streams}[user+":"+password]
}

func toArgs(words []string) (args [][]byte) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

// do returns the reply, after checking that there is exactly one.
func (n *node) do(words ...string) commandtest.Reply {
	n.t.Helper()
	n.out.Buf = n.out.Buf[:0]
	if errText := n.run(toArgs(words)); errText != "" {
		n.out.Error(errText)
	}
	reply, rest, ok := commandtest.CutReply(n.out.Buf)
	if !ok || len(rest) > 0 {
		n.t.Fatalf("%q: not one reply: %q", words, n.out.Buf)
	}
	return reply
}

func (n *node) newCall(args [][]byte) *command.Call {
	return &command.Call{Args: args, Out: &n.out, Client: n.clients[len(n.clients)-1], Server: n, Channels: noSubscribers{}}
}

func (n *node) run(args [][]byte) (errText string) {
	c := n.newCall(args)
	spec, errText := c.Client.Lookup(args)
	if spec == nil {
		return errText
	}
	if errText := c.Client.Admit(spec, args); errText != "" {
		return errText
	}
	slot, errText := spec.Slot(c.Client.Database(), args)
	if errText != "" {
		return errText
	}
	run := func(tx *store.Tx) error {
		if c.Tx = tx; spec.Scope == command.Script {
			return command.RunScript(c, n.budget)
		}
		if spec.Heavy != nil {
			spec.Heavy(c)
		}
		return spec.Perform(c)
	}
	var err error
	switch {
	case spec.Scope == command.Session:
		n.out.Simple("SESSION")
	case spec.Scope == command.Sweep:
		n.sweep(spec.Start(c))
	case slot < 0:
		err = run(nil)
	default:
		err = n.inTx(n.m.PartitionOf(slot), run)
	}
	if err != nil {
		n.out.Buf = n.out.Buf[:0]
		return err.Error()
	}
	return ""
}

func (n *node) sweep(s command.Sweeper) {
	if s == nil {
		return
	}
	for p, ok := s.Next(); ok; p, ok = s.Next() {
		if int(p) >= n.m.Partitions || n.m.Entries[p].Active.Node != n.Self() {
			continue
		}
		_ = n.inTx(p, func(tx *store.Tx) error {
			s.Step(tx)
			return nil
		})
	}
	s.Finish(&n.out)
}

func (n *node) inTx(p record.PartitionID, run func(*store.Tx) error) error {
	tx := n.stores[p].Begin(n.nowMs, n.changes[:0])
	if err := run(tx); err != nil {
		tx.Abort()
		return err
	}
	n.changes, _ = tx.Changes()
	n.index++
	tx.Commit(n.index)
	n.stores[p].Release(n.index)
	if err := n.mirrors[p].Apply(n.changes); err != nil {
		n.t.Fatal(err)
	}
	return nil
}

// expect runs lines of "request => reply". A request is written inline, and a reply as
// Reply.String gives it. A reply that ends in "…" need only start that way.
func (n *node) expect(transcript string) {
	n.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		request, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		got := n.do(split(n.t, request)...).String()
		if prefix, open := strings.CutSuffix(want, "…"); got != want && (!open || !strings.HasPrefix(got, prefix)) {
			n.t.Errorf("%s\n\tgot  %.300s\n\twant %s", request, got, want)
		}
	}
}

func split(t testing.TB, request string) (words []string) {
	args, _, err := new(resp.Parser).Parse([]byte(request + "\n"))
	if err != nil {
		t.Fatal(request, err)
	}
	for _, arg := range args {
		words = append(words, string(arg))
	}
	return words
}

// checkReplay checks that the changes alone have rebuilt the same data.
func (n *node) checkReplay(audit [][]string) {
	n.t.Helper()
	for _, args := range audit {
		want := n.do(args...)
		n.stores, n.mirrors = n.mirrors, n.stores
		got := n.do(args...)
		n.stores, n.mirrors = n.mirrors, n.stores
		if err := commandtest.Compare(args, got, want); err != nil || got.Text != want.Text {
			n.t.Fatalf("%q: the changes give %s, but the data is %s", args, got, want)
		}
	}
}
