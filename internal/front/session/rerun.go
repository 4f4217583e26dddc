package session

import (
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/relay"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// A read's reply waits for a lease, which a move can take away. If a redirect would then do harm, the read is forwarded.
// Its input has gone by then, so the session keeps a copy of each small job that has logged nothing.

const (
	maxKeptBytes   = 4 << 10 // of one job
	keptChunkBytes = 8 << 10 // most pipelines fit, and so use one chunk over and over
)

// reruns is what a session needs for that.
type reruns struct {
	kept resp.Writer // the latest requests; held replies refer to it, and to its forerunners
	text []byte      // the present request as it came, unless it has had to wait
	// relay takes one at a time. The session's other relay may already carry later commands.
	relay *relay.Relay
}

// keep is given a job that has just run here, and how many replies were held before it.
func (s *session) keep(j *exec.Job, held int) {
	if len(s.Held) == held || s.Held[held].Wrote() || j.Watched || s.Op.Pop != nil || len(j.Steps) == 0 || jobBytes(j) > maxKeptBytes {
		return
	}
	kept := &s.reruns.kept
	switch {
	case held == s.Head:
		kept.Buf = kept.Buf[:0]
	case len(kept.Buf) > keptChunkBytes:
		kept.Buf = make([]byte, 0, keptChunkBytes+keptChunkBytes/4)
	}
	start := len(kept.Buf)
	if text := s.reruns.text; !j.Exec && len(text) > 0 && text[0] == '*' {
		kept.Buf = append(kept.Buf, text...)
	} else {
		relay.WriteJob(kept, j)
	}
	s.Held[held].Request = kept.Buf[start:]
}

func jobBytes(j *exec.Job) (n int) {
	for i := range j.Steps {
		n += exec.ArgBytes(j.Steps[i].Args)
	}
	return n
}

// startRerun forwards the request of the first held reply, unless no relay can be had.
func (s *session) startRerun(h *exec.HeldReply) {
	r, err := s.newRelay()
	if err != nil {
		return
	}
	r.Resend(h.Request, h.Partition())
	s.reruns.relay = r
	s.noteJob(h.Write)
	s.srv.forwards.Add(1)
}

// settleRerun reports whether its reply has come.
func (s *session) settleRerun(h *exec.HeldReply) bool {
	if !s.settleForwarded(h, s.reruns.relay) {
		return false
	}
	s.reruns.relay.Close()
	s.reruns.relay = nil
	return true
}

// giveUpReruns is called when a partition has not answered. Otherwise each of them would wait out its own timeout.
func (s *session) giveUpReruns(p record.PartitionID) {
	if f, ok := s.failed[p]; ok && f.remedy == rerun {
		s.failed[p] = failure{f.Refusal, giveUp}
	}
}
