//go:build interop

package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestRedisExporterReadsANodeAndAGateway(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4})
	g := succeeds(c.StartGateway(ctx))(t)
	app := redis.NewClient(&redis.Options{Addr: g.Addr, ReadTimeout: time.Minute})
	defer app.Close()
	noError(t, app.Set(ctx, "k", "v", time.Hour).Err())
	noError(t, app.Set(ctx, "brief", "v", time.Millisecond).Err())
	noError(t, app.MGet(ctx, "k", "{k}1", "{k}2").Err())
	noError(t, app.Eval(ctx, "for i=1,8e6 do end return 1", []string{"k"}).Err())

	port := fmt.Sprint("127.0.0.1:", testcluster.FreePort(t, 1))
	exporter := exec.CommandContext(ctx, "prometheus-redis-exporter", "-web.listen-address", port, "-redis.addr", "")
	noError(t, exporter.Start())
	t.Cleanup(func() { _ = exporter.Wait() })
	for _, target := range []string{c.Node(0).Addr, g.Addr} {
		for _, series := range []string{
			`up 1`, `db_keys{db="db0"} 1`, `db_keys_expiring{db="db0"} 1`, `keyspace_hits_total 1`, `keyspace_misses_total 2`, `expired_keys_total 1`,
			`commands_total{cmd="set"} 2`, `commands_duration_seconds_total{cmd="eval"} \S*[1-9]\S*`, `commands_processed_total [1-9]\d*`,
			`net_input_bytes_total [1-9]\d+`, `net_output_bytes_total [1-9]\d+`, `memory_used_bytes [1-9]\S*`, `memory_max_bytes [1-9]\S*`,
			`connected_clients [1-9]`, `blocked_clients 0`, `slowlog_length \d+`,
		} {
			soon(t, target+" to give redis_"+series, func() bool {
				response, err := http.Get("http://" + port + "/scrape?target=redis://" + target)
				if err != nil {
					return false
				}
				defer response.Body.Close()
				return regexp.MustCompile(`(?m)^redis_` + series + `$`).Match(succeeds(io.ReadAll(response.Body))(t))
			})
		}
	}
}
