//go:build interop

package interop

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/interop/drivers"
)

// The cache has no limit of its own, so only the nodes' room bounds it.
func TestDjangosCacheOverflowsBesideAnOnSale(t *testing.T) {
	const rounds, pageBytes, nodeBytes = 2000, 20_000, 64 << 20
	c := testcluster.New(t, testcluster.Options{Partitions: 16, Flags: []string{fmt.Sprint("--memory-limit=", nodeBytes)}})
	must(t, c.Command(t.Context(), "limit", "1", "0", "--evict", "allkeys-lru").Run())
	plain, _ := startGateway(t, c)

	var report bytes.Buffer
	sale := c.Command(t.Context(), "bench", "onsale", "--gateway", plain.Addrs[0], "--consumers", "2",
		"--duration", "5m", "--warmup", "0s", "--keys", "20000", "--rate", "2000", "--connections", "16", "--json")
	sale.Stdout = &report
	progress, err := sale.StderrPipe()
	must(t, err)
	must(t, sale.Start())
	for lines := bufio.NewScanner(progress); lines.Text() != "running"; {
		if !lines.Scan() {
			t.Fatal("the on-sale did not start")
		}
	}

	django, err := drivers.Launch(drivers.Options{Addrs: []string{plain.Addrs[0] + "/1"}}, "python3", drivers.Path("python", "overflow.py"))
	must(t, err)
	defer django.Close()
	for i := range rounds {
		_, err := django.Do(t.Context(), drivers.Request{Keys: []string{fmt.Sprint(i, "a"), fmt.Sprint(i, "b"), fmt.Sprint(i, "c")}})
		must(t, err)
	}
	status, err := c.Status(t.Context())
	must(t, err)
	if held := status.Databases[0].Keys * pageBytes; held < nodeBytes/4 || held > nodeBytes {
		t.Errorf("the cache holds %d bytes of pages, on nodes of %d", held, nodeBytes)
	}

	must(t, sale.Process.Signal(os.Interrupt))
	_, _ = io.Copy(io.Discard, progress)
	must(t, sale.Wait())
	var result struct {
		Ops        int64
		Errors     map[string]int64
		GivenUp    int64 `json:"given_up"`
		Violations []any
	}
	must(t, json.Unmarshal(report.Bytes(), &result))
	if len(result.Violations) > 0 || len(result.Errors) > 0 || result.GivenUp > 0 || result.Ops == 0 {
		t.Errorf("want operations, and no error or violation:\n%s", &report)
	}
}
