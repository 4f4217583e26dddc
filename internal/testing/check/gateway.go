package check

import (
	"cmp"
	"crypto/sha1" //nolint:gosec // Redis names scripts by it
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"time"
)

// A call through a gateway is judged as any other, by the search of its group and by its
// connection's order. The rules here are those that only a gateway has: which errors it may give, and when.

// gatewayRefusals are the errors by which a gateway says "certainly not applied". Stock clients retry none of them.
var gatewayRefusals = []string{"UNAVAILABLE", "OOM", "EXECABORT"}

// gateways is what the record says of them.
type gateways struct {
	timeouts map[string]int64 // by address
	calms    []*call
	stalls   []*call
}

const (
	// tripTime is what a call may spend on its way to a gateway and back.
	tripTime = int64(50 * time.Millisecond)
	// noticeTime is how far a client's view of a gateway's fault may be from the record's.
	noticeTime = int64(250 * time.Millisecond)
)

// allowedFor is how long a call may take after its turn has come, and any timeout of its own has ended. P8 gives it
// the gateway's timeout, and a tenth more if it had to wait to start.
func (k *checker) allowedFor(c *call, until int64) int64 {
	timeout := k.gateways.timeouts[c.Node]
	allowed := timeout + tripTime + int64(k.ClockDrift*float64(timeout+blocksFor(c)))
	for _, stall := range k.gateways.stalls {
		allowed += max(0, min(stall.got, c.got)-max(stall.sent, c.sent))
	}
	if blocksFor(c) > 0 || c.Got-until > allowed && (k.mayLackMap(c.Node, until) || k.followsDoubt(c)) {
		allowed += timeout / 10
	}
	return allowed
}

// mayLackMap reports that a gateway had served nothing by some time, since it was started or last had a fault.
// Besides a blocking pop's own wait and followsDoubt, only that keeps a call from starting once its turn has come.
func (k *checker) mayLackMap(gateway string, by int64) bool {
	return !slices.ContainsFunc(k.calls, func(c *call) bool {
		return c.Node == gateway && c.outcome == answered && Code(c.Reply) == "" && c.got <= by && !k.faults.touched(gateway, c.sent, by)
	})
}

// followsDoubt reports that a call's connection has had a write answered UNKNOWN, and that one of the two is a crossing.
// The gateway then starts the call only once it knows what became of that write.
func (k *checker) followsDoubt(c *call) bool {
	return slices.ContainsFunc(k.calls, func(doubt *call) bool {
		return doubt.conn == c.conn && doubt.Got <= c.Got && doubt != c && Code(doubt.Reply) == "UNKNOWN" && (doubt.crosses || c.crosses)
	})
}

// backlog is a connection's calls that have been waiting for each other.
type backlog struct {
	opened       int64 // when the connection's first call was sent
	began, ended int64 // when the first of these was sent, and the last answered
	popped       int64 // when the last blocking pop was answered
	blocked      int64 // for how long they have asked to wait, in all
	stuck        bool  // one is a blocking pop that got no reply, behind which nothing starts
}

// checkGateways judges when each call through a gateway was answered, and with what error.
func (k *checker) checkGateways() {
	backlogs := map[connID]backlog{}
	for _, c := range k.calls {
		if !c.relayed {
			continue
		}
		b := backlogs[c.conn]
		if b.ended < c.Sent {
			b.opened, b.began, b.blocked, b.stuck = cmp.Or(b.opened, c.Sent), c.Sent, 0, false
		}
		b.blocked += blocksFor(c)
		k.report.Relayed++
		k.checkRelayed(c, b)
		b.ended, b.stuck = c.Got, b.stuck || c.Broken != "" && blocksFor(c) > 0
		if blocksFor(c) > 0 {
			b.popped = c.Got
		}
		backlogs[c.conn] = b
	}
}

func (k *checker) checkRelayed(c *call, before backlog) {
	until := max(before.ended, c.Sent) + blocksFor(c)
	timeout, allowed, code := k.gateways.timeouts[c.Node], k.allowedFor(c, until), Code(c.Reply)
	calm := slices.ContainsFunc(k.gateways.calms, func(calm *call) bool { return calm.sent <= before.began && c.Sent+before.blocked+timeout <= calm.got })
	if calm {
		k.report.Calm++
	}
	wellSince := func(t int64) bool { return k.report.Timed && !k.faults.touched(c.Node, t, c.got) }
	// Neither a lost id nor a write that fails in one of its slots has to wait.
	timedOut := code == "UNAVAILABLE" || code == "UNKNOWN" && k.lossEnded == 0 && !spansSlots(c)
	patience := timeout + blocksFor(c)
	took := c.Got - until
	owed := blocksFor(c) > 0 && took > allowed && !calm && code != "UNAVAILABLE" && k.mayBeLate(c, max(c.Sent, before.popped), until, allowed)
	switch {
	case c.Broken != "":
		// Only its client may give up on a pop that is owed, and with it on the calls behind.
		waited := (owed || before.stuck) && strings.HasSuffix(c.Broken, os.ErrDeadlineExceeded.Error())
		if !c.Idle && !waited && wellSince(before.opened-noticeTime) {
			k.violate(RuleAnswered, "a gateway that had no fault dropped a connection, or left it unanswered").by(c)
		}
	case calm && code != "":
		k.violate(RuleAnswered, "a call failed, though every fault was one that a gateway must hide").by(c)
	case blocksFor(c) > 0 && code == "UNKNOWN" && k.lossEnded == 0 && !k.outlastedDrain(c) && !k.outlastedItsReply(c):
		k.violate(RuleAnswered, "a gateway gave up on a blocking pop that may have taken an element").by(c)
	case !wellSince(before.began):
	case timedOut && c.Got-before.began < patience*9/10:
		k.violate(RuleAnswered, "a gateway gave up before its timeout of %v", time.Duration(timeout)).by(c)
	case took > allowed && !c.Idle && !sweeps(c) && !owed:
		k.violate(RulePrompt, "a gateway with a timeout of %v took %v", time.Duration(timeout), time.Duration(took)).by(c)
	case calm && c.Reply == nil && blocksFor(c) > allowed:
		k.checkWoken(c, allowed)
	}
}

// ScriptHash is the name by which EVALSHA runs a script.
func ScriptHash(source string) string {
	sum := sha1.Sum([]byte(source)) //nolint:gosec // as above
	return hex.EncodeToString(sum[:])
}

// Scripts lists those that the model knows.
func Scripts() []string { return []string{ScriptRelease, ScriptArchive, ScriptTicket, ScriptExchange} }

// sources gives each of them by its hash.
var sources = func() map[string]string {
	all := map[string]string{}
	for _, source := range Scripts() {
		all[ScriptHash(source)] = source
	}
	return all
}()

// scriptOf returns the source that a command runs, or "".
func scriptOf(args []string) string {
	switch args[0] {
	case "EVAL":
		return args[1]
	case "EVALSHA":
		return sources[args[1]]
	}
	return ""
}
