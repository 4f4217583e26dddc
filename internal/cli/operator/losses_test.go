package operator

import (
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
)

func TestRecoverNamesTheNodesThatItCannotStop(t *testing.T) {
	var out strings.Builder
	o := Operator{Out: &out, Progress: &Progress{}}
	o.describe([]admin.Loss{{Source: "a", Unfenced: []string{"c", "b"}}, {Source: "a", Unfenced: []string{"c"}}})
	if !strings.Contains(out.String(), "these nodes have stopped: b, c.") {
		t.Error(out.String())
	}
}
