package e2e_test

import (
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestAFloodsGarbageDoesNotMultiplyAGatewaysLimit(t *testing.T) {
	const limitMiB = 128
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 8, Binary: succeeds(testcluster.Build(false, ""))(t)}) // the race detector takes memory too
	g, value := succeeds(c.StartGateway(t.Context(), "--buffer-limit=128MiB"))(t), make([]byte, 1<<20)
	var clients sync.WaitGroup
	for range 200 {
		app := steadfast(t, redis.Options{Addr: g.Addr})
		clients.Go(func() {
			pipe := app.Pipeline()
			for range 16 {
				pipe.SetNX(t.Context(), "a", value, 0)
			}
			_, _ = pipe.Exec(t.Context()) // many are closed
		})
	}
	clients.Wait()
	_, most := residentMiB(t, g.Node)
	if t.Logf("it took %d MiB", most); most > 3*limitMiB {
		t.Error("that is over three times its limit")
	}
}
