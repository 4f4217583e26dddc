//go:build interop

package command_test

import (
	"testing"

	"example.com/baton/internal/front/command/commandtest"
)

// Each side in turn has its keys replaced by the other's payloads, and must still agree with it.
func TestPayloadsAreExchangedWithValkey(t *testing.T) {
	p, g := newPair(t, commandtest.StartValkey(t), 2), commandtest.NewGenerator(1, "t")
	g.NeverBlock = true
	valkey := func(args ...string) commandtest.Reply {
		reply, err := p.valkey.Do(args...)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	exchanged := map[string]int{}
	for round := range 200 {
		for range 100 {
			p.compare(g.Next()...)
		}
		from, to := p.do, valkey
		if round%2 == 0 {
			from, to = to, from
		}
		for _, key := range g.Keys() {
			if payload := from("DUMP", key).Text; payload != "" {
				deadline := max(from("PEXPIRETIME", key).Text, "0")
				if got := to("RESTORE", key, deadline, payload, "REPLACE", "ABSTTL"); got.Text != "OK" {
					t.Fatalf("round %d, %q: %s", round, payload, got)
				}
				exchanged[to("TYPE", key).Text]++
			}
		}
		for _, args := range g.Audit() {
			p.compare(args...)
		}
		p.checkReplay(g.Audit())
	}
	if len(exchanged) != 6 {
		t.Errorf("exchanged only %v", exchanged)
	}
}
