package consume

import (
	"strings"
	"testing"
)

func TestACursorOfTheLastReleaseNamesNoCluster(t *testing.T) {
	for _, want := range []cursor{{"M", "", "", 7}, {"M", "", "0:a.1:b.2:c", 7}, {"M", "c1", "0:a.1:b.2:c", 7}} {
		text := strings.Replace(want.String(), "_.", ".", 1)
		if got, err := parseCursor(text); got != want {
			t.Errorf("%s is read as %#v, %v", text, got, err)
		}
	}
}
