package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

// assortedCommands have replies that depend on nothing but the commands before them. K stands for a key, and V for a value.
// Each line is sent whole. No lifetime ends within a pipeline, or outlasts the pause that follows, unless it is an hour.
var assortedCommands = strings.Split(`GET K
GET K
GET K
HGETALL K
HGETALL K
HKEYS K
HVALS K
HGET K f
SET K V
SET K V EX 3600
SET K V NX PX 900
SET K V GET
SET K V EX soon
GET K K
INCR K
APPEND K V
GETDEL K
DEL K
DEL K K
MGET K K
PEXPIRE K 900
HSET K f V g V
HSET K V V
HPEXPIRE K 900 FIELDS 1 f
RPUSH K V V
LPOP K
LRANGE K 0 -1
ZADD K 1 V
ZRANGE K 0 -1 WITHSCORES
EXISTS K
MULTI; HSET K f V; SET K V; EXEC
MULTI; GET K; HGETALL K; EXEC
MULTI; INCR K; LRANGE K 0 -1; PING; EXEC
MULTI; INCR K; NOSUCH; EXEC
MULTI; INCR K; PUBLISH news V; EXEC
MULTI; EVAL return(redis.call('APPEND',KEYS[1],'x')) 1 K; GET K; EXEC
WATCH K; MULTI; INCR K; EXEC
EVAL redis.call('SET',KEYS[1],ARGV[1])return(redis.call('GET',KEYS[2])) 2 K K V
EVAL redis.call('INCR',KEYS[1])error('half~way') 1 K
EVAL redis.call('APPEND',KEYS[1],'x')for~i=1,1e4~do~end~return(1) 1 K
EVAL redis.call('APPEND',KEYS[1],'x')return(redis.call('PUBLISH','news','x')) 1 K
EVAL_RO return(redis.call('STRLEN',KEYS[1])) 1 K
EVAL_RO return(redis.call('DEL',KEYS[1])) 1 K
EVALSHA 0000000000000000000000000000000000000000 1 K`, "\n")

// transcript sends pipelines of those, on keys that start with a prefix, and returns each command with its reply.
func (c *conn) transcript(prefix string, seed uint64) (lines []string) {
	const pipelines, length = 12, 100
	random := rand.New(rand.NewPCG(seed, 0))
	values := []string{"1", "7", "word", "word", strings.Repeat("v", 300), strings.Repeat("v", 9000), strings.Repeat("v", 20_000)}
	for range pipelines {
		var commands []string
		for range length {
			words := strings.Split(assortedCommands[random.IntN(len(assortedCommands))], " ")
			for i, word := range words {
				switch strings.TrimSuffix(word, ";") {
				case "K":
					words[i] = prefix + string(rune('a'+random.IntN(8))) + word[1:]
				case "V":
					words[i] = values[random.IntN(1+random.IntN(len(values)))] + word[1:]
				}
			}
			commands = append(commands, strings.Split(strings.Join(words, " "), "; ")...)
		}
		c.send(commands...)
		for _, command := range commands {
			lines = append(lines, strings.ReplaceAll(command, prefix, "")+" → "+c.next().String())
		}
		c.w.pass(1000 * ms)
	}
	return lines
}

func wantSameTranscripts(t *testing.T, got, want []string) {
	t.Helper()
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("command %d:\n%.300s, but the other time\n%.300s", i, got[i], want[i])
		}
	}
}

func TestAGatewayAndANodeGiveTheSameReplies(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	wantSameTranscripts(t, w.dial().transcript("{a}1", 1), w.dialFrom(w.clients, w.active("a").Name()+":7000").transcript("{a}2", 1))
}

// calls adds up the commands that the running nodes have counted, and those of them that took the short way.
func (w *world) calls() (all, short uint64) {
	for i, n := range w.nodes {
		if w.machines[i].Process() == nil {
			continue
		}
		traffic := n.Info().Traffic
		for _, c := range traffic.Commands {
			if slices.Contains([]string{"get", "set", "hset", "hgetall", "eval", "exec"}, c.Name) {
				all += c.Count
			}
		}
		short += traffic.Short
	}
	return all, short
}

func TestBothWaysGiveTheSameReplies(t *testing.T) {
	t.Parallel()
	var transcripts [2][]string
	for i, general := range []bool{false, true} {
		w := newSerialWorld(t, gateway.Config{})
		w.generalWay = general
		w.restartAll()
		w.settle()
		for seed, greeting := range []string{"HELLO 2", "HELLO 3", "SELECT 1"} {
			c := w.dial()
			c.send(greeting).next()
			transcripts[i] = append(transcripts[i], c.transcript(fmt.Sprint("{a}", seed), uint64(seed))...)
		}
		direct := w.dialFrom(w.clients, w.active("a").Name()+":7000")
		transcripts[i] = append(transcripts[i], direct.transcript("{a}direct", 4)...)
		if _, short := w.calls(); (short == 0) != general {
			t.Errorf("%d calls took the short way, with GeneralWay %v", short, general)
		}
	}
	wantSameTranscripts(t, transcripts[0], transcripts[1])
}

// shop sends pipelines like the on-sale's without a pause, so that some are always unanswered. Their keys have these tags.
func (c *conn) shop(rounds int, tags ...string) {
	unanswered := 0
	for round := range rounds {
		var commands []string
		for _, tag := range tags {
			key := "shop:{" + tag + "}"
			commands = append(commands, "GET "+key, "SET "+key+" v EX 3600", "HSET "+key+"cart f v", "HGETALL "+key+"cart", "GET "+key)
			if round%4 == 0 {
				commands = append(commands, "MULTI", "HSET "+key+"cart f w", "SET "+key+" w", "EXEC", "EVAL return(redis.call('EXISTS',KEYS[1])) 1 "+key)
			}
		}
		c.send(commands...)
		for range unanswered {
			c.wantNoError()
		}
		unanswered = len(commands)
	}
	for range unanswered {
		c.wantNoError()
	}
}

func (c *conn) wantNoError() {
	if reply := c.next().String(); reply[0] == '-' {
		c.w.t.Fatal(reply)
	}
}

// wantShortWay requires that nearly all the commands of a load take it.
func (w *world) wantShortWay(when string, load func()) {
	w.t.Helper()
	allBefore, shortBefore := w.calls()
	load()
	all, short := w.calls()
	if all, short = all-allBefore, short-shortBefore; all == 0 || short < all*95/100 {
		w.t.Errorf("%s, %d of %d calls took the short way", when, short, all)
	}
}

func TestTheShortWayReturnsAfterAFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, victim := w.dial(), w.active("a")
	c.shop(2, "a", "b", "c")
	w.wantShortWay("at first", func() { c.shop(50, "a", "b", "c") })
	w.After(5*ms, victim.Process().Kill)
	c.shop(200, "a", "b", "c")
	w.wantShortWay("afterwards", func() { c.shop(50, "a", "b", "c") })
}

func TestTheShortWayReturnsAfterATransactionAcrossPartitions(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial()
	c.shop(2, "a", "b")
	c.says("MULTI", "+OK", "SET shop:{a} 1", "+QUEUED", "SET shop:{b} 2", "+QUEUED", "EXEC", "*[+OK +OK]")
	w.wantShortWay("afterwards", func() { c.shop(50, "a", "b") })
}

func TestLimitedUsersAndOtherDatabasesTakeTheShortWay(t *testing.T) {
	w := newWorldOf(t, "shop data pw prefix=shop:")
	c := w.dial().says("AUTH shop pw", "+OK")
	for _, database := range []string{"0", "3"} {
		c.says("SELECT "+database, "+OK").shop(2, "a", "b")
		w.wantShortWay("in database "+database, func() { c.shop(50, "a", "b") })
	}
}

// A gateway checks these itself, so only a link of the test's own can show that a node does.
func TestTheShortWayKeepsALinkWithinItsRightsAndItsPartition(t *testing.T) {
	w := newWorldOf(t, "all data pw\nshop data pw prefix=shop:\nreader read pw")
	w.dial().says("AUTH all pw", "+OK", "SET {a} secret", "+OK")
	p := resp.Slot([]byte("a")) * partitions / partmap.Slots
	for user, rows := range map[string][][2]string{
		"shop":   {{"2 GET {a}", "-NOPERM"}, {"2 STRLEN {a}", "-NOPERM"}, {"2 GET shop:{b}", "-ERR the keys are not"}, {"2 STRLEN shop:{b}", "-ERR the keys are not"}},
		"reader": {{"2 DEL {a}", "-NOPERM"}},
		"all":    {{"2 DEL {a}", "-ERR ONCE.READ cannot"}, {"1 MULTI 2 GET {a} 2 GET {a}x 1 EXEC", "*2"}, {"1 MULTI 2 GET {b} 2 GET {a} 1 EXEC", "-"}},
	} {
		c := w.dialFrom(w.clients, w.active("a").Name()+":7000").says("AUTH "+user+" pw", "+OK")
		for range 4 { // since a link's first request goes the general way, and so may a sample
			for _, row := range rows {
				if got := c.send(fmt.Sprintf("ONCE.READ 1 %d 2 %s", p, row[0])).next().Parts[2].Text; !strings.HasPrefix(got, row[1]) {
					t.Errorf("%s got %q for %s", user, got, row[0])
				}
			}
		}
	}
}

func TestAGlanceShowsNothingThatIsDue(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial()
	for range 8 { // since a sample is no glance
		c.says("SET k v PX 1", "+OK", "HSET h f v", ":1", "HPEXPIRE h 1 FIELDS 1 f", "*[:1]")
		w.pass(2 * ms)
		c.says("GET k", "_", "HGETALL h", "*[]")
	}
}

func TestDirectClientsTakeTheShortWay(t *testing.T) {
	w := newWorldOf(t, "shop data pw prefix=shop:")
	c := w.dialFrom(w.clients, w.active("a").Name()+":7000").says("AUTH shop pw", "+OK", "GET shop:{a}", "_")
	w.wantShortWay("in a pipeline", func() {
		for range 50 {
			c.says("SET shop:{a} v", "+OK", "GET shop:{a}", `$"v"`, "GET {a}", "-NOPERM…", "EVAL return(1) 1 shop:{a}", ":1")
		}
	})
	allBefore, shortBefore := w.calls()
	c.says("MULTI", "+OK", "SET shop:{a} w", "+QUEUED", "GET shop:{a}", "+QUEUED", "EXEC", `*[+OK $"w"]`)
	if all, short := w.calls(); all-allBefore != 3 || short-shortBefore != 3 {
		t.Errorf("%d of a transaction's %d calls took the short way, want 3 of 3", short-shortBefore, all-allBefore)
	}
}

// The keys of a pipeline are looked ahead to before its SELECT has run.
func TestTheShortWayFollowsASelectInItsPipeline(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("SET a zero", "+OK", "SELECT 1", "+OK", "SET a one", "+OK")
	c := w.dialFrom(w.clients, w.active("a").Name()+":7000")
	for range 8 {
		c.says("GET a", `$"zero"`).send("SELECT 1", "GET a").expect("+OK")
		if reply := c.next().String(); reply != `$"one"` && !strings.HasPrefix(reply, "-MOVED") {
			t.Fatal(reply)
		}
		c.says("SELECT 0", "+OK")
	}
}
