package serve

import (
	"bytes"
	"io"
	"log/slog"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	logQueueLines, logQueueBytes = 4096, 4 << 20
	// linePatience is how long a thread waits for its line to be written. Workers and the control loop log too.
	linePatience = 10 * time.Millisecond
	// exitPatience is how long a process that is ending waits for all its lines.
	exitPatience = time.Second
)

// logQueue keeps a log's reader, stalled or gone, from stopping the process. While the reader keeps up,
// a line is written before Write returns, so a crash loses none. Otherwise lines queue, and past a limit are dropped.
type logQueue struct {
	lines          chan logLine
	bytes, dropped atomic.Int64
	behind         atomic.Bool // a line was late, and the queue has not been empty since
}

type logLine struct {
	text    []byte
	written chan struct{}
}

// queueLog returns a queue in front of w. Flush it before the process ends.
func (c *Common) queueLog(w io.Writer) *logQueue {
	signal.Ignore(syscall.SIGPIPE) // or Go ends the process once the reader of its standard error has gone
	q := &logQueue{lines: make(chan logLine, logQueueLines)}
	go q.drain(w, c.logger(w, new(slog.LevelVar)))
	return q
}

func (q *logQueue) drain(w io.Writer, direct *slog.Logger) {
	for line := range q.lines {
		if len(line.text) > 0 {
			_, _ = w.Write(line.text) // there is nowhere to report a failure
		}
		q.bytes.Add(-int64(len(line.text)))
		if len(q.lines) == 0 {
			if n := q.dropped.Swap(0); n > 0 {
				direct.Error("lines of this log were dropped, because it was not being read", "lines", n)
			}
			q.behind.Store(false)
		}
		close(line.written)
	}
}

func (q *logQueue) Write(text []byte) (int, error) {
	if written := q.add(bytes.Clone(text)); written != nil && !q.behind.Load() && !closedWithin(written, linePatience) {
		q.behind.Store(true)
	}
	return len(text), nil
}

// sheddableOf returns a writer for lines that clients can cause at will. They wait for nothing, and leave half a queue to others.
func sheddableOf(w io.Writer) io.Writer {
	if q, ok := w.(*logQueue); ok {
		return sheddable{q}
	}
	return w
}

type sheddable struct{ *logQueue }

func (q sheddable) Write(text []byte) (int, error) {
	if len(q.lines) < logQueueLines/2 && q.bytes.Load() < logQueueBytes/2 {
		q.add(bytes.Clone(text))
	} else {
		q.dropped.Add(1)
	}
	return len(text), nil
}

// Flush waits a while for the lines that are queued.
func (q *logQueue) Flush() { closedWithin(q.add(nil), exitPatience) }

// add returns a channel that is closed once the text is written, or nil if it was dropped.
func (q *logQueue) add(text []byte) chan struct{} {
	line := logLine{text, make(chan struct{})}
	if q.bytes.Add(int64(len(text))) <= logQueueBytes {
		select {
		case q.lines <- line:
			return line.written
		default:
		}
	}
	q.bytes.Add(-int64(len(text)))
	q.dropped.Add(1)
	return nil
}

func closedWithin(c chan struct{}, d time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(d):
		return false
	}
}
