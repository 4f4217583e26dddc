package e2e_test

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// contents returns each key's value and deadline, as commands give them.
func contents(t *testing.T, app *redis.Client) map[string]string {
	ctx, all := t.Context(), map[string]string{}
	keys := succeeds(app.Keys(ctx, "*").Result())(t)
	replies := succeeds(app.Pipelined(ctx, func(p redis.Pipeliner) error {
		for _, key := range keys {
			p.Eval(ctx, `local read = {string = {'get', KEYS[1]}, hash = {'hgetall', KEYS[1]}, list = {'lrange', KEYS[1], 0, -1}, zset = {'zrange', KEYS[1], 0, -1, 'withscores'}}
				return {redis.call(unpack(read[redis.call('type', KEYS[1]).ok])), redis.call('pexpiretime', KEYS[1])}`, []string{key})
		}
		return nil
	}))(t)
	for i, key := range keys {
		all[key] = fmt.Sprint(replies[i].(*redis.Cmd).Val())
	}
	return all
}

func gatewayApp(t *testing.T, c *testcluster.Cluster, database int) *redis.Client {
	app := redis.NewClient(&redis.Options{Addr: succeeds(c.StartGateway(t.Context()))(t).Addr, DB: database, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = app.Close() })
	return app
}

// quietAround is more than a partition's clock can lag after a failover, and lull is that much more than a restore needs.
const quietAround, lull = 400 * time.Millisecond, 1400 * time.Millisecond

func TestAFlushAllUnderLoadIsUndone(t *testing.T) {
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), "backup")
	old := testcluster.New(t, testcluster.Options{Partitions: 32, Flags: []string{"--history-budget", "64MiB"}})
	o, app, from := operate(t, old), gatewayApp(t, old, 0), strings.Join(old.Addrs(), ",")
	noError(t, app.RPush(ctx, "queue", "ann", "bo").Err())
	noError(t, app.Set(ctx, "long", strings.Repeat("x", 3<<20), 0).Err())
	inDatabase := func(app *redis.Client, database int) *redis.Client {
		other := redis.NewClient(&redis.Options{Addr: app.Options().Addr, DB: database, ReadTimeout: time.Minute})
		t.Cleanup(func() { _ = other.Close() })
		return other
	}
	noError(t, inDatabase(app, 1).Set(ctx, "a", "before the backup", 0).Err())
	stop := churnSeats(t, appOf(t, old))
	began := time.Now()
	o.cli("backup", dir)

	// After the backup come changes of every kind, more history than stays in memory, a consumer and a failover.
	for i := range 20 {
		noError(t, app.Set(ctx, "wide", strings.Repeat(fmt.Sprint(i%10), 1<<20), 0).Err())
	}
	for _, command := range [][]any{
		{"LPOP", "queue"}, {"SETRANGE", "long", 9, "y"}, {"HSET", "cart", "seat", "12A"}, {"EXPIRE", "cart", 3600}, {"ZADD", "rank", 1, "a", 2, "b"}, {"ZPOPMIN", "rank"},
		{"HEXPIRE", "cart", 1800, "FIELDS", 1, "seat"}, {"PUBLISH", "news", "sold out"},
	} {
		noError(t, app.Do(ctx, command...).Err())
	}
	noError(t, inDatabase(app, 1).Append(ctx, "a", ", and after").Err())
	noError(t, inDatabase(app, 2).Set(ctx, "a", "after the backup", 0).Err())
	o.cli("follow", "--until", "now", "--name", "audit")
	firstPartition := func(c *testcluster.Cluster) *wire.Conn {
		return wire.Dial(t, c.Named(operate(t, c).status().Partitions[0].Active).Addr, 2)
	}
	requestID := firstPartition(old).Call("ONCE.OPEN", "1", "0").Parts[2].Text
	o.bounce(1)
	stop()
	time.Sleep(quietAround)
	quiet, want := succeeds(app.Time(ctx).Result())(t), contents(t, app)
	time.Sleep(lull - quietAround)
	stop = churnSeats(t, appOf(t, old))
	o.bounce(2)
	noError(t, inDatabase(app, 3).Set(ctx, "a", "after the quiet moment", 0).Err())
	noError(t, app.Set(ctx, "last", "good", 0).Err())
	time.Sleep(quietAround)
	noError(t, app.FlushAll(ctx).Err())
	o.cli("follow", "--until", "now", "--name", "late")
	stop()

	// The stream names the last millisecond before the mistake, and says what the seats were then.
	positions := filepath.Join(t.TempDir(), "positions")
	lines := printedLines(t, o.cli("follow", "--until", "now", "--json", "--from", "start", "--position-file", positions))
	lastGood, seats, ahead := time.Now().UnixMilli(), map[string]string{}, map[int]bool{}
	for _, line := range lines {
		if line.Op == "clear" {
			lastGood = min(lastGood, line.Time-1)
		}
	}
	for _, line := range lines {
		switch {
		case line.Time > lastGood:
			ahead[line.Partition] = true
		case line.Op == "delete":
			delete(seats, line.Key)
		case strings.HasPrefix(line.Key, "seat:"):
			seats[line.Key] = fmt.Sprint([]any{line.Value, -1})
		}
	}

	reach := regexp.MustCompile(`from (\S+) to (\S+)`).FindStringSubmatch(o.cli("restore", dir, "--from", from, "--dry-run"))
	if earliest, latest := succeeds(backup.ParseTime(reach[1]))(t), succeeds(backup.ParseTime(reach[2]))(t); earliest >= quiet.UnixMilli() || latest <= lastGood {
		t.Errorf("it says %q, which leaves out %s or %s", reach[0], quiet, backup.FormatTime(lastGood))
	}
	o.refuses("use an older one", "restore", dir, "--from", from, "--at", began.Add(-time.Second).Format(time.RFC3339))
	o.refuses("has yet to come", "restore", dir, "--from", from, "--at", time.Now().Add(time.Hour).Format(time.RFC3339))
	o.refuses("with its zone", "restore", dir, "--from", from, "--at", "2027-01-05 13:54")
	o.refuses("--at needs --from", "restore", dir, "--at", reach[1])
	o.refuses("with --at", "restore", dir, "--from", from)

	// First to the moment when nothing was being written, with a node of the old cluster gone.
	old.Node(0).Kill()
	first := testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true})
	toQuiet := []string{"restore", dir, "--from", from, "--at", quiet.Format(time.RFC3339Nano), "--into", dir + "-quiet"}
	operate(t, first).refuses("by several clocks", toQuiet...)
	t.Log(operate(t, first).cli(append(toQuiet, "--accept-uneven")...))
	app = gatewayApp(t, first, 0)
	if got := contents(t, app); !maps.Equal(got, want) || len(want) < 100 {
		t.Errorf("the %d keys that were restored differ from the %d that were there", len(got), len(want))
	}
	for database, want := range map[int]string{1: "before the backup, and after", 2: "after the backup", 3: ""} {
		if got, err := inDatabase(app, database).Get(ctx, "a").Result(); got != want || err != nil && !errors.Is(err, redis.Nil) {
			t.Errorf("database %d has %q, want %q: %v", database, got, want, err)
		}
	}
	if ttl := succeeds(app.HTTL(ctx, "cart", "seat").Result())(t); ttl[0] <= 0 || ttl[0] > 1800 {
		t.Errorf("a field has %d s to live, of the 1800 that it had a while ago", ttl[0])
	}
	o = operate(t, first)
	o.refuses("may have lost changes", "restore", dir+"-quiet", "--from", first.Node(0).Addr, "--dry-run", "--at", backup.FormatTime(lastGood))
	o.refuses("have been trimmed", "restore", dir, "--from", first.Node(0).Addr, "--dry-run")
	noError(t, first.Close())

	// Then to the last good moment, in two steps, of which the second needs no old cluster.
	second, args := testcluster.New(t, testcluster.Options{Nodes: 3, NoInit: true}), []string{"restore", dir, "--from", from, "--at", fmt.Sprint(lastGood), "--accept-uneven"}
	o = operate(t, second)
	o.cli(append(args, "--dry-run")...)
	noError(t, old.Close())
	o.cli(args...)
	maps.DeleteFunc(want, func(key, _ string) bool { return strings.HasPrefix(key, "seat:") })
	maps.Copy(want, seats)
	if want["last"] = "[good -1]"; !maps.Equal(contents(t, gatewayApp(t, second, 0)), want) {
		t.Errorf("the keys differ from the %d that the stream gives for that moment", len(want))
	}

	rolledBack := map[int]bool{}
	for _, line := range printedLines(t, o.cli("follow", "--until", "now", "--json", "--position-file", positions)) {
		if rolledBack[line.Partition] = true; line.Reason != "diverged" {
			t.Errorf("want only rollbacks, got %+v", line)
		}
	}
	if !maps.Equal(rolledBack, ahead) {
		t.Errorf("a consumer was rolled back on %v, and was ahead on %v", rolledBack, ahead)
	}
	if consumers := o.status().Consumers; len(consumers) != 1 || consumers[0].Name != "audit" {
		t.Errorf("want only the named consumer of that moment, got %+v", consumers)
	}
	firstPartition(second).Want(`*[:2 +gone $""]`, "ONCE.WRITE", "2", "0", "2", requestID, "1", "1", "1", "PING")
}
