package feed

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Recalling one record's strings can take longer than a consumer waits for a READ. So a batch gives it only searchTime. It
// is then begun again as a job of its own, while READs are answered and the connection's other streams go on.

const (
	searchTime = time.Second
	// keysPatience is how long a batch waits for a script to give up the keys. Every batch in line waits with it.
	keysPatience = batchTime / 2
)

// longSearch is such a job. It may hold a record's worth of strings, so a node has one at a time.
type longSearch struct {
	feed  *feed
	claim allowance.Claim
	// over is set when the job ends, and when the reader drops it. The later of the two releases the claim.
	over   atomic.Bool
	values map[string][]byte
	err    error
}

// searchApart starts one for a feed's next record, unless another is under way. The next batch then tries again.
func (r *reader) searchApart(f *feed, w *rewrite, rest record.Run) {
	s := &longSearch{feed: f, claim: r.x.Env.Allowance.Claim(allowance.Recalled, r.x.Task)}
	if r.search != nil || !s.claim.Try(record.MaxBytes) {
		return
	}
	r.search = s
	r.forget(f)
	q := &partition.Recall{Index: f.next, Disk: r.disk, Stop: s.over.Load}
	r.listKeys(f, w, rest, q)
	r.x.Env.Scheduler.Go(scheduler.Backfill, func(thread *scheduler.Job) {
		q.Step = thread.Step
		if s.values, s.err = f.Recall(q); s.over.Swap(true) {
			s.claim.Release()
		} else {
			f.Wake()
		}
	})
}

// searchFor returns a feed's long search, or nil.
func (r *reader) searchFor(f *feed) *longSearch {
	if r.search == nil || r.search.feed != f {
		return nil
	}
	return r.search
}

func (r *reader) awaitsSearch(f *feed) bool {
	s := r.searchFor(f)
	return s != nil && !s.over.Load()
}

// dropSearch stops the reader's search, or frees what it has found.
func (r *reader) dropSearch() {
	if r.search.over.Swap(true) {
		r.search.claim.Release()
	}
	r.search = nil
}

// find is Recall, unless a long search has ended with the answer.
func (r *reader) find(f *feed, q *partition.Recall) (map[string][]byte, error) {
	s := r.searchFor(f)
	if s == nil {
		return f.Recall(q)
	}
	r.dropSearch()
	return s.values, s.err
}
