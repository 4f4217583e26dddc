package backup

import (
	"context"
	"errors"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// A backup and an archive are both made of two steps: snapshots, and then the records from those up to a mark.
// An archive goes on taking the second.

// snapshots has the actives of some partitions each take one, and stores those. If the records since will be read, one
// with a full disk may send its last instead.
func (a *actives) snapshots(ctx context.Context, status *admin.Status, m *Manifest, wanted []int, lastWillDo bool) error {
	a.progress.Partitions.Store(int64(m.Partitions()))
	a.progress.Done.Store(int64(m.Partitions() - len(wanted)))
	return a.each(ctx, status, wanted, func(ctx context.Context, conn *client.Conn, p int) error {
		old := false
		f, err := m.writeFile(ctx, p, a.progress, func(add func([]byte) error) error {
			full := readSnapshot(ctx, conn, p, []any{blockfile.Version}, add)
			if old = lastWillDo && errors.Is(full, client.ErrUnavailable) && strings.Contains(full.Error(), syscall.ENOSPC.Error()); !old {
				return full
			}
			if err := readSnapshot(ctx, conn, p, []any{blockfile.Version, "LAST"}, add); !errors.As(err, new(client.Refusal)) {
				return err
			}
			return full // from a release that does not know that word
		})
		if err != nil {
			return err
		}
		if row := status.Partition(p); row.Keys > 0 { // keys may have gone since the status
			f.Memory = row.MemoryBytes / row.Keys * min(f.Keys, row.Keys)
			if old {
				f.Keys = row.Keys // which is nearer to what the backup will have
			}
		}
		*m.file(p) = f
		return nil
	})
}

// readSnapshot has an active take one, and gives add each of its blocks.
func readSnapshot(ctx context.Context, conn *client.Conn, p int, options []any, add func([]byte) error) error {
	for verb := "START"; ; verb, options = "NEXT", []any{"MANY"} {
		reply, err := conn.Call(ctx, append([]any{"BATON", "BACKUP", p, verb}, options...)...)
		list, many := reply.([]any)
		if !many {
			list = []any{reply}
		}
		for _, item := range list {
			block, _ := item.(string)
			if err != nil || block == "" {
				return err
			}
			if err := add([]byte(block)); err != nil {
				return err
			}
		}
	}
}

// A stretch is every partition's records from some places up to a mark.
type stretch struct {
	To      places
	Bundles []bundle `cbor:",omitempty"`
	// TimeMs is on the steady clock, and no record in the mark is later.
	TimeMs int64

	news bool // some record is more than an archive's hold
	// At resumedAt, no partition's time was more than lagMs before TimeMs.
	lagMs     int64
	resumedAt time.Time
}

// A gapError lists partitions whose history does not go on from where they were.
type gapError struct {
	partitions []int
	cause      error
}

func (e *gapError) Error() string { return e.cause.Error() }

// ship takes a mark, and gives out the records between some places and that. A partition with no place starts empty.
func (k *marker) ship(ctx context.Context, from places, out *bundler) (stretch, error) {
	for tries := 1; ; tries++ {
		s, err := k.shipOnce(ctx, from, out)
		if !errors.Is(err, errOvertaken) || tries == mostRounds {
			return s, err
		}
		out.discard(ctx)
	}
}

var errOvertaken = errors.New("a trim has overtaken the mark")

func (k *marker) shipOnce(ctx context.Context, from places, out *bundler) (stretch, error) {
	s, err := k.take(ctx)
	if err != nil {
		return s, err
	}
	var behind []int
	reached := map[int]*place{} // so that a job which is run again goes on
	for p, to := range s.To {
		if reached[p] = new(from[p]); to.Index != from[p].Index || to.Branch != from[p].Branch {
			behind = append(behind, p)
		}
	}
	var mu sync.Mutex
	var gap gapError
	err = k.ask(ctx, k.latest, behind, question{
		command: func(p int) []any { return sequelCommand(p, *reached[p], pieceBytes) },
		take: func(p int, reply any, refused error) (bool, error) {
			next, end, err := cutPiece(reply, refused, p, *reached[p], s.To[p])
			if err == nil {
				err = out.add(ctx, next)
			}
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, history.ErrSequelTrimmed), errors.Is(err, history.ErrSequelDiverged):
				gap = gapError{append(gap.partitions, p), err}
				return true, nil
			case err != nil:
				return false, err
			}
			s.note(next.Run)
			*reached[p] = end
			return end.Index == s.To[p].Index, nil
		},
	})
	if err == nil && gap.cause != nil {
		err = &gap
	}
	for p := range s.To {
		s.To[p] = *reached[p]
	}
	return s, err
}

func (s *stretch) note(run record.Run) {
	for r := range run.All() {
		s.TimeMs = max(s.TimeMs, r.TimeMs())
		s.news = s.news || r.Kind() != record.KindConsumer || !history.IsArchive(r.Consumer())
	}
}

// pieceBytes is how much of one partition's history is asked for at once.
const pieceBytes = 256 << 10

// cutPiece returns those of a sequel's records that lie between two places, and the place after them.
func cutPiece(reply any, refused error, p int, at, to place) (next piece, end place, err error) {
	s, err := readSequel(reply, refused)
	if err != nil {
		return next, at, err
	}
	if _, err := s.Run.Check(); err != nil {
		return next, at, err
	}
	if at.Index > to.Index || s.Saved < to.Index || s.Branches.At(to.Index) != to.Branch {
		return next, at, history.ErrSequelDiverged
	}
	if s.LedgerAt > to.Index {
		return next, at, errOvertaken
	}
	next = piece{Partition: p, After: at.Index, First: min(s.First, to.Index+1), Consumers: s.Consumers, Ledger: s.Ledger}
	next.Run = s.Run.Slice(0, int(to.Index+1-next.First))
	end = place{Index: next.First - 1, Seq: at.Seq}
	for r := range next.Run.All() {
		end.Index, end.Seq = end.Index+1, r.Seq()
	}
	if end.Branch = s.Branches.At(end.Index); end.Branch != at.Branch {
		next.Branches = s.Branches
	}
	return next, end, nil
}
