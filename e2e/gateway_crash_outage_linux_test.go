package e2e_test

import (
	"io"
	"net"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestAPopOutlivesACrashInAGatewaysFirstSecond(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes=false")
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

// crashUnderAnElement calls crash while a popped element is on its way out, and too long for the kernel's buffers.
func crashUnderAnElement(t *testing.T, crash func(g *testcluster.Gateway, pid int, conn *net.TCPConn)) {
	c, ctx := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.Context()
	g := succeeds(c.StartGateway(ctx, testcluster.HandoverFlag, "--supervise", "--timeout=10s"))(t)
	value, pid := strings.Repeat("v", 12<<20), servingPid(t, g)
	app := steadfast(t, redis.Options{Addr: g.Addr})
	noError(t, app.RPush(ctx, "jobs", value).Err())
	conn := succeeds(net.Dial("tcp", g.Addr))(t).(*net.TCPConn)
	defer conn.Close()
	succeeds(conn.Write([]byte("LPOP jobs\r\n")))(t)
	noError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	succeeds(conn.Read(make([]byte, 1)))(t)
	crash(g, pid, conn)
	if got, err := io.ReadAll(conn); string(got) != strconv.Itoa(len(value))+"\r\n"+value+"\r\n" {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
}

// As `nc -N` does.
func TestAPopOutlivesACrashAfterItsClientHasShutItsSide(t *testing.T) {
	crashUnderAnElement(t, func(g *testcluster.Gateway, pid int, conn *net.TCPConn) {
		noError(t, conn.CloseWrite())
		crashAtOnce(t, g, pid)
	})
}

func TestAPopOutlivesACrashInAStop(t *testing.T) {
	var wait func() error
	crashUnderAnElement(t, func(g *testcluster.Gateway, pid int, _ *net.TCPConn) {
		supervisor := g.Pid()
		wait = g.ExpectExit(t.Context())
		noError(t, syscall.Kill(supervisor, syscall.SIGTERM))
		awaitLog(t, g, "stopping", 1)
		noError(t, syscall.Kill(pid, syscall.SIGKILL))
	})
	noError(t, wait())
}

// The kernel has taken the element, so its trail is broken. To close such a socket with input unread would reset it.
func TestAPopThatHasLeftOutlivesACrashThatClosesItsConnection(t *testing.T) {
	c, ctx := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.Context()
	g := succeeds(c.StartGateway(ctx, testcluster.HandoverFlag, "--supervise"))(t)
	value, pid := strings.Repeat("v", 256<<10), servingPid(t, g)
	app := steadfast(t, redis.Options{Addr: g.Addr})
	noError(t, app.RPush(ctx, "jobs", value).Err())
	conn := succeeds(net.Dial("tcp", g.Addr))(t)
	defer conn.Close()
	succeeds(conn.Write([]byte("LPOP jobs\r\nWATCH jobs\r\nCLIENT SETNAME broken\r\n")))(t)
	soon(t, "the last command", func() bool { return strings.Contains(app.ClientList(ctx).Val(), "name=broken") })
	crashAtOnce(t, g, pid)
	succeeds(conn.Write([]byte("PING\r\n")))(t)
	noError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	if got, err := io.ReadAll(conn); !strings.Contains(string(got), value) {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
}

// journal/bugs/a-crash-asked-the-wrong-nodes-and-too-long.md
func TestACrashInAnOutageGivesAWriteNoSecondTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	c, ctx := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.Context()
	g := succeeds(c.StartGateway(ctx, testcluster.HandoverFlag, "--supervise", "--timeout="+timeout.String()))(t)
	app := steadfast(t, redis.Options{Addr: g.Addr})
	noError(t, app.Incr(ctx, "n").Err())
	pid, answered := servingPid(t, g), make(chan error, 1)
	c.Node(0).Freeze()
	defer c.Node(0).Thaw()
	go func() { answered <- app.Incr(ctx, "n").Err() }()
	time.Sleep(timeout * 3 / 4)
	tooLate := time.After(timeout * 7 / 8) // from the crash, since the next gateway may be slow to serve
	crashAtOnce(t, g, pid)
	select {
	case err := <-answered:
		if !redis.HasErrorPrefix(err, "UNKNOWN") {
			t.Errorf("got %v", err)
		}
	case <-tooLate:
		t.Error("the write has waited over half a timeout too long")
	}
}
