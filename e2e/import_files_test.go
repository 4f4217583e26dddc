package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

const savedFiles = "../internal/front/rdb/testdata/"

func TestImportFromFiles(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	whole, dir := succeeds(os.ReadFile(savedFiles+"valkey-9.1.rdb"))(t), t.TempDir()
	flipped := []byte(string(whole))
	flipped[len(whole)-20] ^= 1
	for name, bad := range map[string]struct{ content, why string }{
		"cut.rdb":                   {string(whole[:len(whole)-100]), "cut short"},
		"flipped.rdb":               {string(flipped), "damaged"},
		"empty.rdb":                 {"", "not an RDB file"},
		"dump.rdb.gz":               {"\x1f\x8b" + string(whole), "unpack it first"},
		"mixed.aof":                 {string(whole) + "*1\r\n$4\r\nPING\r\n", "append-only"},
		"appendonly.aof.2.base.rdb": {string(whole), "lacks the writes since"}, // a replica's has no mark inside
	} {
		path := filepath.Join(dir, name)
		d.must(os.WriteFile(path, []byte(bad.content), 0o600))
		_, err := d.RunCLI(d.ctx, "import", savedFiles+"redis-7.0.rdb", path)
		if saying(t, err, bad.why); err != nil && !strings.Contains(err.Error(), "baton: "+path) {
			t.Errorf("the file is not named: %v", err)
		}
	}
	if n := succeeds(d.client.DBSize(d.ctx).Result())(t); n != 0 {
		t.Fatalf("%d keys were loaded beside a damaged file", n)
	}

	app := wire.Dial(t, succeeds(d.StartGateway(d.ctx))(t).Addr, 2)
	for file, lacking := range map[string]string{"redis-6.2": "", "redis-7.0": "", "redis-8.8": "array module stream", "valkey-9.1": ""} {
		path := savedFiles + file + ".rdb"
		succeeds(app.Do("FLUSHALL"))(t)
		_, err := d.RunCLI(d.ctx, "import", path)
		differences, _ := d.RunCLI(d.ctx, "import", "--verify", path)
		if lacking != "" {
			saying(t, err, "that Baton cannot hold, as listed above")
		} else if noError(t, err); d.client.XPending(d.ctx, "stream", "g").Val().Count != 2 || !strings.Contains(differences, "the two agree") {
			t.Errorf("%s: the stream lacks its pending entries, or: %s", file, differences)
		}
		for key := range strings.FieldsSeq(lacking) {
			if saying(t, err, "key="+key); !strings.Contains(differences, `key "`+key+`": Baton cannot hold it`) {
				t.Errorf("%s: %s is not among the differences:\n%s", file, key, differences)
			}
		}
		if strings.Count(differences, "\n") != max(1, len(strings.Fields(lacking))) {
			t.Errorf("%s: other keys differ:\n%s", file, differences)
		}
		if got := d.client.LIndex(d.ctx, "list many", 599).Val(); got != "599" || len(d.status().Databases) != 1 || d.status().Databases[0].Number != 3 {
			t.Errorf("%s: the list ends with %q, and the databases are %v", file, got, d.status().Databases)
		}
	}
	d.refuses("run FLUSHALL", "import", savedFiles+"valkey-9.1.rdb")

	// Verifying must notice each kind of difference.
	succeeds(app.Do("FLUSHALL"))(t)
	_, _ = d.RunCLI(d.ctx, "import", savedFiles+"valkey-9.1.rdb")
	spoilers := map[string][]any{
		`"extra": it is only in Baton`:             {"SET", "extra", 1},
		`"1": it is missing from Baton`:            {"DEL", "1"},
		`"2": the values differ`:                   {"SET", "2", "other"},
		`"3": its deadline is none there`:          {"EXPIRE", "3", 1000},
		`"set many": it is a set there`:            {"SET", "set many", 1},
		`"set words": it has 21 items there`:       {"SADD", "set words", "more"},
		`"list many": the values differ`:           {"LMOVE", "list many", "list many", "LEFT", "RIGHT"},
		`"zset many": the values differ`:           {"ZADD", "zset many", 5, "0"},
		`"stream": it has 7 items there`:           {"XACK", "stream", "g", "1-1"},
		`"timed many": the deadlines of its field`: {"HPERSIST", "timed many", "FIELDS", 1, "1"},
	}
	for _, command := range spoilers {
		d.must(d.client.Do(d.ctx, command...).Err())
	}
	differences, err := d.RunCLI(d.ctx, "import", "--verify", savedFiles+"valkey-9.1.rdb")
	saying(t, err, "differ in 10 keys")
	for want := range spoilers {
		if !strings.Contains(differences, want) {
			t.Errorf("want %s among:\n%s", want, differences)
		}
	}
}
