package journal

import (
	"errors"
	"testing"

	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/simhost"
)

// An earlier release's baton orphans could leave one.
func TestAJournalWithoutARingIsDamaged(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	h := world.NewMachine("m").Boot()
	must(Create(h, owner, 0))
	if _, _, err := Open(h, owner); !errors.Is(err, blockfile.ErrCorrupt) {
		t.Errorf("it opens with %v", err)
	}
}
