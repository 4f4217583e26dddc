package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/blockfile"
)

// A renewal is a new set of snapshots. It is made beside the marks, which go on with the old set until it is whole.
//
// Its plan and its progress are in the store. So every process of the archive takes part, and a crash loses little. Each
// takes a share at random of those that are not done. Two may take the same, which costs less than claims that must expire.
type renewal struct {
	plan
	writer string // ends the names of this process's objects
	cancel context.CancelCauseFunc
	done   chan struct{}
	listed atomic.Bool // a mark may list its manifest
}

type plan struct {
	Set       Manifest
	From      int64 // the first mark after it began
	Lineage   client.Lineage
	ShareSize int // in partitions
}

// A share is some of a set's snapshots.
type share struct {
	Number int
	Files  map[int]File
}

const planFormat, shareFormat blockfile.Format = "batonpln", "batonshr"

// renew takes part in the renewal that is under way, or else begins one.
func (a *archiver) renew(ctx context.Context) error {
	name, err := a.openPlan(ctx)
	if err != nil || a.renewal != nil && a.renewal.name() == name {
		return err
	}
	a.dropRenewal()
	if err := a.refresh(ctx); err != nil {
		return err
	}
	r := &renewal{writer: newSuffix(), done: make(chan struct{})}
	if name == "" {
		r.plan, err = a.newPlan(ctx)
	} else {
		r.plan, err = a.readPlan(ctx, name)
	}
	if err != nil {
		return err
	}
	a.Log.Info("taking snapshots", "set", r.Set.ID)
	ctx, r.cancel = context.WithCancelCause(ctx)
	a.renewal = r
	go r.run(ctx, newActives(a.client, a.Parallel, new(Progress)), a.latest, a.ArchiveOptions)
	return nil
}

// openPlan returns the name of the first plan whose snapshots the next marks could use, if there is one.
func (a *archiver) openPlan(ctx context.Context) (string, error) {
	next := a.head.Name.Number + 1
	for name, err := range a.store.List(ctx, plansFolder, "") {
		switch from := numberOf(plansFolder, name); {
		case err != nil:
			return "", err
		case from == 0, from > next, a.spent[name], strings.HasSuffix(name, objects.Unfinished):
		case from <= a.head.From:
			return "", nil
		default:
			if current, err := a.sinceRenewal(ctx, from-1); current || err != nil {
				return name, err
			}
		}
	}
	return "", nil
}

// sinceRenewal reports whether there is a mark of some number that is no older than the head's set. A plan that follows
// no such mark has lost a race to that set, and would renew nothing.
func (a *archiver) sinceRenewal(ctx context.Context, number int64) (bool, error) {
	forks, err := listPrefix(ctx, a.store, numbered(marksFolder, number))
	return slices.ContainsFunc(forks, func(name string) bool {
		n, finished := parseMarkName(marksFolder, name)
		return finished && n.SteadyMs >= a.head.RenewedMs
	}), err
}

func (p *plan) name() string { return numbered(plansFolder, p.From) + p.Set.ID.String() }

func (a *archiver) newPlan(ctx context.Context) (plan, error) {
	const turns = 4 // of each goroutine in a share, at whose end they wait for each other
	p := plan{*newManifest(a.store, a.latest, time.Now()), a.head.Name.Number + 1, client.LineageOf(a.latest), turns * a.Parallel}
	p.Set.Prefix, p.Set.Level = numbered(snapshotsFolder, p.From)+p.Set.ID.String()+"/", a.latest.Level
	return p, writeValue(ctx, a.store, p.name(), blockfile.Label{Format: planFormat}, p.Set.Level, &p)
}

func (a *archiver) readPlan(ctx context.Context, name string) (p plan, err error) {
	content, err := objects.Read(ctx, a.store, name)
	if err != nil {
		return p, err
	}
	p.Set.Level, err = decodeValue(bytes.NewReader(content), planFormat, &p)
	if err == nil {
		err = p.checkLineage(a.latest)
	}
	p.Set.store, a.spent[name] = a.store, err != nil
	return p, err
}

// checkLineage fails if a snapshot may have changes that were given up.
func (p *plan) checkLineage(status *admin.Status) error {
	return p.Lineage.Check(status, func(int) bool { return true })
}

func (r *renewal) run(ctx context.Context, nodes *actives, status *admin.Status, o ArchiveOptions) {
	defer r.withdraw(ctx)
	defer nodes.close()
	nodes.status.Store(status)
	left, known := map[int][]int{}, map[string]bool{}
	for partitions := range slices.Chunk(r.Set.partitions(), r.ShareSize) {
		left[len(left)] = partitions
	}
	for ctx.Err() == nil {
		err := r.readShares(ctx, left, known)
		switch {
		case err != nil:
		case len(left) > 0:
			number := slices.Collect(maps.Keys(left))[rand.N(len(left))]
			err = r.takeShare(ctx, nodes, number, left[number])
		default:
			if err = r.Set.write(ctx, r.manifestName()); err == nil {
				close(r.done)
				return
			}
		}
		if err != nil && ctx.Err() == nil {
			o.Log.Warn("new snapshots are held up", "cause", err)
			_ = client.Pause(ctx, o.Every)
		}
	}
}

var errDropped = errors.New("the renewal was dropped")

// withdraw deletes a manifest that no mark will list, since that would keep the pruner from its set. No other process uses it.
func (r *renewal) withdraw(ctx context.Context) {
	if <-ctx.Done(); errors.Is(context.Cause(ctx), errDropped) && !r.listed.Load() {
		_ = deleteAll(ctx, r.Set.store, []string{r.manifestName()}) // or else it goes with the moments before it
	}
}

func (r *renewal) manifestName() string { return r.Set.Prefix + manifestName + r.writer }

// readShares adds to the set the shares that any process has finished.
func (r *renewal) readShares(ctx context.Context, left map[int][]int, known map[string]bool) error {
	for name, err := range r.Set.store.List(ctx, r.Set.Prefix+sharesFolder, "") {
		if err != nil {
			return err
		}
		if known[name] || strings.HasSuffix(name, objects.Unfinished) {
			continue
		}
		content, err := objects.Read(ctx, r.Set.store, name)
		if err != nil {
			return err
		}
		known[name] = true
		var s share
		if _, err := decodeValue(bytes.NewReader(content), shareFormat, &s); err != nil {
			continue // so it is taken again
		}
		for _, p := range left[s.Number] {
			*r.Set.file(p) = s.Files[p]
		}
		delete(left, s.Number)
	}
	return nil
}

func (r *renewal) takeShare(ctx context.Context, nodes *actives, number int, partitions []int) error {
	set, s := r.Set.clone(), share{number, map[int]File{}}
	files := &drafts{Store: set.store}
	set.store = files
	if err := nodes.snapshots(ctx, nodes.status.Load(), set, partitions, false); err != nil {
		return errors.Join(err, files.discard(ctx))
	}
	for _, p := range partitions {
		s.Files[p] = *set.file(p)
	}
	return writeValue(ctx, set.store, fmt.Sprint(set.Prefix, sharesFolder, number, r.writer, newSuffix()), blockfile.Label{Format: shareFormat}, set.Level, s)
}

// checkRenewal makes sure that its snapshots are there, and that the marks since it began lead on from them.
func (a *archiver) checkRenewal(ctx context.Context) error {
	r := a.renewal
	forks, err := readForks(ctx, a.store, r.From-1)
	if err == nil {
		err = checkSet(ctx, a.store, r.manifestName())
	}
	if err != nil && !isLost(err) {
		return err
	}
	unfit := cmp.Or(r.checkLineage(a.latest), err, r.follows(forks))
	if unfit != nil {
		a.spendRenewal()
	}
	return unfit
}

func (r *renewal) follows(marks []*link) error {
	if len(marks) == 0 {
		return fmt.Errorf("mark %d, after which the new snapshots began, is missing", r.From-1)
	}
	snapshots := r.Set.places()
	for _, l := range marks {
		for p, start := range l.Stretch.To {
			if snapshots[p].Index < start.Index {
				return fmt.Errorf("the new snapshot of partition %d is older than mark %d", p, l.Name.Number)
			}
		}
	}
	return nil
}

// dropRenewal ends this process's part in it. Any objects that no mark lists are left to be pruned.
func (a *archiver) dropRenewal() {
	if a.renewal != nil {
		a.renewal.cancel(errDropped)
		a.renewal = nil
	}
}

// spendRenewal also keeps it from joining that one again.
func (a *archiver) spendRenewal() {
	if a.renewal != nil {
		a.spent[a.renewal.name()] = true
	}
	a.dropRenewal()
}

func (r *renewal) finished() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}
