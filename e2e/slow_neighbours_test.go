package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// The burst takes seconds, and the counter shows how much of it ran before each of the other client's commands.
func TestOtherClientsPassABurstOfSlowScripts(t *testing.T) {
	t.Run("short requests", func(t *testing.T) { passABurst(t, "") })
	t.Run("long requests", func(t *testing.T) { passABurst(t, strings.Repeat("x", 24_000)) })
}

const slowIncrement = "for i = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"

// The scripts wait for a few threads. A write that comes behind one need not wait for that too.
func TestAWritePassesAScriptThatWaitsForAThread(t *testing.T) {
	const scripts = 48
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 256})
	g := succeeds(c.StartGateway(t.Context(), "--workers", "1", "--timeout", "1m"))(t)
	var slow, quick []*wire.Conn
	for i := range scripts {
		slow, quick = append(slow, wire.Dial(t, g.Addr, 3)), append(quick, wire.Dial(t, g.Addr, 3))
		slow[i].Want(":0", "DEL", fmt.Sprint("n", i))
	}
	for i := range scripts {
		noError(t, slow[i].Send([]string{"PING"}, []string{"EVAL", slowIncrement, "1", fmt.Sprint("n", i), "5000000"}))
	}
	for i := range scripts {
		succeeds(slow[i].Receive())(t) // so its script has begun
		noError(t, quick[i].Send([]string{"INCR", fmt.Sprint("n", i)}))
	}
	passed := 0
	for i := range scripts {
		switch got := succeeds(quick[i].Receive())(t).String() + succeeds(slow[i].Receive())(t).String(); got {
		case ":1:2":
			passed++
		case ":2:1":
		default:
			t.Errorf("a write and a script got %s", got)
		}
	}
	if passed == 0 {
		t.Error("every write waited for its script")
	}
}

func passABurst(t *testing.T, padding string) {
	const burst, script = 150, slowIncrement
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 1})
	g := succeeds(c.StartGateway(t.Context(), "--workers", "1", "--timeout", "1m"))(t)
	burster, other := wire.Dial(t, g.Addr, 3), wire.Dial(t, g.Addr, 3)
	for range 100 { // after which it may have many under way
		burster.Call("EVAL", script, "1", "warm", "1")
	}
	noError(t, burster.Send(slices.Repeat([][]string{{"EVAL", script, "1", "n", "1000000", padding}}, burst)...))
	counts := []string{succeeds(burster.Receive())(t).String()}

	if got := other.Call("GET", "n").Text; got == fmt.Sprint(burst) {
		t.Error("a read waited for the whole burst")
	}
	passed := other.Call("INCR", "n").String()
	if passed == fmt.Sprint(":", burst+1) {
		t.Error("a write waited for the whole burst")
	}

	var want []string
	for n := 1; n <= burst+1; n++ {
		want = append(want, fmt.Sprint(":", n))
	}
	for len(counts) < burst {
		counts = append(counts, succeeds(burster.Receive())(t).String())
	}
	if !slices.Equal(counts, slices.DeleteFunc(want, func(count string) bool { return count == passed })) {
		t.Errorf("beside %s, the burst got %v", passed, counts)
	}
}

// Together the scripts need several timeouts. Those that will not run in time must be refused, and leave no doubt.
func TestASurgeOfSlowScriptsLeavesNoneInDoubt(t *testing.T) {
	const clients = 400
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 256})
	g := succeeds(c.StartGateway(t.Context(), "--workers", "1", "--timeout", "4s"))(t)
	for name, key := range map[string]string{"one partition": "{hot}%d", "many": "cold%d"} {
		t.Run(name, func(t *testing.T) {
			var conns []*wire.Conn
			for i := range clients {
				conns = append(conns, wire.Dial(t, g.Addr, 3))
				conns[i].Want("+OK", "SET", fmt.Sprintf(key, i), "0")
			}
			for i, conn := range conns {
				noError(t, conn.Send([]string{"EVAL", slowIncrement, "1", fmt.Sprintf(key, i), "4000000"}))
			}
			codes, outcomes := make([]string, clients), map[string]int{}
			for i, conn := range conns {
				codes[i], _, _ = strings.Cut(succeeds(conn.Receive())(t).Text, " ")
			}
			for i, conn := range conns { // only now, since a surge may refuse a read too
				outcomes[codes[i]+" then "+conn.Call("GET", fmt.Sprintf(key, i)).Text]++
			}
			if served := outcomes["1 then 1"]; served == 0 || served+outcomes["UNAVAILABLE then 0"] != clients {
				t.Errorf("the replies and counters are %v", outcomes)
			}
		})
	}
}
