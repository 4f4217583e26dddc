package tagged

import (
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
)

// A script may run for longer than a gateway's timeout, which would leave it in doubt, and all the writes behind it.
// So the gateway is told that it is still running, and that those will be handed back.

// report is a track's part in that.
type report struct {
	task *loop.Task
	tag  uint64 // of the script
}

// awaitsItself reports whether a job waits for an earlier sending of it, as it does after its link has broken.
func (tr *track) awaitsItself(j *exec.Job, v partition.Verdict) bool {
	return v.LentAt != 0 && tr.Request.Now.Sub(v.LentAt) >= once.HoldUpTime && j.Numbered != nil && tr.copy.IsRunning(j.Numbered)
}

// reportRunning is called when a script has gone to another thread, or is found there.
func (tr *track) reportRunning() {
	if !tr.ofGateway() {
		return
	}
	if tr.report == nil {
		tr.report = &report{task: tr.Worker.NewTask(tr.sendReport)}
	}
	tr.report.tag = tr.header.Tag
	tr.report.task.RunBy(tr.Request.Now.Add(once.HoldUpTime))
}

func (tr *track) sendReport() {
	ln := tr.link
	if ln.closed || tr.runner == nil || !tr.running || tr.header.Tag != tr.report.tag || !tr.Busy && !tr.copy.IsRunning(&tr.numbered) {
		return
	}
	now := ln.x.Host.Now()
	if due := tr.arrived.Add(once.HoldUpTime); now < due { // the timer was an earlier script's
		tr.report.task.RunBy(due)
		return
	}
	tr.report.task.RunBy(now.Add(once.ReportPeriod))
	tags := make([]uint64, len(tr.queue))
	for i := range tr.queue {
		tags[i] = tr.queue[i].Tag
	}
	tr.handBackQueue(once.Busy)
	ln.conn.Give(once.Answer{Tag: tr.header.Tag, Status: once.Running, Bytes: once.AppendWaiting(nil, tags)})
	ln.x.Task.Post()
}
