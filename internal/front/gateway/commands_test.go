package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
)

func TestRandomCommandsGetANodesReplies(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	through, direct := w.dial(), w.dialFrom(w.clients, w.active("{tag}").Name()+":7000")
	run := func(c *conn, proto string) (commands [][]string, replies []commandtest.Reply) {
		g := commandtest.NewGenerator(1, "tag")
		c.says("HELLO "+proto, "…", "FLUSHALL", "+OK")
		for range 1500 {
			commands = append(commands, g.Next())
		}
		commands = append(commands, g.Audit()...)
		for batch := range slices.Chunk(commands, 50) {
			var text strings.Builder
			for _, args := range batch {
				fmt.Fprintf(&text, "*%d\r\n", len(args))
				for _, arg := range args {
					fmt.Fprintf(&text, "$%d\r\n%s\r\n", len(arg), arg)
				}
			}
			c.raw(text.String())
			for range batch {
				replies = append(replies, c.next())
			}
		}
		return commands, replies
	}
	for _, proto := range []string{"2", "3"} {
		commands, got := run(through, proto)
		_, want := run(direct, proto)
		for i, args := range commands {
			if spans := strings.HasPrefix(want[i].Text, "CROSSSLOT"); !spans && commandtest.Compare(args, got[i], want[i]) != nil {
				t.Fatalf("%q gave %s, and on a node %s", args, got[i], want[i])
			}
		}
	}
}

func TestEachPortDescribesItself(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	plain, cluster := w.dial(), w.dialFrom(w.clients, clusterAddr)
	for c, wants := range map[*conn][]string{plain: {"standalone", "cluster_enabled:0"}, cluster: {`"cluster"`, "cluster_enabled:1"}} {
		c.send("HELLO 2", "INFO cluster")
		for _, want := range wants {
			if got := c.next().String(); !strings.Contains(got, want) {
				t.Errorf("%s lacks %s", got, want)
			}
		}
	}
	plain.says("CLUSTER SLOTS", "-ERR This instance has cluster support disabled", "CHANGES.INFO", "-ERR a gateway does not serve…")
	cluster.says("CLUSTER SLOTS", `*[*[:0 :16383 *[$"gateway" :6380 …`, "MSET a 1 b 2", "+OK")
	plain.raw("GET a\r\nTIME\r\n").expect(`$"1"`, "*[…")
}

func TestRepliesKeepTheirOrderAndTheirProtocol(t *testing.T) {
	newWorld(t, gateway.Config{}).dial().says(
		"ZADD z 1.5 m", ":1", "PING", "+PONG", "ZSCORE z m", `$"1.5"`, "NOSUCH", "-ERR unknown…",
		"HELLO 3", "%[…", "ZSCORE z m", ",1.5", "RESET", "+RESET", "ZSCORE z m", `$"1.5"`, "QUIT", "+OK").expectEnd()
}

func TestNothingFollowsARefusedSelect(t *testing.T) {
	const noDatabase = "-ERR the last SELECT failed…"
	newWorld(t, gateway.Config{}).dial().says(
		"SELECT 16", "-ERR…", "SET a 1", noDatabase, "MGET a b", noDatabase, "FLUSHDB", noDatabase, "SELECT 0", "+OK", "GET a", "_",
		"MULTI", "+OK", "SELECT 1", "-NOMULTI…", "EXEC", "-EXECABORT…", "GET a", noDatabase)
}

func TestSomeCommandsSpanSlots(t *testing.T) {
	c := newWorld(t, gateway.Config{}).dial()
	c.says("MSET a 1 b 2 {a}c 3 a 4", "+OK", "MGET b x a {a}c b", `*[$"2" _ $"4" $"3" $"2"]`, "SET b 5", "+OK",
		"EXISTS a b x a", ":3", "TOUCH a b", ":2", "DEL a x b", ":2", "UNLINK b {a}c", ":1", "MGET a b", "*[_ _]",
		"MSET a 1 b", "-ERR wrong number…", "MSET a 1 b 2 "+strings.Repeat("k", 70_000)+" 3", "-ERR…", "DBSIZE", ":0",
		"BLPOP a b 0", "-CROSSSLOT…")

	var pairs, keys, values string // in more slots than are sent at once
	for i := range 3000 {
		pairs, keys, values = pairs+fmt.Sprintf(" k%d %[1]d", i), keys+fmt.Sprint(" k", i), values+fmt.Sprintf(` $"%d"`, i)
	}
	c.says("MSET"+pairs, "+OK", "MGET"+keys, "*["+values[1:]+"]", "DEL"+keys, ":3000")
}

func TestAtLevel4AWriteThatRanInPartIsUnknown(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, gateway.Config{}, format.Level4)
	other := w.keyApartFrom("a")
	w.Cut(w.front, w.active("a"))
	w.dial().says("MSET a 1 "+other+" 1", "-UNKNOWN The write may have been saved in only some…").
		says("MGET a "+other, "-UNAVAILABLE…").says("GET "+other, `$"1"`)
}

func TestSweepsCoverTheClusterThroughAFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("RANDOMKEY", "_", "SCAN 0", `*[$"0" *[]]`, "SCAN x", "-ERR invalid cursor", "SCAN 99999999999999", `*[$"0" *[]]`)
	for i := range 500 {
		c.says(fmt.Sprint("SET k", i, " v"), "+OK")
	}
	c.says("DBSIZE", ":500", "RANDOMKEY", `$"k…`, "KEYS k499", `*[$"k499"]`)
	if keys := c.send("KEYS *").next().Parts; len(keys) != 500 {
		t.Errorf("KEYS found %d", len(keys))
	}
	found := map[string]bool{}
	for cursor, pages := "0", 0; cursor != "0" || pages == 0; pages++ {
		if pages == 3 {
			w.machines[1].Process().Kill()
		}
		page := w.dial().send("SCAN " + cursor + " MATCH k* COUNT 20").next().Parts
		for _, key := range page[1].Parts {
			found[key.Text] = true
		}
		if cursor = page[0].Text; len(page[1].Parts) > 100 {
			t.Errorf("a page has %d keys", len(page[1].Parts))
		}
	}
	if len(found) != 500 {
		t.Errorf("SCAN found %d", len(found))
	}
	c.says("DBSIZE", ":500", "FLUSHALL NOW", "-ERR syntax error", "FLUSHALL", "+OK", "SET k v", "+OK", "DBSIZE", ":1")
}

func TestAWatchFailsIfItsKeyOrItsLinkChanges(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, rival := w.dial(), w.dial()
	exec := func(want string) {
		t.Helper()
		c.says("MULTI", "+OK", "SET a mine", "+QUEUED", "EXEC", want)
	}
	c.says("WATCH a {a}b", "+OK", "MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "*[:1]", "WATCH a", "+OK")
	rival.says("SET a 7", "+OK")
	exec("N")
	exec("*[+OK]")
	c.says("WATCH a", "+OK")
	w.active("a").Process().Kill()
	exec("N")
}

func TestALoadedScriptOutlivesEveryNode(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	short := "return~redis.call('INCR',KEYS[1])"
	long := short + strings.Repeat("~", 10_000)
	c := w.dial().says("EVALSHA "+hashOf(short)+" 1 a", "-NOSCRIPT…", "EVAL "+short+" 1 a", ":1", "SCRIPT LOAD "+long, `$"`+hashOf(long)+`"`,
		"SCRIPT LOAD ("+long, "-ERR Error compiling…", "EVAL ( 0", "-ERR Error compiling…", "EVAL return~7 0", ":7")
	w.restartAll()
	w.settle()
	c.says("EVALSHA "+hashOf(short)+" 1 a", ":2", "GET a", `$"2"`,
		"MULTI", "+OK", "EVALSHA "+hashOf(long)+" 1 a", "+QUEUED", "EVALSHA "+hashOf(short)+" 1 a", "+QUEUED",
		"EXEC", "*[:3 :4]",
		"SCRIPT FLUSH", "+OK", "EVALSHA "+hashOf(short)+" 1 a", "-NOSCRIPT…")
}

func TestWaitCountsTheReplicasThatEveryWriteHas(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SET a 1", "+OK", "WAIT 1 0", ":1", "WAITAOF 1 1 0", "*[:1 :1]", "WAIT x 0", "-ERR value…")
	active := w.active("a")
	w.Cut(w.front, active)
	c.says("SET a 2", "-UNKNOWN…")
	w.HealAll()
	c.says("WAIT 1 0", ":0", "SET a 3", "+OK", "WAIT 1 0", ":1")
}
