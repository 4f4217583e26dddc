//go:build interop

package command_test

import (
	"slices"
	"testing"

	"example.com/baton/internal/front/command/commandtest"
)

// The generator's keys have an empty hash tag here, so they are in different slots, which a single Valkey allows too.
func TestADatabaseAgreesWithValkeyAcrossSlots(t *testing.T) {
	p, g := newPair(t, commandtest.StartValkey(t), 2), commandtest.NewGenerator(*firstSeed, "")
	g.NeverBlock = true
	p.expect("select 5 => +OK")
	for round := range 50 {
		for range 300 {
			if args := g.Next(); !slices.Contains(args, "DB") { // which would name Valkey's database, 0
				p.compare(args...)
			}
		}
		for _, args := range append(g.Audit(), []string{"DBSIZE"}, []string{"KEYS", "*1"}, []string{"EVAL", "return #redis.call('KEYS', '*')", "0"}) {
			p.compare(args...)
		}
		if p.checkReplay(g.Audit()); round%10 == 0 {
			p.compare("FLUSHDB")
		}
	}
}
