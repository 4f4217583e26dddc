package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
)

// loadFiles reads every file twice, so that a damaged one is refused before the cluster is changed.
func (j *job) loadFiles(ctx context.Context) error {
	var keys atomic.Int64
	if err := j.eachFile(ctx, runtime.GOMAXPROCS(0), func(_ context.Context, _ int, f *rdb.File) error {
		n, err := checkSnapshot(f)
		keys.Add(n)
		return err
	}); err != nil {
		return fmt.Errorf("%w; nothing was loaded", err)
	}
	old, err := j.hasOldKeys(ctx)
	if err == nil && old {
		err = j.deleteOldKeys(ctx)
	}
	if err != nil {
		return err
	}
	defer every(reportEvery, func() { j.Log.Info("loading", "keys", j.loaded.Load(), "of", keys.Load()) })()
	// One at a time, since a key that is in two files must come whole from one of them.
	err = j.eachFile(ctx, 1, func(ctx context.Context, place int, f *rdb.File) error {
		return j.load(ctx, f, place > 0, func(k *rdb.Key) (redisio.Value, error) { return k.Value, nil }, j.leaveOut)
	})
	if err != nil && ctx.Err() != nil {
		return errStopped
	}
	return err
}

// checkSnapshot reads one to its end.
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

func (j *job) eachFile(ctx context.Context, atOnce int, read func(ctx context.Context, place int, f *rdb.File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for place, path := range j.Files {
		group.Go(func() error {
			if err := readFile(ctx, path, func(f *rdb.File) error { return read(ctx, place, f) }); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func readFile(ctx context.Context, path string, read func(*rdb.File) error) error {
	switch info, err := os.Stat(path); {
	case err != nil:
		return errors.Unwrap(err) // without the path
	case !info.Mode().IsRegular():
		return errors.New("not a plain file")
	}
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	f := rdb.NewFile(file)
	switch err := read(f); {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, rdb.ErrNotRDB):
		return fmt.Errorf("%w: it must start with REDIS or VALKEY, so unpack it first if it is compressed", err)
	case err != nil:
		return err
	case f.BaseOfLog, strings.HasSuffix(path, ".base.rdb"): // a replica of Valkey keeps the snapshot that it was sent, unmarked
		return errors.New("it is only the start of an append-only file, and lacks the writes since: have the server SAVE, and import that")
	}
	if size, err := file.Seek(0, io.SeekEnd); err != nil || size == f.Offset() {
		return err
	}
	return fmt.Errorf("more follows the snapshot's end at byte %d, as in an append-only file: have the server SAVE, and import that", f.Offset())
}
