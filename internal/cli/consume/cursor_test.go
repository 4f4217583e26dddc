package consume

import (
	"strings"
	"testing"

	"example.com/baton/changes"
)

func TestACursorShowsTheLastReleaseThreePartsOfAGeneration(t *testing.T) {
	for _, want := range []changes.Generation{"", "0:a", "0:a.1:b.2:c", "0:a.1:b.2:c.4:d.5:e"} {
		cursor := formatCursor("M", want, 7)
		member, generation, number, err := parseCursor(cursor)
		if strings.Count(cursor, ".") > 3 || member != "M" || generation != want || number != 7 {
			t.Errorf("%s is read as %q, %q, %d, %v", cursor, member, generation, number, err)
		}
	}
}
