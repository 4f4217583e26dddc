package check_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"example.com/baton/internal/testing/check"
)

func readAll(r io.Reader) (events []check.Event, err error) {
	for e, err := range check.Read(r) {
		if err != nil {
			return nil, err
		}
		events = append(events, e)
	}
	return events, nil
}

func spooled(t *testing.T, events []check.Event, last error, flag int) (check.Report, error) {
	scratch, err := os.OpenFile(filepath.Join(t.TempDir(), "scratch"), os.O_CREATE|flag, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer scratch.Close()
	return check.Spooled(func(yield func(check.Event, error) bool) {
		for _, e := range events {
			if !yield(e, nil) {
				return
			}
		}
		if last != nil {
			yield(check.Event{}, last)
		}
	}, scratch, check.Options{})
}

// checkBothWays requires the same report from memory and from a file.
func checkBothWays(t *testing.T, events []check.Event) check.Report {
	t.Helper()
	report := check.Check(events, check.Options{})
	other, err := spooled(t, events, nil, os.O_RDWR)
	if timedOut := report.Counts[check.RuleTimeout]+other.Counts[check.RuleTimeout] > 0; err != nil || !timedOut && other.String() != report.String() {
		t.Errorf("from memory:\n%v\nfrom a file, with error %v:\n%v", report, err, other)
	}
	return report
}

func TestNoVerdictOnPartOfARecord(t *testing.T) {
	events := scenario{}.record(t, 1)
	checkBothWays(t, events)
	if _, err := spooled(t, events, io.ErrUnexpectedEOF, os.O_RDWR); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a record that was cut short got %v", err)
	}
	for name, flag := range map[string]int{"written": os.O_RDONLY, "read": os.O_WRONLY} {
		if _, err := spooled(t, events, nil, flag); err == nil {
			t.Errorf("a file that cannot be %s got a verdict", name)
		}
	}
}
