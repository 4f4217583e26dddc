package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"os"
	"slices"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// An overlay is the changes that follow a snapshot. It keeps them in a file, and then lays them over the snapshot.
// Only the keys that they touch are ever in memory, so a backup needs far less than the partition does.
type overlay struct {
	path    string // of a file that is open only while in use, since a restore has an overlay for every partition
	waiting []byte // to be added to it
	cleared bool   // so nothing of the snapshot is left, as layOver has found

	records, accepted int
}

const overlayBufferBytes = 32 << 10

func newOverlay(dir string) (*overlay, error) {
	file, err := os.CreateTemp(dir, filePrefix)
	if err != nil {
		return nil, err
	}
	return &overlay{path: file.Name()}, file.Close()
}

func (o *overlay) close() { _ = os.Remove(o.path) }

// Apply adds one record's changes.
func (o *overlay) Apply(changes []byte) error {
	o.records++
	o.waiting = append(binary.AppendUvarint(o.waiting, uint64(len(changes))), changes...)
	if len(o.waiting) < overlayBufferBytes {
		return nil
	}
	file, err := os.OpenFile(o.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(o.waiting)
	o.waiting = nil
	return errors.Join(err, file.Close())
}

// Accept has layOver pass over what does not fit in the records so far, as nodes do (partition/unfit.go).
func (o *overlay) Accept() { o.accepted = o.records }

// memoryAfter returns what keys take that took so much before layOver.
func (o *overlay) memoryAfter(before, growth int64) int64 {
	if o.cleared {
		before = 0
	}
	return max(before+growth, 0)
}

// layOver gives add the blocks of keys that the changes make of those in old. It returns how much more memory they take.
func (o *overlay) layOver(old blocks, add func([]byte) error) (growth int64, err error) {
	seed, touched := maphash.MakeSeed(), map[uint64]bool{} // by the key's hash: a collision only loads one key more
	err = o.each(func(changes []byte) error {
		return eachChange(changes, func(c *record.Change, _ []byte) {
			touched[maphash.Bytes(seed, c.Key)] = true
			o.cleared = o.cleared || c.Op == record.Clear
		})
	})
	if err != nil {
		return 0, err
	}
	arena := store.NewArena()
	defer arena.Close()
	keys := store.New(arena, maphash.Bytes(seed, nil))
	defer keys.Close()

	var fieldDeadlines [][]byte // which a snapshot has after all its keys
	var changed, kept []byte
	err = old(func(block []byte) error {
		var deadlines []byte
		changed, kept = changed[:0], kept[:0]
		err := eachChange(block, func(c *record.Change, encoded []byte) {
			switch {
			case touched[maphash.Bytes(seed, c.Key)]:
				changed = append(changed, encoded...)
			case o.cleared:
			case c.Op == record.TouchFields:
				deadlines = append(deadlines, encoded...)
			default:
				kept = append(kept, encoded...)
			}
		})
		if len(deadlines) > 0 {
			fieldDeadlines = append(fieldDeadlines, deadlines)
		}
		if err == nil && len(kept) > 0 {
			err = add(kept)
		}
		return errors.Join(err, keys.Apply(changed))
	})
	if err != nil {
		return 0, err
	}
	var before int64 // after a clear, memoryAfter counts from nothing
	if !o.cleared {
		before = keys.Bytes()
	}
	if err := o.applyTo(keys); err != nil {
		return 0, err
	}
	for keys.Reclaim() { // or what was deleted would count as memory
	}
	growth = keys.Bytes() - before
	if err := addKeys(keys, add); err != nil {
		return 0, err
	}
	for _, block := range fieldDeadlines {
		if err := add(block); err != nil {
			return 0, err
		}
	}
	return growth, nil
}

func (o *overlay) applyTo(keys *store.Store) error {
	applied := 0
	return o.each(func(changes []byte) error {
		err := keys.Apply(changes)
		if applied++; applied <= o.accepted {
			return nil
		}
		return err
	})
}

// each visits every record's changes.
func (o *overlay) each(visit func(changes []byte) error) error {
	file, err := os.Open(o.path)
	if err != nil {
		return err
	}
	defer file.Close()
	r := bufio.NewReaderSize(io.MultiReader(file, bytes.NewReader(o.waiting)), overlayBufferBytes)
	var changes []byte
	for {
		n, err := binary.ReadUvarint(r)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		changes = slices.Grow(changes[:0], int(n))[:n]
		if _, err := io.ReadFull(r, changes); err != nil {
			return err
		}
		if err := visit(changes); err != nil {
			return err
		}
	}
	return nil
}

func addKeys(keys *store.Store, add func([]byte) error) error {
	snapshot := keys.Snapshot()
	defer snapshot.Close()
	var block []byte
	for done := false; !done; {
		block, done = snapshot.Next(block[:0], history.SnapshotBlockBytes)
		if len(block) == 0 {
			continue
		}
		if err := add(block); err != nil {
			return err
		}
	}
	return nil
}

func eachChange(changes []byte, visit func(c *record.Change, encoded []byte)) error {
	var c record.Change
	for len(changes) > 0 {
		rest, err := c.Cut(changes)
		if err != nil {
			return err
		}
		visit(&c, changes[:len(changes)-len(rest)])
		changes = rest
	}
	return nil
}
