package main

import (
	"strings"
	"testing"
)

func execute(args ...string) (string, error) {
	var out strings.Builder
	cmd := newCommand()
	cmd.SetOut(&out)
	cmd.SetArgs(args)
	err := cmd.Execute()
	return out.String(), err
}

func TestCountsWhatItRan(t *testing.T) {
	out, err := execute("--family", "votes", "--from", "3", "--count", "4", "--parallel", "2")
	if err != nil || !strings.Contains(out, " maps\n") || !strings.Contains(out, "\n4 seeds in ") {
		t.Fatalf("got %v and:\n%s", err, out)
	}
}

func TestTraceShowsTheNodesLogs(t *testing.T) {
	if out, err := execute("--count", "1", "--trace"); err != nil || !strings.Contains(out, "n1: loaded") {
		t.Fatalf("got %v and:\n%s", err, out)
	}
}

func TestRefusesToRunNothing(t *testing.T) {
	for _, args := range [][]string{{"--count", "0"}, {"--parallel", "0"}, {"--family", "other"}} {
		if _, err := execute(args...); err == nil {
			t.Errorf("%v succeeded", args)
		}
	}
}
