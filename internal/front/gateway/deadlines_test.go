package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// mostWait is all that a pipeline may wait for outages, with time for its trips.
const mostWait = gateway.DefaultTimeout*11/10 + 20*ms

// newManyPartitionsWorld has so many that a pipeline's commands each meet one that has not timed out yet.
func newManyPartitionsWorld(t *testing.T) *world {
	w := newWorld(t, gateway.Config{})
	w.wipe()
	w.found(64)
	w.restartGateway(w.config.Nodes...)
	return w
}

// inRounds repeats some commands, with each # replaced by the number of the round.
func inRounds(rounds int, commands ...string) (all []string) {
	for i := range rounds {
		for _, command := range commands {
			all = append(all, strings.ReplaceAll(command, "#", fmt.Sprint(i)))
		}
	}
	return all
}

func (w *world) freezeNodes() {
	for _, m := range w.machines {
		m.Process().Pause()
	}
}

// journal/bugs/a-short-pipeline-outlasted-its-client.md
func TestAPipelineWaitsOneTimeoutForAnOutage(t *testing.T) {
	t.Parallel()
	const rounds = 20
	for name, test := range map[string]struct {
		commands []string
		own      time.Duration // for which a round asks to wait
	}{
		"WAIT":                    {commands: []string{"INCR k#", "WAIT 1 100"}},
		"WATCH":                   {commands: []string{"WATCH k#", "MULTI", "INCR k#", "EXEC"}},
		"a read and a write":      {commands: []string{"GET k#", "INCR k#"}},
		"a bare command":          {commands: []string{"GET k#", "MSET k# 1 other# 1"}},
		"HELLO":                   {commands: []string{"SET k# 1", "HELLO 2"}},
		"a script across slots":   {commands: []string{"SET k# 1", incrBoth("k#", "other#")}},
		"a sweep":                 {commands: []string{"DBSIZE", "SET k# 1"}},
		"a message":               {commands: []string{"PUBLISH k# 1", "WAIT 1 100"}},
		"a blocking pop":          {[]string{"LPUSH q# 1", "BLPOP q# 0.01"}, 10 * ms},
		"a blocking read":         {[]string{"XREAD BLOCK 10 STREAMS s# 0"}, 10 * ms},
		"tracked reads":           {commands: []string{"CLIENT TRACKING ON", "GET k#", "GET other#"}},
		"more than is read ahead": {commands: []string{"SET k# " + strings.Repeat("v", 8<<10), "WAIT 1 100"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newManyPartitionsWorld(t)
			c, pipeline := w.dial().says("HELLO 3", "%…", "DBSIZE", ":0"), inRounds(rounds, test.commands...)
			w.freezeNodes()
			w.takesAtMost(mostWait+rounds*test.own, func() { c.send(pipeline...).lastOf(len(pipeline)) })
		})
	}
}

func TestChangesOfSubscriptionsWaitOneTimeoutForAnOutage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SUBSCRIBE first", "*[…")
	w.pass(10 * time.Second) // or they would be taken for a renewal, and the connection closed
	w.freezeNodes()
	w.takesAtMost(mostWait, func() {
		c.send(inRounds(5, "SSUBSCRIBE news#")...).expect(slices.Repeat([]string{"-UNAVAILABLE…"}, 5)...)
	})
}

func TestAWriteWhoseTimeHasPassedIsNotSent(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("INCR a", ":1", "INCR "+far, ":1")
	w.freezeNodes()
	c.says("INCR a", "-UNKNOWN…", "HELLO 2", "*[…", "INCR "+far, "-UNAVAILABLE…")
}

func TestACommandThatCameLaterIsDueLater(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("INCR a", ":1")
	w.Cut(w.front, w.active("a"))
	c.send("GET a", "INCR a")
	w.pass(time.Second)
	c.send("INCR "+far).expect("-UNAVAILABLE…", "-UNAVAILABLE…", ":1")
}

func TestAnOutageThatEndsGivesAPipelineNoMoreTime(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c, first, second := w.dial().says("INCR a", ":1", "INCR "+far, ":1"), w.active("a"), w.active(far)
	w.Cut(w.front, first)
	w.Cut(w.front, second)
	w.After(700*ms, func() { w.Heal(w.front, first) })
	w.takesAtMost(mostWait, func() { c.says("INCR a", ":2", "HELLO 2", "*[…", "GET "+far, "-UNAVAILABLE…") })
}

func TestAPipelineOutwaitsTheLongestCutThatIsHidden(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	w.Cut(w.front, w.active("a"))
	w.After(1400*ms, w.HealAll)
	c.send(inRounds(50, "GET a", "INCR a")...).lastOf(100)
	c.says("GET a", `$"51"`)
}

func TestSlowTransactionsCostTheirPipelineNoTime(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"INCR %s", "EVAL return~redis.call('incr',KEYS[1]) 1 %s"} {
		t.Run(command[:4], func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			far := w.keyApartFrom("a")
			command, slow := fmt.Sprintf(command, far), "MSET a 1 "+far+" 1"
			c := w.dial().says(slow, "+OK").says(command, ":2")
			for _, m := range w.machines {
				m.Disk().SyncLatency = 200 * ms
			}
			began := w.Now()
			c.says(slow, "+OK", "WAIT 0 0", ":…", slow, "+OK", "WAIT 0 0", ":…", slow, "+OK", "WAIT 0 0", ":…", command, ":2")
			if w.Now()-began < gateway.DefaultTimeout {
				t.Error("all fitted in one timeout")
			}
		})
	}
}

func TestTheWaitsThatAClientAsksForCostItsPipelineNoTime(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("BLPOP q 2", "N", "INCR a", ":1", "BLPOP q 2", "N", "INCR a", ":2")
}

func TestAWriteBehindALongScriptIsNotLeftInDoubtByTheNext(t *testing.T) {
	t.Parallel()
	for name, handedBack := range map[string]bool{"its node keeps the read": false, "its node hands the read back": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c, direct := w.dial().says("SET {a}n 0", "+OK"), w.dialer("a")()
			active, other := w.active("a"), w.dial()
			direct.runLongScript(1550 * ms)
			c.send("GET {a}n", "INCR {a}n")
			if w.pass(5 * ms); handedBack {
				other.send("GET {a}other")
			}
			w.pass(1540 * ms)
			w.Slow(active, w.front, 20*ms, 0) // so that the next script begins between the read and the write
			direct.expect(":1")
			w.pass(5 * ms)
			w.dawdle = time.Second
			direct.send(longScript)
			if reply := c.expect(`$"0"`).next().String(); strings.HasPrefix(reply, "-UNKNOWN") {
				t.Errorf("INCR got %s", reply)
			}
		})
	}
}

func TestARequestThatWaitsToBeUploadedHasNotArrivedYet(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 32 << 20})
	w.SocketBytes, w.ShortIO = 8<<20, 0
	for range 5 { // each of which has a turn of half a second
		w.dial().raw(string(longRequest[:100_000]))
	}
	w.pass(10 * ms)
	w.dial().says("SET a "+strings.Repeat("v", longValueBytes), "+OK")
}

func TestPopsThatFindNothingCostTheirPipelineNoTime(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR q{q}", ":1")
	w.Slow(w.active("q"), w.front, 150*ms, 0)
	c.send(inRounds(20, "BLPOP q 0.001")...).send("INCR q{q}").expect(slices.Repeat([]string{"N"}, 20)...).expect(":2")
}

// journal/bugs/a-slow-command-left-the-next-no-time.md
func TestACommandBehindASlowOneHasTimeOfItsOwn(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"INCR %s", "EVAL return~redis.call('incr',KEYS[1]) 1 %s"} {
		t.Run(command[:4], func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			far := w.keyApartFrom("a")
			command, slow := fmt.Sprintf(command, far), "EXISTS a "+far
			c, operator := w.dial().says(slow, ":0", command, ":1"), w.dialFrom(w.clients, w.active(far).Name()+":7000").says("PING", "+PONG")
			w.pass(2 * time.Second)
			w.Cut(w.front, w.active("a"))
			began := w.Now()
			c.send(slow, command)
			w.pass(1400 * ms)
			operator.says("BATON PAUSE 1 400", "+OK")
			w.Heal(w.front, w.active("a"))
			c.expect(":1")
			operator.says("BATON PAUSE 2 400", "+OK")
			if c.expect(":2"); w.Now()-began < gateway.DefaultTimeout {
				t.Error("both fitted in one timeout")
			}
		})
	}
}

func TestAPipelineOfManyMegabytesWaitsOneTimeoutForAnOutage(t *testing.T) {
	w := newManyPartitionsWorld(t)
	w.ShortIO = 0
	c, pipeline := w.dial().says("DBSIZE", ":0"), inRounds(100, "SET k# "+strings.Repeat("v", 100_000), "WAIT 1 100")
	w.freezeNodes()
	w.clients.Go(func() { c.send(pipeline...) })
	w.takesAtMost(mostWait+200*ms, func() { c.lastOf(len(pipeline)) })
}

func TestABusyConnectionPaysForNoOutageThatHasEnded(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	const rounds = 300
	c, active := w.dial().says("SET a 0", "+OK"), w.active("a")
	w.Slow(active, w.front, 10*ms, 0)
	for _, at := range []time.Duration{100 * ms, 3 * time.Second} {
		w.After(at, func() { w.Cut(w.front, active) })
		w.After(at+1100*ms, func() { w.Heal(w.front, active) })
	}
	w.clients.Go(func() { c.send(inRounds(rounds, "GET {a}#", "SET a "+strings.Repeat("v", 2<<10), "HELLO 2")...) })
	for range rounds {
		c.expect("_", "+OK", "*[…")
	}
}
