package session

import (
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/replica/partition"
)

// A partition posts a job's mail as soon as the job is saved, and knows nothing of the connection's other commands. So a
// job that may publish runs only when no earlier command could still be overtaken by its messages. The rules are a
// gateway's (gateway/client/publisher.go), and one more for the commands that a client is about to send again.

// awaitsOtherWays reports whether a job with keys must wait for earlier replies. Their gates then wake the task.
func (s *session) awaitsOtherWays(j *exec.Job) bool {
	if !s.Holding() || !j.MayPublish(s.srv.Scripts()) || s.Settled() {
		return false
	}
	p := s.Env.Keeper().Env.Settings.PartitionOf(j.Slot)
	for i := len(s.Held) - 1; i >= s.Head; i-- {
		h := &s.Held[i]
		if s.hasLetters(h) || h.Partition() != p {
			return true
		}
		if h.OneWay {
			break
		}
	}
	s.Held[len(s.Held)-1].OneWay = true
	return false
}

// overtakesDoubt reports whether a job would run on a copy, and might publish ahead of a message that is in doubt.
func (s *session) overtakesDoubt(j *exec.Job, c *partition.Copy) bool {
	return s.inDoubt.Bar(pubsub.Way(c.ID())) && s.mayPublishOn(j, c)
}

// overtakesRefusal reports whether a job would run on a copy, and might publish ahead of a command that has been redirected.
func (s *session) overtakesRefusal(j *exec.Job, c *partition.Copy) bool {
	return len(s.unseen) > 0 && s.mayPublishOn(j, c)
}

func (s *session) mayPublishOn(j *exec.Job, c *partition.Copy) bool {
	return j.MayPublish(s.srv.Scripts()) && c.Admission(&s.Request).Outcome != partition.Moved
}

// doubtMail is for a held reply that is given up for UNKNOWN, since its write may or may not be saved.
func (s *session) doubtMail(h *exec.HeldReply) {
	if _, mailed := h.Receipt(); !mailed {
		return
	}
	settle, w := s.inDoubt.Add(pubsub.Way(h.Partition())), s.worker
	s.srv.inside.Inquire(&h.Gate, nil, func([]byte) { w.Do(settle) })
}
