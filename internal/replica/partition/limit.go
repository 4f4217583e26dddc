package partition

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// limitFor is the limit that a request meets. A Shared one waits only for the start of a trim, since a write that
// outlasts its gateway's timeout is left in doubt, and other clients' deletes wait behind it.
func (l *lead) limitFor(r *Request) Limit {
	const trimPatience = time.Second
	switch {
	case l.trimSince == 0 || !r.Shared || r.Now.Sub(l.trimSince) < trimPatience:
		return l.full
	case l.full == AwaitsTrim:
		return DiskLimit
	}
	return DeletesOnly
}

// noteTrim follows each change of the limit.
func (l *lead) noteTrim(now host.Instant) {
	if l.full != AwaitsTrim && l.full != DeletesUntilTrim {
		l.trimSince = 0
	} else if l.trimSince == 0 {
		l.trimSince = now
	}
}
