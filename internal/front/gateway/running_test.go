package gateway_test

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

// dawdler lets a script take time, which work alone does not on a simulated host.
type dawdler struct {
	*simhost.Process
	w *world
}

func (d dawdler) Random() uint64 {
	if pause := max(d.w.dawdle, d.w.dawdleEach); pause > 0 && isInLongJob() {
		d.w.dawdle = 0
		d.Sleep(pause)
	}
	return d.Process.Random()
}

func isInLongJob() bool {
	stack := string(debug.Stack())
	return strings.Contains(stack, "front/script") || strings.Contains(stack, "runElsewhere")
}

const longScript = "EVAL for~i=1,1e5~do~end~redis.call('SRANDMEMBER',KEYS[1])~return~redis.call('INCR',KEYS[2]) 2 {a}set {a}runs"

// runLongScript starts one that counts its runs in {a}runs, after it has left its worker and taken so long.
func (c *conn) runLongScript(takes time.Duration, behind ...string) *conn {
	c.says("SADD {a}set x y", ":2")
	c.w.dawdle = takes
	c.send(append([]string{longScript}, behind...)...)
	c.w.await(func() bool { return c.w.dawdle == 0 })
	return c
}

// otherGateway starts one with links of its own, and returns its address.
func (w *world) otherGateway() string {
	p, config := w.NewMachine("other").Boot(), w.config
	config.Addr, config.ClusterAddr = "other:6379", "other:6380"
	must(gateway.Start(p, config, must(p.Listen(config.Addr)), must(p.Listen(config.ClusterAddr))))
	w.pass(100 * ms)
	return config.Addr
}

func TestAScriptThatOutlastsTheTimeoutLeavesNoWriteInDoubt(t *testing.T) {
	for _, takes := range []time.Duration{500 * ms, 1500 * ms, 1770 * ms, 3 * time.Second, 6 * time.Second} {
		t.Run(fmt.Sprint(takes), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			var others []*conn
			addrs := []string{plainAddr, w.otherGateway()}
			for i := range 24 {
				others = append(others, w.dialFrom(w.clients, addrs[i%2]).says("SET {a}count 0", "+OK"))
			}
			w.Slow(w.active("a"), w.front, 20*ms, 0) // so a write that is sent just before its timeout would be in doubt
			c := w.dial().runLongScript(takes, "INCR {a}runs", "GET {a}runs")
			for _, other := range others {
				other.send("INCR {a}count")
				w.pass(takes / time.Duration(len(others)))
			}
			c.expect(":1", ":2", `$"2"`)
			applied := 0
			for i, other := range others {
				if reply := other.next(); reply.Kind == ':' {
					applied++
				} else if !strings.HasPrefix(reply.Text, "UNAVAILABLE") || takes < time.Second {
					t.Errorf("client %d got %s", i, reply)
				}
			}
			if applied == 0 || takes > gateway.DefaultTimeout && applied == len(others) {
				t.Errorf("%d writes were applied: the late ones should be, and the early ones should keep their timeout", applied)
			}
			w.pass(time.Second)
			c.says("INCRBY {a}count 0", fmt.Sprint(":", applied))
		})
	}
}

func TestSlowCommandsUseUpNoTimeOfThosePipelinedBehindThem(t *testing.T) {
	for command, reply := range map[string]string{
		"PUBLISH b hello": ":0", "MSET a 2 b 2": "+OK", "MGET a b": `*[$"1" $"1"]`, "DBSIZE": ":4", "SCAN 0 COUNT 1000": "*[…",
	} {
		t.Run("a long script, then "+command, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.dial().says("MSET a 1 b 1", "+OK").runLongScript(3*time.Second, command).expect(":1", reply)
		})
		t.Run("slow writes, then "+command, func(t *testing.T) {
			const writes = 45
			w := newWorld(t, gateway.Config{})
			c, active := w.dial(), w.active("a")
			for range 30 { // so that its replies are expected to be small
				c.says("MSET a 1 b 1 c 1", "+OK")
			}
			w.SocketBytes, w.ShortIO = 2<<10, 0
			w.Slow(w.front, active, 100*ms, 0)
			c.send(append(slices.Repeat([]string{"SET {a}long " + strings.Repeat("v", 1000)}, writes), command)...)
			c.expect(slices.Repeat([]string{"+OK"}, writes)...)
			c.expect(reply)
		})
	}
}

func TestWritesBehindALongScriptRunOnceThroughAFault(t *testing.T) {
	faults := map[string]func(*simhost.Process){
		"kill":  (*simhost.Process).Kill,
		"pause": (*simhost.Process).Pause,
		"reset": resetLinks,
	}
	for name, fault := range faults {
		for _, at := range []time.Duration{50 * ms, 250 * ms, 900 * ms, 2500 * ms, 2999 * ms} {
			t.Run(fmt.Sprint(name, " at ", at), func(t *testing.T) {
				if doubts := failDuringALongScript(t, fault, at); doubts > 0 {
					t.Errorf("%d writes got UNKNOWN", doubts)
				}
			})
		}
	}
}

// Only here is it known for how long a script has run, which P8 leaves out of the timeout.
func TestALongScriptIsAnsweredWithinATimeoutOfItsOwnTime(t *testing.T) {
	const takes, at = 3 * time.Second, time.Second
	for name, test := range map[string]struct {
		fault func(*world)
		ran   time.Duration // after that, as far as the gateway can tell
		want  string
	}{
		"no fault": {func(*world) {}, takes - at, ":1"},
		"reset":    {func(w *world) { resetLinks(w.active("a").Process()) }, takes - at, ":1"},
		"kill":     {func(w *world) { w.active("a").Process().Kill() }, 0, ":1"}, // its second run is quick
		"pause":    {func(w *world) { w.active("a").Process().Pause() }, 0, ":1"},
		"outage":   {func(w *world) { w.Cut(w.front, w.active("a")) }, 300 * time.Microsecond, "-UNKNOWN…"}, // the last notice and the reply each take a hop
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.Preempt = 0 // each would add up to a millisecond
			c := w.dial().runLongScript(takes)
			w.pass(at)
			test.fault(w)
			w.takesAtMost(test.ran+gateway.DefaultTimeout, func() { c.expect(test.want) })
		})
	}
}

func resetLinks(p *simhost.Process) { p.ResetConnections(1) }

// failDuringALongScript checks every write against its reply, and counts those that are in doubt.
func failDuringALongScript(t *testing.T, fault func(*simhost.Process), at time.Duration) (doubts int) {
	w := newWorld(t, gateway.Config{})
	active, others := w.active("a"), []*conn{w.dial(), w.dial(), w.dial(), w.dial()}
	c := w.dial().runLongScript(3*time.Second, "INCR {a}runs")
	for i, other := range others {
		other.send(fmt.Sprint("INCR {a}", i))
		w.pass(at / time.Duration(len(others)))
	}
	fault(active.Process())
	c.expect(":1", ":2")
	w.pass(5 * time.Second)
	for i, other := range others {
		reply := other.next()
		switch got := c.send(fmt.Sprint("INCRBY {a}", i, " 0")).next().String(); {
		case reply.String() == ":1" && got == ":1", strings.HasPrefix(reply.Text, "UNAVAILABLE") && got == ":0":
		case strings.HasPrefix(reply.Text, "UNKNOWN") && (got == ":0" || got == ":1"):
			doubts++
		default:
			t.Errorf("client %d got %s, and its count is %s", i, reply, got)
		}
	}
	return doubts
}

func TestALongScriptThatKeepsBeingMovedIsRefused(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	first := slices.Index(w.machines, w.active("a"))
	w.dawdleEach = 1500 * ms
	c := w.dial().runLongScript(w.dawdleEach, "INCR {a}after")
	for move := 1; move <= 8; move++ {
		w.pass(700 * ms)
		to := w.machines[(first+move)%len(w.machines)]
		w.ask(admin.Request{Op: admin.OpMove, Partition: resp.Slot([]byte("a")) * partitions / partmap.Slots, Node: to.Name()})
	}
	w.takesAtMost(ms, func() { c.expect("-UNAVAILABLE…", ":1") })
	c.says("GET {a}runs", "_")
}
