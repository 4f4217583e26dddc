package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cli/objects"
)

// drafts is a Store that remembers what it was asked to put, since even a Put that fails may have left an object.
type drafts struct {
	objects.Store
	mu    sync.Mutex
	names []string
}

func (d *drafts) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	d.mu.Lock()
	d.names = append(d.names, name)
	d.mu.Unlock()
	return d.Store.Put(ctx, name, write)
}

// discard deletes all but some, once every Put has returned.
func (d *drafts) discard(ctx context.Context, kept ...string) error {
	return deleteAll(ctx, d.Store, without(d.names, kept))
}

func without[T cmp.Ordered](names, others []T) []T {
	others = slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(slices.Clone(names), func(name T) bool {
		_, found := slices.BinarySearch(others, name)
		return found
	})
}

// A LeftoverError says that a step has failed, and has not removed all that it stored.
type LeftoverError struct{ error }

// deleteAll goes on for as long as it makes progress, even if ctx has ended.
func deleteAll(ctx context.Context, store objects.Store, names []string) error {
	const parallel, patience = 32, 5 * time.Second
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	stalled := time.AfterFunc(patience, func() { cancel(fmt.Errorf("the store has deleted none for %s", patience)) })
	defer stalled.Stop()
	var deleted atomic.Int64
	err := inParallel(ctx, parallel, names, func(ctx context.Context, _ int, name string) error {
		err := store.Delete(ctx, name)
		if err == nil {
			deleted.Add(1)
			stalled.Reset(patience)
		}
		return err
	})
	if err != nil {
		cancel(err)
		return LeftoverError{fmt.Errorf("up to %d unfinished files are left in %s: %w", int64(len(names))-deleted.Load(), store.Path(""), context.Cause(ctx))}
	}
	return nil
}
