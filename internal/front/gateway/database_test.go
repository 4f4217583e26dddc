package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
)

func TestADatabaseHasNoSlotRule(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SET a zero", "+OK", "SELECT 3", "+OK", "GET a", "_",
		"MSETNX a 1 b 2", ":1", "RENAME b c", "+OK", "MGET a b c", `*[$"1" _ $"2"]`,
		"EVAL return~redis.call('INCR','made'..'up')+redis.call('INCR',KEYS[2]) 2 a c", ":4",
		"EVAL return~redis.call('GET','madeup') 0", `$"1"`,
		"WATCH a c", "+OK", "MULTI", "+OK", "INCR a", "+QUEUED", "SELECT 3", "+QUEUED", "INCR d", "+QUEUED", "EXEC", "*[:2 +OK :1]",
		"WATCH a", "+OK", "WATCH d", "+OK")
	w.dial().says("SELECT 3", "+OK", "INCR d", ":2")
	c.says("MULTI", "+OK", "INCR c", "+QUEUED", "EXEC", "N",
		"COPY a e DB 3", ":1", "COPY a e DB 0", "-ERR a key cannot be copied to another database",
		"EVAL return~redis.call('SELECT',0) 0", "-ERR a transaction or script stays in one database…", "GET a", `$"2"`,
		"RESET", "+RESET", "GET a", `$"zero"`, "BLPOP x y 1", "-CROSSSLOT Keys in request don't hash to the same slot. A numbered database allows this…",
		"WATCH a", "+OK", "SELECT 3", "+OK", "MULTI", "+OK", "INCR a", "-CROSSSLOT…", "EXEC", "-EXECABORT…")
	if s := w.settle(); len(s.Partitions) != partitions || len(s.Databases) != 1 || s.Databases[0].Keys != 5 || s.Databases[0].Partition.ID != partitions+2 {
		t.Errorf("the status has %d partitions, and the databases %+v", len(s.Partitions), s.Databases)
	}
}

func TestSweepsCoverOneDatabase(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	c := w.dial().says("AUTH shop pohs", "+OK", "SET seat sold", "+OK", "SELECT 15", "+OK", "SET job 1", "+OK", "SELECT 1", "+OK",
		"DBSIZE", ":0", "RANDOMKEY", "_", "SET page html", "+OK",
		"DBSIZE", ":1", "KEYS *", `*[$"page"]`, "SCAN 0", `*[$"0" *[$"page"]]`, "RANDOMKEY", `$"page"`,
		"EVAL return~redis.call('KEYS','p*') 0", `*[$"page"]`,
		"MULTI", "+OK", "FLUSHDB", "+QUEUED", "SET next 1", "+QUEUED", "DBSIZE", "+QUEUED", "EXEC", "*[+OK +OK :1]",
		"FLUSHDB ASYNC", "+OK", "DBSIZE", ":0", "FLUSHALL", "-NOPERM…",
		"SELECT 0", "+OK", "FLUSHDB", "-NOPERM…", "DBSIZE", ":1", "KEYS *", `*[$"seat"]`,
		"AUTH root toor", "+OK", "FLUSHDB", "+OK", "SET seat sold", "+OK", "SELECT 15", "+OK", "DBSIZE", ":1")
	c.says("SELECT 1", "+OK", "FLUSHALL", "+OK", "SELECT 15", "+OK", "DBSIZE", ":0", "SELECT 0", "+OK", "DBSIZE", ":0")
	if used := w.settle().Databases; len(used) != 2 {
		t.Errorf("the databases in use are %+v", used)
	}
}

func TestTheClusterPortHasEverySlotOfEachDatabase(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dialFrom(w.clients, clusterAddr).says("SELECT 2", "+OK", "CLUSTER SLOTS", `*[*[:0 :16383 *[$"gateway" :6380 …`, "MSETNX a 1 b 2", ":1")
}

func TestADatabaseIsFirstUsedWhileANodeIsDown(t *testing.T) {
	for victim := range 3 {
		w := newSerialWorld(t, gateway.Config{})
		c := w.dial().says("PING", "+PONG")
		w.machines[victim].Process().Kill()
		c.says("SELECT 1", "+OK", "INCR a", ":1")
		w.start(victim)
		if s := w.settle(); len(s.Databases[0].Partition.Replicas) != 2 {
			t.Errorf("once node %d is back, the database is %+v", victim, s.Databases[0])
		}
	}
}

func TestFlushAllFollowsTheFirstWriteToADatabase(t *testing.T) {
	c := newWorld(t, gateway.Config{}).dial().says("FLUSHALL", "+OK")
	var writes, reads []string
	for database := 1; database < 16; database++ {
		choice := fmt.Sprint("SELECT ", database)
		writes, reads = append(writes, choice, "+OK", "SET k v", "+OK"), append(reads, choice, "+OK", "GET k", "_")
	}
	c.says(append(writes, "FLUSHALL", "+OK")...).says(reads...)
}

func TestFlushAllOutlastsASlowCheckOfTheMap(t *testing.T) {
	w, _, _ := newSparseWorld(t)
	controller, checker := w.machines[w.settle().Controller[1]-'0'], w.machines[6]
	w.ask(admin.Request{Op: admin.OpMove, Partition: 0, Node: checker.Name()})
	w.pass(2000 * ms)
	if s := w.settle(); s.Partitions[0].Active != checker.Name() || checker == controller {
		t.Fatalf("%s is the controller, and %s would check", s.Controller, s.Partitions[0].Active)
	}
	c := w.dial().says("FLUSHALL", "+OK", "SET k v", "+OK")
	for delay := 10 * ms; delay <= 220*ms; delay += 10 * ms { // so that nobody is taken for dead
		w.Slow(controller, checker, delay, 0)
		w.Slow(checker, controller, delay, 0)
		w.pass(100 * ms)
	}
	c.says("FLUSHALL", "+OK", "GET k", "_")
}

// Its pulse keeps it in office for 1.2 s, and by then a second check of the map has begun to dial it.
func TestFlushAllOutlastsAStarvedController(t *testing.T) {
	w, _, _ := newSparseWorld(t)
	controller, checker := w.machines[w.settle().Controller[1]-'0'], w.machines[6]
	w.ask(admin.Request{Op: admin.OpMove, Partition: 0, Node: checker.Name()})
	w.pass(2000 * ms)
	w.ask(admin.Request{Op: admin.OpDrain, Node: controller.Name()})
	w.pass(2000 * ms)
	if s := w.settle(); s.Partitions[0].Active == controller.Name() || s.Controller != controller.Name() {
		t.Fatalf("%s is the controller, and %s would check", s.Controller, s.Partitions[0].Active)
	}
	c := w.dial().says("SET k v", "+OK")
	controller.Process().Starve()
	c.says("FLUSHALL", "+OK", "GET k", "_")
}
