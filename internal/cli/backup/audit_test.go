package backup

import (
	"context"
	"crypto/sha256"
	"io"
	"os"
	"strings"
	"syscall"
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

func TestAnAuditReturnsToTheSnapshotsOfAnArchiveThatGrowsFast(t *testing.T) {
	store := objects.Folder(t.TempDir())
	write := func(name, content string) bundle {
		if err := os.WriteFile(store.Path(name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return bundle{name, auditBytes, sha256.Sum256([]byte(content))}
	}
	u, records := &audit{store: store}, write("records", "sound")
	all := []bundle{write("snapshot", "sound"), records, records}
	err := u.checkSomeDigests(t.Context(), all)
	if err != nil {
		t.Fatal(err)
	}
	write("snapshot", "damaged")
	for round := 0; round < 3 && err == nil; round++ {
		all = append(all, records, records)
		err = u.checkSomeDigests(t.Context(), all)
	}
	if !isLost(err) {
		t.Errorf("got %v", err)
	}
}

// badSectors cannot read the objects under a prefix.
type badSectors struct {
	objects.Store
	prefix string
}

func (s badSectors) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasPrefix(name, s.prefix) {
		return nil, &os.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return s.Store.Get(ctx, name)
}

func TestAnAuditTakesAnUnreadableObjectForLost(t *testing.T) {
	store := objects.Folder(t.TempDir())
	last := link{Name: markName{1, 0, 0, 1, false}, From: 1, Snapshots: "snapshots/", Cluster: Manifest{Level: format.Level4}}
	if err := last.write(t.Context(), store); err != nil {
		t.Fatal(err)
	}
	if err := witness(t.Context(), store, last.Name, markName{}); err != nil {
		t.Fatal(err)
	}
	u := &audit{store: badSectors{store, last.Snapshots}}
	if err := u.checkNewest(t.Context()); u.loss.Load() == nil {
		t.Errorf("got %v", err)
	}
}
