package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// The burst takes seconds, and the counter shows how much of it ran before each of the other client's commands.
func TestOtherClientsPassABurstOfSlowScripts(t *testing.T) {
	const burst, script = 150, "for i = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 1})
	g := succeeds(c.StartGateway(t.Context(), "--workers", "1", "--timeout", "1m"))(t)
	burster, other := wire.Dial(t, g.Addr, 3), wire.Dial(t, g.Addr, 3)
	for range 100 { // after which it may have many under way
		burster.Call("EVAL", script, "1", "warm", "1")
	}
	noError(t, burster.Send(slices.Repeat([][]string{{"EVAL", script, "1", "n", "1000000"}}, burst)...))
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
