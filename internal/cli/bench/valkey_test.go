//go:build interop

package bench

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/testing/testcluster"
)

// startValkey starts a Valkey Cluster of one node, which wants a password.
func startValkey(t *testing.T) *redis.Client {
	port := testcluster.FreePort(t, 2)
	server := exec.CommandContext(t.Context(), "valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--dir", t.TempDir(),
		"--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(port+1), "--save", "", "--requirepass", "sesame")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + strconv.Itoa(port), Password: "sesame"})
	t.Cleanup(func() { client.Close() })
	for deadline := time.Now().Add(time.Minute); !strings.Contains(client.ClusterInfo(t.Context()).Val(), "cluster_state:ok"); time.Sleep(50 * time.Millisecond) {
		if err := client.ClusterAddSlotsRange(t.Context(), 0, load.Slots-1).Err(); time.Now().After(deadline) {
			t.Fatal("Valkey is not serving:", err)
		}
	}
	return client
}

func TestEveryWorkloadPassesOnValkeyUntilItLosesItsData(t *testing.T) {
	valkey := startValkey(t)
	workloads := []Workload{Onsale{Mix: "basic"}, Onsale{Mix: "full"}, Onsale{Mix: "hot"}}
	for _, family := range Families() {
		workloads = append(workloads, KV{Family: family, Writes: 30, Members: 20})
	}
	for _, workload := range workloads {
		t.Run(workload.String(), func(t *testing.T) {
			cfg := Defaults()
			cfg.Target = load.Target{Addrs: []string{valkey.Options().Addr}, Password: "sesame"}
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
			if err := valkey.FlushAll(t.Context()).Err(); err != nil {
				t.Fatal(err)
			}
			if r := run(t, b, closedLoop(100*time.Millisecond)); len(r.Violations) == 0 {
				t.Error("the loss went unnoticed")
			}
		})
	}
}
