//go:build linux && interop

package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestNoTouchFailsNoCommandWhileNodesOfTheLastReleaseRestart(t *testing.T) {
	last, this := succeeds(testcluster.LastRelease.Build())(t), succeeds(testcluster.Build(false, ""))(t)
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4, Binary: last})
	c.UseBinary(this)
	c.Node(0).Binary = last
	g := succeeds(c.StartGateway(ctx, "--timeout=30s"))(t)
	app := wire.Dial(t, g.Addr, 2)
	app.Call("SELECT", "1")
	app.Call("CLIENT", "NO-TOUCH", "ON")
	app.Call("INCR", "n")
	c.Node(0).Kill()
	time.Sleep(300 * time.Millisecond) // so that the command begins while the link is known to be down
	answered := make(chan string)
	go func() { answered <- fmt.Sprint(app.Call("INCR", "n")) }()
	time.Sleep(100 * time.Millisecond)
	noError(t, c.Node(0).Restart(ctx))
	if got, want := <-answered, fmt.Sprint(app.Call("INCRBY", "n", "0")); got != want {
		t.Errorf("INCR gave %s, and the count is %s", got, want)
	}
}
