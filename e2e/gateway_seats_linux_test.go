package e2e_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"

	"example.com/baton/internal/testing/testcluster"
)

// counters opens connections, and returns a function by which each counts once more.
func counters(t *testing.T, g *testcluster.Gateway, n int) (apps []*redis.Client, countAll func()) {
	for range n {
		apps = append(apps, steadfast(t, redis.Options{Addr: g.Addr}))
	}
	rounds := int64(0)
	return apps, func() {
		rounds++
		for i, app := range apps {
			noError(t, counted(app.Incr(t.Context(), strconv.Itoa(i)), rounds))
		}
	}
}

// A watch holds a connection at the old gateway.
func TestAFullGatewaysHandoverKeepsItsSeatsForItsOwnClients(t *testing.T) {
	const seats = 8
	c, ctx := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.Context()
	g := succeeds(c.StartGateway(ctx, testcluster.HandoverFlag, "--supervise", "--timeout=30s", "--max-connections", strconv.Itoa(seats)))(t)
	apps, countAll := counters(t, g, seats-1)
	countAll()
	soon(t, "the last seat", func() bool { return steadfast(t, redis.Options{Addr: g.Addr}).Ping(ctx).Err() == nil })
	noError(t, apps[0].Do(ctx, "WATCH", "seat").Err())
	handOver(t, g)
	soon(t, "a newcomer to be refused", func() bool { return steadfast(t, redis.Options{Addr: g.Addr}).Ping(ctx).Err() != nil })
	noError(t, apps[0].Do(ctx, "UNWATCH").Err())
	soon(t, "the old gateway to end", func() bool { return len(gatewaysOf(t, g)) == 1 })
	countAll()
}

func TestASupervisorThatIsOutOfDescriptorsStillHandsOver(t *testing.T) {
	g := supervisedAlone(t)
	var limit unix.Rlimit
	noError(t, unix.Prlimit(g.Pid(), unix.RLIMIT_NOFILE, nil, &limit))
	limit.Cur = 128
	noError(t, unix.Prlimit(g.Pid(), unix.RLIMIT_NOFILE, &limit, nil))
	_, countAll := counters(t, g, 150)
	countAll()
	handOver(t, g)
	countAll()
}

// To close its connection would have a stock client send it again.
func TestAWriteThatACrashLeavesInDoubtIsAnswered(t *testing.T) {
	c, ctx := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.Context()
	g := succeeds(c.StartGateway(ctx, testcluster.HandoverFlag, "--supervise", "--timeout=4s"))(t)
	app, answer := steadfast(t, redis.Options{Addr: g.Addr}), make(chan error, 1)
	noError(t, app.Incr(ctx, "n").Err())
	pid := servingPid(t, g)
	c.Node(0).Freeze()
	defer c.Node(0).Thaw()
	go func() { answer <- app.Incr(ctx, "n").Err() }()
	time.Sleep(300 * time.Millisecond) // for the write to be sent on
	crashAtOnce(t, g, pid)
	if err := <-answer; err == nil || !strings.HasPrefix(err.Error(), "UN") { // UNAVAILABLE if it had not been
		t.Errorf("it got %v", err)
	}
}
