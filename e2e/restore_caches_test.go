package e2e_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/testing/testcluster"
)

func TestARestoreToAMomentEvictsByNoLaterSetting(t *testing.T) {
	const keys = 300
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 2})
	o := operate(t, c)
	o.cli("limit", "1", "1GiB", "--evict", "allkeys-lru")
	o.cli("limit", "2", "1GiB", "--evict", "allkeys-lru")
	for database := 1; database <= 3; database++ {
		app := gatewayApp(t, c, database)
		for i := range keys {
			noError(t, app.Set(o.ctx, fmt.Sprint("job", i), strings.Repeat("x", 10<<10), 0).Err())
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	o.cli("backup", backup)
	time.Sleep(100 * time.Millisecond)
	moment := time.Now().UnixMilli()
	time.Sleep(100 * time.Millisecond)
	o.cli("limit", "2", "1MiB")
	o.cli("limit", "3", "1MiB", "--evict", "allkeys-lru")

	restored := operate(t, testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true}))
	restored.says("database 3 will evict nothing", "restore", backup, "--from", c.Addrs()[0], "--at", fmt.Sprint(moment), "--accept-uneven")
	for i, want := range []eviction.Policy{eviction.AllKeysLRU, eviction.None, eviction.None} {
		if d := restored.status().Databases[i]; d.Keys != keys || d.Evicts != want {
			t.Errorf("database %d has %d keys and the policy %s", d.Number, d.Keys, d.Evicts.Name())
		}
	}
}
