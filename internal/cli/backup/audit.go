package backup

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/objects"
)

// An audit looks now and then for all that the newest mark needs. A bucket's rule on age, say, may have deleted an older
// object, and no later mark of that set could then be restored.
type audit struct {
	store objects.Store
	known map[markName]needs // so that each mark is read once
	loss  atomic.Pointer[lostSet]
}

// needs is what a mark adds to those of the one before.
type needs struct {
	previous markName
	bundles  []string
}

type lostSet struct {
	snapshots string
	cause     error
}

func (u *audit) keepOn(ctx context.Context, o ArchiveOptions) {
	for ctx.Err() == nil {
		if err := u.checkNewest(ctx); err != nil && ctx.Err() == nil {
			o.Log.Warn("the archive's older objects cannot be checked", "cause", err)
		}
		_ = client.Pause(ctx, min(o.Keep/4, 10*time.Minute))
	}
}

func (u *audit) checkNewest(ctx context.Context) error {
	name, err := witnessed(ctx, u.store)
	if err != nil || name.Number == 0 {
		return err
	}
	l, err := readLink(ctx, u.store, name)
	if err != nil {
		return err
	}
	if err = u.check(ctx, l); !isLost(err) {
		return err
	}
	u.loss.Store(&lostSet{l.Snapshots, err})
	return nil
}

func (u *audit) check(ctx context.Context, last *link) error {
	if err := checkSet(ctx, u.store, last.Snapshots); err != nil {
		return err
	}
	for n := range u.known {
		if n.Number < last.From {
			delete(u.known, n)
		}
	}
	var marks, bundles []string
	for n := last.Name; n.Number >= last.From; n = u.known[n].previous {
		if _, read := u.known[n]; !read {
			l, err := readLink(ctx, u.store, n)
			if err != nil {
				return err
			}
			u.known[n] = needs{l.Previous, namesOf(l.Stretch.Bundles)}
		}
		marks, bundles = append(marks, n.String()), append(bundles, u.known[n].bundles...)
	}
	if err := u.checkFrom(ctx, marksFolder, last.From, marks); err != nil {
		return err
	}
	return u.checkFrom(ctx, recordsFolder, last.From, bundles)
}

// checkFrom asks for each name that a folder does not list from some number on.
func (u *audit) checkFrom(ctx context.Context, folder string, first int64, names []string) error {
	var listed []string
	for name, err := range u.store.List(ctx, folder, "") {
		if err != nil {
			return err
		}
		if n := numberOf(folder, name); n != 0 && n < first {
			break
		}
		listed = append(listed, name)
	}
	for _, name := range without(names, listed) {
		if _, err := objects.Read(ctx, u.store, name); err != nil {
			return err
		}
	}
	return nil
}
