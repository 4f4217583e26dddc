// Package follow is the body of `baton follow`: it prints a cluster's changes, or sends them to a Sink.
//
// Its one rule is that a saved position never skips a line. Three things uphold that.
//
//   - A position is saved only once the reader has taken the output before it. Writing is not
//     enough: what sits in a pipe dies with its reader. So the printer notes where in the output
//     each event ends, and the saver asks the outlet how far the reader has come. A Sink says so itself.
//   - A line that tells the sink to drop a partition makes the old position wrong, so that fact is
//     saved before the line is printed. For a name, the cluster does this.
//   - A run that is killed leaves no part of a line for the next run's first line to join.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/lines"
)

const (
	saveEvery       = 250 * time.Millisecond
	saveTimeout     = 500 * time.Millisecond
	lastSaveTimeout = 5 * time.Second
	stopGrace       = time.Second // for the reader to take what was polled before a signal
	drainEvery      = 5 * time.Millisecond
)

// Options holds the command's flags.
type Options struct {
	changes.Config
	// JSON prints one object a line, in place of text.
	JSON bool
	// PositionFile, if set, is resumed from if it exists, and kept up with the output.
	PositionFile string
	// Sink, if set, gets the lines in place of stdout, in batches of at most BatchBytes. Run closes it.
	Sink       Sink
	BatchBytes int
}

// Run prints changes until ctx ends or, with UntilNow, until it has caught up. With UntilNow, only that returns nil.
// If ctx ends while stdout is blocked, Run returns and leaves that one write behind.
func Run(ctx context.Context, opts Options, stdout io.Writer) (err error) {
	if opts.Sink != nil {
		defer opts.Sink.Close()
	}
	opts.Logger = cmp.Or(opts.Logger, slog.New(slog.DiscardHandler))
	f := &follower{named: opts.Name != ""}
	defer func() {
		if err == nil && opts.UntilNow && !f.finished {
			err = errors.New("stopped before it had caught up")
		}
	}()
	if opts.PositionFile != "" {
		if f.named {
			return errors.New("a named consumer keeps its positions in the cluster, so it takes no position file")
		}
		if f.file, err = openPositionFile(opts.PositionFile, &opts.Config); err != nil {
			return err
		}
		opts.Positions, opts.LastToken = f.file.positions, f.file.token
	}
	f.consumer, err = changes.Follow(ctx, opts.Config)
	if _, wrong := errors.AsType[*changes.WrongHistoryError](err); wrong && f.file != nil {
		return fmt.Errorf("position file %s: %w; remove the file to start afresh", opts.PositionFile, err)
	}
	if err != nil {
		return unlessStopped(ctx, err)
	}
	defer f.consumer.Close()
	if f.file != nil { // this fixes "now", and finds an unwritable file early
		f.file.positions, f.file.token = f.consumer.Positions(), f.consumer.Token()
		if err := f.file.write(ctx); err != nil {
			return unlessStopped(ctx, err)
		}
	}
	switch {
	case opts.Sink != nil:
		f.out = newSender(opts, f.consumer.Owns)
		opts.Logger.Info("following") // from here on, --from now misses nothing
	case opts.JSON:
		f.out = printer{newOutput(ctx, stdout, opts.Logger), lines.AppendJSON}
	default:
		f.out = printer{newOutput(ctx, stdout, opts.Logger), lines.AppendText}
	}
	return f.run(ctx)
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

// An outlet is where events go. It gives each an offset, and knows up to which offset they have been taken.
// Only taken may be called from a second goroutine.
type outlet interface {
	// put returns the offset at which the event ends. It leaves errors to flush.
	put(context.Context, *changes.Event) int64
	flush(context.Context) error
	taken() (int64, error)
	close()
}

// A printer is the outlet to standard output. It counts in bytes.
type printer struct {
	*output
	format func([]byte, *changes.Event, *changes.Change) []byte // appends one line
}

func (p printer) put(ctx context.Context, e *changes.Event) int64 {
	for c := range lines.Of(e) {
		p.add(ctx, p.format(p.buf, e, c))
	}
	return p.added
}

// A follower prints on one goroutine and saves on another, so a blocked output holds up neither
// the saving of what was taken nor a signal.
type follower struct {
	consumer *changes.Consumer
	out      outlet
	named    bool

	mu       sync.Mutex
	file     *positionFile // nil if there is none
	progress progress
	printing bool // it has polled events that it has not flushed

	taken    int64 // the outlet's offset, when the saver last asked
	finished bool  // it has caught up, and the reader has taken everything
}

func (f *follower) keepsPositions() bool { return f.named || f.file != nil }

func (f *follower) run(ctx context.Context) error {
	writing, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopGrace, abandon) })()
	printed := make(chan error, 1)
	go func() {
		err := f.print(ctx, writing)
		f.out.close()
		printed <- err
	}()

	ticker := time.NewTicker(saveEvery)
	defer ticker.Stop()
	var failure error
	for printing, caughtUp := true, false; ; {
		select {
		case failure = <-printed:
			if printing, caughtUp = false, errors.Is(failure, errCaughtUp); caughtUp {
				failure = nil
			}
			ticker.Reset(drainEvery)
		case <-ticker.C:
		case <-writing.Done():
		}
		waiting, err := f.noteTaken()
		if errors.Is(err, errReaderGone) && ctx.Err() != nil { // Ctrl-C stops a whole pipeline
			return nil
		}
		if err != nil {
			return errors.Join(failure, err)
		}
		if f.finished = caughtUp && !waiting; writing.Err() != nil || !printing && (!waiting || failure != nil) {
			return errors.Join(failure, f.saveWithin(writing, lastSaveTimeout))
		}
		// A partition that is down must not hold up the rest, so a commit is cut short.
		if err := f.saveWithin(writing, saveTimeout); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

var errCaughtUp = errors.New("caught up")

// print polls until ctx ends or the consumer has caught up. It finishes a batch while writing lasts.
func (f *follower) print(ctx, writing context.Context) error {
	for {
		events, err := f.consumer.Poll(ctx)
		if errors.Is(err, io.EOF) {
			return errCaughtUp
		}
		if err != nil {
			return unlessStopped(ctx, err)
		}
		f.setPrinting(true)
		resets, err := f.saveResets(writing, events)
		if err != nil {
			return unlessStopped(writing, err)
		}
		for i := range events {
			e := &events[i]
			offset := f.out.put(writing, e)
			if f.keepsPositions() && e.Kind != changes.KindEnd && i >= resets[e.Partition] {
				f.mu.Lock()
				f.progress.printed(e, offset)
				f.mu.Unlock()
			}
		}
		if err := f.out.flush(writing); err != nil {
			return unlessStopped(writing, fmt.Errorf("deliver the changes: %w", err))
		}
		f.setPrinting(false)
	}
}

func (f *follower) setPrinting(printing bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.printing = printing
}

// saveResets takes back the positions that a batch makes untrue, before it is printed. It returns the place
// in the batch of each such partition's first event whose position may be saved again.
func (f *follower) saveResets(ctx context.Context, events []changes.Event) (resets map[int]int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	resets, changed := map[int]int{}, false
	for i := range events {
		switch e := &events[i]; {
		case e.Resume.NeedsSnapshot, e.Resume.NeedsRollback():
			resets[e.Partition] = i + 1
			changed = f.file != nil && f.file.takeBack(e) || changed
		case e.Kind == changes.KindRollback:
			resets[e.Partition] = i
		}
	}
	for partition := range resets {
		f.progress.forget(partition)
	}
	if changed {
		err = f.file.write(ctx)
	}
	return resets, err
}

// noteTaken finds out how far the reader has come, and reports whether it has events still to take.
func (f *follower) noteTaken() (waiting bool, err error) {
	f.mu.Lock()
	waiting = f.progress.waiting() || f.printing
	f.mu.Unlock()
	if !waiting {
		return false, nil
	}
	taken, err := f.out.taken()
	if err != nil {
		return true, err
	}
	if taken > f.taken { // a snapshot has nothing to commit, and an event may take long
		f.taken = taken
		f.consumer.NoteProgress()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.progress.advance(taken)
	return f.progress.waiting(), nil
}

// saveWithin saves the positions after the events that the reader has taken.
func (f *follower) saveWithin(ctx context.Context, limit time.Duration) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	events := f.progress.unsaved()
	switch {
	case len(events) == 0:
		return nil
	case f.named:
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
		defer cancel()
		f.mu.Unlock() // the printer goes on meanwhile, and only this goroutine adds to what is unsaved
		err := f.consumer.CommitEvents(ctx, events...)
		f.mu.Lock()
		if err != nil {
			return fmt.Errorf("commit the positions: %w", err)
		}
	default:
		for _, e := range events {
			f.file.positions[e.Partition] = e.Resume
		}
		if err := f.file.write(ctx); err != nil {
			return err
		}
	}
	f.progress.saved()
	return nil
}
