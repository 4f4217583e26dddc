package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
)

// logLine is one line of a node's log.
type logLine struct {
	message string
	attrs   []slog.Attr
}

// value panics if the line has no such attribute, so that a check cannot go blind unnoticed.
func (l logLine) value(key string) slog.Value {
	return l.attrs[slices.IndexFunc(l.attrs, func(a slog.Attr) bool { return a.Key == key })].Value
}

func (l logLine) number(key string) (n uint64) {
	if _, err := fmt.Sscan(l.value(key).String(), &n); err != nil {
		panic(err)
	}
	return n
}

// logger returns a node's log, which is traced and shown to hear.
func (r *run) logger(name string, hear func(logLine)) *slog.Logger {
	return slog.New(logHandler{run: r, name: name, hear: hear})
}

type logHandler struct {
	run   *run
	name  string
	attrs []slog.Attr
	hear  func(logLine)
}

func (h logHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h logHandler) WithGroup(string) slog.Handler { return h }

func (h logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	h.attrs = slices.Concat(h.attrs, attrs)
	return h
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	line := logLine{record.Message, slices.AppendSeq(slices.Clone(h.attrs), record.Attrs)}
	h.run.tracef("%s: %s %v", h.name, line.message, line.attrs)
	h.hear(line)
	return nil
}
