//go:build interop

package interop

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/interop/drivers"
)

// seatMapRow returns how the recipe "Show a seat map to thousands" makes a client, and what it says beside that.
func seatMapRow(t *testing.T, client string) (create, remark string) {
	page, err := os.ReadFile("../docs/recipes.md")
	must(t, err)
	row := regexp.MustCompile(`\| ` + client + " \\| `(.*?)`(.*?) \\|").FindStringSubmatch(string(page))
	if row == nil {
		t.Fatalf("the recipe has no row for %s", client)
	}
	return row[1], row[2]
}

func startSeatMap(t *testing.T, flags ...string) (*testcluster.Cluster, *redis.Client) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	g, err := c.StartGateway(t.Context(), flags...)
	must(t, err)
	shop := redis.NewClient(&redis.Options{Addr: g.Addr, ReadTimeout: patience})
	t.Cleanup(func() { shop.Close() })
	must(t, shop.Set(t.Context(), "{opera}:sold", "\x92\x49\xff", 0).Err())
	return c, shop
}

func TestTheSeatMapRecipeGivesNodeRedisEveryBit(t *testing.T) {
	must(t, installJS())
	_, shop := startSeatMap(t)
	create, _ := seatMapRow(t, "node-redis")
	node := exec.CommandContext(patiently(t), "node", "--input-type=module", "-e", fmt.Sprintf(`
		import * as redis from 'redis';
		const { RESP_TYPES } = redis, createClient = (options) => redis.createClient({ url: 'redis://%s', ...options });
		const client = await %s.connect();
		for (const turn of [1, 2]) console.log(Buffer.from(await client.get('{opera}:sold')).toString('hex'));
		client.destroy();`, shop.Options().Addr, create))
	node.Dir = drivers.Path("js", "")
	if out, err := node.CombinedOutput(); string(out) != "9249ff\n9249ff\n" {
		t.Errorf("it drew %s: %v", out, err)
	}
}

// For each line of its input, this waits until all its threads draw so many seats, or with -1 until all have had an error.
const seatMapServer = `
import functools, sys, threading, time, redis
from redis.cache import CacheConfig
Redis = functools.partial(redis.Redis, *sys.argv[1].split(":"))
shared = None if "each thread" in sys.argv[3] else eval(sys.argv[2])
drawn = [None] * 8
def serve(thread, client):
    while True:
        try:
            drawn[thread] = int.from_bytes(client.get("{opera}:sold")).bit_count()
        except redis.RedisError:
            drawn[thread] = -1
        time.sleep(0.003)
for thread in range(8):
    threading.Thread(target=serve, args=(thread, shared or eval(sys.argv[2])), daemon=True).start()
for line in sys.stdin:
    while drawn != [int(line)] * 8:
        time.sleep(0.01)
    print(line, end="", flush=True)
`

func TestTheSeatMapRecipeHangsNoThreadOfRedisPy(t *testing.T) {
	c, shop := startSeatMap(t, "--timeout=500ms")
	create, remark := seatMapRow(t, "redis-py")
	server := exec.CommandContext(patiently(t), "python3", "-c", seatMapServer, shop.Options().Addr, create, remark)
	in, err := server.StdinPipe()
	must(t, err)
	out, err := server.StdoutPipe()
	must(t, err)
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	lines := bufio.NewReader(out)
	draws := func(seats int) {
		t.Helper()
		want := fmt.Sprintln(seats)
		_, _ = io.WriteString(in, want) // the read tells of its end
		if got, _ := lines.ReadString('\n'); got != want {
			t.Fatalf("not all threads came to draw %s", strings.TrimSpace(want))
		}
	}

	const sold, sales = 14, 30
	draws(sold)
	for seat := range sales {
		must(t, shop.SetBit(t.Context(), "{opera}:sold", int64(24+seat), 1).Err())
		draws(sold + seat + 1)
	}
	c.Node(0).Freeze()
	draws(-1)
	c.Node(0).Thaw()
	draws(sold + sales)
}
