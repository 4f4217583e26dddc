package follow

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/lines"
)

const (
	// DefaultBatchBytes is under what nginx and Kafka take by default.
	DefaultBatchBytes = 1_000_000

	firstRetry, slowestRetry = 50 * time.Millisecond, 5 * time.Second
	sendTimeout              = 30 * time.Second
	reportEvery              = 10 * time.Second
)

// A Sink takes batches of JSON lines, one batch at a time.
type Sink interface {
	// Send returns nil only once the sink has accepted the whole batch. If it fails, it has kept at most
	// the first lines of each partition. It is then called again with the same Number, unless the error
	// is a backoff.Permanent. A batch with no lines only asks whether the sink works.
	Send(ctx context.Context, b Batch) error
	Close()
}

// A Batch is one or more whole transactions. A run numbers its batches from 1.
type Batch struct {
	Number int64
	Lines  []Line
}

// A Line is one JSON object and a newline.
type Line struct {
	Event  *changes.Event
	Change *changes.Change // nil if the line is about the whole partition
	Text   []byte
	timeMs int64 // of its change, or 0 if it is not one
}

func (b Batch) text() []byte {
	texts := make([][]byte, len(b.Lines))
	for i, line := range b.Lines {
		texts[i] = line.Text
	}
	return bytes.Join(texts, nil)
}

// A sender is the outlet to a Sink. It counts in lines, and a line is taken once the sink has accepted it.
type sender struct {
	sink  Sink
	limit int // of a batch's bytes, which only a single transaction may pass
	owns  func(*changes.Event) bool
	log   *slog.Logger
	stop  chan struct{}

	lists          openLists
	scratch        []byte
	lines          []Line // not yet sent
	bytes          int    // in those
	whole          int    // how many of them make whole transactions
	added, batches int64
	err            error // the first, after which nothing is sent

	mu       sync.Mutex
	accepted int64
	tally    tally
}

// A tally is what has happened since the last report.
type tally struct {
	changes, failures int
	lag               time.Duration // the worst, from a change to its acceptance
	sending           bool
	oldestMs          int64 // among the changes that are being sent, or 0
}

func newSender(opts Options, owns func(*changes.Event) bool) *sender {
	s := &sender{sink: opts.Sink, limit: opts.BatchBytes, owns: owns, log: opts.Logger, stop: make(chan struct{}), lists: openLists{}}
	if s.log == nil {
		s.log = slog.New(slog.DiscardHandler)
	}
	go func() {
		for ticks := time.Tick(reportEvery); ; {
			select {
			case <-ticks:
				s.report(time.Now())
			case <-s.stop:
				return
			}
		}
	}()
	return s
}

func (s *sender) put(ctx context.Context, e *changes.Event) int64 {
	for c := range lines.Of(e) {
		s.scratch = lines.AppendJSON(s.scratch[:0], e, c)
		line := Line{Event: e, Change: c, Text: bytes.Clone(s.scratch)}
		if e.Kind == changes.KindChanges && c != nil {
			line.timeMs = c.TimeMs
		}
		s.lines, s.bytes, s.added = append(s.lines, line), s.bytes+len(line.Text), s.added+1
		if s.bytes > s.limit {
			s.sendFirst(ctx, s.whole)
		}
		if e.Kind != changes.KindChanges || c == nil || c.Last {
			s.whole = len(s.lines)
		}
	}
	return s.added
}

func (s *sender) flush(ctx context.Context) error {
	s.sendFirst(ctx, len(s.lines))
	return s.err
}

func (s *sender) sendFirst(ctx context.Context, n int) {
	if n == 0 {
		return
	}
	lines := s.lines[:n:n]
	for _, line := range lines {
		s.bytes -= len(line.Text)
	}
	for s.lines, s.whole = s.lines[n:], 0; len(lines) > 0 && s.err == nil; lines = lines[n:] {
		n = repeatable(lines)
		if s.err = s.deliver(ctx, lines[:n]); s.err == nil {
			s.mu.Lock()
			s.accepted += int64(n)
			s.mu.Unlock()
		}
	}
}

// send tries until the sink accepts the lines, and reports whether that took more than one try.
//
// Each try leaves out those of partitions that another process has taken meanwhile, since they would
// arrive behind what that one has sent. It goes on even when none are left: polling again would win this
// process a share back while its sink is still broken.
func (s *sender) send(ctx context.Context, lines []Line) (repeated bool, _ error) {
	lines = slices.Clone(lines)
	s.batches++
	sent, err := backoff.Retry(ctx, func() (int, error) {
		lines = s.owned(lines)
		return s.begin(lines), s.sink.Send(ctx, Batch{s.batches, lines})
	}, backoff.WithBackOff(newPauses()), backoff.WithMaxElapsedTime(0), backoff.WithNotify(func(err error, pause time.Duration) {
		repeated = true
		s.log.Warn("the sink did not accept a batch", "cause", err, "retry_in", pause.Round(time.Millisecond))
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tally.failures++
	}))
	if err != nil {
		return repeated, errors.Join(ctx.Err(), err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.tally
	t.changes, t.lag = t.changes+sent, t.worstLag(time.Now())
	t.sending, t.oldestMs = false, 0
	return repeated, nil
}

func newPauses() backoff.BackOff {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval, pauses.Multiplier = firstRetry, slowestRetry, 2
	return pauses
}

func (s *sender) owned(lines []Line) []Line {
	var last *changes.Event
	var lost bool
	return slices.DeleteFunc(lines, func(line Line) bool {
		if line.Event != last {
			last, lost = line.Event, line.Event.Kind != changes.KindEnd && !s.owns(line.Event)
		}
		return lost
	})
}

// begin notes that lines are on their way, and returns how many of them are changes.
func (s *sender) begin(lines []Line) (count int) {
	var oldest int64
	for _, line := range lines {
		if line.Event.Kind == changes.KindChanges && line.Change != nil {
			if count++; oldest == 0 || line.timeMs < oldest {
				oldest = line.timeMs
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tally.sending, s.tally.oldestMs = true, oldest
	return count
}

func (t *tally) worstLag(now time.Time) time.Duration {
	if t.oldestMs == 0 {
		return t.lag
	}
	return max(t.lag, now.Sub(time.UnixMilli(t.oldestMs)))
}

// report says nothing of an idle spell.
func (s *sender) report(now time.Time) {
	s.mu.Lock()
	t := s.tally
	s.tally = tally{sending: t.sending, oldestMs: t.oldestMs}
	s.mu.Unlock()
	if t != (tally{}) {
		s.log.Info("sink", "accepted", t.changes, "lag", t.worstLag(now).Round(time.Millisecond), "failures", t.failures)
	}
}

func (s *sender) taken() (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.accepted, nil
}

func (s *sender) close() {
	close(s.stop)
	s.report(time.Now())
}
