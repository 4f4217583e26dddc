package gateway_test

// These tests are of the nodes' side of transactions across partitions, package across.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/node"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/simhost"
)

// loanWorld has a key, "a", in the home of its transactions, and another that a different node lends.
type loanWorld struct {
	*world
	far          string
	home, lender *simhost.Machine
	c            *conn
}

func newLoanWorld(t *testing.T) *loanWorld {
	t.Parallel()
	return newSerialLoanWorld(t)
}

func newSerialLoanWorld(t *testing.T) *loanWorld {
	w := &loanWorld{world: newSerialWorld(t, gateway.Config{Timeout: 10 * time.Second})}
	w.far = w.keyApartFrom("a")
	w.home, w.lender, w.c = w.active("a"), w.active(w.far), w.dial()
	for range 10 { // which makes "a" the hottest
		w.c.says("SINTER a warm", "*[]")
	}
	return w
}

// beside returns a key in the slot of the far one.
func (w *loanWorld) beside(name string) string { return "{" + w.far + "}" + name }

// lend sends a transaction whose home cannot commit for history.LongestPause, and waits until it has its loans.
func (w *loanWorld) lend(commands ...string) {
	w.dialFrom(w.clients, w.home.Name()+":7000").says(fmt.Sprint("BATON PAUSE 1 ", history.LongestPause.Milliseconds()), "+OK")
	w.c.send(commands...)
	w.pass(30 * ms)
}

func (w *loanWorld) atLender() *conn { return w.dialFrom(w.clients, w.lender.Name()+":7000") }

func (w *world) takesAtMost(limit time.Duration, f func()) {
	w.t.Helper()
	began := w.Now()
	if f(); w.Now()-began > limit {
		w.t.Errorf("it took %v, and may take %v", w.Now()-began, limit)
	}
}

func TestATransactionIsWholeWheneverANodeFails(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill home", "kill lender", "freeze home", "freeze lender"} {
		t.Run(fault, func(t *testing.T) {
			w := newLoanWorld(t)
			began := w.Now()
			w.c.says(incrBoth("a", w.far), "*[:1 :1]")
			const moments = 12
			took := w.Now() - began
			for n := 2; n <= moments+1; n++ {
				victim := w.active("a")
				if strings.HasSuffix(fault, "lender") {
					victim = w.active(w.far)
				}
				w.c.send(incrBoth("a", w.far))
				w.pass(took * time.Duration(n-1) / moments)
				undo := victim.Process().Resume
				if victim.Process().Pause(); strings.HasPrefix(fault, "kill") {
					victim.Process().Kill()
					undo = func() { w.start(slices.Index(w.machines, victim)) }
				}
				w.takesAtMost(time.Second, func() {
					w.c.expect(fmt.Sprintf("*[:%d :%[1]d]", n)).says("GET "+w.far, fmt.Sprintf(`$"%d"`, n))
				})
				undo()
			}
		})
	}
}

func TestALoanIsEndedWhenItsHomeForgetsTheAttempt(t *testing.T) {
	w := newLoanWorld(t)
	direct := w.atLender()
	w.lend(incrBoth("a", w.far))
	w.front.Process().Kill()
	w.home.Process().Kill()
	w.takesAtMost(300*ms, func() { direct.says("GET "+w.far, "_") })
}

func TestALoanOutlivesItsLendersFailover(t *testing.T) {
	w := newLoanWorld(t)
	other := w.dial().says("SET "+w.far+" 0", "+OK")
	w.lend(incrBoth("a", w.far))
	w.lender.Process().Kill()
	other.says("INCRBY "+w.far+" 10", ":11")
	w.c.expect("*[:1 :1]")
}

func TestCommandsWaitOnlyForTheKeysThatAreLent(t *testing.T) {
	w := newLoanWorld(t)
	w.dial().says("SET "+w.beside("other")+" 1", "+OK")
	w.lend(incrBoth("a", w.far))
	script := "EVAL return~redis.call('get',ARGV[1]) 1 " + w.beside("other") + " " + w.far // which does not declare it
	waiting := []*conn{w.dial().blocks("INCR " + w.far), w.atLender().blocks(script), w.atLender().blocks("DBSIZE")}
	w.takesAtMost(100*ms, func() {
		w.dial().says("INCR "+w.beside("other"), ":2")
		w.atLender().says("INCR "+w.beside("other"), ":3")
	})
	w.c.expect("*[:1 :1]")
	waiting[0].expect(":2")
	waiting[2].expect(":2")
	if seen := waiting[1].next().Text; seen != "1" && seen != "2" {
		t.Errorf("the script read %q", seen)
	}
}

func TestAKeyThatIsOnlyReadOrWatchedIsLockedToo(t *testing.T) {
	w := newLoanWorld(t)
	watched, read := w.beside("watched"), w.beside("read")
	for i, key := range []string{watched, read} {
		w.c.says("WATCH "+watched, "+OK", "MULTI", "+OK", "INCR a", "+QUEUED", "GET "+read, "+QUEUED")
		w.lend("EXEC")
		w.atLender().says("INCR "+key, ":1")
		w.dialFrom(w.clients, w.home.Name()+":7000").says("GET a", fmt.Sprintf(`$"%d"`, i+1))
		w.c.expect(fmt.Sprintf("*[:%d _]", i+1))
	}
}

func TestALentKeyExpiresOnlyAfterItsLoan(t *testing.T) {
	w := newLoanWorld(t)
	hash, direct := w.beside("hash"), w.atLender()
	direct.says("SET "+w.far+" 1 PX 100", "+OK", "SET "+w.beside("other")+" 1 PX 100", "+OK", "HSET "+hash+" f 1", ":1", "HPEXPIRE "+hash+" 100 FIELDS 1 f", "*[:1]")
	w.lend("MULTI", "INCR a", "PEXPIRE "+w.far+" 600", "HGET "+hash+" f", "EXEC")
	w.pass(250 * ms)
	direct.says("DBSIZE", ":2")
	w.c.expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", `*[:1 :1 $"1"]`)
	w.pass(100 * ms)
	direct.says("DBSIZE", ":1", "GET "+w.far, `$"1"`)
	w.pass(450 * ms) // the new lifetime counts from the commit
	direct.says("DBSIZE", ":1")
	w.pass(100 * ms)
	direct.says("DBSIZE", ":0")
}

func TestAFlushAndAPopWaitForALoan(t *testing.T) {
	w := newLoanWorld(t)
	list := w.beside("list")
	w.atLender().says("RPUSH "+list+" 1", ":1")
	w.lend("MULTI", "INCR a", "RPUSH "+list+" 2", "RPUSH "+w.far+" x", "EXEC")
	pop := w.atLender().send("BLPOP " + w.far + " 0.05")
	w.c.expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[:1 :2 :1]")
	pop.expect(pair(w.far, "x"))
	w.pass(time.Second)
	w.lend("MULTI", "INCR a", "RPUSH "+list+" 3", "EXEC")
	w.atLender().says("FLUSHALL", "+OK")
	w.c.expect("+OK", "+QUEUED", "+QUEUED", "*[:2 :3]").says("EXISTS "+list, ":0")
}

func TestTransactionsThatWantEachOthersKeysAllGetThrough(t *testing.T) {
	const script = "EVAL for~_,k~in~ipairs(KEYS)~do~redis.call('incr',k)~end~return~1 4 "
	w := newWorld(t, gateway.Config{})
	keys, rounds := []string{"a", "b", "c", "d"}, 10
	var conns []*conn
	var requests []string
	for i := range 12 {
		// A gateway would choose the same home for all.
		key := keys[i%len(keys)]
		direct, p := w.dialer(key)(), resp.Slot([]byte(key))*partitions>>14
		id := direct.send(fmt.Sprint("ONCE.OPEN 1 ", p)).next().Parts[2].Text
		conns, requests = append(conns, direct), append(requests, fmt.Sprintf("ONCE.ACROSS 1 %d 2 %s", p, id))
	}
	w.takesAtMost(4*time.Second, func() {
		for n := 1; n <= rounds; n++ {
			for i, c := range conns {
				c.send(fmt.Sprintf("%s %d %[2]d 0 7 %s", requests[i], n, script+strings.Join(keys, " ")))
			}
			for _, c := range conns {
				c.expect(`*[:1 +done $":1\r\n"]`)
			}
		}
	})
	w.dial().says("MGET a b c d", fmt.Sprintf(`*[$"%d" $"%[1]d" $"%[1]d" $"%[1]d"]`, rounds*len(conns)))
}

func TestCommandsAreNotStarvedByLoans(t *testing.T) {
	w := newLoanWorld(t)
	w.Slow(w.home, w.lender, 3*ms, 0)
	var keys []string
	var shoppers []*conn
	for i := range 8 {
		keys = append(keys, w.beside(fmt.Sprint(i)))
		for range 2 {
			shoppers = append(shoppers, w.dial().send(slices.Repeat([]string{incrBoth("a", keys[i])}, 100)...))
		}
		w.pass(1700 * time.Microsecond) // so that their loans never all end together
	}
	w.pass(50 * ms)
	direct := w.atLender()
	for range 10 {
		w.takesAtMost(60*ms, func() { direct.says("EXISTS "+strings.Join(keys, " "), ":8") })
	}
	for _, c := range shoppers {
		c.expect(slices.Repeat([]string{"*[:…"}, 100)...)
	}
}

// fill gives a collection so many elements of a mebibyte.
func (c *conn) fill(command string, mebibytes int) {
	for i := range mebibytes {
		c.says(fmt.Sprint(command, " ", i, strings.Repeat("x", 1<<20)), ":…")
	}
}

func TestLargeValuesStayWhereTheyAre(t *testing.T) {
	w := newLoanWorld(t)
	c := w.c
	c.fill("RPUSH a", 33)
	c.fill("RPUSH "+w.far, 33)
	c.says("RPUSH a 1", ":34", "RPUSH "+w.far+" 2", ":34")
	c.says("MULTI", "+OK", "LLEN a", "+QUEUED", "RPUSH "+w.far+" 3", "+QUEUED", "EXEC", "*[:34 :35]")
	c.says("LMOVE a "+w.far+" RIGHT LEFT", `$"1"`, "RPOPLPUSH "+w.far+" a", `$"3"`, "LMOVE "+w.far+" a LEFT RIGHT", `$"1"`)
	c.says("EVAL return~redis.call('llen',KEYS[2]) 2 small "+w.far, ":34", "EVAL return~redis.call('llen',KEYS[2]) 2 small a", ":35")
	c.says("EVAL redis.call('del',KEYS[1]) 2 a "+w.far, "-ERR a transaction may bring at most 32 MiB…", "LLEN a", ":35", "LLEN "+w.far, ":34")
}

func TestNothingIsMovedToAPartitionThatIsOutOfMemory(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SADD a x", ":1", "SADD "+w.far+" y", ":1")
	w.lender.Process().Go(func() {
		w.nodes[slices.Index(w.machines, w.lender)].Reconfigure(node.Limits{MemoryLimit: 1, MaxConnections: 100})
	})
	w.pass(time.Second)
	w.c.says("RENAME a "+w.far, "-OOM…", "SMOVE "+w.far+" a y", "-OOM…", incrBoth("{a}n", w.beside("n")), "-OOM…", "SINTER a "+w.far, "*[]")
	w.c.says("MULTI", "+OK", "DEL a", "+QUEUED", "SPOP "+w.far, "+QUEUED", "EXEC", `*[:1 $"y"]`)
}

func TestAReadOfNewEntriesBeginsAfterALoan(t *testing.T) {
	w := newLoanWorld(t)
	w.lend("MULTI", "INCR a", "XADD "+w.far+" 1-1 f v", "EXEC")
	readers := []*conn{w.atLender(), w.dial()}
	for _, c := range readers {
		c.blocks("XREAD BLOCK 0 STREAMS " + w.far + " $")
	}
	w.c.expect("+OK", "+QUEUED", "+QUEUED", `*[:1 $"1-1"]`)
	w.pass(100 * ms)
	w.c.says("XADD "+w.far+" 2-2 f v", `$"2-2"`)
	for _, c := range readers {
		c.expect(fmt.Sprintf(`*[*[$%q *[*[$"2-2" …`, w.far))
	}
}

func TestAScanOfABorrowedValueGivesItAll(t *testing.T) {
	w := newLoanWorld(t)
	members := ""
	for i := range 2000 {
		members += fmt.Sprint(" m", i)
	}
	w.c.says("SADD "+w.far+members, ":2000")
	w.c.says("EVAL local~r=redis.call('sscan',KEYS[2],ARGV[1])~return~{r[1],#r[2]} 2 a "+w.far+" 140737488355328", `*[$"0" :2000]`)
}

func TestTransactionsGoRoundACutThatNothingElseNotices(t *testing.T) {
	t.Parallel()
	w := &world{World: simhost.NewWorld(1), t: t, config: gateway.Config{Crossings: true}, level: format.Latest, historyBudget: 1 << 30}
	const nodes = 6
	for i := range nodes {
		w.machines, w.nodes = append(w.machines, w.NewMachine(fmt.Sprint("n", i))), append(w.nodes, nil)
	}
	w.front, w.clients = w.NewMachine("gateway"), w.NewMachine("clients").Boot()
	for i := range nodes {
		w.start(i)
	}
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: nodes, Partitions: 2, Copies: 3, MinCopies: 2}})
	before := w.settle().Partitions
	w.front.Boot()
	w.restartGateway("n0:7000")
	c := w.dial().says(incrBoth("a", "b"), "*[:1 :1]")
	w.Cut(w.machines[before[0].Active[1]-'0'], w.machines[before[1].Active[1]-'0'])
	for n := 2; n < 100; n++ {
		c.says(incrBoth("a", "b"), fmt.Sprintf("*[:%d :%[1]d]", n))
		w.pass(20 * ms)
	}
	if after := w.ask(admin.Request{Op: admin.OpStatus}).(*admin.Status).Partitions; after[0].Epoch != before[0].Epoch || after[1].Epoch != before[1].Epoch {
		t.Fatalf("the controller has noticed: %+v", after)
	}
}

func TestOnlyTheValuesThatACommandJoinsTravel(t *testing.T) {
	w := newLoanWorld(t)
	logs := []string{"{a}1", "{a}2", "{a}3", w.beside("1"), w.beside("2"), w.beside("3")}
	for _, key := range logs {
		w.c.says("SETRANGE "+key+" 11999999 x", ":12000000")
	}
	w.c.says("SADD a x", ":1", "SADD "+w.beside("from")+" y", ":1", "MULTI", "+OK")
	for _, command := range []string{
		"SMOVE " + w.beside("from") + " " + w.far + " y", "SUNIONSTORE a a " + w.far, "APPEND {a}1 x", "APPEND " + logs[3] + " x",
		"DEL " + strings.Join(logs, " ") + " " + w.far, "MSET {a}1 p " + logs[3] + " q " + w.far + " r", "MGET " + logs[3] + " {a}2 " + w.far + " {a}1",
		"EXISTS a " + logs[3] + " " + logs[3] + " " + w.beside("from"),
	} {
		w.c.says(command, "+QUEUED")
	}
	w.c.says("EXEC", `*[:1 :2 :12000001 :12000001 :7 +OK *[$"q" _ $"r" $"p"] :3]`)
}

func TestAPartHasItsChangesInTheOrderOfTheirCommands(t *testing.T) {
	w := newLoanWorld(t)
	subscriber := w.dial().says("SUBSCRIBE __keyevent@0__:set", "*…")
	w.pass(time.Second)
	w.c.says("MULTI", "+OK", "SADD a x", "+QUEUED")
	for i, form := range []string{"SET %s v", "EVAL redis.call('set',KEYS[1],'v') 1 %s", "SET %s v", "SET %s v", "EVAL redis.call('set',KEYS[1],'v') 1 %s", "SET %s v"} {
		w.c.says(fmt.Sprintf(form, w.beside(fmt.Sprint(i))), "+QUEUED")
	}
	w.c.says("EXEC", "*[:1…")
	for i := range 6 {
		subscriber.expect(fmt.Sprintf(`*[$"message" $"__keyevent@0__:set" $%q]`, w.beside(fmt.Sprint(i))))
	}
}
