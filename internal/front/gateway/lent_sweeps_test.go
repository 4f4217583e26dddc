package gateway_test

// These tests are of commands over all keys, while some are on loan.

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/ledger"
)

func TestSweepsShowADueKeyThatIsOnLoan(t *testing.T) {
	w := newLoanWorld(t)
	hash, direct := w.beside("hash"), w.atLender()
	direct.says("SET "+w.far+" 1 PX 100", "+OK", "HSET "+hash+" f 1", ":1", "HPEXPIRE "+hash+" 100 FIELDS 1 f", "*[:1]")
	w.lend("MULTI", "INCR a", "PERSIST "+w.far, "HPERSIST "+hash+" FIELDS 1 f", "EXEC")
	w.pass(150 * ms)
	direct.says("RANDOMKEY", "$…")
	for _, key := range []string{w.far, hash} {
		direct.says("KEYS "+key, fmt.Sprintf("*[$%q]", key))
	}
	w.c.expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[:1 :1 *[:1]]").says("EXISTS "+w.far+" "+hash, ":2")
}

// The lender cannot tell whether the home's part has been seen already.
func TestAScanFollowsTheLoansThatAreOpenAtItsStart(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SET "+w.beside("old")+" 1", "+OK")
	w.lend("MULTI", "INCR a", "RENAME "+w.beside("old")+" "+w.beside("new"), "EXEC")
	for _, c := range []*conn{w.atLender().send("KEYS {*"), w.dial().send("KEYS {*")} {
		c.expect(fmt.Sprintf("*[$%q]", w.beside("new")))
	}
}

func TestACountAndARandomKeyFollowTheLoansThatAreOpen(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SET "+w.far+" 1", "+OK")
	w.lend("MULTI", "DEL a", "DEL "+w.far, "EXEC")
	count, pick := w.dial().send("DBSIZE"), w.atLender().send("RANDOMKEY")
	count.expect(":0")
	pick.expect("_")
}

func TestAFlushOfAnEmptyPartitionWaitsForALoan(t *testing.T) {
	w := newLoanWorld(t)
	w.lend("MULTI", "INCR a", "INCR "+w.far, "EXEC")
	w.atLender().says("FLUSHALL", "+OK")
	w.c.expect("+OK", "+QUEUED", "+QUEUED", "*[:1 :1]").says("EXISTS "+w.far, ":0")
}

func TestAScanWaitsForNoLoanOfKeysThatItDoesNotWant(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	w.dialFrom(w.clients, w.lender.Name()+":7000").says("ONCE.READ 1 1 2 2 KEYS *free", `*[:1 +done $"*1\r\n$7\r\n{a}free\r\n"]`) // of its partition alone
}

// The second of two transactions that share a key creates it, and the first one's return comes well before.
func TestAScanFollowsAllOfAKeysSharedLoans(t *testing.T) {
	w := newLoanWorld(t)
	direct, conns := w.atLender(), w.dialMany(3)
	for _, c := range conns {
		c.says("MULTI", "+OK", "INCR a", "+QUEUED")
	}
	conns[0].says("PERSIST "+w.far, "+QUEUED")
	conns[1].says("PERSIST "+w.far, "+QUEUED")
	conns[2].says("SET "+w.far+" 1", "+QUEUED")
	node, p := w.nodes[slices.Index(w.machines, w.lender)], w.lender.Process()
	lender, sharers := node.Keeper().Copies.Peek(node.Map().PartitionOf(resp.Slot([]byte(w.far)))), 0
	p.Go(func() {
		for ; sharers < 2; p.Sleep(ms) {
			lender.Loans().Revisit(node.Map().Entries[lender.ID()].Epoch, func(d *ledger.Desk) { sharers = len(d.Sharers([][]byte{[]byte(w.far)})) })
		}
	})
	w.slowSyncs(10 * ms)
	conns[0].blocks("EXEC") // whose loan the next meets, and so shares its own
	conns[1].send("EXEC")
	w.await(func() bool { return sharers == 1 })
	w.pass(15 * ms)
	conns[2].send("EXEC")
	w.await(func() bool { return sharers == 2 })
	direct.says("KEYS "+w.far, fmt.Sprintf("*[$%q]", w.far))
}
