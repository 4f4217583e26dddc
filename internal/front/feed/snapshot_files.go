package feed

import (
	"sync/atomic"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/history"
)

// snapshotFiles counts the files of the snapshots that consumers have open. Each keeps a descriptor for as long as its
// consumer takes, and a node that has none left for its own files loses its roles. So they get those that connections cannot need.
type snapshotFiles struct{ open, most atomic.Int64 }

func (s *snapshotFiles) take() bool {
	if s.open.Add(1) > s.most.Load() {
		s.giveBack()
		return false
	}
	return true
}

func (s *snapshotFiles) giveBack() { s.open.Add(-1) }

// countLayer counts a snapshot's second file, which shows only once it is open, or with -1 gives that back.
func (s *snapshotFiles) countLayer(snapshot *history.Snapshot, sign int64) {
	if snapshot.Layered {
		s.open.Add(sign)
	}
}

// retryFiles gives another turn to the feeds that found no descriptor, if they have waited for a while.
// It returns when to call it again.
func (r *reader) retryFiles(now host.Instant) host.Instant {
	if len(r.fileless) == 0 {
		return host.Never
	}
	if now >= r.retryFilesAt {
		for _, f := range r.fileless {
			if f.fileless = false; r.feeds[f.partition] == f {
				r.enqueue(f)
			}
		}
		r.fileless, r.retryFilesAt = nil, now.Add(exec.RecheckTime)
	}
	return r.retryFilesAt
}

// takeFile reports whether a feed may open its snapshot. If not, it gets another turn later.
func (r *reader) takeFile(f *feed) bool {
	taken := r.files.take()
	if !taken && !f.fileless {
		f.fileless, r.fileless = true, append(r.fileless, f)
	}
	return taken
}
