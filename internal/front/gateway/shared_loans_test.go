package gateway_test

// These tests are of the loans that one home's transactions share: package across, sharing.go.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

func (w *world) slowSyncs(sync time.Duration) {
	for _, m := range w.machines {
		m.Disk().SyncLatency = sync
	}
}

// rush has clients run a function again and again, for a time. The result awaits their end, and returns the count of runs.
func (w *world) rush(conns []*conn, length time.Duration, run func(client int, c *conn)) (runs func() int) {
	count, left, end := 0, len(conns), w.Now()+length
	for i, c := range conns {
		w.clients.Go(func() {
			for ; w.Now() < end && !w.t.Failed(); count++ {
				run(i, c)
			}
			left--
		})
	}
	return func() int {
		w.await(func() bool { return left == 0 })
		return count
	}
}

func (w *world) dialMany(n int) (conns []*conn) {
	for range n {
		conns = append(conns, w.dial())
	}
	return conns
}

// finalReply sends some commands and returns the last reply. None may fail.
func (c *conn) finalReply(commands ...string) (reply commandtest.Reply) {
	c.send(commands...)
	for range commands {
		var err error
		if reply, err = c.receive(); err != nil || reply.Kind == '-' {
			c.w.t.Errorf("a client got %s and %v", reply, err)
		}
	}
	return reply
}

// sale counts in the home, and in a lender's counter and list. Its reply must be three equal numbers.
func (w *loanWorld) sale(client int, c *conn) {
	commands := inMulti("INCR a", "INCR "+w.far, "RPUSH "+w.beside("list")+" x")
	if client%2 == 0 {
		commands = []string{"EVAL return~{redis.call('incr',KEYS[1]),redis.call('incr',KEYS[2]),redis.call('rpush',KEYS[3],'x')} 3 a " + w.far + " " + w.beside("list")}
	}
	if reply := c.finalReply(commands...); len(reply.Parts) != 3 || reply.String() != fmt.Sprintf("*[%s %[1]s %[1]s]", reply.Parts[0]) {
		w.t.Errorf("a sale got %s", reply)
	}
}

// thirdKey returns one of the node that is neither the home's nor the lender's.
func (w *loanWorld) thirdKey() string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("third", i); w.active(key) != w.home && w.active(key) != w.lender {
			return key
		}
	}
}

func (w *loanWorld) expectSales(n int) {
	w.c.says("GET a", fmt.Sprintf(`$"%d"`, n), "GET "+w.far, fmt.Sprintf(`$"%d"`, n), "LLEN "+w.beside("list"), fmt.Sprint(":", n))
}

func TestTransactionsOfOneHomeShareAHotKey(t *testing.T) {
	w := newLoanWorld(t)
	w.slowSyncs(5 * ms)
	alone := w.rush(w.dialMany(1), time.Second, w.sale)()
	together := w.rush(w.dialMany(40), time.Second, w.sale)()
	if w.expectSales(alone + together); together < 20*alone {
		t.Errorf("40 clients were served %d times, and one %d", together, alone)
	}
}

func TestSharedLoansAreWholeWheneverANodeFails(t *testing.T) {
	t.Parallel()
	shareLoansThrough(t, 100*ms, "kill home", "kill lender", "kill other", "freeze home", "freeze lender")
}

// The home stays active, and only some moments find it between a loan and its commit.
func TestSharedLoansAreWholeWheneverTheirHomeHasANewEpoch(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{51 * ms, 62 * ms, 77 * ms, 131 * ms} {
		shareLoansThrough(t, after, "kill other", "freeze other", "kill lender")
	}
}

// shareLoansThrough has each fault strike four times, at and soon after a time into a rush.
func shareLoansThrough(t *testing.T, after time.Duration, faults ...string) {
	for _, fault := range faults {
		t.Run(fault, func(t *testing.T) {
			w, sales := newLoanWorld(t), 0
			w.slowSyncs(3 * ms)
			conns := w.dialMany(16)
			for round := range 4 {
				home, lender := w.active("a"), w.active(w.far)
				victim := w.machines[slices.IndexFunc(w.machines, func(m *simhost.Machine) bool { return m != home && m != lender })]
				if strings.HasSuffix(fault, "home") {
					victim = home
				} else if strings.HasSuffix(fault, "lender") {
					victim = lender
				}
				sold := w.rush(conns, 300*ms, w.sale)
				w.pass(after + time.Duration(3*round)*ms)
				undo := victim.Process().Resume
				if victim.Process().Pause(); strings.HasPrefix(fault, "kill") {
					victim.Process().Kill()
					undo = func() { w.start(slices.Index(w.machines, victim)) }
				}
				sales += sold()
				w.expectSales(sales)
				undo()
			}
		})
	}
}

// A large return waits for a thread, and the small ones behind it must not pass it.
func TestALenderTakesSharedReturnsInTheOrderOfTheirCommits(t *testing.T) {
	w := newLoanWorld(t)
	big, count, large, small := w.beside("big"), w.beside("count"), w.dial(), w.dial()
	w.slowSyncs(10 * ms)
	ended := w.rush(w.dialMany(4), 3*time.Second, func(_ int, c *conn) { c.finalReply(incrBoth("a", w.far)) })
	counts := []string{"INCR a", "INCR " + w.far, "INCR " + count}
	for round := 1; round <= 12; round++ {
		w.pass(50 * ms)
		large.send(inMulti(slices.Concat(counts, []string{"SET " + big + " " + strings.Repeat("x", 70_000), "DEL " + big})...)...)
		w.pass(time.Duration(round) * ms)
		small.finalReply(inMulti(counts...)...)
		large.expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "*[:…").says("GET "+count, fmt.Sprintf(`$"%d"`, 2*round))
	}
	ended()
}

func TestASharedKeyClosesForThoseWhoWait(t *testing.T) {
	w := newLoanWorld(t)
	direct, id, third := w.atLender(), w.openAt(w.far), w.openAt(w.thirdKey())
	w.slowSyncs(3 * ms)
	conns := w.dialMany(16)
	var sold []func() int
	for i := range conns { // so that their loans never all end together
		sold = append(sold, w.rush(conns[i:i+1], 3*time.Second, w.sale))
		w.pass(1700 * time.Microsecond)
	}
	for n := 1; n <= 8; n++ {
		w.pass(50 * ms)
		w.takesAtMost(60*ms, func() { direct.says("EXISTS "+w.far, ":1") })
		w.pass(50 * ms)
		w.takesAtMost(100*ms, func() { w.c.says("EXISTS a "+w.far, ":2") })
		w.pass(50 * ms)
		w.takesAtMost(100*ms, func() { w.c.says("EXISTS "+w.far+" a", ":2") })
		w.pass(50 * ms)
		w.takesAtMost(100*ms, func() { third.across(n, "SETNX "+w.far+" 0").expect(`*[:1 +done $":0\r\n"]`) })
		w.pass(50 * ms)
		w.takesAtMost(100*ms, func() { id.across(n, "MSETNX "+w.far+" 0 a 0").expect(`*[:1 +done $":0\r\n"]`) })
	}
	for _, ended := range sold {
		ended()
	}
}

func TestASharedKeyStillExpires(t *testing.T) {
	w := newLoanWorld(t)
	w.slowSyncs(3 * ms)
	w.c.says("SET "+w.far+" 1000000 PX 300", "+OK")
	var expiredAt time.Duration
	began, conns := w.Now(), w.dialMany(16)
	var ends []func() int
	for i := range conns {
		ends = append(ends, w.rush(conns[i:i+1], time.Second, func(_ int, c *conn) {
			if strings.HasSuffix(c.finalReply(incrBoth("a", w.far)).String(), " :1]") {
				expiredAt = w.Now() - began
			}
		}))
		w.pass(1700 * time.Microsecond)
	}
	for _, ended := range ends {
		ended()
	}
	if expiredAt < 280*ms || expiredAt > 400*ms {
		t.Errorf("the key expired after %v", expiredAt)
	}
}

// requester sends transactions straight to a partition, as their home.
type requester struct {
	*conn
	head string
}

func (w *world) openAt(key string) *requester {
	c, p := w.dialer(key)(), resp.Slot([]byte(key))*partitions>>14
	id := c.send(fmt.Sprint("ONCE.OPEN 1 ", p)).next().Parts[2].Text
	return &requester{c, fmt.Sprintf("ONCE.ACROSS 1 %d 2 %s", p, id)}
}

func (r *requester) across(number int, command string) *conn {
	return r.send(fmt.Sprintf("%s %d %[2]d 1 %d %s", r.head, number, len(strings.Fields(command)), command))
}

func TestRivalHomesEachShareTheirTurn(t *testing.T) {
	const script = "EVAL for~_,k~in~ipairs(KEYS)~do~redis.call('incr',k)~end~return~1 3 a b c"
	w, luck := newWorld(t, gateway.Config{}), rand.New(rand.NewPCG(1, 0))
	var homes []*requester
	var conns []*conn
	for i := range 60 {
		homes = append(homes, w.openAt([]string{"a", "b", "c"}[i%3]))
		conns = append(conns, homes[i].conn)
	}
	w.slowSyncs(5 * ms)
	numbers := make([]int, len(homes))
	run := func(i int, _ *conn) {
		w.clients.Sleep(time.Duration(luck.IntN(1000)) * time.Microsecond)
		numbers[i]++
		if reply, err := homes[i].across(numbers[i], script).receive(); reply.String() != `*[:1 +done $":1\r\n"]` {
			t.Errorf("a client got %s and %v", reply, err)
		}
	}
	alone := w.rush(conns[:1], 2*time.Second, run)()
	together := w.rush(conns, 2*time.Second, run)()
	w.dial().says("MGET a b c", fmt.Sprintf(`*[$"%d" $"%[1]d" $"%[1]d"]`, alone+together))
	if together < 16*alone { // it is 28 times, and 9 if the homes alternate
		t.Errorf("60 clients were served %d times, and one %d", together, alone)
	}
}

// Some of the transactions also wait for a slow lender, so others that borrow after them commit, and are repaid, first.
func TestSharedLoansCommitInAnyOrder(t *testing.T) {
	w := newLoanWorld(t)
	w.slowSyncs(ms)
	slow := w.thirdKey()
	w.Slow(w.home, w.active(slow), 5*ms, 0)
	sold := w.rush(w.dialMany(8), time.Second, w.sale)
	late := w.rush(w.dialMany(4), time.Second, func(i int, c *conn) {
		c.finalReply(inMulti("INCR a", "INCR "+w.far, "RPUSH "+w.beside("list")+" x", fmt.Sprintf("INCR {%s}%d", slow, i))...)
	})
	w.expectSales(sold() + late())
}

func TestSteadyContentionOnSlowDisksLetsAllTransactionsCommit(t *testing.T) {
	const sync, gap, length = 60 * ms, 80 * ms, 24 * time.Second
	w := newWorld(t, gateway.Config{})
	conns := make([]*conn, length/gap)
	for i := range conns {
		conns[i] = w.dial().says("DEL a", ":0", "DEL b", ":0")
	}
	w.slowSyncs(sync)
	commits := func(conns []*conn) (n int) {
		for _, c := range conns {
			c.send(incrBoth("a", "b"))
			w.pass(length / time.Duration(len(conns)))
		}
		for _, c := range conns {
			if strings.HasPrefix(c.next().String(), "*") {
				n++
			}
		}
		return n
	}
	few := len(conns) / 4
	calm, crowded := commits(conns[:few]), commits(conns)
	if calm < few || crowded < len(conns) {
		t.Errorf("%d of %d committed, and %d of %d in as long", calm, few, crowded, len(conns))
	}
}
