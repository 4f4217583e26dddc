package e2e_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/testing/testcluster"
)

// A watch holds the connection at the old gateway.
func TestACrashOfARetiredGatewayKeepsAConnectionThatPops(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes=false")
	ctx, app, pid := t.Context(), steadfast(t, redis.Options{Addr: g.Addr}), servingPid(t, g)
	noError(t, app.RPush(ctx, "jobs", 1).Err())
	noError(t, app.LPop(ctx, "jobs").Err())
	noError(t, app.Do(ctx, "WATCH", "jobs").Err())
	noError(t, syscall.Kill(g.Pid(), syscall.SIGUSR2))
	soon(t, "the handover", func() bool { return timesLogged(t, g, serve.GatewayRetired) == 1 })
	noError(t, syscall.Kill(pid, syscall.SIGKILL))
	noError(t, app.LLen(ctx, "jobs").Err())
}

// poppers have a queue each, and must get every job of that once and in order. They pop in pipelines, and never resend.
// If mayRedial, a connection may be closed between two pipelines.
func poppers(t *testing.T, c *testcluster.Cluster, g *testcluster.Gateway, mayRedial bool) *crew {
	const workers, batch = 48, 4
	ctx, crew, feeder := t.Context(), newCrew(t), appOf(t, c)
	for i := range workers {
		key, app := fmt.Sprint("jobs", i), steadfast(t, redis.Options{Addr: g.Addr, Protocol: 2})
		popAll := func() ([]redis.Cmder, error) {
			return app.Pipelined(ctx, func(pipe redis.Pipeliner) error {
				for range batch - 1 {
					pipe.Do(ctx, "LPOP", key)
				}
				return pipe.Do(ctx, "BLPOP", key, 10).Err()
			})
		}
		crew.repeat(key, func(n int64) error {
			if err := feeder.RPush(ctx, key, n*batch, n*batch+1, n*batch+2, n*batch+3).Err(); err != nil {
				return err
			}
			pops, err := popAll()
			if mayRedial && err != nil && (errors.Is(err, io.EOF) || strings.Contains(err.Error(), "connection")) {
				app = steadfast(t, redis.Options{Addr: g.Addr, Protocol: 2})
				pops, err = popAll()
			}
			for j, pop := range pops {
				if got, _ := lastText(pop.(*redis.Cmd)); got != fmt.Sprint(n*batch+int64(j)) {
					return fmt.Errorf("pop %d: %s", j, pop)
				}
			}
			return err
		})
	}
	return crew
}

// gatewaysOf returns a supervisor's children.
func gatewaysOf(t *testing.T, g *testcluster.Gateway) (pids []int) {
	for _, list := range succeeds(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", g.Pid())))(t) {
		text, _ := os.ReadFile(list) // the thread may have ended
		for pid := range strings.FieldsSeq(string(text)) {
			pids = append(pids, succeeds(strconv.Atoi(pid))(t))
		}
	}
	return pids
}

// nextGateway returns the first child but one, as soon as there is such.
func nextGateway(t *testing.T, g *testcluster.Gateway, but int) int {
	for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(time.Millisecond) {
		if others := slices.DeleteFunc(gatewaysOf(t, g), func(pid int) bool { return pid == but }); len(others) > 0 {
			return others[0]
		}
	}
	t.Fatal("no other gateway has started")
	return 0
}

// awaitLog is prompter than soon.
func awaitLog(t *testing.T, g *testcluster.Gateway, text string, times int) {
	for until := time.Now().Add(time.Minute); timesLogged(t, g, text) < times; time.Sleep(time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("%q has not been logged", text)
		}
	}
}

// settled returns the one gateway that is left, once it is old enough for the supervisor to forget earlier crashes.
func settled(t *testing.T, g *testcluster.Gateway, crew *crew) int {
	crew.awaitProgress()
	time.Sleep(time.Second)
	soon(t, "one gateway", func() bool { return len(gatewaysOf(t, g)) == 1 })
	return servingPid(t, g)
}

func TestACrashInAHandoverLosesNoPoppedElement(t *testing.T) {
	for _, victims := range []string{"old", "new", "old and new"} {
		t.Run(victims, func(t *testing.T) {
			t.Parallel()
			c, g := replaceable(t, "--supervise", "--hide-crashes=false")
			// A gateway that has retired drains its last connections if its successor crashes.
			crew, random := poppers(t, c, g, victims != "old"), rand.New(rand.NewPCG(1, 2))
			for i := range 4 {
				old, handovers := settled(t, g, crew), timesLogged(t, g, "handing over")
				noError(t, syscall.Kill(g.Pid(), syscall.SIGUSR2))
				next := nextGateway(t, g, old)
				if i > 0 { // and else while the successor starts
					awaitLog(t, g, "handing over", handovers+1)
				}
				time.Sleep(time.Duration(random.Int64N(int64(15 * time.Millisecond))))
				for name, pid := range map[string]int{"old": old, "new": next} {
					if strings.Contains(victims, name) {
						_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended
					}
				}
			}
			crew.awaitProgress()
			crew.end()
			noError(t, g.Terminate())
		})
	}
}

func TestACrashInATakeoverFromACrashLosesNoPoppedElement(t *testing.T) {
	c, g := replaceable(t, "--supervise")
	crew := poppers(t, c, g, false)
	for i := range 6 {
		first, salvages := settled(t, g, crew), timesLogged(t, g, serve.GatewaySalvaged)
		noError(t, syscall.Kill(first, syscall.SIGKILL))
		second := nextGateway(t, g, first)
		if i%2 == 0 { // while it repeats what the first had begun
			awaitLog(t, g, serve.GatewaySalvaged, salvages+1)
		} else {
			time.Sleep(time.Duration(i) * 8 * time.Millisecond)
		}
		noError(t, syscall.Kill(second, syscall.SIGKILL))
	}
	crew.awaitProgress()
	crew.end()
}

func TestASupervisorGivesUpAtTheThirdEarlyCrashInARow(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	g := succeeds(c.StartGateway(t.Context(), testcluster.HandoverFlag, "--supervise"))(t)
	pid := settled(t, g, newCrew(t))
	for range 3 {
		noError(t, syscall.Kill(pid, syscall.SIGKILL))
		pid = nextGateway(t, g, pid)
	}
	wait := g.ExpectExit(t.Context())
	noError(t, syscall.Kill(pid, syscall.SIGKILL))
	saying(t, wait(), "the gateway has ended: signal: killed")
}
