// Package orphans reads the copies that nodes have set aside after a forced recovery (history.Orphan).
package orphans

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// File is one orphan.
type File struct {
	Path string
	history.Orphan
	// Files of one partition can have changes in common, and each may lack any of those.
	sources []*File // all of them
	earlier []*File // those that Find returned before this one
}

// Database is the one that its partition belongs to.
func (f *File) Database() int { return max(0, int(f.Partition)-f.Partitions+1) }

// Visit reads the file, as history.OrphanReader.Visit does.
func (f *File) Visit(keys func([]byte) error, records func(record.Index, record.Record) error) error {
	return read(f.Path, func(r *history.OrphanReader) error { return r.Visit(keys, records) })
}

func read(path string, use func(*history.OrphanReader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	r, err := history.NewOrphanReader(bufio.NewReader(file), path)
	if err == nil {
		err = use(r)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Find returns the orphans among some files and in some folders, in order of partition. The members of a set each keep
// one, so it leaves out any whose changes another stands for. With tails, it takes those from the folders instead.
func Find(paths []string, tails bool) ([]*File, error) {
	wanted := history.IsOrphan
	if tails {
		wanted = history.IsTail
	}
	paths, err := expand(paths, wanted)
	if err != nil {
		return nil, err
	}
	var all []*File
	for _, path := range paths {
		err := read(path, func(r *history.OrphanReader) error {
			all = append(all, &File{Path: path, Orphan: r.Orphan})
			if r.Cluster != all[0].Cluster {
				return fmt.Errorf("it is from another cluster than %s", all[0].Path)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(all, func(a, b *File) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(b.Last.Seq, a.Last.Seq), cmp.Compare(a.Kept, b.Kept))
	})
	var distinct []*File
	for _, f := range all {
		if f.earlier = f.among(distinct); !slices.ContainsFunc(f.earlier, f.within) {
			f.sources = f.among(all)
			distinct = append(distinct, f)
		}
	}
	return distinct, nil
}

// among returns the files of its own partition.
func (f *File) among(files []*File) (same []*File) {
	for _, other := range files {
		if other.Partition == f.Partition {
			same = append(same, other)
		}
	}
	return same
}

// shared returns the last change that the logs of two files have in common.
func (f *File) shared(other *File) record.Seq {
	_, agreed := record.Agree(f.Branches, f.Last, other.Branches, other.Last)
	return agreed.Seq
}

func (f *File) within(other *File) bool { return f.shared(other) >= f.Last.Seq && other.Kept <= f.Kept }

func expand(paths []string, wanted func(name string) bool) (files []string, err error) {
	for _, path := range paths {
		if history.IsOrphan(path) || history.IsTail(filepath.Base(path)) {
			files = append(files, path)
			continue
		}
		entries, err := os.ReadDir(path)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if wanted(e.Name()) {
				files = append(files, filepath.Join(path, e.Name()))
			}
		}
	}
	return files, nil
}
