package objects

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"

	"example.com/baton/internal/platform/system"
)

// Folder is a Store on this machine. Only their owner can read its files.
type Folder string

// Unfinished ends the name of a file that is being written. List yields those too, so that a dead writer's can be deleted.
const Unfinished = ".new"

// Path implements Store.
func (f Folder) Path(name string) string { return filepath.Join(string(f), name) }

// Put implements Store.
func (f Folder) Put(_ context.Context, name string, write func(io.Writer) error) error {
	dir := filepath.Dir(f.Path(name))
	if err := MakeFolder(dir); err != nil {
		return err
	}
	file, err := os.OpenFile(f.Path(name)+Unfinished, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return system.Rename(file.Name(), f.Path(name))
}

// MakeFolder makes a folder and those above it, durably.
func MakeFolder(dir string) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MakeFolder(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(dir))
}

func syncFolder(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}

// Get implements Store.
func (f Folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.Path(name))
}

// List implements Store.
func (f Folder) List(_ context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { f.walk(folder, after, yield) }
}

func (f Folder) walk(folder, after string, yield func(string, error) bool) (more bool) {
	entries, err := os.ReadDir(f.Path(folder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return yield("", err)
	}
	more = true
	for i := 0; i < len(entries) && more; i++ {
		switch name := folder + entries[i].Name(); {
		case name <= after && !strings.HasPrefix(after, name+"/"):
		case entries[i].IsDir():
			more = f.walk(name+"/", after, yield)
		default:
			more = yield(name, nil)
		}
	}
	return more
}

// Delete implements Store. It also removes the folders that it leaves empty.
func (f Folder) Delete(_ context.Context, name string) error {
	if err := system.Remove(f.Path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var notEmpty error
	for dir := path.Dir(name); dir != "." && notEmpty == nil; dir = path.Dir(dir) {
		notEmpty = os.Remove(f.Path(dir))
	}
	return nil
}
