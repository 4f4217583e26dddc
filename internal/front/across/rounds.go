package across

// Each transaction has a task of its own, so nothing else would stop a worker from running hundreds of their scripts in
// one round. Every save, return and take-back needs several rounds, and would then outlast a gateway's timeout. So
// all of an office's jobs at their homes share one turn in each round, as those of one connection do.

import (
	"time"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/loop"
)

// rounds is an office's part in that.
type rounds struct {
	spent   time.Duration // since the last turn began
	waiting []*runner
	called  *runner
	task    *loop.Task // which begins the next
}

// awaitRound reports whether a job must wait for a later round, and then has again called in that. One that runs no
// commands never does: it may be a repeat, whose gateway has little time left.
func (r *runner) awaitRound(j *exec.Job, again func()) (waits bool) {
	rs := &r.office.rounds
	d, atHome := j.Part.(*decision)
	if !atHome || d.attempt == nil || d.veto != nil || rs.called == r || rs.spent < exec.TurnTime && len(rs.waiting) == 0 {
		return false
	}
	rs.waiting = append(rs.waiting, r)
	r.then(func() bool {
		if rs.called != r {
			return false
		}
		again()
		rs.called = nil
		return true
	})
	return true
}

func (rs *rounds) spend(took time.Duration) {
	if rs.spent += took; rs.spent >= exec.TurnTime {
		rs.task.Post()
	}
}

func (rs *rounds) beginTurn() {
	for rs.spent = 0; rs.spent < exec.TurnTime && len(rs.waiting) > 0; {
		rs.called, rs.waiting[0], rs.waiting = rs.waiting[0], nil, rs.waiting[1:]
		rs.called.Run()
	}
}
