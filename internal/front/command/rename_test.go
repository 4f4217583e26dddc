package command_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/command"
)

func TestALargeRenameLogsOnlyNames(t *testing.T) {
	n := newNode(t)
	for i := range 33 {
		n.do("rpush", "{k}a", fmt.Sprint(i, strings.Repeat("x", 1<<20)))
	}
	n.expect(`
		rename {k}a {k}a => +OK
		set {k}b taken => +OK
		renamenx {k}a {k}b => :0
		rename {k}a {k}b => +OK`)
	if len(n.changes) > 100 {
		t.Errorf("it logged %d bytes", len(n.changes))
	}
	n.expect(`
		renamenx {k}b {k}c => :1
		exists {k}a {k}b => :0
		llen {k}c => :33`)
}

func TestAScriptEarnsStepsByItsChanges(t *testing.T) {
	n := newNode(t)
	n.budget = command.Budget{Steps: 2 * command.QuickSteps}
	const loop = `eval "for i = 1, 10000 do redis.call('%s', KEYS[1] .. i, %s) end %s return 1" 1 {backlog}:job:`
	stopped := " => -" + command.ErrOverBudget.Error()
	n.expect(fmt.Sprintf(loop, "set", "1", "") + " => :1")
	n.expect(fmt.Sprintf(loop, "setnx", "1", "") + stopped)
	n.expect(fmt.Sprintf(loop, "del", "KEYS[1]", "while true do end") + stopped)
	n.expect("exists {backlog}:job:1 => :1")
	n.expect(fmt.Sprintf(loop, "del", "KEYS[1]", "") + " => :1")
}
