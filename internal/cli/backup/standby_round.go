package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// A round is the records that are read from the primary before they are sent on.
type round struct {
	reached  places
	portions map[int][]portion
	bytes    int
}

// A portion is the records of one append: about pieceBytes at most, or a single one.
type portion struct {
	after place
	run   record.Run
}

// unsent is what a node has given beyond the mark that it was asked for. It gives up to pieceBytes whatever that needs,
// so to read this again for each mark would take many times the bytes that are shipped.
type unsent struct {
	portion
	branches record.FailoverLog
}

// fetch reads on towards some places, until the round is full.
func (r *relay) fetch(ctx context.Context, into *round, partitions []int, to places) error {
	var gap gapError
	var asked []int
	for _, p := range partitions {
		switch u := r.unsent[p]; {
		case into.reached[p].Index == 0 && r.standby.Reign.Mode == admin.Loading:
			gap = gapError{append(gap.partitions, p), errors.New("it is empty")}
		case len(u.run) == 0 || u.after != into.reached[p] || u.branches.At(to[p].Index) != to[p].Branch || !r.take(into, p, u, to[p]):
			asked = append(asked, p)
		}
	}
	if len(asked) > 0 {
		var mu sync.Mutex
		reached := func(p int) place {
			mu.Lock()
			defer mu.Unlock()
			return into.reached[p]
		}
		if err := r.from.ask(ctx, r.primary, asked, question{
			command: func(p int) []any { return sequelCommand(p, reached(p), pieceBytes) },
			take: func(p int, reply any, refused error) (bool, error) {
				u, err := readUnsent(reply, refused, reached(p), to[p])
				mu.Lock()
				defer mu.Unlock()
				switch {
				case errors.Is(err, history.ErrSequelTrimmed):
					gap = gapError{append(gap.partitions, p), err}
					return true, nil
				case errors.Is(err, history.ErrSequelDiverged):
					return false, diverged(p)
				}
				return err == nil && r.take(into, p, u, to[p]), err
			},
		}); err != nil {
			return err
		}
	}
	if gap.cause != nil {
		return &gap
	}
	return nil
}

// readUnsent reads a sequel for a standby. That needs even the records which changed no key, since loans and mail go by index.
func readUnsent(reply any, refused error, after, to place) (unsent, error) {
	s, err := readSequel(reply, refused)
	if err == nil {
		_, err = s.Run.Check()
	}
	switch {
	case err != nil:
	case s.First > after.Index+1:
		err = history.ErrSequelTrimmed
	case s.Saved < to.Index || s.Branches.At(to.Index) != to.Branch:
		err = errStaleMark
	}
	return unsent{portion{after, s.Run}, s.Branches}, err
}

// take moves the records up to a place into the round, and keeps the rest. It reports whether the round needs no more.
func (r *relay) take(into *round, p int, u unsent, to place) bool {
	portions := into.portions[p]
	if len(portions) == 0 && r.at[p].Loadable { // an epoch that could still be loaded begins with its first append
		portions = []portion{{after: u.after}}
	}
	for len(u.run) > 0 && u.after.Index < to.Index {
		var next record.Record
		next, u.run = u.run.Cut()
		if n := len(portions); n == 0 || len(portions[n-1].run)+len(next) > pieceBytes {
			portions = append(portions, portion{after: u.after})
		}
		last := &portions[len(portions)-1]
		last.run, into.bytes = append(last.run, next...), into.bytes+len(next)
		u.after = place{Branch: u.branches.At(u.after.Index + 1), Index: u.after.Index + 1, Seq: next.Seq()}
	}
	into.portions[p], into.reached[p] = portions, u.after
	if r.unsent[p] = u; len(u.run) == 0 {
		delete(r.unsent, p)
	}
	return u.after.Index >= to.Index || into.bytes >= roundBytes
}

// commands appends a portion to a standby's partition.
func (c portion) commands(p int, term uint64) (all [][]any) {
	const wordsBytes = 1 << 10 // for the rest of the request
	fits := min(len(c.run), resp.Default.RequestBytes-wordsBytes)
	for part := range slices.Chunk([]byte(c.run[fits:]), resp.MaxValueBytes) {
		all = append(all, []any{"BATON", "LOAD", p, "APPEND", "TAIL", part})
	}
	command := []any{"BATON", "LOAD", p, "APPEND", term, c.after.Branch, c.after.Index}
	for part := range slices.Chunk([]byte(c.run[:fits]), resp.MaxValueBytes) {
		command = append(command, part)
	}
	return append(all, command)
}
