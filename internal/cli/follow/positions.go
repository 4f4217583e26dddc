package follow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/baton/changes"
	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const positionsFormat = 2

// storedPositions is what a position file holds. One of format 1 holds only the positions.
type storedPositions struct {
	Format int `json:"format"`
	// Prefixes are sorted, and quoted as in Go since JSON holds only Unicode. Under others the
	// positions would skip changes that were never printed.
	Prefixes  []string          `json:"prefixes,omitempty"`
	Positions changes.Positions `json:"positions"`
	// Token is the highest of the runs that have used the file.
	Token uint64 `json:"token,omitempty"`
	// Owners has the token of the last run to follow each partition.
	Owners map[int]uint64 `json:"owners,omitempty"`
}

// A positionFile keeps the positions of the partitions that this process follows.
type positionFile struct {
	path      string
	log       *slog.Logger
	prefixes  []string
	positions changes.Positions
	token     uint64
	claimed   bool // it has been written under that token
}

func openPositionFile(path string, cfg *changes.Config) (*positionFile, error) {
	f := &positionFile{path: path, log: cfg.Logger}
	for _, prefix := range slices.Compact(slices.Sorted(slices.Values(cfg.Prefixes))) {
		f.prefixes = append(f.prefixes, strconv.Quote(prefix))
	}
	stored, err := f.read()
	f.positions, f.token = stored.Positions, stored.Token
	return f, err
}

// read returns no positions if the file does not exist.
func (f *positionFile) read() (stored storedPositions, err error) {
	raw, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return storedPositions{Positions: changes.Positions{}}, nil
	}
	if err != nil {
		return stored, fmt.Errorf("read the position file: %w", err)
	}
	stored, err = parsePositions(raw)
	switch {
	case stored.Format > positionsFormat:
		return stored, fmt.Errorf("position file %s has format %d, and this release reads up to %d", f.path, stored.Format, positionsFormat)
	case err != nil:
		return stored, fmt.Errorf("position file %s is damaged: %w; restore it, or remove it to start afresh", f.path, err)
	case stored.Format != 0 && !slices.Equal(stored.Prefixes, f.prefixes):
		return stored, fmt.Errorf("position file %s is for the prefixes %v, not %v; give the same ones, or use another file", f.path, stored.Prefixes, f.prefixes)
	}
	return stored, nil
}

// parsePositions allows for the byte order mark or CRLFs that an editor or a shell may have added.
func parsePositions(raw []byte) (stored storedPositions, err error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	if err != nil {
		return stored, err
	}
	if len(text) == 0 {
		return stored, errors.New("it is empty")
	}
	if err = json.Unmarshal(text, &stored); err == nil && stored.Format == 0 {
		err = json.Unmarshal(text, &stored.Positions)
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return stored, fmt.Errorf("%w at byte %d", err, syntax.Offset)
	}
	if err == nil && len(stored.Positions) == 0 {
		err = errors.New("it holds no positions")
	}
	return stored, err
}

// takeBack adopts a position that needs a snapshot or a rollback, and reports whether that changed anything.
// The reader may lag behind the event, so it never moves forwards.
func (f *positionFile) takeBack(e *changes.Event) bool {
	old, pos := f.positions[e.Partition], e.Resume
	lags := !pos.NeedsSnapshot && old.Seq <= pos.Seq
	if old.NeedsSnapshot || lags && old.NeedsRollback() {
		return false
	}
	if lags {
		old.Loss = pos.Loss
		pos = old
	}
	f.positions[e.Partition] = pos
	return true
}

// write replaces the file in one step, so a crash leaves the old one or the new.
func (f *positionFile) write(ctx context.Context) error {
	if err := f.replace(ctx); err != nil {
		return fmt.Errorf("write the position file %s: %w", f.path, err)
	}
	return nil
}

func (f *positionFile) replace(ctx context.Context) error {
	folder, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	defer folder.Close()
	// The file may hold other partitions and databases too, which other processes keep up to date. They share a lock
	// that no wrapper would think of taking, as it might one on the folder, the file or "FILE.lock".
	guard, err := openLockFile(filepath.Join(folder.Name(), "."+filepath.Base(f.path)+".baton-lock"))
	if err != nil {
		return err
	}
	defer guard.Close()
	if _, err := lock(ctx, guard, guard.Name(), f.log); err != nil {
		return err
	}
	stored, err := f.read()
	if err != nil {
		return err
	}
	if err := f.claim(&stored); err != nil {
		return err
	}
	stored.Format, stored.Prefixes, stored.Token = positionsFormat, f.prefixes, max(stored.Token, f.token)
	maps.Copy(stored.Positions, f.positions)
	text, err := json.MarshalIndent(stored, "", "")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(f.path, append(text, '\n'), 0o644); err != nil {
		return err
	}
	return folder.Sync() // an older file might lack a reset that has since been printed
}

// claim makes this run the owner of its partitions, as a name's claims and commits do. Sinks ignore a run once they have
// heard from a later one, so its positions would then skip lines.
func (f *positionFile) claim(stored *storedPositions) error {
	if stored.Owners == nil {
		stored.Owners = map[int]uint64{}
	}
	for p, own := range f.positions {
		switch now, known := stored.Positions[p]; {
		case stored.Owners[p] > f.token:
			return fmt.Errorf("a later run with the same file has taken partition %d over", p)
		case f.claimed && stored.Owners[p] == 0 && stored.Token > f.token: // v0.4.0 drops the owners
			return fmt.Errorf("a later run with the same file, of an earlier release, may have taken partition %d over", p)
		case !f.claimed && known && !own.NeedsSnapshot && (now.NeedsSnapshot || now.Seq < own.Seq):
			return fmt.Errorf("another run with the same file changed partition %d while this one was starting: start it again", p)
		}
		stored.Owners[p] = f.token
	}
	f.claimed = true
	return nil
}
