package command_test

import (
	"slices"
	"strings"
	"testing"
)

func TestConfigGetBoundsItsPatterns(t *testing.T) {
	n, long := newNode(t), strings.Repeat("?", 1024)
	if got := n.do("CONFIG", "GET", long, "SAV?").String(); !strings.Contains(got, "save") {
		t.Errorf("two patterns gave %s", got)
	}
	if got := n.do(slices.Concat([]string{"CONFIG", "GET"}, slices.Repeat([]string{long}, 100))...).String(); !strings.HasPrefix(got, "-ERR") {
		t.Errorf("100 KiB of patterns gave %s", got)
	}
}
