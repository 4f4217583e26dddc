package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

// step is a request that a command must send next, and the answer that it gets.
type step struct {
	request string
	answer  any // a result, an error, or a func() any that gives one
}

// reachable is a status whose nodes are all at the scripted node's address.
type reachable admin.Status

// converse runs a command against a node that follows a script, which must be used up.
func converse(ctx context.Context, t *testing.T, args, stdin string, script ...step) (string, error) {
	t.Helper()
	var mu sync.Mutex
	var addr string
	mu.Lock()
	addr = clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		if req.Op == admin.OpNode && req.Node != "" {
			return nil, errors.New("ERR no other node answers")
		}
		mu.Lock()
		defer mu.Unlock()
		got := strings.TrimSpace(fmt.Sprint(req.Op, " ", req.Node))
		if req.DryRun {
			got += "?"
		}
		if len(script) == 0 || script[0].request != got {
			t.Errorf("baton %s sent %q with %d steps left", args, got, len(script))
			return nil, errors.New("ERR not in the script")
		}
		answer := script[0].answer
		script = script[1:]
		switch a := answer.(type) {
		case error:
			return nil, a
		case func() any:
			return a(), nil
		case reachable:
			a.Nodes = slices.Clone(a.Nodes)
			for i := range a.Nodes {
				a.Nodes[i].Addr = addr
			}
			return admin.Status(a), nil
		}
		return answer, nil
	})
	mu.Unlock()
	out, err := execute(ctx, args+" --addr "+addr, stdin)
	mu.Lock()
	defer mu.Unlock()
	if len(script) > 0 {
		t.Errorf("baton %s ended before %q: %v", args, script[0].request, err)
	}
	return out, err
}

// cluster is a status of nodes a, b and c, with one partition.
func cluster(held, plan string) admin.Status {
	holders, planned := strings.Split(held, ""), strings.Split(plan, "")
	return admin.Status{
		Healthy: true, Complete: true, Settled: held == plan, Cluster: "c1", Controller: "a", Copies: 2, MinCopies: 2, Level: format.Latest,
		Nodes:      []admin.Node{{Name: "a", Up: true, Drained: !strings.Contains(plan, "a")}, {Name: "b", Up: true}, {Name: "c", Up: true}},
		Partitions: []admin.Partition{{Active: holders[0], Replicas: holders[1:], Plan: planned, Serving: true, Settled: held == plan}},
	}
}

var (
	offA        = []admin.Move{{From: []string{"a", "b"}, To: []string{"b", "c"}}}
	errTryAgain = errors.New("TRYAGAIN no controller")
	loss        = []admin.Loss{{Source: "b", Seq: 41, Missing: []string{"a"}}}
)

func TestConversations(t *testing.T) {
	withoutA, deadA, waiting := cluster("bc", "bc"), cluster("b", "ab"), cluster("b", "ab")
	withoutA.Nodes, deadA.Nodes[0].Up, waiting.Partitions[0].Serving = withoutA.Nodes[1:], false, false
	looksForTears := step{"status", reachable(waiting)}
	worse := []admin.Loss{{Source: "c", Seq: 7, Missing: []string{"a", "b"}}}
	for _, c := range []struct {
		name, args, stdin, want string // want is in the output or the error
		fails                   bool
		script                  []step
	}{
		{name: "drain outlasts an election", args: "drain a", want: "moving 1 copy and 1 active role\na is drained", script: []step{
			{"drain a", errTryAgain}, {"drain a", offA}, {"status", cluster("ab", "bc")}, {"status", admin.Status{}}, {"status", cluster("bc", "bc")},
		}},
		{name: "a status from before the plan is not the end", args: "rebalance", want: "every role is in place", script: []step{
			{"rebalance", offA}, {"status", cluster("ab", "ab")}, {"status", cluster("ab", "bc")}, {"status", cluster("bc", "bc")},
		}},
		{name: "move", args: "move 0 b", want: "partition 0 is active on b", script: []step{
			{"move b", offA}, {"status", cluster("ab", "bc")}, {"status", cluster("bc", "bc")},
		}},
		{name: "a move that is called off", args: "move 0 b", want: "no longer to move to b", fails: true, script: []step{
			{"move b", offA}, {"status", cluster("ab", "bc")}, {"status", cluster("ab", "ab")}, {"status", cluster("ac", "ac")},
		}},
		{name: "dry run", args: "undrain c --dry-run", want: "0          a,b   b,c\nwould move", script: []step{{"undrain c?", offA}}},
		{name: "refusal", args: "drain a", want: "too few copies", fails: true, script: []step{{"drain a", errors.New("ERR too few copies")}}},
		{name: "remove drains first", args: "remove a", want: "a is removed", script: []step{
			{"status", cluster("ab", "ab")}, {"drain a", offA}, {"status", cluster("bc", "bc")}, {"remove a", nil}, {"status", cluster("bc", "bc")}, {"status", withoutA},
		}},
		{name: "remove a dead node", args: "remove a", want: "a is removed", script: []step{{"status", deadA}, {"remove a", nil}, {"status", withoutA}}},
		{name: "a removal whose answer was lost", args: "remove a", want: "a is removed", script: []step{
			{"status", deadA}, {"remove a", errTryAgain}, {"remove a", fmt.Errorf("ERR %w", admin.NoSuchNode("a"))}, {"status", withoutA},
		}},
		{name: "remove's dry run", args: "remove a --dry-run", want: "would remove a", script: []step{{"status", cluster("ab", "ab")}, {"drain a?", offA}}},
		{name: "recover takes silence for no", args: "recover", want: "not confirmed", fails: true, script: []step{{"status", waiting}, {"recover?", loss}, {"status", waiting}, looksForTears}},
		{name: "recover", args: "recover", stdin: "yes\n", want: "recovered 1 partition", script: []step{
			{"status", waiting}, {"recover?", loss}, {"status", waiting}, looksForTears, {"recover?", loss}, {"status", waiting}, looksForTears,
			{"recover", loss}, {"status", waiting}, {"status", deadA},
		}},
		{name: "recover asks again if the loss has grown", args: "recover", stdin: "yes\nno\n", want: "a,b", fails: true, script: []step{
			{"status", waiting}, {"recover?", loss}, {"status", waiting}, looksForTears, {"recover?", worse}, {"status", waiting}, looksForTears,
		}},
		{name: "init", args: "init --nodes 3", want: "created cluster c1 on 3 nodes", script: []step{
			{"node", admin.Node{}}, {"init", nil}, {"status", errors.New("ERR no map yet")}, {"status", withoutA}, {"status", cluster("ab", "ab")},
		}},
		{name: "init cannot change a cluster", args: "init --partitions 8", want: "exists already, with 1 partition", fails: true, script: []step{
			{"node", admin.Node{Cluster: "c1"}}, {"status", cluster("ab", "ab")},
		}},
		{name: "JSON has no nulls", args: "status --json", want: `"replicas":[],"pending":[]`, script: []step{{"status", deadA}}},
		{name: "follow names a bad flag", args: "follow --from then", want: "--from", fails: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			out, err := converse(t.Context(), t, c.args, c.stdin, c.script...)
			if (err != nil) != c.fails || !strings.Contains(fmt.Sprint(out, err), c.want) {
				t.Errorf("got %v after:\n%s\nwant %q", err, out, c.want)
			}
		})
	}
}

func TestInterruptIsNotSuccess(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := converse(ctx, t, "drain a", "", step{"drain a", offA}, step{"status", func() any {
		interrupt()
		return cluster("ab", "bc")
	}})
	if err == nil || !strings.Contains(err.Error(), "carries on") {
		t.Fatalf("got %v", err)
	}
}

func TestRecoverAsksBeforeNodesVote(t *testing.T) {
	var votes atomic.Int32
	voter := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		if req.Op == admin.OpVote {
			votes.Add(1)
		}
		return nil, nil
	})
	addr := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		if req.Op == admin.OpStatus {
			return admin.Status{Nodes: []admin.Node{{Name: "a", Addr: voter}}}, nil
		}
		return nil, nil
	})
	var runs sync.WaitGroup
	for _, answer := range []string{"no\n", "yes\n"} {
		runs.Go(func() {
			if _, err := execute(t.Context(), "recover --addr "+addr, answer); (err == nil) != (answer == "yes\n") {
				t.Errorf("%q: got %v", answer, err)
			}
		})
	}
	if runs.Wait(); votes.Load() != 1 {
		t.Errorf("a no and a yes caused %d votes", votes.Load())
	}
}

func TestUnknownVariablesAreNamed(t *testing.T) {
	got := unknownVariables(newRootCommand(), []string{"BATON_WORKRS=1", "BATON_WORKERS=1", "BATON_ADDR=a", "BATON_SECRET=s", "BATON_YES=1", "HOME=/"})
	if want := []string{"BATON_WORKRS", "BATON_YES"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func execute(ctx context.Context, args, stdin string) (string, error) {
	var out strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(args))
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(&out)
	root.SetErr(io.Discard)
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	err := root.ExecuteContext(ctx)
	return out.String(), err
}

func TestARemovalThatIsRefusedCallsItsDrainOff(t *testing.T) {
	refusal := errors.New("ERR partition 1 is waiting")
	for plan, undo := range map[string][]step{"ab": {{"undrain a", nil}}, "bc": nil} { // in the second it was drained before
		script := []step{{"status", cluster("ab", plan)}, {"drain a", offA}, {"status", cluster("bc", "bc")}, {"remove a", refusal}}
		if _, err := converse(t.Context(), t, "remove a", "", append(script, undo...)...); !strings.Contains(fmt.Sprint(err), "is waiting") {
			t.Errorf("it ended with %v", err)
		}
	}
}

func TestARemovalTellsOfTheNodesOrphans(t *testing.T) {
	before, after := cluster("ab", "ab"), cluster("bc", "bc")
	before.Nodes[0].Orphans, after.Nodes = 2, after.Nodes[1:]
	out, err := converse(t.Context(), t, "remove a", "",
		step{"status", before}, step{"drain a", offA}, step{"status", cluster("bc", "bc")}, step{"remove a", nil}, step{"status", after})
	if err != nil || !strings.Contains(out, "2 files with changes that a recovery gave up") {
		t.Errorf("it said %q, and ended with %v", out, err)
	}
}
