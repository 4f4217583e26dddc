package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/storage/blockfile"
)

// An archive is a chain of numbered marks. Each names the one before it, the bundles since that, and a set of snapshots.
//
//	marks/N-TIME-STEADY-ID      a link of the chain, which is written last. Only what it lists counts.
//	marks/N-TIME-STEADY-ID-early   one from while the first snapshots were taken, which cannot be restored by itself
//	newest/N-TIME-STEADY-ID     the witness of the newest whole mark (witness.go)
//	names/NAME                  that under which the cluster keeps history for it (hold.go)
//	records/N-RANDOM            a bundle of mark N
//	plans/N-ID                  a set of snapshots that was begun, which needs the bundles from mark N on
//	snapshots/N-ID/partition-P-RANDOM
//	snapshots/N-ID/shares/…     those that are done
//	snapshots/N-ID/manifest-…   all of them
//	snapshots/pin-N-TIME-OWNER-RANDOM   a restore that needs the objects from N on (pin.go)
//
// No object is ever replaced, so the store needs no locks or conditional writes. Two writers can at worst fork the
// chain, and each fork is then whole by itself. N counts down, so that the newest mark is listed first.
const (
	marksFolder, recordsFolder, snapshotsFolder = "marks/", "records/", "snapshots/"
	plansFolder, sharesFolder                   = "plans/", "shares/"
	newestFolder, namesFolder                   = "newest/", "names/"
	earlySuffix                                 = "-early"

	linkFormat blockfile.Format = "batonmrk"
	lastNumber int64            = 999_999_999_999
)

// numbered starts the names of one number. The slashes keep any folder to a thousand numbers.
func numbered(folder string, number int64) string {
	n := lastNumber - number
	return fmt.Sprintf("%s%06d/%03d/%03d-", folder, n/1e6, n/1e3%1e3, n%1e3)
}

// numberOf returns 0 for a name that no archive wrote.
func numberOf(folder, name string) int64 {
	var millions, thousands, ones int64
	_, err := fmt.Sscanf(name, folder+"%6d/%3d/%3d-", &millions, &thousands, &ones)
	number := lastNumber - millions*1e6 - thousands*1e3 - ones
	if err != nil || !strings.HasPrefix(name, numbered(folder, number)) {
		return 0
	}
	return number
}

// A markName is what a listing tells of a mark.
type markName struct {
	Number          int64
	DayMs, SteadyMs int64 // its time of day, and its time on the steady clock
	ID              uint64
	Early           bool `cbor:",omitempty"` // it has no snapshots yet, and so is not whole
}

func (n markName) String() string { return n.in(marksFolder) }

func (n markName) in(folder string) string {
	name := fmt.Sprintf("%s%d-%d-%016x", numbered(folder, n.Number), n.DayMs, n.SteadyMs, n.ID)
	if n.Early {
		name += earlySuffix
	}
	return name
}

func parseMarkName(folder, name string) (n markName, ok bool) {
	n = markName{Number: numberOf(folder, name), Early: strings.HasSuffix(name, earlySuffix)}
	_, _ = fmt.Sscanf(name, numbered(folder, n.Number)+"%d-%d-%x", &n.DayMs, &n.SteadyMs, &n.ID)
	return n, n.in(folder) == name
}

// A link is a mark as it is stored.
type link struct {
	Name, Previous markName
	Stretch        stretch
	// Cluster describes the cluster at the mark. It lists no files.
	Cluster Manifest
	// Snapshots names the manifest of its set. From is the first mark whose bundles that needs, and never falls along a chain.
	// An early mark has no set, and its From is the mark that began the wait for one.
	Snapshots string
	From      int64
	// Allowance is how many more bytes of records may follow before the snapshots are renewed. They were made at RenewedMs.
	Allowance, RenewedMs int64
	// WholeMs is the steady time of the newest whole mark so far, or 0. In a whole mark, WholeBeforeMs is that of the one before.
	WholeMs, WholeBeforeMs int64
}

// listMarks yields an archive's marks, newest first.
func listMarks(ctx context.Context, store objects.Store) iter.Seq2[markName, error] {
	return listMarksIn(ctx, store, marksFolder, "")
}

func listMarksIn(ctx context.Context, store objects.Store, folder, after string) iter.Seq2[markName, error] {
	return func(yield func(markName, error) bool) {
		for name, err := range store.List(ctx, folder, after) {
			if n, ok := parseMarkName(folder, name); (err != nil || ok) && !yield(n, err) {
				return
			}
		}
	}
}

// newestMarks returns those of the highest number.
func newestMarks(ctx context.Context, store objects.Store) (forks []markName, _ error) {
	for n, err := range listMarks(ctx, store) {
		if err != nil || len(forks) > 0 && n.Number != forks[0].Number {
			return forks, err
		}
		forks = append(forks, n)
	}
	return forks, nil
}

func (l *link) write(ctx context.Context, store objects.Store) error {
	return writeValue(ctx, store, l.Name.String(), blockfile.Label{Format: linkFormat}, l.Cluster.Level, l)
}

func readLink(ctx context.Context, store objects.Store, name markName) (*link, error) {
	content, err := objects.Read(ctx, store, name.String())
	if err != nil {
		return nil, err
	}
	l := new(link)
	l.Cluster.Level, err = decodeValue(bytes.NewReader(content), linkFormat, l)
	if err == nil && l.Name != name {
		err = fmt.Errorf("%w: it is another mark's", blockfile.ErrCorrupt)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", store.Path(name.String()), err)
	}
	return l, nil
}

// readForks returns the marks of one number, any of which may be the one that later marks follow.
func readForks(ctx context.Context, store objects.Store, number int64) (forks []*link, _ error) {
	for n, err := range listMarksIn(ctx, store, marksFolder, numbered(marksFolder, number)) {
		if err != nil || n.Number != number {
			return forks, err
		}
		l, err := readLink(ctx, store, n)
		if err != nil {
			return nil, err
		}
		forks = append(forks, l)
	}
	return forks, nil
}

// A chain is an archive's marks, newest first, as they were listed once.
type chain struct {
	store     objects.Store
	names     []markName
	witnessed markName
}

func listChain(ctx context.Context, store objects.Store) (*chain, error) {
	witnessed, err := witnessed(ctx, store) // first, since the archive may be growing
	if err != nil {
		return nil, err
	}
	c := &chain{store: store, witnessed: witnessed}
	for n, err := range listMarks(ctx, store) {
		if err != nil {
			return nil, err
		}
		c.names = append(c.names, n)
	}
	// The store lists the forks of one number oldest first.
	slices.SortFunc(c.names, newerFirst)
	return c, nil
}

func newerFirst(a, b markName) int { return cmp.Or(cmp.Compare(b.Number, a.Number), laterFirst(a, b)) }

func laterFirst(a, b markName) int {
	return cmp.Or(cmp.Compare(b.SteadyMs, a.SteadyMs), cmp.Compare(b.Number, a.Number), cmp.Compare(a.ID, b.ID))
}

// kept returns the marks that can be restored. Older and early ones are there only for their bundles.
func (c *chain) kept(ctx context.Context) []markName {
	whole := slices.DeleteFunc(slices.Clone(c.names), func(n markName) bool { return n.Early })
	if len(whole) == 0 {
		return nil
	}
	oldest := c.names[len(c.names)-1].Number
	return whole[:max(1, sort.Search(len(whole), func(i int) bool {
		l, err := readLink(ctx, c.store, whole[i])
		return err == nil && l.From < oldest // a damaged one is named if it is needed
	}))]
}

// checkNewest fails unless a mark is known to be no older than any that has been reported.
func (c *chain) checkNewest(newest markName) error {
	var missing string
	switch w := c.witnessed; {
	case w.Number == 0:
		missing = c.store.Path(newestFolder) + " is empty, so later marks may be missing"
	case w.Number > newest.Number, w.Number == newest.Number && w.SteadyMs > newest.SteadyMs:
		missing = fmt.Sprintf("%s, of %s, is missing", c.store.Path(w.String()), FormatTime(w.DayMs))
	default:
		return nil
	}
	return fmt.Errorf("%s: the newest mark that is left is that of --at %s", missing, FormatTime(newest.DayMs))
}

// choose returns the last of some marks that is no later than a moment, or without one the newest.
func (c *chain) choose(marks []markName, at *Moment) (markName, error) {
	highest := marks[0]
	marks = slices.SortedFunc(slices.Values(marks), laterFirst) // a stalled writer can give a late mark a low number
	newest := marks[0]
	if at == nil {
		return newest, c.checkNewest(highest)
	}
	var found []markName
	for i, n := range marks {
		if n.DayMs == at.Ms || i > 0 && n.DayMs < at.Ms && at.Ms < marks[i-1].DayMs {
			found = append(found, n)
		}
	}
	if len(found) == 0 {
		return newest, fmt.Errorf("the archive has the moments from %s to %s, and not %s",
			FormatTime(marks[len(marks)-1].DayMs), FormatTime(newest.DayMs), FormatTime(at.Ms))
	}
	switch first, last := found[len(found)-1], found[0]; {
	case first.SteadyMs-first.DayMs == last.SteadyMs-last.DayMs, at.Occurrence == Last: // with one skew, they are forks
		return last, nil
	case at.Occurrence == First:
		return first, nil
	}
	return newest, errComesAgain{}
}

// checkFollowed fails if a mark was chosen for a moment only because later ones have been deleted. The next that is
// left then follows another.
func (c *chain) checkFollowed(ctx context.Context, marks []markName, chosen markName, at *Moment) error {
	later := slices.DeleteFunc(slices.Clone(marks), func(n markName) bool { return n.SteadyMs <= chosen.SteadyMs })
	if at == nil || at.Ms == chosen.DayMs || len(later) == 0 {
		return nil
	}
	next, err := readLink(ctx, c.store, slices.MaxFunc(later, laterFirst))
	if err != nil || next.WholeBeforeMs <= chosen.SteadyMs {
		return err
	}
	return fmt.Errorf("the whole mark before %s is missing: the last that is left before that moment is that of --at %s",
		c.store.Path(next.Name.String()), FormatTime(chosen.DayMs))
}

// bundles returns, in order, all that lie between a mark's snapshots and itself.
func (c *chain) bundles(ctx context.Context, last *link, parallel int) ([]bundle, error) {
	type step struct {
		previous markName
		bundles  []bundle
		err      error // which matters only if the mark is on this fork
	}
	steps := map[markName]*step{}
	var group errgroup.Group
	group.SetLimit(parallel)
	for _, n := range c.names {
		if last.From <= n.Number && n.Number <= last.Name.Number {
			s := new(step)
			steps[n] = s
			group.Go(func() error {
				l, err := readLink(ctx, c.store, n)
				if s.err = err; err == nil {
					s.previous, s.bundles = l.Previous, l.Stretch.Bundles
				}
				return nil
			})
		}
	}
	_ = group.Wait()
	var all [][]bundle
	for n := last.Name; n.Number >= last.From; n = steps[n].previous {
		if steps[n] == nil {
			return nil, errors.New(c.store.Path(n.String()) + " is missing")
		}
		if steps[n].err != nil {
			return nil, steps[n].err
		}
		all = append(all, steps[n].bundles)
	}
	slices.Reverse(all)
	return slices.Concat(all...), nil
}
