package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
)

// glimpses counts the calls that take a short way at the nodes while f runs.
func (w *world) glimpses(f func()) uint64 {
	_, before := w.calls()
	f()
	w.pass(ms)
	_, after := w.calls()
	return after - before
}

// newUncopiedWorld has no replicas, so a slow link between two nodes delays no write. It returns a key on each node. The
// first is the home of their reads.
func newUncopiedWorld(t *testing.T) (w *world, keys []string) {
	w = newWorld(t, gateway.Config{})
	w.wipe()
	for i := range w.nodes {
		w.start(i)
	}
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: 3, Partitions: partitions, Copies: 1, MinCopies: 1}})
	w.settle()
	w.restartGateway(w.config.Nodes...)
	for _, m := range w.machines {
		keys = append(keys, w.keyAt(m, "k"))
	}
	w.dial().says("MSET "+strings.Join(keys, " 0 ")+" 0", "+OK", "MGET "+strings.Join(keys, " "), `*[$"0" $"0" $"0"]`)
	return w, keys
}

func TestAGlimpseGivesTheRepliesOfTheGeneralWay(t *testing.T) {
	t.Parallel()
	var transcripts [2][]string
	for way, general := range []bool{false, true} {
		w := newSerialWorld(t, gateway.Config{})
		w.generalWay = general
		w.restartAll()
		w.settle()
		c, random, short := w.dial(), rand.New(rand.NewPCG(1, 0)), uint64(0)
		key := func() string { return fmt.Sprintf(" {%d}%d", random.IntN(20), random.IntN(2)) }
		writes := []string{"SET%s v%d", "SET%s v%d", "SET%s v%d PX 1", "HSET%s f %d", "HSETEX%s PX 1 FIELDS 1 f %d", "SETRANGE%s %d00 v", "DEL%s k%d"}
		const reads = 300
		for i := range reads {
			if i == reads/2 {
				c.send("HELLO 3").next()
			}
			c.send(fmt.Sprintf(writes[random.IntN(len(writes))], key(), i)).next()
			w.pass(2 * ms)
			var commands []string
			for range 1 + i%3*random.IntN(4) {
				read := []string{"MGET a b", "MGET a b", "EXISTS a b", "TOUCH a b", "GET%s", "HGETALL%s", "HGET%s f"}[random.IntN(4+3*min(len(commands), 1))]
				if strings.Contains(read, "%") {
					read = fmt.Sprintf(read, key())
				} else {
					for range random.IntN(12) {
						read += key()
					}
				}
				commands = append(commands, read)
			}
			if len(commands) > 1 {
				commands = inMulti(commands...)
			}
			short += min(1, w.glimpses(func() {
				transcripts[way] = append(transcripts[way], fmt.Sprint(commands, " → ", c.finalReply(commands...)))
			}))
		}
		if general && short > 0 || !general && (short < reads/2 || short == reads) {
			t.Errorf("%d of %d reads were glimpses, with GeneralWay %v", short, reads, general)
		}
	}
	wantSameTranscripts(t, transcripts[0], transcripts[1])
}

func TestABundleOfReadsIsOneGlimpse(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("MSET a 1 b 2 c 3", "+OK")
	w.pass(10 * ms)
	w.ShortIO = 0
	short := w.glimpses(func() { c.send("MGET a b", "EXISTS c a d", "MGET c b").expect(`*[$"1" $"2"]`, ":2", `*[$"3" $"2"]`) })
	if short != 4 {
		t.Errorf("%d calls took the short way, want these and their EXEC", short)
	}
}

func TestAGlimpseSeesNoWriteWithoutAnEarlierOne(t *testing.T) {
	w, keys := newUncopiedWorld(t)
	home, near, far := keys[0], keys[1], keys[2]
	w.Slow(w.active(far), w.active(home), 10*ms, 0)
	reader := w.dial().send("MGET " + strings.Join(keys, " "))
	w.pass(3 * ms)
	w.dial().says("SET "+near+" 1", "+OK", "SET "+home+" 1", "+OK")
	if short := w.glimpses(func() { reader.expect(`*[$"1" $"1" $"0"]`) }); short != 1 {
		t.Error("the read did not take a second glimpse")
	}
}

func TestAGlimpseShowsNothingUnsaved(t *testing.T) {
	w := newLoanWorld(t)
	writer := w.dial().says("SET "+w.far+" 0", "+OK")
	w.c.says("MGET a "+w.far, `*[_ $"0"]`)
	w.slowSyncs(20 * ms)
	writer.send("SET " + w.far + " 1")
	w.pass(2 * ms)
	began := w.Now()
	if w.c.says("MGET a "+w.far, `*[_ $"1"]`); w.Now()-began < 15*ms {
		t.Errorf("the value was shown after %v", w.Now()-began)
	}
}

// The home has committed, and the lender has yet to hear of that.
func TestAGlimpseGivesWayToALoan(t *testing.T) {
	w, keys := newUncopiedWorld(t)
	home, lender, third := keys[0], keys[1], keys[2]
	reader := w.dial()
	for range 10 { // which makes it the home of the read
		reader.says("SINTER {"+third+"}x warm", "*[]")
	}
	w.Slow(w.active(home), w.active(lender), 10*ms, 0)
	writer := w.dial().send(incrBoth(home, lender))
	w.pass(15 * ms)
	reader.says("MGET "+strings.Join(keys, " "), `*[$"1" $"1" $"0"]`)
	writer.next()
}

// One client raises each key in turn, so no key may be ahead of an earlier one.
func TestGlimpsesAreOfOneMomentOverUnevenLinks(t *testing.T) {
	w, keys := newUncopiedWorld(t)
	random, reads := rand.New(rand.NewPCG(2, 0)), 0
	for _, from := range w.machines {
		for _, to := range w.machines {
			if from != to {
				w.Slow(from, to, 0, 3*ms)
			}
		}
	}
	w.rush(w.dialMany(8), 2*time.Second, func(client int, c *conn) {
		if client == 0 {
			for _, key := range keys {
				c.says("INCR "+key, ":…")
			}
			w.clients.Sleep(time.Duration(random.IntN(20)) * ms)
			return
		}
		order, counts := random.Perm(3), make([]int, 3)
		for i, part := range c.send(fmt.Sprint("MGET ", keys[order[0]], " ", keys[order[1]], " ", keys[order[2]])).next().Parts {
			counts[order[i]] = must(strconv.Atoi(part.Text))
		}
		if reads++; counts[0] < counts[1] || counts[1] < counts[2] || counts[2] < counts[0]-1 {
			t.Errorf("a read saw %v", counts)
		}
	})()
	if reads < 500 {
		t.Errorf("only %d reads were served", reads)
	}
}

func TestAGlimpseOutlastsAFault(t *testing.T) {
	t.Parallel()
	for i := range 6 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c := w.dial().says(numbered("MSET", " k%d v", 50), "+OK")
			reads := w.rush(w.dialMany(4), 300*ms, func(_ int, c *conn) {
				w.takesAtMost(250*ms, func() { c.says(numbered("EXISTS", " k%d", 50), ":50") })
			})
			w.pass(20*ms + time.Duration(i)*130*time.Microsecond)
			victim := w.machines[i%3].Process()
			if victim.Pause(); i%2 == 0 {
				victim.Kill()
			}
			reads()
			c.says(numbered("DEL", " k%d", 50), ":50")
		})
	}
}

func TestEachNodeChecksTheUserOfAGlimpse(t *testing.T) {
	w := newWorldOf(t, "root all toor\nshop data pw")
	w.reloadOne(w.machines[1], "root all toor\nshop data pw prefix=open", func() {})
	home, open, shut := w.keyAt(w.machines[0], "k"), w.keyAt(w.machines[1], "open"), w.keyAt(w.machines[1], "k")
	c := w.dial().says("AUTH shop pw", "+OK")
	if w.glimpses(func() { c.says("MGET "+home+" "+open, "*[_ _]") }) != 1 {
		t.Error("a user's read was no glimpse")
	}
	c.says("MGET "+home+" "+open+" "+shut, "-NOPERM…")
}

func TestAMultiOfReadsHeedsItsWatches(t *testing.T) {
	w, keys := newUncopiedWorld(t)
	c, other := w.dial(), w.dial()
	for _, watched := range append(keys, "unread") {
		for _, changes := range []bool{false, true} {
			want := `*[$"0" $"0" $"0"]`
			if c.says("WATCH "+watched, "+OK"); changes {
				other.says("SET "+watched+" 0", "+OK")
				want = "N"
			}
			c.says("MULTI", "+OK", "GET "+keys[0], "+QUEUED", "GET "+keys[1], "+QUEUED", "GET "+keys[2], "+QUEUED", "EXEC", want)
		}
	}
}
