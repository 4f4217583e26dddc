package command_test

import "testing"

func TestAScriptThatHasWrittenNeverSaysThatNothingWasApplied(t *testing.T) {
	n := newNode(t)
	for _, code := range []string{"NOPERM", "OOM", "CROSSSLOT"} {
		fails := "return redis.error_reply('" + code + " seat')"
		n.require("-"+code+" seat", "eval", "redis.call('get', 'k') "+fails, "1", "k")
		n.require("-ERR "+code+" seat", "eval", "redis.call('incr', 'k') "+fails, "1", "k")
	}
}
