package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestAGatewaysConsumersCountAgainstItsDescriptors(t *testing.T) {
	limited := filepath.Join(t.TempDir(), "baton")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" != gateway ] || ulimit -n 512\nexec %q \"$@\"\n", succeeds(testcluster.Build(false, ""))(t))
	noError(t, os.WriteFile(limited, []byte(script), 0o700))
	c, ctx := testcluster.New(t, testcluster.Options{Nodes: 4, Partitions: 16, Binary: limited}), t.Context()
	g := succeeds(c.StartGateway(ctx, "--workers", "1", "--timeout", "30s"))(t)
	writer := steadfast(t, redis.Options{Addr: g.Addr})
	noError(t, writer.Set(ctx, "k", 1, 0).Err())

	const seats = 512 - 256 - 8
	var consumers []*redis.Client
	for {
		app := steadfast(t, redis.Options{Addr: g.Addr})
		consumers = append(consumers, app)
		err := app.Do(ctx, "CHANGES.CONSUME", fmt.Sprint("n", len(consumers)), 0, "BLOCK", 0, "STALL", 3_600_000).Err()
		if err != nil {
			if !strings.Contains(err.Error(), "limit on open files") || len(consumers) < 25 {
				t.Fatalf("consumer %d got %v", len(consumers), err)
			}
			break
		}
	}
	admit := func(tries int) (served int) {
		for range tries {
			switch answer := dialRaw(t, g.Addr, nil).ask("PING"); answer {
			case "+PONG":
				served++
			case "-ERR max number of clients reached":
			default:
				t.Fatalf("a client was neither served nor refused: %s", answer)
			}
		}
		return served
	}
	served := admit(seats)
	if served >= 8 || !strings.Contains(succeeds(g.Log())(t), "leaves CHANGES.CONSUME only") {
		t.Errorf("%d more clients were served, or the log does not say why the others were not", served)
	}
	for _, n := range c.Nodes() { // so that every link is dialled again
		noError(t, n.Restart(ctx))
		noError(t, c.WaitHealthy(ctx))
		for i := range 100 {
			noError(t, writer.Set(ctx, fmt.Sprint("k", i), 1, 0).Err())
		}
	}

	for _, app := range consumers {
		noError(t, app.Close())
	}
	soon(t, "their seats", func() bool { served += admit(1); return served == seats-1 })
}
