package e2e_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/testing/testcluster"
)

func TestEvictionsReachConsumersAndThePolicyIsBackedUp(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Partitions: 4})
	o, cache := operate(t, c), gatewayApp(t, c, 1)
	o.refuses("is none of allkeys-lru", "limit", "1", "1MiB", "--evict", "oldest")
	o.says("evicts by allkeys-lru once it holds 2.0 MiB", "limit", "1", "2MiB", "--evict", "allkeys-lru")
	o.says("evicts by allkeys-lru once it holds 1.0 MiB", "limit", "1", "1MiB")
	const pages = 500
	for i := range pages {
		noError(t, cache.Set(o.ctx, fmt.Sprint("page", i), strings.Repeat("x", 10<<10), 0).Err())
	}
	var kept int
	soon(t, "each key is kept or counted as evicted", func() bool {
		kept = int(cache.DBSize(o.ctx).Val())
		return kept < 110 && strings.Contains(cache.Info(o.ctx, "stats").Val(), fmt.Sprintf("evicted_keys:%d\r", pages-kept))
	})
	o.says(`1\.0 MiB \(\d+% used\) allkeys-lru`, "status")
	for op, flags := range map[string][]string{"delete": nil, "evict": {"--accept", "evict"}} {
		lines := o.cli(append([]string{"follow", "--database", "1", "--until", "now", "--json"}, flags...)...)
		if got := strings.Count(lines, `"op":"`+op); got != pages-kept {
			t.Errorf("a consumer with %v gets %d of %q, and %d keys were evicted", flags, got, op, pages-kept)
		}
	}

	backup := filepath.Join(t.TempDir(), "backup")
	o.cli("backup", backup)
	restored := operate(t, testcluster.New(t, testcluster.Options{NoInit: true}))
	restored.cli("restore", backup)
	if d := restored.status().Databases[0]; d.Keys != int64(kept) || d.Evicts != eviction.AllKeysLRU {
		t.Errorf("the restored cache is %+v", d)
	}
	restored.says("refuses writes", "limit", "1", "1MiB", "--evict", "noeviction")
}
