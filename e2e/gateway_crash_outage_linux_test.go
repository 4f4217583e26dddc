package e2e_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestAPopOutlivesACrashInAGatewaysFirstSecond(t *testing.T) {
	_, g := replaceable(t, "--supervise")
	ctx, app := t.Context(), steadfast(t, redis.Options{Addr: g.Addr})
	noError(t, app.RPush(ctx, "jobs", 0, 1, 2).Err())
	for i := range 3 {
		if got := app.LPop(ctx, "jobs"); got.Val() != strconv.Itoa(i) {
			t.Fatalf("got %s", got)
		}
		if i < 2 {
			crashAtOnce(t, g, servingPid(t, g))
		}
	}
}

func TestAPopOutlivesACrashBesideAnOutage(t *testing.T) { crashBesideAnOutage(t, false) }

func TestAPopOutlivesTheCrashOfAGatewayThatAwaitsItsOutcome(t *testing.T) {
	crashBesideAnOutage(t, true)
}

func crashBesideAnOutage(t *testing.T, twice bool) {
	c, ctx := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.Context()
	g := succeeds(c.StartGateway(ctx, testcluster.HandoverFlag, "--supervise", "--timeout=2s"))(t)
	app := steadfast(t, redis.Options{Addr: g.Addr})
	noError(t, app.RPush(ctx, "jobs", "first", "second").Err())
	app.BLPop(ctx, time.Second, "nothing")
	pid, popped := servingPid(t, g), make(chan *redis.StringCmd, 1)
	c.Node(0).Freeze()
	go func() { popped <- app.LPop(ctx, "jobs") }()
	time.Sleep(300 * time.Millisecond) // for the pop to be sent on
	crashAtOnce(t, g, pid)
	if twice {
		crashAtOnce(t, g, servingPid(t, g))
	}
	c.Node(0).Thaw()
	got := <-popped
	var left int64
	soon(t, "the node", func() bool {
		length := steadfast(t, redis.Options{Addr: g.Addr}).LLen(ctx, "jobs")
		left = length.Val()
		return length.Err() == nil
	})
	if refused := redis.HasErrorPrefix(got.Err(), "UNAVAILABLE"); refused && left != 2 || !refused && (got.Val() != "first" || left != 1) {
		t.Errorf("got %s, and %d are left", got, left)
	}
}
