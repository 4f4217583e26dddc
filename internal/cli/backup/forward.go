package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// A restore to a moment has two steps. The backup is first brought forward with the old cluster's history, into a new
// folder that is a backup like any other, and that is then restored. So whatever stands in the way is found before
// a node is touched, the old cluster is needed for the first step only, and either step can be run again.

// sequelBytes is how much history is asked for at once.
const sequelBytes = 1 << 20

// ParseTime reads a time with its zone, or Unix milliseconds as streams give them.
func ParseTime(text string) (ms int64, err error) {
	if ms, err := strconv.ParseInt(text, 10, 64); err == nil && len(text) == 13 {
		return ms, nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, errors.New("want a time with its zone, as in 2027-01-05T13:54:46.250Z or 2027-01-05T14:54:46+01:00, or Unix milliseconds")
	}
	return t.UnixMilli(), nil
}

// FormatTime writes what ParseTime reads.
func FormatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }

// Reach is a backup, and a running cluster that has all the history since.
type Reach struct {
	// The moments that they cover, both included, as Unix milliseconds.
	EarliestMs, LatestMs int64

	clocksApartMs int64 // at least, just now

	backup *Backup
	from   []string
	source *client.Client
	status *admin.Status
}

// Reach finds how far back a cluster's history and the backup can go. It fails if they do not meet.
func (b *Backup) Reach(ctx context.Context, source *client.Client, parallel int, progress *Progress) (*Reach, error) {
	from := source.Addrs()
	source, status, err := findCluster(ctx, source)
	if err != nil {
		return nil, err
	}
	if status.History != b.History {
		return nil, fmt.Errorf("cluster %s has history %s, and the backup is of history %s", status.Cluster, status.History, b.History)
	}
	for _, d := range b.Databases {
		if !slices.ContainsFunc(status.Databases, func(used admin.Database) bool { return used.Number == d.Number }) {
			return nil, fmt.Errorf("cluster %s has no history of database %d", status.Cluster, d.Number)
		}
	}
	r := &Reach{LatestMs: math.MaxInt64, backup: b, from: from, source: source, status: status}
	var mu sync.Mutex
	began, foremostMs, hindmostMs := time.Now(), int64(0), int64(math.MaxInt64) // the clocks, at that time
	nodes := newActives(source, parallel, progress)
	defer nodes.close()
	err = nodes.every(ctx, status, func(ctx context.Context, conn *client.Conn, p int) error {
		base, askedMs := b.baseOf(p), time.Since(began).Milliseconds()
		s, err := askSequel(ctx, conn, p, base.Branches.At(base.Index), base.Point, 0)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		r.EarliestMs, r.LatestMs = max(r.EarliestMs, timeOfDay(&base)), min(r.LatestMs, s.NowMs)
		foremostMs, hindmostMs = max(foremostMs, s.NowMs-time.Since(began).Milliseconds()), min(hindmostMs, s.NowMs-askedMs)
		return nil
	})
	r.clocksApartMs = max(0, foremostMs-hindmostMs)
	if err == nil { // a database may have come into use since the first status, and yet before the latest moment
		r.status, err = source.Widened(status).StatusOfAllDatabases(ctx)
	}
	if err == nil && r.status.Cluster != status.Cluster {
		err = fmt.Errorf("cluster %s has taken the place of %s", r.status.Cluster, status.Cluster)
	}
	return r, err
}

// DoubtfulCaches lists the caches whose policy or limit is not the backup's. The history does not say when those were set,
// and they might evict what the database held at the moment. So they are restored with no eviction.
func (r *Reach) DoubtfulCaches() (numbers []int) {
	for _, now := range r.status.Databases {
		if now.Evicts != eviction.None && !slices.ContainsFunc(r.backup.Databases, func(then Database) bool {
			return then.Number == now.Number && then.Evicts == now.Evicts && then.MemoryLimit == now.MemoryLimit
		}) {
			numbers = append(numbers, now.Number)
		}
	}
	return numbers
}

// Cluster is the id of the one that has the history.
func (r *Reach) Cluster() string { return r.status.Cluster }

func askSequel(ctx context.Context, conn *client.Conn, p int, branch record.BranchID, after record.Point, bytes int) (history.Sequel, error) {
	return readSequel(conn.Call(ctx, sequelCommand(p, place{Branch: branch, Index: after.Index, Seq: after.Seq}, bytes)...))
}

func sequelCommand(p int, after place, bytes int) []any {
	return []any{"BATON", "BACKUP", p, "SINCE", after.Branch, after.Index, after.Seq, bytes}
}

func readSequel(reply any, refused error) (s history.Sequel, _ error) {
	for _, known := range []error{history.ErrSequelTrimmed, history.ErrSequelDiverged} {
		if errors.Is(refused, client.Refusal(known.Error())) {
			return s, known
		}
	}
	if refused != nil {
		return s, refused
	}
	text, _ := reply.(string)
	return s, blockfile.Decode([]byte(text), &s)
}

// Forward writes the backup as of a moment into a place, which must be new or empty. If it fails it removes its files.
// It refuses a moment that it cannot prove whole, unless that is accepted.
func (r *Reach) Forward(ctx context.Context, at Moment, acceptUneven bool, into string, parallel int, progress *Progress) (*Manifest, error) {
	switch atMs := at.Ms; {
	case atMs < r.EarliestMs:
		return nil, fmt.Errorf("the backup has changes from after %s: use an older one", FormatTime(atMs))
	case atMs > r.LatestMs:
		return nil, fmt.Errorf("%s has yet to come, by the cluster's clock", FormatTime(atMs))
	}
	store, err := objects.Open(into)
	if err != nil {
		return nil, err
	}
	m, nodes := newManifest(store, r.status, time.UnixMilli(at.Ms)), newActives(r.source, parallel, progress)
	defer nodes.close()
	m.Source, m.AtMs, m.Occurrence, m.From = r.backup.ID, at.Ms, at.Occurrence, r.from
	for i, d := range m.Databases {
		if slices.Contains(r.DoubtfulCaches(), d.Number) {
			m.Databases[i].Evicts = eviction.None
		}
	}
	return m, m.fill(ctx, func() error {
		line := newTimeline(r.clocksApartMs)
		edges, epoch, err := r.forwardAll(ctx, nodes, m, line, progress)
		if err != nil {
			return err
		}
		doubt := line.doubt(edges, r.EarliestMs, at.Ms)
		if r.mayLackDatabases(epoch) {
			doubt = errMayLackDatabases
		}
		if m.Marked = doubt == nil; !m.Marked && !acceptUneven {
			return doubt
		}
		m.Databases = slices.DeleteFunc(m.Databases, func(d Database) bool { return d.File.Bytes == 0 }) // unused at that moment
		return m.noteLevel(ctx, r.source.Widened(r.status))
	})
}

var errMayLackDatabases = errors.New("a recovery since that moment made a new map, so it may have given up a database that was first used after the backup: " +
	"choose a later moment or backup, or if there was no such database, pass --accept-uneven, which also accepts a cut by the clocks")

// mayLackDatabases reports whether a new map has come since an epoch. That recovers every partition, with a leap in
// its epoch, and cannot tell a database that has no copy left from one that was never used.
func (r *Reach) mayLackDatabases(epoch record.Epoch) bool {
	if leap := record.Epoch(r.status.LeapEpoch); leap != 0 && leap < epoch {
		return false
	}
	return len(r.backup.Databases) < partmap.Databases-1 && !slices.ContainsFunc(r.status.Partitions, func(p admin.Partition) bool {
		return record.Epoch(p.Recovered) <= max(epoch, partmap.EpochPast(0))
	})
}

// forwardAll writes every partition as of m's moment, and then again those that must step back from there. It returns
// their edges, and the lowest epoch that database 0 had then.
func (r *Reach) forwardAll(ctx context.Context, nodes *actives, m *Manifest, line *timeline, progress *Progress) (map[int]edge, record.Epoch, error) {
	var mu sync.Mutex
	lowest := ^record.Epoch(0)
	var stops map[int]record.Index
	tails, edges := map[int]*tail{}, map[int]edge{}
	forward := func(ctx context.Context, conn *client.Conn, p int) error {
		state, err := r.forward(ctx, conn, p, m, line, progress, 0, stops[p])
		for again := (errComesAgain{}); m.Occurrence == Last && errors.As(err, &again); {
			state, err = r.forward(ctx, conn, p, m, line, progress, again.index, stops[p])
		}
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		tails[p], edges[p] = state.tail, state.edge
		if p < len(r.status.Partitions) {
			lowest = min(lowest, state.base.Branches.At(state.base.Index).Epoch())
		}
		return nil
	}
	err := nodes.every(ctx, r.status, forward)
	if err == nil {
		stops, err = stepBack(tails)
	}
	if err == nil {
		err = nodes.each(ctx, r.status, slices.Collect(maps.Keys(stops)), forward)
	}
	if err != nil {
		return nil, 0, err
	}
	return edges, lowest, checkPlaces(tails, stops)
}

// forward writes one partition of m, as of m's moment or an earlier record.
func (r *Reach) forward(ctx context.Context, conn *client.Conn, p int, m *Manifest, line *timeline, progress *Progress, again, last record.Index) (*replay, error) {
	changes, err := newOverlay("")
	if err != nil {
		return nil, err
	}
	defer changes.close()
	state := newReplay(r.backup.baseOf(p), changes, Moment{m.AtMs, m.Occurrence}, max(again, last))
	state.last, state.timeline = last, line
	if !r.backup.Marked && state.base.Seq > 0 { // its own changes may lack their causes
		state.noteChange(stamp{state.base.TimeMs, timeOfDay(&state.base)})
	}
	if err := state.run(ctx, conn, p); err != nil || state.base.Index == 0 {
		return state, err
	}
	return state, m.rewrite(ctx, p, progress, &state.base, func(add func([]byte) error) (int64, error) {
		var memory int64
		growth, err := changes.layOver(func(add func([]byte) error) (err error) {
			memory, err = r.backup.keys(ctx, p, add)
			return err
		}, add)
		return changes.memoryAfter(memory, growth), err
	})
}

// run gathers a partition's changes from its active.
func (r *replay) run(ctx context.Context, conn *client.Conn, p int) error {
	for done := false; !done; {
		s, err := askSequel(ctx, conn, p, r.branch, r.read, sequelBytes)
		if err == nil {
			done, err = r.add(&s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
