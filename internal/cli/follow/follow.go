// Package follow is the body of `baton follow`: it prints a cluster's changes.
package follow

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/baton/changes"
)

const (
	saveEvery       = 250 * time.Millisecond
	saveTimeout     = 500 * time.Millisecond
	lastSaveTimeout = 5 * time.Second
)

// Options holds the command's flags.
type Options struct {
	changes.Config
	// JSON prints one object a line, in place of text.
	JSON bool
	// PositionFile, if set, is resumed from if it exists, and kept up with the output.
	PositionFile string
}

// Run prints changes until ctx ends or, with UntilNow, until it has caught up. Both return nil.
// A position is saved only once the output before it is flushed, so a crash repeats lines and
// never skips one.
func Run(ctx context.Context, opts Options, stdout io.Writer) error {
	if opts.PositionFile != "" {
		if opts.Name != "" {
			return errors.New("a named consumer keeps its positions in the cluster, so it takes no position file")
		}
		var err error
		if opts.Positions, err = readPositions(opts.PositionFile); err != nil {
			return err
		}
	}
	consumer, err := changes.Follow(ctx, opts.Config)
	if _, wrong := errors.AsType[*changes.WrongHistoryError](err); wrong && opts.PositionFile != "" {
		return fmt.Errorf("position file %s: %w; remove the file to start afresh", opts.PositionFile, err)
	}
	if err != nil {
		return unlessStopped(ctx, err)
	}
	defer consumer.Close()

	f := follower{opts: opts, consumer: consumer, out: bufio.NewWriterSize(stdout, 256<<10), format: appendText, unsaved: true}
	if opts.JSON {
		f.format = appendJSON
	}
	err = f.run(ctx)
	if f.unflushed {
		return err
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSaveTimeout)
	defer cancel()
	if saveErr := f.save(last); err == nil {
		err = saveErr
	}
	return err
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

type follower struct {
	opts     Options
	consumer *changes.Consumer
	out      *bufio.Writer
	// format appends one line: that of a change, or of the event itself if the change is nil.
	format    func([]byte, *changes.Event, *changes.Change) []byte
	unflushed bool // the consumer's positions are ahead of the output
	unsaved   bool // they are ahead of the file or the last commit
}

// run saves before it prints anything, which fixes "now" and finds an unwritable file early.
func (f *follower) run(ctx context.Context) error {
	for ctx.Err() == nil {
		// A partition that is down must not hold up the output of the rest, so Commit is cut short.
		if err := within(ctx, saveTimeout, f.save); err != nil {
			return err
		}
		if err := within(ctx, saveEvery, f.printAll); err != nil {
			return err
		}
	}
	return nil
}

// within runs f for at most limit. Running out of time is no error.
func within(ctx context.Context, limit time.Duration, f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return unlessStopped(ctx, f(ctx))
}

func (f *follower) printAll(ctx context.Context) error {
	for {
		events, err := f.consumer.Poll(ctx)
		if err != nil {
			return err
		}
		f.unsaved, f.unflushed = true, true
		for i := range events {
			f.print(&events[i])
		}
		if err := f.out.Flush(); err != nil {
			return fmt.Errorf("write the output: %w", err)
		}
		f.unflushed = false
	}
}

// print leaves write errors to Flush, which repeats them.
func (f *follower) print(e *changes.Event) {
	if e.Kind != changes.KindChanges && e.Kind != changes.KindSnapshot {
		_, _ = f.out.Write(f.format(f.out.AvailableBuffer(), e, nil))
	}
	for i := range e.Changes {
		_, _ = f.out.Write(f.format(f.out.AvailableBuffer(), e, &e.Changes[i]))
	}
}

func (f *follower) save(ctx context.Context) (err error) {
	switch {
	case !f.unsaved:
	case f.opts.Name != "":
		if err = f.consumer.Commit(ctx); err != nil {
			err = fmt.Errorf("commit the positions: %w", err)
		}
	case f.opts.PositionFile != "":
		err = writePositions(f.opts.PositionFile, f.consumer.Positions())
	}
	f.unsaved = err != nil
	return err
}
