package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/testing/testcluster"
)

// filesWith searches every byte of the nodes' folders, their logs included.
func filesWith(t *testing.T, text string, nodes ...*testcluster.Node) (found []string) {
	for _, n := range nodes {
		for _, entry := range succeeds(os.ReadDir(n.Dir))(t) {
			content, err := os.ReadFile(filepath.Join(n.Dir, entry.Name()))
			if !errors.Is(err, fs.ErrNotExist) {
				noError(t, err)
			}
			if bytes.Contains(content, []byte(text)) {
				found = append(found, n.Name+"/"+entry.Name())
			}
		}
	}
	return found
}

// The simulator's tests hold the limit to the millisecond. Here it is real files, which a busy machine may be late with.
func TestADeletedSecretLeavesEveryFolder(t *testing.T) {
	const age = 10 * time.Second
	ctx := t.Context()
	c := testcluster.New(t, testcluster.Options{Partitions: 16, Flags: []string{"--history-age", age.String(), "--hold-history", "--journal-size", "128MiB", "--log-level", "debug"}})
	o, app := operate(t, c), gatewayApp(t, c, 0)
	o.cli("follow", "--until", "now", "--name", "idle")
	for i := range 60 {
		noError(t, app.Set(ctx, fmt.Sprint("session", i), fmt.Sprint(secretMark, i), 0).Err())
	}
	noError(t, app.HSet(ctx, "user", "name", "precious", "token", secretMark).Err())
	noError(t, app.Set(ctx, "large", strings.Repeat(secretMark, 200_000), 0).Err())
	o.cli("backup", t.TempDir()) // so the actives have snapshots
	// The journal is erased twice a second, so it has the secret only while that is being written.
	searched := make(chan struct{})
	var writer errgroup.Group
	writer.Go(func() error {
		for {
			select {
			case <-searched:
				return nil
			case <-time.After(10 * time.Millisecond):
			}
			if err := app.HSet(ctx, "user", "token", fmt.Sprint(secretMark, time.Now().UnixNano())).Err(); err != nil {
				return err
			}
		}
	})
	found := strings.Join(filesWith(t, secretMark, c.Nodes()...), " ")
	close(searched)
	if noError(t, writer.Wait()); !strings.Contains(found, "snapshot-") || !strings.Contains(found, "journal") {
		t.Fatalf("the search finds the secret only in %s", found)
	}

	// One node is away for the deletes. The replies of some show the secret, and the partitions then store those.
	c.Node(3).Kill()
	for i := range 60 {
		switch key := fmt.Sprint("session", i); i % 3 {
		case 0:
			noError(t, app.GetDel(ctx, key).Err())
		case 1:
			noError(t, app.SetArgs(ctx, key, "new", redis.SetArgs{Get: true}).Err())
		default:
			noError(t, app.PExpire(ctx, key, time.Millisecond).Err())
		}
	}
	noError(t, app.HDel(ctx, "user", "token").Err())
	noError(t, app.Del(ctx, "large").Err())
	deleted := time.Now()
	o.cli("backup", t.TempDir())
	noError(t, c.Node(3).Restart(ctx))

	time.Sleep(time.Until(deleted.Add(age)))
	for files := filesWith(t, secretMark, c.Nodes()...); len(files) > 0; files = filesWith(t, secretMark, c.Nodes()...) {
		if t.Logf("after %v the secret is in %s", time.Since(deleted), files); time.Since(deleted) > 3*age {
			t.FailNow()
		}
	}
	o.bounceAll()
	if got := app.HGetAll(ctx, "user").Val(); len(got) != 1 || got["name"] != "precious" || app.DBSize(ctx).Val() != 21 {
		t.Errorf("what was not deleted is now %v, among %d keys", got, app.DBSize(ctx).Val())
	}
	if !strings.Contains(succeeds(c.Node(0).Log())(t), "cause=age") {
		t.Error("no trim gives age as its cause")
	}
}
