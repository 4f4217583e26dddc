package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// changedKeys lists the keys of the changes that baton follow prints, each after its database.
func changedKeys(o operator, flags ...string) string {
	var keys []string
	for _, line := range printedLines(o.t, o.cli(append([]string{"follow", "--until", "now", "--json"}, flags...)...)) {
		if line.Key != "" {
			keys = append(keys, fmt.Sprint(line.Database, ":", line.Key))
		}
	}
	slices.Sort(keys)
	return strings.Join(keys, " ")
}

func TestDatabasesAreFollowedLimitedAndRestored(t *testing.T) {
	ctx, work := t.Context(), t.TempDir()
	c := testcluster.New(t, testcluster.Options{Partitions: 4})
	o, gateway := operate(t, c), wire.Dial(t, succeeds(c.StartGateway(ctx))(t).Addr, 2)
	follows := func(o operator, want string, flags ...string) {
		t.Helper()
		if got := changedKeys(o, flags...); got != want {
			t.Errorf("follow %v gives %q, want %q", flags, got, want)
		}
	}
	gateway.Want("+OK", "SET", "seat", "sold")
	gateway.Want("+OK", "SELECT", "2")
	gateway.Want("+OK", "MSET", "job", "1", "queue", "2")

	follows(o, "0:seat")
	follows(o, "2:job 2:queue", "--database", "2")
	follows(o, "0:seat 2:job 2:queue", "--database", "0,2,7", "--name", "audit") // 7 is unused until now
	follows(o, "2:job 2:queue", "--database", "2", "--position-file", filepath.Join(work, "positions"))
	o.says(`(?m)^db2 p5 #1 put "job"`, "follow", "--until", "now", "--database", "2")
	o.refuses("there is no database 16", "follow", "--database", "16")
	var lines string
	for cursor := "0"; !strings.Contains(lines, "queue"); {
		batch := gateway.Call("CHANGES.CONSUME", "plain", cursor, "DATABASE", "2")
		cursor, lines = batch.Parts[0].Text, lines+batch.Parts[1].String()
	}
	if !strings.Contains(lines, `database\":2`) || strings.Contains(lines, "seat") {
		t.Errorf("CHANGES.CONSUME gives %s", lines)
	}

	o.says("once it holds 1.0 MiB", "limit", "1", "1MiB")
	o.refuses("from 1 to 15", "limit", "0", "1MiB")
	gateway.Want("+OK", "SELECT", "1")
	pages := 0
	for pages < 1000 && gateway.Call("SET", fmt.Sprint("page", pages), strings.Repeat("x", 10<<10)).Text == "OK" {
		pages++
	}
	if gateway.Want("-OOM…", "SET", "page", "x"); pages < 50 || pages > 110 {
		t.Errorf("%d pages of 10 KiB fit in 1 MiB", pages)
	}
	o.says(fmt.Sprintf(`(?m)^1 +4 +n\d +%d +1\.0 MiB +1\.0 MiB`, pages), "status")
	gateway.Want("+OK", "SELECT", "0")
	gateway.Want("+OK", "SET", "hold", "ada")

	o.cli("backup", filepath.Join(work, "backup"))
	gateway.Want("+OK", "SELECT", "1")
	if got := fmt.Sprint(gateway.Pipeline([]string{"FLUSHDB"}, []string{"SET", "page", "x"}, []string{"SET", "other", "x"})); got != "[+OK +OK +OK]" {
		t.Errorf("emptying a full database and writing to it gives %s", got)
	}
	o.cli("forget", "audit")
	if left := o.status().Consumers; len(left) != 1 {
		t.Errorf("the consumers left are %+v", left)
	}

	fresh := testcluster.New(t, testcluster.Options{NoInit: true})
	restored := operate(t, fresh)
	restored.cli("restore", filepath.Join(work, "backup"))
	follows(restored, "0:hold 0:seat 2:job 2:queue", "--database", "0,2", "--from", "snapshot")
	if s := restored.status(); len(s.Partitions) != 4 || len(s.Databases) != 3 || s.Databases[0].Keys != int64(pages) || s.Databases[0].MemoryLimit != 1<<20 {
		t.Errorf("the restored cluster has %d partitions, and the databases %+v", len(s.Partitions), s.Databases)
	}
	noError(t, gatewayApp(t, fresh, 9).Set(ctx, "new", 1, 0).Err())
}

// A cluster client learns its map on a connection that has chosen the database, and then follows it through a move.
func TestAClusterClientUsesADatabaseWithoutAGateway(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Partitions: 4})
	o := operate(t, c)
	app := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), ReadTimeout: 20 * time.Second, NewClient: func(options *redis.Options) *redis.Client {
		options.DB = 3
		return redis.NewClient(options)
	}})
	defer app.Close()
	for _, node := range []string{"n0", "n1", "n2"} {
		for _, key := range []string{"a", "b", "c"} {
			noError(t, app.Eval(ctx, "redis.call('INCR', 'total') return redis.call('INCR', KEYS[1])", []string{key}).Err())
		}
		o.cli("move", "6", node)
	}
	other := wire.Dial(t, c.Named("n0").Addr, 2)
	other.Want("_", "GET", "b")
	other.Want("+OK", "SELECT", "3")
	other.Want("-MOVED 3300 "+c.Named("n2").Addr, "MGET", "b", "a")
	other.Want("*[*[:0 :16383 *[…", "CLUSTER", "SLOTS")
	if total := succeeds(app.Get(ctx, "total").Result())(t); total != "9" {
		t.Errorf("the total is %s", total)
	}
	other.Want("+OK", "FLUSHALL") // on a node that is not the database's active
	if n := succeeds(app.Exists(ctx, "total").Result())(t); n != 0 {
		t.Error("FLUSHALL missed the database")
	}
}

func TestAPartitionIsSharedOnlyAmongTheProcessesThatFollowItsDatabase(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	join := func(databases ...int) *changes.Consumer {
		consumer := succeeds(changes.Follow(ctx, changes.Config{Addrs: c.Addrs(), Name: "shared", Databases: databases}))(t)
		t.Cleanup(consumer.Close)
		return consumer
	}
	join()
	join()
	all := join(1, 2, 3, 4, 5, 6, 7, 8)
	soon(t, "one process to have all eight databases", func() bool { return len(all.Positions()) == 8 })
}
