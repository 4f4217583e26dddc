package gateway_test

// These loads are served when a bare command runs in parts, and each has broken an attempt to make it a transaction.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// clientTimeout is go-redis's for a whole pipeline, which it then sends again.
const clientTimeout = 3 * time.Second

// newShippedWorld has a gateway that refuses an overload, and disks that take a time to sync.
func newShippedWorld(t *testing.T, sync time.Duration) *world {
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	for _, m := range w.machines {
		m.Disk().SyncLatency = sync
	}
	return w
}

// outcomes is what some clients have got.
type outcomes struct {
	waits  []time.Duration
	errors map[string]int
}

func (t *outcomes) note(c *conn, since time.Duration) {
	reply, err := c.receive()
	t.waits = append(t.waits, c.w.Now()-since)
	if err != nil {
		t.errors[err.Error()]++
	} else if reply.Kind == '-' {
		t.errors[reply.Text]++
	}
}

// served requires that no command has failed, and that most were answered within a time.
func (t *outcomes) served(w *world, median time.Duration) {
	w.t.Helper()
	slices.Sort(t.waits)
	if got := t.waits[len(t.waits)/2]; len(t.errors) > 0 || got > median {
		w.t.Errorf("%d commands took a median of %v and at most %v, with the errors %v", len(t.waits), got, slices.Max(t.waits), t.errors)
	}
}

// crowd has clients of two gateways each send a command, await its reply and pause, for a time. The result awaits their end.
func (w *world) crowd(clients int, pause, length time.Duration, command func() string) (ended func() *outcomes) {
	all, addrs := &outcomes{errors: map[string]int{}}, []string{plainAddr, w.otherGateway()}
	end, left := w.Now()+length, clients
	for i := range clients {
		c := w.dialFrom(w.clients, addrs[i%len(addrs)])
		w.clients.Go(func() {
			for w.clients.Sleep(pause * time.Duration(i) / time.Duration(clients)); w.Now() < end; w.clients.Sleep(pause) {
				began := w.Now()
				all.note(c.send(command()), began)
			}
			left--
		})
	}
	return func() *outcomes {
		w.await(func() bool { return left == 0 })
		return all
	}
}

func always(command string) func() string { return func() string { return command } }

func TestBareWritesOfTheSameKeysDoNotWaitForEachOther(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	var conns []*conn
	for range 400 {
		conns = append(conns, w.dial())
	}
	w.takesAtMost(gateway.DefaultTimeout/8, func() {
		for _, c := range conns {
			c.send("DEL home menu top")
		}
		for _, c := range conns {
			c.expect(":0")
		}
	})
}

func TestCrowdsThatWriteTheSameKeysAreServed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		clients       int
		pause, median time.Duration
		command       func() string
	}{
		"deletes with pauses":     {400, 333 * ms, 20 * ms, always("DEL home menu top")},
		"deletes with none":       {200, 0, 50 * ms, always("DEL home menu top")},
		"three of six keys":       {200, 0, 200 * ms, someKeys(rand.New(rand.NewPCG(1, 0)), "MSET", " k%d v", 3, 6)},
		"fifty of a few hundred":  {50, 0, 300 * ms, someKeys(rand.New(rand.NewPCG(1, 0)), "MSET", " k%d v", 50, 300)},
		"checkouts of two events": {200, 0, 50 * ms, always(incrBoth("a", "b"))},
	} {
		t.Run(name, func(t *testing.T) {
			w := newShippedWorld(t, 2*ms)
			w.crowd(c.clients, c.pause, 2*time.Second, c.command)().served(w, c.median)
		})
	}
}

// The queue stands in the client's pool, where the gateway cannot see it. Others read one of the hot keys meanwhile.
func TestAPoolThatDeletesTwoHotKeysKeepsUp(t *testing.T) {
	const pool, commands, gap = 40, 3000, ms
	w := newShippedWorld(t, 2*ms)
	count := w.keyApartFrom("events")
	readers := w.crowd(4, 10*ms, commands*gap, always("GET "+count))
	all, began, next, left := &outcomes{errors: map[string]int{}}, w.Now(), 0, pool
	for range pool {
		c := w.dial()
		w.clients.Go(func() {
			for next < commands {
				due, command := began+time.Duration(next)*gap, fmt.Sprintf("DEL event:%d events %s", next, count)
				next++
				w.clients.Sleep(max(due-w.Now(), 0))
				all.note(c.send(command), due)
			}
			left--
		})
	}
	w.await(func() bool { return left == 0 })
	all.served(w, 40*ms)
	readers().served(w, 40*ms)
}

func TestPausesOfAllNodesFailNoBareWrite(t *testing.T) {
	w := newShippedWorld(t, 2*ms)
	ended := w.crowd(360, 50*ms, 7*time.Second, always("MSET home 1 menu 1 top 1"))
	for range 3 {
		w.pass(time.Second)
		for _, m := range w.machines {
			m.Process().Pause()
		}
		w.pass(1300 * ms)
		for _, m := range w.machines {
			m.Process().Resume()
		}
	}
	ended().served(w, 100*ms)
}

func TestPipelinesOfJobsThatDeleteHotKeysEndInTime(t *testing.T) {
	const clients, jobs = 20, 100
	w := newShippedWorld(t, ms)
	w.dial().says(numbered("RPUSH jobs", " %d", clients*jobs), fmt.Sprint(":", clients*jobs))
	var conns []*conn
	w.takesAtMost(clientTimeout*2/3, func() {
		for i := range clients {
			conns = append(conns, w.dial().sendAll(slices.Repeat([]string{"BLPOP jobs 1", fmt.Sprint("INCR done", i), "DEL home menu top"}, jobs)))
		}
		for _, c := range conns {
			for job := range jobs {
				c.expect(`*[$"jobs"…`, fmt.Sprint(":", job+1), ":0")
			}
		}
	})
}

func TestLongPipelinesOfBareCommandsEndInTime(t *testing.T) {
	t.Parallel()
	const clients, rounds = 4, 2000
	for name, round := range map[string][][2]string{
		"the same keys":    {{"MSET a # b #", "+OK"}},
		"other keys":       {{"MSET a# 1 b# 1 c# 1", "+OK"}},
		"writes and reads": {{"MSET aWHO # bWHO #", "+OK"}, {"MGET aWHO bWHO", `*[$"#" $"#"]`}, {"DEL aWHO bWHO", ":2"}},
		"amid plain ones":  {{"INCR aWHO", ":#"}, {"DEL b c", ":0"}, {"GET aWHO", `$"#"`}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newShippedWorld(t, 2*ms)
			conns, replies := make([]*conn, clients), make([][]string, clients)
			for i := range conns {
				var commands []string
				for n := range rounds {
					fill := strings.NewReplacer("#", fmt.Sprint(n+1), "WHO", fmt.Sprint(i))
					for _, pair := range round {
						commands, replies[i] = append(commands, fill.Replace(pair[0])), append(replies[i], fill.Replace(pair[1]))
					}
				}
				conns[i] = w.dial().sendAll(commands)
			}
			w.takesAtMost(clientTimeout/3, func() {
				for i, c := range conns {
					c.expect(replies[i]...)
				}
			})
		})
	}
}

func TestAClientThatClosesBehindItsBareWritesHasThemAllRun(t *testing.T) {
	const length = 20
	w := newShippedWorld(t, 5*ms)
	for client := range 20 {
		var commands []string
		for i := range length {
			commands = append(commands, fmt.Sprintf("MSET a%d:%d 1 b%[1]d:%[2]d 1", client, i))
		}
		w.dial().send(commands...).Close()
	}
	w.pass(time.Second)
	w.dial().says("DBSIZE", fmt.Sprint(":", 20*length*2))
}
