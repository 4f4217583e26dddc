//go:build interop

package e2e_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

// startPostgres returns the URL of a new database. PostgreSQL refuses to run as root.
func startPostgres(t *testing.T) string {
	const nobody = 65534
	programs := succeeds(filepath.Glob("/usr/lib/postgresql/*/bin"))(t)
	if len(programs) == 0 {
		t.Fatal("PostgreSQL is not installed")
	}
	dir := succeeds(os.MkdirTemp("/tmp", "baton-postgres-"))(t) // t.TempDir is closed to other users
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	noError(t, os.Chown(dir, nobody, nobody))
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(programs[0], name), append(args, "-D", dir)...)
		cmd.Dir, cmd.SysProcAttr = dir, testcluster.EndWithParent()
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		return cmd
	}
	if out, err := command("initdb", "--no-sync", "--no-locale", "--encoding=UTF8", "--auth=trust", "--username=sink").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	server := command("postgres", "-F", "-h", "", "-k", dir)
	noError(t, server.Start())
	t.Cleanup(func() { _ = server.Process.Signal(syscall.SIGQUIT); _ = server.Wait() })
	url := "postgresql:///postgres?user=sink&host=" + dir
	soon(t, "PostgreSQL answers", func() bool { return exec.Command("psql", url, "-c", "SELECT").Run() == nil })
	return url
}

// The keys have every type. Some names are binary, and some are longer than PostgreSQL can index.
func postgresKeys() (keys []string) {
	random := rand.New(rand.NewPCG(1, 1))
	long := make([]byte, 10_000)
	for i := range long {
		long[i] = byte('a' + random.IntN(26))
	}
	for i := range 40 {
		keys = append(keys, fmt.Sprint(i, []string{"", "é'\n", "\x00\xff", string(long)}[i/10]))
	}
	return keys
}

// writeEveryType makes random writes. An outage may refuse some, which does no harm, since the tables are compared with the cluster.
func (d *depot) writeEveryType(random *rand.Rand, keys []string, writes int) {
	for range writes {
		i, text := random.IntN(len(keys)), keys[random.IntN(len(keys))]
		key := keys[i]
		choices := [][][]any{
			{{"SET", key, text}, {"APPEND", key, "x"}, {"SET", key, ""}},
			{{"HSET", key, text, random.Int()}, {"HSET", key, "f", text}, {"HDEL", key, text}},
			{{"SADD", key, text}, {"SREM", key, text}},
			{{"ZADD", key, random.IntN(100), text}, {"ZREM", key, text}},
			{{"RPUSH", key, text, "last"}, {"LPUSH", key, random.Int()}, {"LPOP", key}, {"LSET", key, 1, text}, {"LREM", key, 1, "last"}},
		}[i%5]
		if random.IntN(20) == 0 {
			choices = [][]any{{"DEL", key}, {"EXPIRE", key, 3600}, {"PERSIST", key}, {"PEXPIRE", key, 1}}
		}
		d.client.Do(d.ctx, choices[random.IntN(len(choices))]...)
	}
}

// postgresRows is what the tables should hold: a row for each key, element and member.
func (d *depot) postgresRows(keys []string) (rows []string) {
	for _, key := range keys {
		kind := succeeds(d.client.Type(d.ctx, key).Result())(d.t)
		add := func(name any, value string) { rows = append(rows, fmt.Sprintf("%x|%x|%x", key, name, value)) }
		switch kind {
		case "none":
			continue
		case "string":
			add("", d.client.Get(d.ctx, key).Val())
		case "hash":
			for field, value := range d.client.HGetAll(d.ctx, key).Val() {
				add(field, value)
			}
		case "set":
			for _, member := range d.client.SMembers(d.ctx, key).Val() {
				add(member, "")
			}
		case "zset":
			for _, z := range d.client.ZRangeWithScores(d.ctx, key, 0, -1).Val() {
				add(z.Member, fmt.Sprint(z.Score))
			}
		case "list":
			for i, element := range d.client.LRange(d.ctx, key, 0, -1).Val() {
				add(i+1, element)
			}
		}
		rows = append(rows, fmt.Sprintf("%x|%s|%t", key, kind, d.client.TTL(d.ctx, key).Val() >= 0))
	}
	slices.Sort(rows)
	return rows
}

const postgresQuery = `
	SELECT encode(key, 'hex'), type, (deadline IS NOT NULL)::text FROM baton_keys UNION ALL
	SELECT encode(key, 'hex'), '', encode(string, 'hex') FROM baton_keys WHERE string IS NOT NULL UNION ALL
	SELECT encode(key, 'hex'), to_hex(n), encode(e, 'hex') FROM baton_keys, unnest(list) WITH ORDINALITY l(e, n) UNION ALL
	SELECT encode(key, 'hex'), encode(member, 'hex'), encode(value, 'hex') FROM baton_keys JOIN baton_members USING (partition, id)`

func TestThePostgreSQLSinkEndsEqualToTheCluster(t *testing.T) {
	url, keys, random := startPostgres(t), postgresKeys(), rand.New(rand.NewPCG(2, 2))
	d := newDepot(t, testcluster.Options{Nodes: 4, Partitions: 16})
	wantEqual := func(when string) {
		t.Helper()
		soon(t, "the tables equal the cluster "+when, func() bool {
			out, err := exec.Command("psql", url, "-At", "-c", postgresQuery).Output()
			return err == nil && slices.Equal(slices.Sorted(strings.FieldsSeq(string(out))), d.postgresRows(keys))
		})
	}
	command := func() *exec.Cmd {
		return d.Command(context.Background(), "follow", "--name", "postgres", "--resync", "--", "/usr/bin/python3", "../examples/postgres.py", url)
	}
	spareOne, spareOther := d.keepKilling(command), d.keepKilling(command)
	d.writeEveryType(random, keys, 1000)
	backup := d.backUp()
	d.Node(1).Kill()
	for range 20 {
		d.writeEveryType(random, keys, 100)
		time.Sleep(200 * time.Millisecond) // so that the sinks are killed among the writes
	}
	d.must(d.Node(1).Restart(d.ctx))
	spareOne()
	spareOther()
	wantEqual("after a failover")

	d.restoreInPlace(backup)
	d.writeEveryType(random, keys, 100)
	wantEqual("after a restore")

	d.must(d.client.ForEachMaster(d.ctx, func(ctx context.Context, node *redis.Client) error { return node.FlushAll(ctx).Err() }))
	d.writeEveryType(random, keys, 10)
	wantEqual("after a flush")
}
