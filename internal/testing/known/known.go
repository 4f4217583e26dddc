// Package known marks the tests that show an open bug. Their names begin with TestKnownIssue, by which
// scripts/known-issues finds them and prints their outcomes.
package known

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Issue reports whether a test has shown its bug, and what it saw. Neither outcome fails the test.
func Issue(t testing.TB, shows bool, format string, args ...any) {
	t.Helper()
	outcome := "HOLDS"
	if shows {
		outcome = "xfail"
	}
	line := fmt.Sprintf("%s %s: %s\n", outcome, t.Name(), fmt.Sprintf(format, args...))
	t.Log(line)
	// scripts/test names a folder, so that scripts/known-issues need not run these tests again.
	if folder := os.Getenv("BATON_TEST_OUTCOMES"); folder != "" {
		if err := os.WriteFile(filepath.Join(folder, rand.Text()), []byte(line), 0o600); err != nil {
			t.Error(err)
		}
	}
}
