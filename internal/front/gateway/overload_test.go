package gateway_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// A simulated node runs any command in no time, so these tests overload a link instead.

// newNarrowWorld returns one in which the link to key a's node carries 64 KiB in 20 ms, each way.
func newNarrowWorld(t *testing.T) *world {
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	active := w.active("a")
	w.SocketBytes, w.ShortIO = 64<<10, 0
	w.Slow(w.front, active, 20*ms, 0)
	w.Slow(active, w.front, 20*ms, 0)
	return w
}

// increment is a write of 1 KB, of which that link carries about 3,000 a second.
var increment = "HINCRBY a " + strings.Repeat("f", 1000) + " 1"

// tally counts replies by their first word, or as "served".
type tally struct {
	of          map[string]int
	lastTrouble time.Duration // when the last command was sent that failed, or took over 200 ms
	unanswered  int
}

func (t *tally) take(c *conn, sent time.Duration) {
	kind := "served"
	if reply, err := c.receive(); err != nil {
		kind = err.Error()
	} else if strings.HasPrefix(reply.Text, "UN") {
		kind = strings.Fields(reply.Text)[0]
	}
	if kind != "served" || c.w.Now()-sent > 200*ms {
		t.lastTrouble = max(t.lastTrouble, sent)
	}
	t.of[kind]++
	t.unanswered--
}

// offer has 64 connections each send so many increments in each tenth of a second, without waiting for the replies.
func (w *world) offer(counts []int) *tally { return w.offerEach(increment, counts) }

func (w *world) offerEach(command string, counts []int) *tally {
	t := &tally{of: map[string]int{}}
	for i := range 64 {
		c, began := w.dial(), w.Now()+time.Duration(i)*ms
		var sent []time.Duration
		for tenth, count := range counts {
			sent = append(sent, slices.Repeat([]time.Duration{began + time.Duration(tenth)*100*ms}, count)...)
		}
		t.unanswered += len(sent)
		w.clients.Go(func() {
			for _, at := range sent {
				w.clients.Sleep(max(at-w.Now(), 0))
				c.send(command)
			}
		})
		w.clients.Go(func() {
			for _, at := range sent {
				t.take(c, at)
			}
		})
	}
	return t
}

// audit waits for all the replies, and checks that just the increments that were served have been applied.
func (w *world) audit(t *tally) {
	w.t.Helper()
	w.await(func() bool { return t.unanswered == 0 })
	w.dial().says("HVALS a", fmt.Sprintf(`*[$"%d"]`, t.of["served"]))
}

func TestASurgeIsRefusedOnlyWhileItLastsAndOnlyToThoseWhoCauseIt(t *testing.T) {
	w := newNarrowWorld(t)
	other, ends := w.dial(), w.Now()+3*time.Second
	got := w.offer(append(slices.Repeat([]int{20}, 30), slices.Repeat([]int{1}, 30)...))
	for i := 1; w.Now() < ends; i++ {
		began := w.Now()
		if other.says("INCR {a}other", fmt.Sprint(":", i)); w.Now()-began > gateway.DefaultTimeout/3 {
			t.Fatalf("another client of that partition waited %v", w.Now()-began)
		}
	}
	if w.audit(got); len(got.of) != 2 || got.of["UNAVAILABLE"] == 0 || got.of["served"] < 8000 {
		t.Errorf("the replies are %v", got.of)
	}
	if got.lastTrouble > ends+time.Second {
		t.Errorf("the trouble outlasted the surge by %v", got.lastTrouble-ends)
	}
}

func TestASurgeOfMessagesLeavesNoneInDoubt(t *testing.T) {
	w := newNarrowWorld(t)
	w.surgeOf("PUBLISH a "+strings.Repeat("m", 1000), 8000)
}

// Here the narrow link is that by which the channel's home answers the scripts' node, about 1,800 times a second.
func TestASurgeOfScriptsThatPublishGoesAtThePaceOfTheirMessages(t *testing.T) {
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	channel := w.keyApartFrom("a")
	active, home := w.active("a"), w.active(channel)
	w.SocketBytes, w.ShortIO = 4<<10, 0
	w.Slow(home, active, 20*ms, 0)
	w.surgeOf("EVAL return~redis.call('PUBLISH',ARGV[1],'hello') 1 a "+channel, 5000)
}

// surgeOf offers several times what can be served of a command for 3 s, while another client writes to key a's partition.
func (w *world) surgeOf(command string, leastServed int) {
	other, ends := w.dial(), w.Now()+3*time.Second
	got := w.offerEach(command, slices.Repeat([]int{20}, 30))
	for i := 1; w.Now() < ends; i++ {
		began := w.Now()
		if other.says("INCR {a}other", fmt.Sprint(":", i)); w.Now()-began > gateway.DefaultTimeout/3 {
			w.t.Errorf("another client of that partition waited %v", w.Now()-began)
			break
		}
	}
	w.await(func() bool { return got.unanswered == 0 })
	if len(got.of) != 2 || got.of["UNAVAILABLE"] == 0 || got.of["served"] < leastServed {
		w.t.Errorf("the replies are %v", got.of)
	}
}

func TestTheBacklogOfAFaultIsNotRefused(t *testing.T) {
	w := newNarrowWorld(t)
	active := w.active("a")
	got := w.offer(slices.Repeat([]int{3}, 50))
	w.pass(time.Second)
	w.Cut(w.front, active)
	w.pass(800 * ms)
	w.Heal(w.front, active)
	if w.audit(got); len(got.of) != 1 {
		t.Errorf("the replies are %v", got.of)
	}
}

func TestAFewBulkLoadsAreOnlySlowed(t *testing.T) {
	const loaders, each = 8, 1500
	w := newNarrowWorld(t)
	got := &tally{of: map[string]int{}, unanswered: loaders * each}
	for range loaders {
		c := w.dial().sendAll(slices.Repeat([]string{increment}, each))
		w.clients.Go(func() {
			for range each {
				got.take(c, 0)
			}
		})
	}
	if w.audit(got); len(got.of) != 1 {
		t.Errorf("the replies are %v", got.of)
	}
}

func TestALightClientPassesACrowdOfPipelines(t *testing.T) {
	const clients, each = 200, 300
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	var crowd []*conn
	for range clients + 1 { // whose replies are known to be small
		crowd = append(crowd, w.dial().send(slices.Repeat([]string{"GET a"}, 30)...).expect(slices.Repeat([]string{"_"}, 30)...))
	}
	w.front.Process().Pause()
	for _, c := range crowd[:clients] {
		c.send(slices.Repeat([]string{"INCR a"}, each)...)
	}
	w.pass(5 * ms)
	light := crowd[clients].send("INCR a")
	w.pass(5 * ms)
	w.front.Process().Resume()
	if place := must(strconv.Atoi(light.next().Text)); place > clients*each/10 {
		t.Errorf("it came after %d of their %d commands", place-1, clients*each)
	}
}

func TestReadersOfALargeValueFillALinkWithRepliesThatAreWanted(t *testing.T) {
	for _, read := range []string{"GET a", "MGET b a"} {
		t.Run(read, func(t *testing.T) { readALargeValue(t, read) })
	}
}

func readALargeValue(t *testing.T, read string) {
	const readers, size, lasts = 100, 128 << 10, 20 * time.Second
	w := newNarrowWorld(t)
	other := w.dial().says("SET a "+strings.Repeat("v", size), "+OK")
	got, ends := &tally{of: map[string]int{}}, w.Now()+lasts
	for range readers {
		c := w.dial()
		w.clients.Go(func() {
			for ; w.Now() < ends; w.clients.Sleep(100 * ms) {
				got.unanswered++
				got.take(c.send(read), 0)
			}
		})
	}
	w.pass(lasts / 2) // by when the first wave, whose size was unknown, has passed
	for i := 1; w.Now() < ends; i++ {
		other.says("INCR {a}other", fmt.Sprint(":", i))
	}
	w.await(func() bool { return got.unanswered == 0 })
	if most := int(lasts/(20*ms)) * (64 << 10) / size; got.of["served"] < most*2/3 {
		t.Errorf("the link could carry %d replies, and they are %v", most, got.of)
	}
	other.says("STRLEN a", fmt.Sprint(":", size))
}

// Here it is the worker that cannot keep up. Commands that must still run stand among those that are refused in bulk.
func TestRefusalsKeepTheirPlacesAmongAPipelinesReplies(t *testing.T) {
	const clients, batches = 64, 40
	w := newWorld(t, gateway.Config{RefuseAfter: 4 * ms})
	var conns []*conn
	for range clients {
		conns = append(conns, w.dial().send(slices.Repeat([]string{"GET a"}, 30)...).expect(slices.Repeat([]string{"_"}, 30)...))
	}
	w.front.Process().Pause()
	for i, c := range conns {
		for batch := range batches {
			c.send(append(slices.Repeat([]string{fmt.Sprint("INCR n", i)}, 20), fmt.Sprint("ECHO ", batch), "NONSENSE")...)
		}
	}
	w.pass(5 * ms)
	w.ration(w.front.Process(), 5*time.Microsecond, ms/2, 400) // so that it falls behind, however quick its code is
	w.pass(200 * ms)
	refused := 0
	for i, c := range conns {
		served := 0
		for batch := range batches {
			for range 20 {
				if reply := c.next().String(); strings.HasPrefix(reply, "-UNAVAILABLE Overloaded") {
					refused++
				} else if served++; reply != fmt.Sprint(":", served) {
					t.Fatalf("increment %d got %s", served, reply)
				}
			}
			c.expect(fmt.Sprintf(`$"%d"`, batch), "-ERR unknown command…")
		}
		w.pass(time.Second)
		c.says(fmt.Sprint("INCR n", i), fmt.Sprint(":", served+1))
	}
	if counted := w.Stats().Overloaded; refused == 0 || counted != uint64(refused) {
		t.Errorf("%d commands were refused, and %d counted", refused, counted)
	}
}

func TestLongRepliesReachTheRightClientsThoughSomeReadSlowly(t *testing.T) {
	const clients, reads = 6, 40
	w := newWorld(t, gateway.Config{})
	value := func(i int) string { return strings.Repeat(fmt.Sprint(i), 9000+30_000*i) }
	var conns []*conn
	for i := range clients {
		conns = append(conns, w.dial().says(fmt.Sprintf("SET {a}%d %s", i, value(i)), "+OK"))
	}
	for i, c := range conns {
		c.send(slices.Repeat([]string{fmt.Sprint("GET {a}", i), "PING", "STRLEN {a}0"}, reads)...)
	}
	conns[clients-1].Close()
	for i, c := range conns[:clients-1] {
		for range reads {
			c.expect(fmt.Sprintf("$%q", value(i)), "+PONG", ":9000")
		}
	}
}
