package check

import (
	"crypto/sha1" //nolint:gosec // Redis names scripts by it
	"encoding/hex"
	"slices"
	"time"
)

// A call through a gateway is judged as any other, by the search of its group and by its
// connection's order. The rules here are those that only a gateway has: which errors it may give, and when.

// gatewayRefusals are the errors by which a gateway says "certainly not applied". Stock clients retry none of them.
var gatewayRefusals = []string{"UNAVAILABLE", "OOM", "EXECABORT"}

// lateness is how long after its timeout a gateway's answer may arrive.
const lateness = int64(250 * time.Millisecond)

// gateways is what the record says of them.
type gateways struct {
	timeouts map[string]int64 // by address
	calms    []*call
}

// checkGateways judges when each call through a gateway was answered, and with what error.
func (k *checker) checkGateways() {
	// A connection's calls wait for each other, so each is timed with those that were still unanswered when it was sent.
	type backlog struct{ began, ended int64 }
	backlogs := map[connID]backlog{}
	for _, c := range k.calls {
		if !c.relayed {
			continue
		}
		before := backlogs[c.conn]
		if before.ended < c.Sent {
			before.began = c.Sent
		}
		backlogs[c.conn] = backlog{before.began, c.Got}
		k.report.Relayed++
		k.checkRelayed(c, before.began, max(before.ended, c.Sent))
	}
}

// checkRelayed is told when the call's backlog began, and when its own turn came.
func (k *checker) checkRelayed(c *call, began, turn int64) {
	timeout, code := k.gateways.timeouts[c.Node], Code(c.Reply)
	timedOut := c.Broken == "" && (code == "UNKNOWN" || code == "UNAVAILABLE")
	calm := slices.ContainsFunc(k.gateways.calms, func(calm *call) bool { return calm.sent <= began && c.Sent+timeout <= calm.got })
	if calm {
		k.report.Calm++
	}
	// This also holds of a record that does not list the faults.
	ailed := !k.report.Timed || k.faults.touched(c.Node, began, c.got)
	switch {
	case calm && code != "" && c.Broken == "", calm && c.Broken != "" && !c.Idle && !ailed:
		k.violate(RuleAnswered, "a call failed, though every fault was one that a gateway must hide").by(c)
	case ailed:
	case c.Broken != "" && !c.Idle && !k.faults.touched(c.Node, 0, c.got):
		k.violate(RuleAnswered, "a gateway that had no fault dropped a connection").by(c)
	case timedOut && c.Got-began < timeout*9/10 && k.lossEnded == 0 && !(code == "UNKNOWN" && spansSlots(c)):
		k.violate(RuleAnswered, "a gateway gave up before its timeout of %v", time.Duration(timeout)).by(c)
	case !c.Idle && c.Broken == "" && c.Got-turn > timeout+lateness && !sweeps(c):
		k.violate(RulePrompt, "a gateway with a timeout of %v took %v", time.Duration(timeout), time.Duration(c.Got-turn)).by(c)
	}
}

// ScriptHash is the name by which EVALSHA runs a script.
func ScriptHash(source string) string {
	sum := sha1.Sum([]byte(source)) //nolint:gosec // as above
	return hex.EncodeToString(sum[:])
}

// Scripts lists those that the model knows.
func Scripts() []string { return []string{ScriptRelease, ScriptArchive, ScriptTicket} }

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
