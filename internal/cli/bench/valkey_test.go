//go:build interop

package bench

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/testing/valkey"
)

// startValkey starts a Valkey Cluster of one node, which wants a password.
func startValkey(t *testing.T) *redis.Client {
	c, err := valkey.StartCluster(t.Context(), 1, 1, "sesame", valkey.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c.Clients[0]
}

func TestEveryWorkloadPassesOnValkeyUntilItLosesItsData(t *testing.T) {
	server := startValkey(t)
	workloads := []Workload{Onsale{Mix: "basic"}, Onsale{Mix: "full"}, Onsale{Mix: "hot"}, Onsale{Mix: "sections"}}
	for _, family := range Families() {
		workloads = append(workloads, KV{Family: family, Writes: 30, Members: 20})
	}
	for _, workload := range workloads {
		t.Run(workload.String(), func(t *testing.T) {
			cfg := Defaults()
			cfg.Target = load.Target{Addrs: []string{server.Options().Addr}, Password: "sesame"}
			cfg.Workload, cfg.Keys, cfg.Hold = workload, 200, time.Minute
			b, err := Open(cfg)
			if err != nil {
				t.Fatal(err)
			}
			defer b.Close()
			if err := b.Preload(t.Context()); err != nil {
				t.Fatal(err)
			}
			runClean(t, b, closedLoop(200*time.Millisecond))
			if err := server.FlushAll(t.Context()).Err(); err != nil {
				t.Fatal(err)
			}
			r := new(Report)
			for r.Ops == 0 && len(r.Errors)+len(r.Violations) == 0 { // a stall may outlast a run
				r = run(t, b, closedLoop(100*time.Millisecond))
			}
			if len(r.Violations) == 0 {
				t.Error("the loss went unnoticed")
			}
		})
	}
}
