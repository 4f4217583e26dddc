package e2e_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// The keys of this file have 34 items of a MiB, which no record can hold.
const largeItems = 34

var largeTypes = map[string]struct{ add, read, event string }{
	"hash":   {"HSET K N V", "HGETALL K", "hset"},
	"set":    {"SADD K V", "SMEMBERS K", "sadd"},
	"zset":   {"ZADD K N V", "ZRANGE K 0 -1 WITHSCORES", "zadd"},
	"list":   {"RPUSH K V", "LRANGE K 0 -1", "rpush"},
	"stream": {"XADD K N f V", "XRANGE K - +", "xadd"},
}

func fillLarge(conn *wire.Conn, kind, key string) {
	for i := 1; i <= largeItems; i++ {
		r := strings.NewReplacer("K", key, "N", fmt.Sprint(i), "V", fmt.Sprint(i, strings.Repeat("x", 1<<20)))
		name, args, _ := strings.Cut(largeTypes[kind].add, " ")
		conn.Call(append([]string{name}, strings.Fields(r.Replace(args))...)...)
	}
	conn.Want(":1", "PEXPIREAT", key, "99999999999999")
	switch kind {
	case "hash":
		conn.Want("*[:1]", "HPEXPIREAT", key, "88888888888888", "FIELDS", "1", "7")
	case "stream":
		conn.Want("+OK", "XGROUP", "CREATE", key, "mail", "0")
		conn.Call("XREADGROUP", "GROUP", "mail", "ann", "COUNT", "2", "STREAMS", key, ">")
	}
}

func describeLarge(conn *wire.Conn, kind, key string) string {
	words := strings.Fields(largeTypes[kind].read)
	words[1] = key
	items := strings.Fields(strings.Trim(conn.Call(words...).String(), "*[]"))
	if kind == "hash" || kind == "set" { // whose order is each copy's own
		slices.Sort(items)
	}
	return fmt.Sprintf("%d words %.8x, %v %v %v", len(items), sha256.Sum256([]byte(strings.Join(items, " "))), conn.Call("PEXPIRETIME", key),
		conn.Call("HPEXPIRETIME", key, "FIELDS", "2", "7", "8"), conn.Call("XPENDING", key, "mail"))
}

func TestALargeKeyOfEveryTypeIsRenamedForGood(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 1})
	dial := func() *wire.Conn { return wire.Dial(t, succeeds(d.StartGateway(d.ctx, "--timeout", "1m"))(t).Addr, 2) }
	conn, listener, want := dial(), dial(), map[string]string{}
	check := func(when, name string) {
		t.Helper()
		for kind := range largeTypes {
			if got := describeLarge(conn, kind, "{k}"+name+kind); got != want[kind] {
				t.Fatalf("%s, the %s is %s, want %s", when, kind, got, want[kind])
			}
		}
		conn.Want(":5", "DBSIZE")
	}
	for kind := range largeTypes {
		fillLarge(conn, kind, "{k}old"+kind)
		want[kind] = describeLarge(conn, kind, "{k}old"+kind)
	}
	d.backUp() // so that the renames follow a snapshot
	listener.Call("PSUBSCRIBE", "__keyspace@0__:{k}mid*")
	for kind, is := range largeTypes {
		old, mid, last := "{k}old"+kind, "{k}mid"+kind, "{k}new"+kind
		conn.Want("-ERR script used too much…", "EVAL", "redis.call('RENAME', KEYS[1], KEYS[2]) return ('x'):rep(2^30)", "2", old, mid)
		conn.Want(":1", "RENAMENX", old, mid)
		conn.Want(":1", "HSET", last, "8", "v")
		conn.Want("*[:1]", "HEXPIRE", last, "1000", "FIELDS", "1", "8") // which must go with the value that is replaced
		replies := conn.Pipeline([]string{"MULTI"}, []string{"RENAME", mid, old}, []string{"EVAL", "return redis.call('RENAME', KEYS[1], KEYS[2])", "2", old, last},
			[]string{"SET", "elsewhere", "1"}, []string{"DEL", "elsewhere"}, []string{"EXEC"})
		if got := replies[5].String(); got != "*[+OK +OK +OK :1]" {
			t.Fatalf("the transaction on the %s got %s", kind, got)
		}
		for _, event := range []string{is.event, "del"} {
			if got := succeeds(listener.Receive())(t).String(); !strings.HasSuffix(got, fmt.Sprintf(`%s" $%q]`, mid, event)) {
				t.Fatalf("the %s gave the event %s, want %s", kind, got, event)
			}
		}
	}
	check("at once", "new")

	before := d.status().Partitions[0]
	d.Named(before.Active).Kill()
	d.await("a failover", func(s *admin.Status) bool { return s.Partitions[0].Epoch > before.Epoch && s.Partitions[0].Serving })
	check("after a failover", "new")

	testcluster.KillAtOnce(d.Except(d.Named(before.Active))...)
	for _, n := range d.Nodes() {
		d.must(n.Restart(d.ctx))
	}
	d.must(d.WaitSettled(d.ctx))
	check("after a restart", "new")

	d.restoreInPlace(d.backUp())
	conn = dial()
	check("after a restore", "new")
}

func TestALargeRenameInATransactionAcrossPartitions(t *testing.T) {
	c := wire.New(t)
	conn, far := wire.Dial(t, succeeds(c.StartGateway(t.Context(), "--timeout", "1m"))(t).Addr, 2), c.Neighbour("{k}")
	fillLarge(conn, "list", "{k}old")
	want := describeLarge(conn, "list", "{k}old")
	for _, steps := range [][2][]string{ // so that each partition is the home once
		{{"RENAME", "{k}old", "{k}mid"}, {"SET", far, "1"}},
		{{"SET", far, "2"}, {"RENAME", "{k}mid", "{k}new"}},
	} {
		if got := conn.Pipeline([]string{"MULTI"}, steps[0], steps[1], []string{"EXEC"})[3].String(); got != "*[+OK +OK]" {
			t.Fatalf("%v got %s", steps, got)
		}
	}
	conn.Want("-ERR…", "RENAME", "{k}new", far)
	conn.Want(`$"2"`, "GET", far)
	conn.Want(":0", "EXISTS", "{k}old", "{k}mid")
	c.Move("{k}", c.Partition("{k}").Replicas[0])
	if got := describeLarge(conn, "list", "{k}new"); got != want {
		t.Errorf("a replica has %s, want %s", got, want)
	}
}

func TestAConsumerGetsALargeRenameOrElseASnapshot(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	conn := wire.Dial(t, d.Addrs()[0], 2)
	fillLarge(conn, "list", "{k}old")
	conn.Want("+OK", "RENAME", "{k}old", "{k}new")
	conn.Want(":35", "RPUSH", "{k}new", "last")
	rename := []changes.Op{changes.OpRename}
	for _, c := range []struct {
		prefixes  []string
		accept    []changes.Op
		snapshots int
	}{
		{nil, nil, 1},
		{nil, rename, 0},
		{[]string{"{k}old", "{k}new"}, rename, 0},
		{[]string{"{k}new"}, rename, 1},
		{[]string{"{k}new"}, nil, 1},
		{[]string{"{k}old"}, rename, 0},
		{[]string{"{k}old"}, nil, 0},
	} {
		consumer := d.follow(changes.Config{Prefixes: c.prefixes, Accept: c.accept, UntilNow: true})
		lengths, snapshots := followLengths(t, consumer.Consumer)
		want := map[string]int{"{k}new": largeItems + 1}
		if slices.Equal(c.prefixes, []string{"{k}old"}) {
			clear(want)
		}
		if !maps.Equal(lengths, want) || snapshots != c.snapshots {
			t.Errorf("a consumer of %q that accepts %v has %v after %d snapshots", c.prefixes, c.accept, lengths, snapshots)
		}
	}
	d.says(`rename "\{k\}new" "\{k\}old" expires`, "follow", "--until", "now", "--accept", "rename")

	conn.Call("CHANGES.OPEN", "0", "NOW", "ACCEPT", "rename")
	wire.Dial(t, d.Addrs()[0], 2).Want("+OK", "RENAME", "{k}new", "{k}old")
	if got := conn.Call("CHANGES.READ", "BLOCK", "10000").String(); !strings.Contains(got, `$"rename" $"{k}old" $"list" $"{k}new" :99999999999999`) {
		t.Errorf("the plain form is %.300s", got)
	}
}

// followLengths rebuilds the lengths of lists.
func followLengths(t *testing.T, consumer *changes.Consumer) (lengths map[string]int, snapshots int) {
	lengths = map[string]int{}
	for {
		events, err := consumer.Poll(t.Context())
		if errors.Is(err, io.EOF) {
			return lengths, snapshots
		}
		noError(t, err)
		for _, e := range events {
			if e.Kind == changes.KindSnapshotBegin {
				clear(lengths)
				snapshots++
			}
			for _, c := range e.Changes {
				switch key := string(c.Key); c.Op {
				case changes.OpPut:
					lengths[key] = len(c.Elements)
				case changes.OpPatch:
					lengths[key] += len(c.Elements) - c.Remove
				case changes.OpRename:
					lengths[key] = lengths[string(c.Value)]
				case changes.OpDelete:
					delete(lengths, key)
				default:
				}
			}
		}
	}
}
