package audit

import (
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"
)

// A flood must not fill the disk, nor hide anybody else. So each user has a ration of lines for each kind of event, and
// all other names share one. Past it, only the first event from each source gets a line. The rest are counted, and each
// source's count is logged when the period ends.

// ration is so many lines in a period, and beyond them one for each of so many sources.
type ration struct {
	period         time.Duration
	lines, sources int
}

type owner struct {
	kind Kind
	user string
}

type source struct{ host, command, detail string }

// book is one owner's present period.
type book struct {
	lines    int
	sources  []source       // in the order of their first events
	unlogged map[source]int // for each of them
	others   int            // unlogged events of further sources
	end      *time.Timer
}

// draw reports whether an event gets a line. The caller holds the lock.
func (l *Log) draw(e *Event) (granted bool) {
	o, r := owner{e.Kind, e.User}, Kinds[e.Kind].ration
	b := l.books[o]
	if b == nil {
		b = &book{unlogged: map[source]int{}, end: time.AfterFunc(r.period, func() { l.closeBook(o) })}
		l.books[o] = b
	}
	from := source{host: Host(e.Addr), command: e.Command}
	if e.Kind == Routine {
		from.detail = e.Detail
	}
	_, known := b.unlogged[from]
	switch {
	case !known && len(b.sources) < r.sources:
		b.sources, b.unlogged[from] = append(b.sources, from), 0
	case b.lines < r.lines:
	case known:
		b.unlogged[from]++
		return false
	default:
		b.others++
		return false
	}
	b.lines++
	return true
}

func (l *Log) closeBook(o owner) {
	l.mu.Lock()
	b := l.books[o]
	delete(l.books, o)
	l.mu.Unlock()
	if b == nil {
		return
	}
	b.end.Stop()
	sumUp := func(from source, count int) {
		if count > 0 {
			l.write(&Event{Kind: o.kind, User: o.user, Addr: from.host, Command: from.command, Detail: from.detail}, slog.Int("more", count))
		}
	}
	for _, from := range b.sources {
		sumUp(from, b.unlogged[from])
	}
	sumUp(source{host: "others"}, b.others)
}

// Flush logs the counts that are owed. Call it before the process ends.
func (l *Log) Flush() {
	l.mu.Lock()
	owners := slices.Collect(maps.Keys(l.books))
	l.mu.Unlock()
	for _, o := range owners {
		l.closeBook(o)
	}
}

// Host returns an address without its port.
func Host(addr string) string {
	if host, _, err := net.SplitHostPort(addr); err == nil {
		return host
	}
	return addr
}
