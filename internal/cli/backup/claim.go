package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/objects"
)

// claimName is a file that is there while a backup is being written. In a folder, its writer keeps it locked.
const claimName = "unfinished"

// claim takes a place that is new or empty, until release is called.
func (m *Manifest) claim(ctx context.Context) (release func() error, err error) {
	if dir, local := m.store.(objects.Folder); local {
		unlock, err := claimFolder(string(dir), m.Source != 0) // what Forward left can be made again
		return func() error { unlock(); return nil }, err
	}
	const tries, longestPause = 5, 500 * time.Millisecond
	m.Prefix = m.ID.String() + "/"
	for try := 1; ; try++ {
		release, err = m.claimBucket(ctx)
		if !errors.As(err, new(contested)) || try == tries {
			return release, err
		}
		if err := client.Pause(ctx, rand.N(longestPause)); err != nil {
			return nil, err
		}
	}
}

// A place is contested if it has another's claim, which may yet be withdrawn.
type contested struct{ error }

// claimBucket needs no lock or conditional write. It stores its claim and then looks for others, so of two backups that
// begin at once, at least one finds the other.
func (m *Manifest) claimBucket(ctx context.Context) (release func() error, err error) {
	if _, err := m.checkAlone(ctx); err != nil {
		return nil, err
	}
	name := m.Prefix + m.claimStem() + newSuffix()
	release = func() error { return deleteAll(ctx, m.store, []string{name}) }
	var own []string
	if err = objects.Write(ctx, m.store, name, nil); err == nil {
		own, err = m.checkAlone(ctx)
	}
	if err == nil && !slices.Contains(own, name) {
		err = fmt.Errorf("%s was stored, and the store does not list it", m.store.Path(name))
	}
	if err != nil {
		return nil, errors.Join(err, release())
	}
	return release, nil
}

// claimStem is listed before the backup's files, and is the same for all that bring one backup forward to one moment.
func (m *Manifest) claimStem() string {
	return fmt.Sprintf("0-%s-%s-%s-%d%s", claimName, m.Cluster, cmp.Or(m.Source, m.ID), m.AtMs, m.Occurrence)
}

// checkAlone fails if a bucket's path has another's objects, and returns the backup's own. It passes over those of an
// unfinished run of the same Forward. They stay, since that may be running still, and either manifest will then do.
func (m *Manifest) checkAlone(ctx context.Context) (own []string, _ error) {
	notEmpty := fmt.Errorf("%s is not empty: a backup needs a place of its own", m.store.Path(""))
	twins := map[string]bool{}
	for name, err := range m.store.List(ctx, "", "") {
		switch prefix, file := path.Split(name); {
		case err != nil:
			return nil, err
		case prefix == m.Prefix:
			own = append(own, name)
		case file == "": // which only stands for a folder
		case twins[prefix], strings.HasPrefix(file, m.claimStem()+"-"):
			twins[prefix] = true
		case strings.Contains(file, claimName):
			return nil, contested{notEmpty}
		default:
			return nil, notEmpty
		}
	}
	return own, nil
}

// claimFolder takes a new or empty folder for this process alone, until release is called. With reuse, it
// also takes one that a killed process has left unfinished, and empties it.
func claimFolder(dir string, reuse bool) (release func(), err error) {
	if err := objects.MakeFolder(dir); err != nil {
		return nil, err
	}
	path, notEmpty := filepath.Join(dir, claimName), fmt.Errorf("%s is not empty: a backup needs a folder of its own", dir)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	claimed := errors.Is(err, fs.ErrExist)
	if claimed && !reuse {
		return nil, notEmpty
	} else if claimed {
		file, err = os.OpenFile(path, os.O_WRONLY, 0)
	}
	if err != nil {
		return nil, err
	}
	// Some shared disks have no locks. A file that this process made is its own all the same.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) || claimed && err != nil {
		file.Close()
		return nil, notEmpty
	}
	release = func() {
		_ = os.Remove(path)
		file.Close()
	}
	entries, err := os.ReadDir(dir)
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == claimName })
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !claimed || !isLeftover(e.Name()) }) {
		err = notEmpty
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		err = os.Remove(filepath.Join(dir, entries[i].Name()))
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func isLeftover(name string) bool {
	return strings.HasPrefix(name, filePrefix) || strings.HasPrefix(name, manifestName+".")
}
