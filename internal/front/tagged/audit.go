package tagged

import (
	"slices"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/invariant"
)

// audit is a test build's recount of what a link holds. A count that drifted up would stop the link from being read.
type audit struct {
	pace                      invariant.Pace
	looseRequests, looseBytes int // that the office holds
}

func (u *audit) noteLoose(requests, bytes int) {
	if invariant.Checked {
		u.looseRequests += requests
		u.looseBytes += bytes
	}
}

// run panics if a count is wrong.
func (u *audit) run(ln *Link) {
	if !invariant.Checked || ln.closed || !u.pace.Due() {
		return
	}
	requests, bytes := u.looseRequests+u.checkSheaves(ln), u.looseBytes+ln.sheaved
	for tr := range ln.tracks.all {
		requests += u.checkAnswers(tr)
		bytes += tr.answerBytes
		if tr.runner != nil {
			requests += u.checkRunner(tr)
			bytes += tr.charged
		}
	}
	invariant.Equal("the number of a link's unanswered requests", ln.requests, requests)
	invariant.Equal("the size of a link's requests and answers", ln.Bytes, bytes)
}

// checkSheaves returns how many answers they hold.
func (u *audit) checkSheaves(ln *Link) (answers int) {
	invariant.Must(!ln.anyOpen, "a turn leaves no sheaf open")
	bytes := 0
	for _, l := range ln.busyLines {
		for _, s := range slices.Concat(l.calls, l.syncs) {
			answers, bytes = answers+len(s.notes), bytes+len(s.buf)
			for _, n := range s.notes {
				u.pace.Step()
				tr := n.track
				invariant.Must(tr.line == l && tr.inSheaf() && tr.place >= s.place, "a track's last sheaf is given last")
			}
		}
	}
	invariant.Equal("the size of a link's sheaves", ln.sheaved, bytes)
	return answers
}

// checkAnswers returns how many the track holds.
func (u *audit) checkAnswers(tr *track) (answers int) {
	u.pace.Step()
	if tr.first != nil && tr.inSheaf() {
		invariant.Must(slices.Contains(tr.sheaf.waiting, tr), "a sheaf wakes the answers that are behind it")
	}
	bytes := 0
	for a := tr.first; a != nil; a = a.next {
		u.pace.Step()
		invariant.Must((a.next == nil) == (a == tr.last), "a track's answers end with its last")
		answers++
		bytes += len(a.Bytes)
	}
	invariant.Equal("the size of a track's answers", tr.answerBytes, bytes)
	return answers
}

// checkRunner returns how many of the track's requests have not ended.
func (u *audit) checkRunner(tr *track) (requests int) {
	invariant.Must(tr.track == tr, "a runner serves one track")
	bytes := 0
	for i := range tr.queue {
		u.pace.Step()
		bytes += exec.ArgBytes(tr.queue[i].args)
	}
	invariant.Equal("the size of a track's queue", tr.requestBytes, bytes)
	if tr.running {
		requests++
	}
	return requests + len(tr.queue)
}

// auditReply checks that one gate covers all of the reply that a runner has made, since an answer has no more.
func (r *runner) auditReply() {
	invariant.Must(len(r.Held) <= 1, "a request has one gate at most")
	invariant.Must(len(r.Held) == 0 || r.Status != once.Retry, "a refused request has not run")
}
