// Package invariant lets test builds recount what the code keeps by hand. Builds with the tag invariants or the race
// detector make the checks. In any other, code under "if invariant.Checked" is compiled away.
//
// A check must take no lock and read no clock, or it would change what the simulator does with a seed.
package invariant

import "fmt"

// Must panics unless a rule holds.
func Must(holds bool, rule string) {
	if !holds {
		panic("broken invariant: " + rule)
	}
}

// Equal panics unless a figure that is kept by hand equals a fresh count of it.
func Equal[T comparable](what string, kept, counted T) {
	if kept != counted {
		panic(fmt.Sprintf("broken invariant: %s is kept as %v, but counts as %v", what, kept, counted))
	}
}

// stepsPerChance is how many items a check may visit, on average, for each chance that it has to run.
const stepsPerChance = 32

// Pace spaces out a check that walks a long list, so that a test's time does not grow with the square of its load.
// A count that has gone wrong stays wrong, so a later check still finds it.
type Pace struct{ owed int }

// Due is called at each chance, and reports whether to check now.
func (p *Pace) Due() bool {
	p.owed = max(p.owed-stepsPerChance, 0)
	return p.owed == 0
}

// Step notes that the check has visited an item.
func (p *Pace) Step() { p.owed++ }
