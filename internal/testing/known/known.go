// Package known marks the tests that show an open bug. Their names begin with TestKnownIssue, by which
// scripts/known-issues finds them and prints their outcomes.
package known

import (
	"fmt"
	"testing"
)

// Issue reports whether a test has shown its bug, and what it saw. Neither outcome fails the test.
func Issue(t testing.TB, shows bool, format string, args ...any) {
	t.Helper()
	outcome := "HOLDS"
	if shows {
		outcome = "xfail"
	}
	t.Logf("%s %s: %s", outcome, t.Name(), fmt.Sprintf(format, args...))
}
