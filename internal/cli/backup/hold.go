package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
)

// The cluster keeps history for an archive under a name, which is random, and which the archive keeps as an empty object.
// Processes that start together may each add one. They come to agree on the first that is listed, and release the others.
// A name is stored before it is used, so none is left behind.

// holdEvery is how often every partition is told what is archived. That is a record in each log.
const holdEvery = 10 * time.Second

// holding is what the cluster has been told.
type holding struct {
	names  []string // the first is in use
	held   places
	heldAt time.Time
	toldMs int64 // the last mark that this process is sure to have reported, or 0
}

// takeName finds the archive's name, and has the cluster give it to every database that comes into use.
func (a *archiver) takeName(ctx context.Context) (err error) {
	if a.names, err = listNames(ctx, a.store); err != nil {
		return err
	}
	if len(a.names) > 0 {
		if err := a.dropIfShared(ctx); err != nil {
			return err
		}
	}
	if len(a.names) == 0 {
		place := strings.Map(plainRune, filepath.Base(a.store.Path("")))
		name := fmt.Sprintf("%.24s-%.10s", place, strings.ToLower(rand.Text()))
		if err := objects.Write(ctx, a.store, namesFolder+name, nil); err != nil {
			return err
		}
		a.names = []string{history.ArchivePrefix + name}
	}
	return a.client.Widened(a.latest).Do(ctx, admin.Request{Op: admin.OpArchive, Archive: a.names[0]}, nil)
}

func plainRune(r rune) rune {
	if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' {
		return r
	}
	return '-'
}

func listNames(ctx context.Context, store objects.Store) (names []string, _ error) {
	for object, err := range store.List(ctx, namesFolder, "") {
		if err != nil {
			return nil, err
		}
		if object != namesFolder && !strings.HasSuffix(object, objects.Unfinished) {
			names = append(names, history.ArchivePrefix+strings.TrimPrefix(object, namesFolder))
		}
	}
	return names, nil
}

// shared reports whether the cluster has heard under the name of a mark that this store never had. The
// store is then a copy of another archive, or has been put back to an earlier state.
//
// Of two copies that run, only one finds that: it reports no more under the name, so the other reads only its own marks.
func (a *archiver) shared(ctx context.Context) (bool, error) {
	told, _ := a.asInStatus(a.names[0])
	if told.MarkMs == 0 || told.MarkMs == a.toldMs || told.MarkMs == a.head.WholeMs || a.toldMs == 0 && told.MarkMs < a.head.WholeMs {
		return false, nil
	}
	outlived := true // by all the marks, so it may have been pruned
	for n, err := range listMarks(ctx, a.store) {
		if err != nil || n.SteadyMs == told.MarkMs {
			return false, err
		}
		outlived = outlived && n.SteadyMs > told.MarkMs
	}
	return !outlived || told.MarkMs > a.head.WholeMs, nil
}

func (a *archiver) dropIfShared(ctx context.Context) error {
	if shared, err := a.shared(ctx); !shared {
		return err
	}
	a.Log.Error("the cluster knows of marks that this place lacks, so this archive takes a new name: "+
		"unless a copy of it is kept elsewhere, run baton forget with the old one", "name", a.names[0])
	for _, name := range a.names {
		if err := a.store.Delete(ctx, namesFolder+strings.TrimPrefix(name, history.ArchivePrefix)); err != nil {
			return err
		}
	}
	a.names = nil
	return nil
}

func (a *archiver) asInStatus(name string) (_ admin.Archive, found bool) {
	if i := slices.IndexFunc(a.latest.Archives, func(is admin.Archive) bool { return is.Name == name }); i >= 0 {
		return a.latest.Archives[i], true
	}
	return admin.Archive{}, false
}

// hold lets the cluster trim its history up to the head. Partition 0 hears of every mark, for the sake of status.
func (a *archiver) hold(ctx context.Context) error {
	shared, err := a.shared(ctx)
	if err != nil {
		return err
	}
	whole := shared || a.held == nil || time.Since(a.heldAt) >= holdEvery
	var unlisted error // as when there is no controller, which holds do not need
	if whole {
		if unlisted = a.takeName(ctx); len(a.names) == 0 {
			return unlisted
		}
		a.held, a.heldAt = nil, time.Now()
	}
	at := a.head.Stretch.To
	var due []int
	for p := range at {
		if _, told := a.held[p]; p == 0 || !told {
			due = append(due, p)
		}
	}
	err = a.tell(ctx, a.latest, due, func(p int) []any {
		return []any{"BATON", "BACKUP", p, "HOLD", a.names[0], at[p].Branch, at[p].Seq, a.head.WholeMs}
	})
	if err != nil {
		return err
	}
	if a.held, a.toldMs = at, a.head.WholeMs; whole && unlisted == nil {
		return a.releaseOtherNames(ctx)
	}
	return unlisted
}

func (a *archiver) releaseOtherNames(ctx context.Context) error {
	for _, name := range a.names[1:] {
		if err := a.client.Widened(a.latest).Do(ctx, admin.Request{Op: admin.OpForgetArchive, Archive: name}, nil); err != nil {
			return err
		}
		if !slices.ContainsFunc(a.latest.Consumers, func(c admin.Consumer) bool { return c.Name == name }) {
			continue
		}
		if err := a.tell(ctx, a.latest, partitionsOf(a.latest), func(p int) []any { return []any{"BATON", "BACKUP", p, "RELEASE", name} }); err != nil {
			return err
		}
	}
	return nil
}
