package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// Each write changes all the counters or all the twins, which have a key on each node.
func TestGlimpsesStayWholeAndFreshThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.leases = seed%2 == 1
			w.restartAll()
			w.settle()
			random := rand.New(rand.NewPCG(seed, 0))
			var counters, twins []string
			for _, m := range w.machines {
				counters, twins = append(counters, w.keyAt(m, "c")), append(twins, w.keyAt(m, "t"))
			}
			w.dial().says("MSET "+strings.Join(slices.Concat(counters, twins), " 0 ")+" 0", "+OK")
			floor, reads := 0, 0
			last := func(c *conn, commands ...string) (texts []string) {
				c.send(commands...)
				for range commands {
					texts = nil
					for _, part := range c.next().Parts {
						texts = append(texts, part.Text)
					}
				}
				return texts
			}
			each := func(verb string, keys []string) []string {
				return inMulti(verb+keys[0], verb+keys[1], verb+keys[2])
			}
			conns := w.dialMany(8)
			ended := w.rush(conns, 3*time.Second, func(client int, c *conn) {
				keys, least := slices.Clone([][]string{counters, twins}[client%2]), floor
				random.Shuffle(3, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
				var got []string
				switch {
				case client < 4 && client%2 == 0:
					got = last(c, each("INCR ", keys)...)
				case client < 4:
					value := fmt.Sprint(" ", random.Int(), " ")
					last(c, "MSET "+strings.TrimSpace(strings.Join(keys, value)+value))
				case random.IntN(2) == 0:
					got = last(c, each("GET ", keys)...)
				default:
					got = last(c, "MGET "+strings.Join(keys, " "))
				}
				if got != nil {
					if reads++; got[0] != got[1] || got[1] != got[2] {
						t.Errorf("client %d saw %v", client, got)
					}
					if n := must(strconv.Atoi(got[0])); client%2 == 0 {
						if floor = max(floor, n); n < least {
							t.Errorf("client %d saw %d after %d", client, n, least)
						}
					}
				}
				w.clients.Sleep(time.Duration(random.IntN([]int{40, 3}[client/4])) * ms)
			})
			for range 5 {
				i := random.IntN(3)
				a, b := w.machines[i], w.machines[(i+1+random.IntN(2))%3]
				length := time.Duration(20+random.IntN(400)) * ms
				switch random.IntN(5) {
				case 0:
					a.Process().Pause()
					w.pass(length)
					a.Process().Resume()
				case 1:
					w.Cut(a, b)
					w.pass(length)
				case 2:
					w.Cut(a, w.machines[(i+1)%3])
					w.Cut(a, w.machines[(i+2)%3])
					w.pass(length)
				case 3:
					a.Process().Kill()
					w.pass(length)
					w.start(i)
				default:
					w.Slow(a, b, 5*ms, 10*ms)
					w.pass(length)
					w.Slow(a, b, 0, 0)
				}
				w.HealAll()
				w.pass(300 * ms)
			}
			ended()
			if reads < 200 {
				t.Errorf("only %d reads were served", reads)
			}
		})
	}
}

// The gateway hears only the deposed node, which has all of the read's keys.
func TestADeposedNodeGivesNoStaleGlimpse(t *testing.T) {
	t.Parallel()
	for _, leases := range []bool{false, true} {
		t.Run(fmt.Sprint("leases ", leases), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.leases = leases
			w.restartAll()
			w.settle()
			deposed := w.machines[0]
			a, b := w.keyAt(deposed, "a"), w.keyAt(deposed, "b")
			c := w.dial().says("MSET "+a+" old "+b+" old", "+OK")
			w.pass(10 * ms)
			if w.glimpses(func() { c.says("MGET "+a+" "+b, `*[$"old" $"old"]`) }) != 1 {
				t.Fatal("the read was no glimpse")
			}
			for _, m := range w.machines[1:] {
				w.Cut(m, deposed)
				w.Cut(m, w.front)
			}
			if leases {
				w.pass(150 * ms)
			}
			c.says("MGET "+a+" "+b, "-UNAVAILABLE…")
		})
	}
}
