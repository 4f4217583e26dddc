package backup

import (
	"os"
	"testing"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/format"
)

func TestAnAuditFindsDamageInAMarkThatItHasReadBefore(t *testing.T) {
	store := objects.Folder(t.TempDir())
	var last link
	for n := range int64(2) {
		last = link{Name: markName{n + 1, n, n, 1, false}, Previous: last.Name, From: 1, Cluster: Manifest{Level: format.Level4}}
		if err := last.write(t.Context(), store); err != nil {
			t.Fatal(err)
		}
	}
	u := &audit{store: store, known: map[markName]needs{}}
	if marks, _, err := u.walk(t.Context(), &last); err != nil || len(marks) != 2 {
		t.Fatalf("got %q and %v", marks, err)
	}
	path := store.Path(last.Previous.String())
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	content[len(content)/2]++
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := u.walk(t.Context(), &last); !isLost(err) {
		t.Errorf("got %v", err)
	}
}
