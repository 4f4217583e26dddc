package command_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func TestLookupAndSlot(t *testing.T) {
	newNode(t).expect(`
		nosuch a "b\r\n" => -ERR unknown command 'nosuch', with args beginning with: 'a' 'b  ' …
		GEOADD k 0 => -ERR unknown command 'GEOADD'…
		gEt => -ERR wrong number of arguments for 'get' command
		client => -ERR wrong number of arguments for 'client' command
		client nosuch => -ERR unknown subcommand 'nosuch'. Try CLIENT HELP.
		client ID 1 => -ERR wrong number of arguments for 'client|id' command
		mget a b => -CROSSSLOT Keys in request don't hash to the same slot. A numbered database allows this…
		zunionstore a 1 b => -CROSSSLOT…
		mset {a}1 b {a}2 c => +OK
		eval x 2 a => -ERR Number of keys can't be greater than number of args
		changes.read => +SESSION
		baton admin {} => +SESSION`)
	for _, s := range command.All() {
		if (s.Run != nil) != (s.Scope == command.Keyed || s.Waits()) && s.Scope != command.Local || (s.Start != nil) != (s.Scope == command.Sweep) {
			t.Errorf("%s cannot run in its scope", s.Name)
		}
	}
}

func TestData(t *testing.T) {
	newNode(t).expect(`
		set k a ifeq a => _
		set k a nx get => _
		set k b ifeq a => +OK
		delifeq k a => :0
		delifeq k b => :1
		incrbyfloat k 0.1 => $"0.1"
		incrbyfloat k 0.2 => $"0.3"
		incrbyfloat k 0x10 => $"16.3"
		incr k => -ERR value is not an integer or out of range
		hset k f v => -WRONGTYPE…
		hset h f 9223372036854775807 => :1
		hincrby h f 1 => -ERR increment or decrement would overflow
		zadd z 1 a 2 b 3 c => :3
		zrange z (3 -inf byscore rev limit 1 5 withscores => *[$"a" $"1"]
		rpush l a b a a c => :5
		lrem l -2 a => :2
		lrange l 0 -1 => *[$"a" $"b" $"c"]
		hello 3 => %[$"server" $"redis" $"version" $"7.4.0" $"proto" :3…
		hgetall h => %[$"f" $"9223372036854775807"]
		zpopmax z 1 => *[*[$"c" ,3]]`)
}

func TestDeadlines(t *testing.T) {
	n := newNode(t)
	n.expect(`
		set k 1 px 1500 => +OK
		incr k => :2
		ttl k => :2
		set k 3 keepttl => +OK
		pexpire k 1000 gt => :0
		rpush l a => :1
		pexpire l 9000 => :1
		rpoplpush l l => $"a"
		pttl l => :9000
		set past v pxat 1 => +OK
		exists past => :0`)
	n.nowMs += 1499
	n.expect(`pttl k => :1`)
	n.nowMs++
	n.expect(`get k => _`)
}

func TestLimits(t *testing.T) {
	n := newNode(t)
	n.do("set", "{k}big", strings.Repeat("x", 1<<20))
	n.expect(`
		setrange k 16777216 x => -ERR string exceeds maximum allowed size…
		sadd s a => :1
		srandmember s -9223372036854775807 => -ERR reply would be larger than 64 MiB
		mget` + strings.Repeat(" {k}big", 65) + ` => -ERR reply would be larger than 64 MiB
		lcs {k}big {k}big => -ERR Insufficient memory…
		keys ` + strings.Repeat("*a", 513) + ` => -ERR pattern is longer than 1024 bytes`)
	for size, want := range map[int]byte{store.MaxKeyBytes: '_', store.MaxKeyBytes + 1: '-'} {
		if got := n.do("get", strings.Repeat("k", size)); got.Kind != want {
			t.Errorf("a key of %d bytes: got %s", size, got)
		}
	}
}

// fill adds count members to key with one command. Each is a number, given copies times.
func (n *node) fill(name, key string, count, copies int) {
	args := []string{name, key}
	for i := range count {
		args = append(args, slices.Repeat([]string{strconv.Itoa(i)}, copies)...)
	}
	n.do(args...)
}

func largeCollections(t *testing.T) *node {
	n := newNode(t)
	n.fill("hset", "{k}h", 10_000, 2)
	n.fill("sadd", "{k}s", 10_000, 1)
	n.fill("zadd", "{k}z", 10_000, 2)
	n.fill("rpush", "{k}l", 10_000, 1)
	return n
}

func TestWritesLogOnlyWhatChanged(t *testing.T) {
	n := largeCollections(t)
	for _, request := range []string{
		"hset {k}h 5 x", "hdel {k}h 6", "hincrby {k}h 7 1", "spop {k}s 2", "smove {k}s {k}t 5", "zincrby {k}z 1 5", "zpopmin {k}z",
		"zremrangebyscore {k}z 7 8", "lset {k}l 5000 x", "ltrim {k}l 1 -2", "lrem {k}l 0 77", "lmove {k}l {k}l left right", "expire {k}l 100",
	} {
		if n.do(split(t, request)...); len(n.changes) == 0 || len(n.changes) > 50 {
			t.Errorf("%s logged %d bytes", request, len(n.changes))
		}
	}
	for _, request := range []string{"zadd {k}z 100 100", "srem {k}s none", "ltrim {k}l 0 -1", "persist {k}h", "hsetnx {k}h 1 x", "lpop {k}l 0"} {
		if n.do(split(t, request)...); len(n.changes) > 0 {
			t.Errorf("%s logged %q", request, n.changes)
		}
	}
}

func TestHeavy(t *testing.T) {
	n := largeCollections(t)
	n.fill("lpush", "{k}r", 6000, 1)
	for i := range 10 {
		n.do("sadd", "{k}long", strings.Repeat("a", 60_000+i))
	}
	for request, want := range map[string]bool{
		"sscan {k}long 0": false, "sscan {k}long 0 match " + strings.Repeat("a", 1000): true, "sscan {k}s 0 match " + strings.Repeat("a", 1000): false,
		"hgetall {k}h": true, "hgetall {k}none": false, "hscan {k}h 0": false, "hscan {k}h 0 count 9000": true,
		"srandmember {k}s -9000": true, "spop {k}s 10": false, "sunion {k}none {k}s": true, "rename {k}s {k}t": true, "del {k}s": false,
		"zrange {k}z 0 -1": true, "zrangebyscore {k}z -inf +inf limit 0 10": false, "zremrangebyscore {k}z 0 9000": true,
		"lrange {k}l 0 99": false, "ltrim {k}l 0 99": true, "ltrim {k}l 1 -1": false, "lmpop 1 {k}l left count 9000": true,
		"lrem {k}l 1 3": false, "lrem {k}l -1 3": true, "lrem {k}l 2 3": true, "lrem {k}l 0 3": true, "lrem {k}l x 3": true, "lrem {k}s 1 3": true,
		"lrem {k}r -1 3": false, "lrem {k}r 1 3": true, "lrem {k}l -9223372036854775808 3": true,
		"linsert {k}l after 3 x": false, "linsert {k}l after 4000 x": true, "lpos {k}l 3": false, "lpos {k}l 3 rank -1": true,
		"sadd {k}s" + strings.Repeat(" x", 6000): true,
	} {
		c := n.newCall(toArgs(split(t, request)))
		spec, _ := command.Lookup(c.Args)
		slot, _ := spec.Slot(0, c.Args)
		c.Tx = n.stores[n.m.PartitionOf(slot)].Begin(n.nowMs, nil)
		if got := spec.Heavy(c); got != want {
			t.Errorf("%.40s: got %t", request, got)
		}
	}
}

func TestRandomMembers(t *testing.T) {
	n := newNode(t)
	n.fill("sadd", "s", 10, 1)
	counts := map[string]int{}
	for range 3000 {
		parts := n.do("srandmember", "s", "3").Parts
		if len(parts) != 3 || parts[0].Text == parts[1].Text || parts[0].Text == parts[2].Text || parts[1].Text == parts[2].Text {
			t.Fatalf("got %s", parts)
		}
		counts[parts[2].Text]++
	}
	for i := range 10 {
		if count := counts[strconv.Itoa(i)]; count < 230 || count > 370 {
			t.Errorf("member %d came %d times of 3000", i, count)
		}
	}
	for _, part := range append(n.do("spop", "s", "4").Parts, n.do("spop", "s")) {
		n.expect("sismember s " + part.Text + " => :0")
	}
	n.expect("scard s => :5")
}

// scanAll follows a cursor to its end. The request has CURSOR where that goes.
func (n *node) scanAll(request string) (found []string, calls int) {
	for cursor := "0"; calls == 0 || cursor != "0"; calls++ {
		reply := n.do(split(n.t, strings.Replace(request, "CURSOR", cursor, 1))...)
		cursor = reply.Parts[0].Text
		if _, err := strconv.ParseUint(cursor, 10, 53); err != nil {
			n.t.Fatal(err)
		}
		for _, part := range reply.Parts[1].Parts {
			found = append(found, part.Text)
		}
	}
	slices.Sort(found)
	return slices.Compact(found), calls
}

func TestScans(t *testing.T) {
	n := largeCollections(t)
	for i := range 10_000 {
		n.do("set", fmt.Sprint("key", i), "v")
	}
	for request, want := range map[string]int{
		"scan CURSOR count 100": 10_004, "scan CURSOR count 3000 match key1?": 10, "scan CURSOR type ZSET": 1,
		"sscan {k}s CURSOR": 10_000, "hscan {k}h CURSOR match 99*": 111, "zscan {k}z CURSOR count 500": 10_000,
	} {
		if found, calls := n.scanAll(request); len(found) != want || calls < 3 {
			t.Errorf("%s: found %d in %d calls, want %d", request, len(found), calls, want)
		}
	}
	n.expect(`
		dbsize => :10004
		keys key999[^0-8] => *[$"key9999"]
		randomkey => $"key…
		scan x => -ERR invalid cursor
		flushall now => -ERR syntax error`)

	// Sweeps pass over the partitions of other nodes.
	n.place(2, 1, 2, 1)
	here := n.stores[1].Len() + n.stores[3].Len()
	if found, _ := n.scanAll("scan CURSOR count 100"); len(found) != here || len(n.do("keys", "*").Parts) != here {
		t.Errorf("found %d keys of %d", len(found), here)
	}
	n.expect("flushall => +OK\n dbsize => :0\n randomkey => _")
	n.place(1, 1, 1, 1)
	n.expect(fmt.Sprint("dbsize => :", 10_004-here))
}

func TestDumpAndRestore(t *testing.T) {
	n := largeCollections(t)
	payload := n.do("dump", "{k}z").Text
	if got := n.do("restore", "copy", "5000", payload); got.Text != "OK" {
		t.Fatal(got)
	}
	n.expect("zcard copy => :10000\n zscore copy 77 => $\"77\"\n pttl copy => :5000")
	if got := n.do("restore", "other", "0", payload[:9]+"?"+payload[10:]); !strings.Contains(got.Text, "checksum") {
		t.Errorf("a damaged payload: got %s", got)
	}
}

func TestChangesRebuildTheData(t *testing.T) {
	n, g := newNode(t), commandtest.NewGenerator(1, "t")
	for range 100 {
		for range 200 {
			args := g.Next()
			if reply := n.do(args...); reply.Kind == '-' && len(n.changes) > 0 {
				t.Fatalf("%q failed with %s, but logged %q", args, reply, n.changes)
			}
			n.changes = n.changes[:0]
		}
		n.checkReplay(g.Audit())
	}
}

// FuzzCommands runs lines of requests. Each must get one reply, and log changes that apply.
func FuzzCommands(f *testing.F) {
	g := commandtest.NewGenerator(1, "t")
	for range 30 {
		var lines []string
		for range 20 {
			lines = append(lines, strings.Join(g.Next(), "\t"))
		}
		f.Add(strings.Join(lines, "\n"))
	}
	for _, s := range command.All() {
		if s.Scope != command.Keyed {
			f.Add(strings.NewReplacer(" ", "\t", "[", "", "]", "").Replace(s.Usage()))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		n := newNode(t)
		n.budget.Steps = command.QuickSteps
		for line := range strings.SplitSeq(text, "\n") {
			n.do(strings.Split(line, "\t")...)
		}
	})
}

// runner returns a function that runs a request as the event loop does.
func (n *node) runner(words ...string) func() {
	c := n.newCall(toArgs(words))
	return func() {
		n.out.Buf = n.out.Buf[:0]
		spec, _ := command.Lookup(c.Args)
		c.Client.Admit(spec, c.Args)
		slot, _ := spec.Slot(0, c.Args)
		s := n.stores[n.m.PartitionOf(slot)]
		c.Tx = s.Begin(n.nowMs, record.Start(n.changes))
		if spec.Scope == command.Script {
			_ = command.RunScript(c, command.Budget{Steps: command.QuickSteps})
		} else if spec.Heavy == nil || !spec.Heavy(c) {
			spec.Run(c)
		}
		n.changes, _ = c.Tx.Changes()
		n.index++
		c.Tx.Commit(n.index)
		s.Release(n.index)
		if len(n.out.Buf) == 0 || n.out.Buf[0] == '-' {
			n.t.Fatalf("%q: got %q", words, n.out.Buf)
		}
	}
}

var hotRequests = [][]string{
	{"SET", "session:0123456789abcdef", strings.Repeat("v", 256), "EX", "100"},
	{"GET", "session:0123456789abcdef"},
	{"HSET", "cart:0123456789abcdefghi", "seat:1", "2", "seat:2", "1"},
	{"HGETALL", "cart:0123456789abcdefghi"},
	{"INCR", "count:0123456789abcdefgh"},
	{"MGET", "{a}1", "{a}2"},
}

func BenchmarkCommand(b *testing.B) {
	n := newNode(b)
	for _, request := range hotRequests {
		b.Run(request[0], func(b *testing.B) {
			for run := n.runner(request...); b.Loop(); {
				run()
			}
		})
	}
}

// Clients send these as they connect, and a crowd of them must not keep a worker busy.
func TestDescriptionsOfAllCommandsAreBuiltOnce(t *testing.T) {
	n := newNode(t)
	for _, request := range [][]string{{"command"}, {"command", "docs"}} {
		args := toArgs(request)
		spec, _ := command.Lookup(args)
		c := n.newCall(args)
		n.do(request...)
		if count := testing.AllocsPerRun(10, func() { n.out.Buf = n.out.Buf[:0]; spec.Run(c) }); count > 0 {
			t.Errorf("%s takes %v allocations", request, count)
		}
	}
}
