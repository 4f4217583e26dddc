package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
)

func answering(t *testing.T, result any, err error) string {
	return clienttest.Listen(t, "", func(admin.Request) (any, error) { return result, err })
}

func TestRequestFindsANodeThatCanAnswer(t *testing.T) {
	good := answering(t, admin.Node{Name: "good"}, nil)
	for name, first := range map[string]string{
		"frozen":        clienttest.Frozen(t),
		"hangs up":      answering(t, nil, io.EOF),
		"no controller": answering(t, nil, errors.New("TRYAGAIN no controller")),
	} {
		if node, err := New(Options{Addrs: []string{first, good}}).Node(t.Context()); node.Name != "good" {
			t.Errorf("%s: got %+v, %v", name, node, err)
		}
	}
}

func TestManyFrozenNeighboursCostLittle(t *testing.T) {
	t.Parallel()
	addrs := slices.Repeat([]string{clienttest.Frozen(t)}, 300) // one at a time, they would outlast the context
	ctx, cancel := context.WithTimeout(t.Context(), 200*stagger)
	defer cancel()
	if node, err := New(Options{Addrs: append(addrs, answering(t, admin.Node{Name: "good"}, nil))}).Node(ctx); node.Name != "good" {
		t.Errorf("got %+v, %v", node, err)
	}
}

func TestAWidenedClientOutlastsItsAddresses(t *testing.T) {
	status := &admin.Status{Nodes: []admin.Node{{Up: true, Addr: answering(t, admin.Node{Name: "other"}, nil)}}}
	if node, err := New(Options{Addrs: []string{clienttest.Frozen(t)}}).Widened(status).Node(t.Context()); node.Name != "other" {
		t.Errorf("got %+v, %v", node, err)
	}
}

func TestRefusalIsFinal(t *testing.T) {
	c := New(Options{Addrs: []string{answering(t, nil, errors.New("ERR too few copies"))}})
	if err := c.Persist(t.Context(), admin.Request{Op: admin.OpDrain}, nil, func() { t.Fatal("retried") }); !errors.Is(err, Refusal("too few copies")) {
		t.Fatalf("got %v", err)
	}
}

func TestFrozenNodesTimeOut(t *testing.T) {
	t.Parallel()
	_, err := New(Options{Addrs: []string{clienttest.Frozen(t), clienttest.Frozen(t)}}).Status(t.Context())
	if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "timed out") {
		t.Fatalf("got %v", err)
	}
}

func TestCancelEndsARequestInFlight(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	addr := clienttest.Listen(t, "", func(admin.Request) (any, error) {
		cancel()
		<-t.Context().Done()
		return nil, io.EOF
	})
	if _, err := New(Options{Addrs: []string{addr}}).Node(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
}

func TestPasswords(t *testing.T) {
	addr := clienttest.Listen(t, "right", func(admin.Request) (any, error) { return admin.Node{Name: "n0"}, nil })
	for password, want := range map[string]string{"right": "n0", "wrong": "WRONGPASS", "": "BATON_PASSWORD"} {
		node, err := New(Options{Addrs: []string{addr}, Password: password}).Node(t.Context())
		if node.Name != want && (!errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q: got %+v, %v", password, node, err)
		}
	}
}

func TestStatusPrefersANodeWithAController(t *testing.T) {
	cutOff := answering(t, admin.Status{Cluster: "old view"}, nil)
	outside := answering(t, nil, errors.New("ERR not in a cluster"))
	current := answering(t, admin.Status{Cluster: "current", Controller: "n2"}, nil)
	for want, addrs := range map[string][]string{"current": {cutOff, outside, current}, "old view": {cutOff, outside}} {
		if status, err := New(Options{Addrs: addrs}).Status(t.Context()); err != nil || status.Cluster != want {
			t.Errorf("got %+v, %v, want %s", status, err, want)
		}
	}
}

func TestStatusDoesNotWaitForANodeThatFallsSilent(t *testing.T) {
	t.Parallel()
	silent := clienttest.Listen(t, "", func(admin.Request) (any, error) {
		<-t.Context().Done()
		return nil, io.EOF
	})
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout-time.Second)
	defer cancel()
	status, err := New(Options{Addrs: []string{silent, answering(t, admin.Status{Controller: "n2"}, nil)}}).Status(ctx)
	if err != nil || status.Controller != "n2" {
		t.Fatalf("got %+v, %v", status, err)
	}
}

func TestCreate(t *testing.T) {
	for name, c := range map[string]struct {
		nodes     []admin.Node
		wantSent  []string
		wantError string
	}{
		"new":         {nodes: []admin.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, wantSent: []string{"a init ", "b join a:8000", "c join a:8000"}},
		"interrupted": {nodes: []admin.Node{{Name: "a", Cluster: "1"}, {Name: "b", Cluster: "1"}, {Name: "c"}}, wantSent: []string{"c join a:8000"}},
		"stray":       {nodes: []admin.Node{{Name: "a"}, {Name: "b", Cluster: "1"}}, wantError: "already belongs to cluster 1"},
		"same name":   {nodes: []admin.Node{{Name: "a"}, {Name: "a"}}, wantError: `both named "a"`},
	} {
		var mu sync.Mutex
		var addrs, sent []string
		for _, node := range c.nodes {
			node.PeerAddr = node.Name + ":8000"
			addrs = append(addrs, clienttest.Listen(t, "", func(req admin.Request) (any, error) {
				mu.Lock()
				defer mu.Unlock()
				if req.Op != admin.OpNode {
					sent = append(sent, node.Name+" "+string(req.Op)+" "+strings.Join(req.Seeds, ","))
				}
				return node, nil
			}))
		}
		created, err := New(Options{Addrs: addrs}).Create(t.Context(), admin.Init{})
		mu.Lock()
		slices.Sort(sent)
		if !slices.Equal(sent, c.wantSent) || created != (name == "new") || (err == nil) != (c.wantError == "") || err != nil && !strings.Contains(err.Error(), c.wantError) {
			t.Errorf("%s: sent %q, created %t, %v", name, sent, created, err)
		}
		mu.Unlock()
	}
}

func TestCreateWaitsForANodeThatIsStarting(t *testing.T) {
	var asked atomic.Int32
	addr := clienttest.Listen(t, "", func(admin.Request) (any, error) {
		if asked.Add(1) <= 2 {
			return nil, io.EOF
		}
		return admin.Node{Name: "a"}, nil
	})
	if created, err := New(Options{Addrs: []string{addr}}).Create(t.Context(), admin.Init{}); !created || err != nil {
		t.Fatalf("created %t, %v", created, err)
	}
}

func TestAListedNodeThatHasForgottenItsClusterIsToldAgain(t *testing.T) {
	t.Parallel()
	var seeds atomic.Value
	forgetful := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		if req.Op == admin.OpJoin {
			seeds.Store(strings.Join(req.Seeds, ","))
		}
		return admin.Node{Name: "a"}, nil
	})
	rejoin := New(Options{Addrs: []string{forgetful, answering(t, admin.Node{Name: "b", Cluster: "1"}, nil)}}).Rejoiner(t.Context())
	time.Sleep(rejoinEvery)
	rejoin(&admin.Status{Nodes: []admin.Node{{Name: "a", PeerAddr: "a:8000"}, {Name: "b", PeerAddr: "b:8000", Up: true}}})
	if got := seeds.Load(); got != "b:8000" {
		t.Errorf("it was told to join %v", got)
	}
}

func TestCompleteInit(t *testing.T) {
	for nodes, want := range map[int][2]int{1: {1, 1}, 2: {2, 2}, 3: {3, 2}, 60: {3, 2}} {
		if got, err := CompleteInit(admin.Init{Nodes: nodes, Partitions: 1}); err != nil || [2]int{got.Copies, got.MinCopies} != want {
			t.Errorf("%d nodes: got %+v, %v", nodes, got, err)
		}
	}
	for init, flag := range map[*admin.Init]string{
		{Nodes: 0, Partitions: 8}:               "--nodes",
		{Nodes: 4, Partitions: 1000}:            "--partitions",
		{Nodes: 4, Partitions: 32768}:           "--partitions",
		{Nodes: 2, Partitions: 8, Copies: 3}:    "--copies",
		{Nodes: 4, Partitions: 8, MinCopies: 1}: "--min-copies",
		{Nodes: 4, Partitions: 8, MinCopies: 4}: "--min-copies",
	} {
		if _, err := CompleteInit(*init); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("%+v: got %v, want a word on %s", init, err, flag)
		}
	}
}

// Removing the controller makes it hang up, and leaves the others without one for a moment.
func TestARequestIsRepeatedIfAnyNodeHadNoController(t *testing.T) {
	leaderless, leaving := answering(t, nil, errors.New("TRYAGAIN no controller")), answering(t, nil, io.EOF)
	for _, addrs := range [][]string{{leaderless, leaving}, {leaving, leaderless}} {
		if err := New(Options{Addrs: addrs}).Do(t.Context(), admin.Request{Op: admin.OpRemove}, nil); !errors.Is(err, ErrTryAgain) {
			t.Errorf("got %v", err)
		}
	}
}

func TestANodeThatCannotAnswerYetIsNotSaidToLackAController(t *testing.T) {
	for want, prefix := range map[string]string{ErrTryAgain.Error(): "", "the node is loading its data": "the node is loading its data: "} {
		addr := answering(t, nil, errors.New("TRYAGAIN "+prefix+admin.ErrRetry.Error()))
		err := New(Options{Addrs: []string{addr}}).Do(t.Context(), admin.Request{Op: admin.OpScrub}, nil)
		if !errors.Is(err, ErrTryAgain) || err.Error() != want {
			t.Errorf("got %q, want %q", err, want)
		}
	}
}
