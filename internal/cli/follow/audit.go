package follow

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
)

const auditEvery = 2 * time.Second

// An Auditor is a Sink that can lose what it has accepted, and can tell. After each event's
// lines it gets one more, which has no text, so it hears of every position before that is saved.
type Auditor interface {
	// Audit returns a backoff.Permanent if the sink lacks anything up to the positions. After any other error it is
	// called again. With caughtUp, every stream has reached the end of its partition.
	Audit(ctx context.Context, positions changes.Positions, caughtUp bool) error
}

// An audit asks an Auditor at the start, regularly between batches, and at the end.
type audit struct {
	log      *slog.Logger
	auditor  Auditor
	consumer *changes.Consumer
	dueAt    time.Time
}

// poll is the consumer's Poll, with the audits that are due. It is called only once the sink has accepted all earlier events.
func (f *follower) poll(ctx, writing context.Context) ([]changes.Event, error) {
	a := f.audit
	if a == nil {
		return f.consumer.Poll(ctx)
	}
	for {
		if !time.Now().Before(a.dueAt) {
			if err := a.run(writing, false); err != nil {
				return nil, err
			}
		}
		polling, cancel := context.WithDeadline(ctx, a.dueAt)
		events, err := a.consumer.Poll(polling)
		cancel()
		switch {
		case errors.Is(err, io.EOF):
			if failure := a.run(writing, true); failure != nil {
				return nil, failure
			}
		case err != nil && ctx.Err() != nil: // a sink that cannot be reached in time is left to the next run
			if failure := a.run(writing, false); failure != nil && writing.Err() == nil {
				return nil, failure
			}
		case errors.Is(err, context.DeadlineExceeded) && polling.Err() != nil:
			continue
		}
		return events, err
	}
}

func (a *audit) run(ctx context.Context, caughtUp bool) error {
	_, err := backoff.Retry(ctx, func() (any, error) {
		return nil, a.auditor.Audit(ctx, a.consumer.Positions(), caughtUp)
	}, backoff.WithBackOff(newPauses()), backoff.WithMaxElapsedTime(0), backoff.WithNotify(func(err error, pause time.Duration) {
		if !errors.Is(err, net.ErrClosed) { // as connections from before a signal are
			a.log.Warn("the sink could not be checked", "cause", err, "retry_in", pause.Round(time.Millisecond))
		}
	}))
	a.dueAt = time.Now().Add(auditEvery)
	return err
}
