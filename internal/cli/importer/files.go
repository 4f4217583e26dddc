package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
)

// loadFiles reads every file twice, so that a damaged one is refused before the cluster is changed.
func (j *job) loadFiles(ctx context.Context) error {
	files, err := openFiles(j.Files)
	if err != nil {
		return fmt.Errorf("%w; nothing was loaded", err)
	}
	defer files.close()
	var keys atomic.Int64
	if err := files.each(ctx, runtime.GOMAXPROCS(0), func(_ context.Context, _ int, f *rdb.File) error {
		n, err := checkSnapshot(f)
		keys.Add(n)
		return err
	}); err != nil {
		return fmt.Errorf("%w; nothing was loaded", err)
	}
	if err := j.requireEmpty(ctx); err != nil {
		return err
	}
	defer every(reportEvery, func() { j.Log.Info("loading", "keys", j.loaded.Load(), "of", keys.Load()) })()
	// One at a time, since a key that is in two files must come whole from one of them.
	err = files.each(ctx, 1, func(ctx context.Context, place int, f *rdb.File) error {
		return j.load(ctx, f, place > 0, func(k *rdb.Key) (redisio.Value, error) { return k.Value, nil }, j.leaveOut)
	})
	if err != nil && ctx.Err() != nil {
		return errStopped
	}
	return err
}

// checkSnapshot reads one to its end. It counts the keys that an import loads.
func checkSnapshot(f *rdb.File) (keys int64, _ error) {
	for f.Next() {
		if !bytes.HasPrefix(f.Key.Name, []byte(redisio.OwnPrefix)) {
			keys++
		}
		_ = f.Key.Each(func(rdb.Item) bool { return true }) // damage sticks
	}
	return keys, f.Err()
}

// every calls f regularly, until the function that it returns is called.
func every(d time.Duration, f func()) (stop func()) {
	done := make(chan struct{})
	go func() {
		for ticks := time.Tick(d); ; {
			select {
			case <-ticks:
				f()
			case <-done:
				return
			}
		}
	}()
	return func() { done <- struct{}{} }
}

// A file stays open, since a server that saves gives its name to another.
type file struct {
	*os.File
	opened os.FileInfo
}

type files []file

func openFiles(paths []string) (all files, _ error) {
	for _, path := range paths {
		f, err := openFile(path)
		if err != nil {
			all.close()
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, f)
	}
	return all, nil
}

func openFile(path string) (file, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // or a pipe would wait for its writer
	if err != nil {
		return file{}, errors.Unwrap(err) // without the path
	}
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() {
		f.Close()
		return file{}, cmp.Or(err, errors.New("not a plain file"))
	}
	return file{f, info}, nil
}

func (all files) close() {
	for _, f := range all {
		f.Close()
	}
}

func (all files) each(ctx context.Context, atOnce int, read func(ctx context.Context, place int, f *rdb.File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for place, file := range all {
		group.Go(func() error {
			if err := readFile(ctx, file, func(f *rdb.File) error { return read(ctx, place, f) }); err != nil {
				return fmt.Errorf("%s: %w", file.Name(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (f file) changed() bool {
	now, err := f.Stat()
	return err == nil && (now.Size() != f.opened.Size() || !now.ModTime().Equal(f.opened.ModTime()))
}

func readFile(ctx context.Context, file file, read func(*rdb.File) error) error {
	defer context.AfterFunc(ctx, func() { file.Close() })()
	f := rdb.NewFile(io.NewSectionReader(file, 0, file.opened.Size()))
	switch err := read(f); {
	case ctx.Err() != nil:
		return ctx.Err()
	case file.changed():
		return errors.New("something has written to it during the import")
	case errors.Is(err, rdb.ErrNotRDB):
		return fmt.Errorf("%w: it must start with REDIS or VALKEY, so unpack it first if it is compressed", err)
	case err != nil:
		return err
	case f.BaseOfLog, strings.HasSuffix(file.Name(), ".base.rdb"): // a replica of Valkey keeps the snapshot that it was sent, unmarked
		return errors.New("it is only the start of an append-only file, and lacks the writes since: have the server SAVE, and import that")
	case f.Offset() != file.opened.Size():
		return fmt.Errorf("more follows the snapshot's end at byte %d, as in an append-only file: have the server SAVE, and import that", f.Offset())
	}
	return nil
}
