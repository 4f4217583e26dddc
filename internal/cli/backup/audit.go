package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/storage/blockfile"
)

// An audit looks now and then for all that the newest mark needs. A bucket's rule on age, say, may have deleted an older
// object or made it cold, or a disk may have damaged it, and no later mark of that set could then be restored.
type audit struct {
	store  objects.Store
	known  map[markName]needs // so that a round need not read every mark
	loss   atomic.Pointer[lostSet]
	round  int64
	next   int   // the object whose bytes are read next
	weight int64 // of all objects, in the last round
	// onlyLists says that this round reads nothing that an earlier one has, and so finds only what is missing.
	onlyLists bool
}

// needs is what a mark adds to those of the one before.
type needs struct {
	previous markName
	bundles  []bundle
}

type lostSet struct {
	snapshots string
	cause     error
}

// keepOn reads objects only now and then, since a bucket charges for that. In between it lists them, for a twentieth of the time at most.
func (u *audit) keepOn(ctx context.Context, o ArchiveOptions) {
	const idleShare = 20
	for readAt := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		if u.onlyLists = began.Before(readAt); !u.onlyLists {
			readAt = began.Add(min(o.Keep/4, 10*time.Minute))
		}
		if err := u.checkNewest(ctx); err != nil && ctx.Err() == nil && !u.onlyLists {
			o.Log.Warn("the archive's older objects cannot be checked", "cause", err)
		}
		_ = client.Pause(ctx, max(min(idleMarks*o.Every, time.Until(readAt)), min(idleShare*time.Since(began), 10*time.Minute, o.Keep/4)))
	}
}

func (u *audit) checkNewest(ctx context.Context) error {
	name, err := witnessed(ctx, u.store)
	if err != nil || name.Number == 0 {
		return err
	}
	// Stores refuse an object in many ways: it is in cold storage, its key is disabled, its sectors are bad. Whatever the
	// error, the object is as good as lost if it fails twice while the newest mark can be read before, between and after.
	var cause error
	for failures := 0; ; failures++ {
		l, err := readLink(ctx, u.store, name)
		if err != nil {
			return err
		}
		if failures == 2 || isLost(cause) {
			u.loss.Store(&lostSet{l.Snapshots, cause})
			return nil
		}
		if cause = u.check(ctx, l); cause == nil || u.onlyLists && !isLost(cause) {
			return cause
		}
	}
}

func (u *audit) check(ctx context.Context, last *link) error {
	set, err := readManifest(ctx, u.store, last.Snapshots)
	if err == nil {
		err = checkListed(ctx, u.store, set.Prefix, set.objects())
	}
	if err != nil {
		return err
	}
	marks, bundles, err := u.walk(ctx, last)
	if err != nil {
		return err
	}
	if err := u.checkFrom(ctx, marksFolder, last.From, marks); err != nil {
		return err
	}
	if err := u.checkFrom(ctx, recordsFolder, last.From, namesOf(bundles)); err != nil || u.onlyLists {
		return err
	}
	for _, p := range set.partitions() {
		if f := set.file(p); set.has(p) {
			bundles = append(bundles, bundle{set.fileName(p), f.Bytes, f.SHA256})
		}
	}
	slices.Reverse(bundles) // so that new ones come last
	return u.checkSomeDigests(ctx, bundles)
}

// auditMarks is about how many marks are read again in each round.
const auditMarks = 1024

// walk lists the marks and bundles that a mark needs.
func (u *audit) walk(ctx context.Context, last *link) (marks []string, bundles []bundle, _ error) {
	for n := range u.known {
		if n.Number < last.From {
			delete(u.known, n)
		}
	}
	if !u.onlyLists {
		u.round++
	}
	rounds := (last.Name.Number-last.From)/auditMarks + 1
	for n := last.Name; n.Number >= last.From; n = u.known[n].previous {
		if _, read := u.known[n]; !read || !u.onlyLists && n.Number%rounds == u.round%rounds {
			l, err := readLink(ctx, u.store, n)
			if err != nil {
				return nil, nil, err
			}
			u.known[n] = needs{l.Previous, l.Stretch.Bundles}
		}
		marks, bundles = append(marks, n.String()), append(bundles, u.known[n].bundles...)
	}
	return marks, bundles, nil
}

// auditBytes is about how much more is read in each round than has been added, since a bucket charges for that.
const auditBytes = 64 << 20

// checkSomeDigests goes on where the last round stopped. It must gain on the new bundles, or it would never begin again.
func (u *audit) checkSomeDigests(ctx context.Context, all []bundle) error {
	var weight int64
	for _, b := range all {
		weight += b.auditWeight()
	}
	share := auditBytes + max(0, weight-cmp.Or(u.weight, weight))
	u.weight = weight
	for left, bytes := len(all), int64(0); left > 0 && bytes < share; left-- {
		u.next %= len(all)
		b := all[u.next]
		if err := b.checkDigest(ctx, u.store); err != nil {
			return err // and the next round begins with this one
		}
		u.next, bytes = u.next+1, bytes+b.auditWeight()
	}
	return nil
}

func (b bundle) auditWeight() int64 { return max(b.Bytes, markWeight/16) }

func (b bundle) checkDigest(ctx context.Context, store objects.Store) error {
	object, err := store.Get(ctx, b.Name)
	if err != nil {
		return err
	}
	defer object.Close()
	digest := sha256.New()
	if _, err = io.Copy(digest, object); err == nil && [sha256.Size]byte(digest.Sum(nil)) != b.SHA256 {
		err = fmt.Errorf("%s: %w", store.Path(b.Name), blockfile.ErrCorrupt)
	}
	return err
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
