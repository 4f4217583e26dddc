package exec

import (
	"errors"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/replica/partition"
)

// A numbered write is a job like any other, with two differences. The partition's table is asked first
// whether it is to run, and its reply is logged with its changes, whatever that reply is.

var errNoRoomForReply = errors.New("OOM command not allowed when the stored replies of numbered writes have filled the node's memory")

var errUndelivered = errors.New(once.Undelivered)

// takeTurn reports whether a numbered write is to run. If not, it has ended t and queued the answer.
func (x *Executor) takeTurn(j *Job, t *partition.Txn) (runs bool) {
	var g partition.Gate
	start := len(x.Out.Buf)
	x.Status = once.Done
	switch turn, reply := t.TakeTurn(j.Numbered, &g); turn {
	case partition.Runs:
		if j.Stamp != nil {
			t.Stamp(j.Stamp)
		}
		if j.Numbered.Empty {
			x.Status = once.Skipped
		} else if j.Unlogged != nil && !j.Numbered.Harmless && t.Crowded() { // a read must not fail for want of room
			t.KeepTurn()
			x.Status = once.Unlogged
		}
		return true
	case partition.OutOfTurn:
		x.RefuseTag(once.OutOfTurn)
		return false
	case partition.Gone:
		x.Status = once.Gone
	case partition.Repeated:
		x.giveAgain(reply)
	}
	x.Hold(&g, start, true)
	return false
}

func (x *Executor) giveAgain(reply string) {
	if x.Out.Buf, x.Status = append(x.Out.Buf, reply...), once.Done; reply == "" {
		x.Status = once.Skipped
	}
}

// repeats queues the answer to a write whose number is used, which needs no keys. It reports whether it is such.
func (x *Executor) repeats(j *Job, c *partition.Copy) bool {
	var g partition.Gate
	start := len(x.Out.Buf)
	reply, repeated := c.Repeat(j.Numbered, &x.Request, &g)
	if repeated {
		x.giveAgain(reply)
		x.Hold(&g, start, true)
	}
	return repeated
}

// RefuseTag makes a track's answer a refusal.
func (x *Executor) RefuseTag(why string) {
	x.Worker.Refusals.Add(1)
	x.Status, x.Out.Buf = once.Retry, append(x.Out.Buf, why...)
}
