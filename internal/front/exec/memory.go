package exec

import (
	"errors"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/replica/partition"
)

// errNoRoom undoes a job that the allowance has no room for. No client sees it.
var errNoRoom = errors.New("the job has to wait for memory")

// AwaitRoom reports whether the operation must wait for the memory that its last attempt lacked. That wait does not
// count towards its deadline.
func (x *Executor) AwaitRoom() (v partition.Verdict, waits bool) {
	if x.Working.Ask(x.Op.Needs) {
		return v, false
	}
	x.Op.Since = 0
	return partition.Verdict{Outcome: partition.Wait, Until: x.Request.Now.Add(RecheckTime)}, true
}

// Reserve tries to raise the running job's memory to so many bytes in all. It may be called on the job's thread.
func (x *Executor) Reserve(bytes int) bool {
	if x.Lacks == 0 && bytes > SmallBytes && !x.Working.Try(bytes) {
		x.Lacks = bytes
	}
	return x.Lacks == 0
}

// runMetered runs a job within the allowance.
func (x *Executor) runMetered(j *Job, call *command.Call, t *partition.Txn, steps int) error {
	out := call.Out
	before := out.Buf
	out.Room, call.HandedOver, call.TookOut, x.owed = x, 0, false, j.Owed
	call.CountsRemoved, call.Notes, x.lookups = j.Numbered != nil && t.Crowded(), nil, lookups{}
	err := x.runObserved(j, call, t, steps)
	x.popped = poppedBy(call)
	if len(x.mail) > 0 {
		err = x.takeMail(j, t, &out.Buf, len(before), err)
	}
	if out.Room = nil; err == nil && cap(out.Buf) > cap(before) {
		x.Reserve(cap(out.Buf)) // it may have grown by many small parts
	}
	if err == nil && x.Lacks == 0 && j.Numbered != nil {
		// What the job has popped or removed needs no more memory as a stored reply than it had.
		if reply := out.Buf[len(before):]; !t.MayStore(reply[min(max(call.HandedOver, 0), len(reply)):]) {
			err = errNoRoomForReply
		} else if j.MaxReply > 0 && len(reply) > j.MaxReply {
			err = errUndelivered
		}
	}
	if x.Lacks == 0 {
		return err
	}
	out.Buf, x.Op.Needs, x.Lacks = before, max(x.Op.Needs, x.Lacks), 0
	return errNoRoom
}

// poppedBy is HeldReply.Popped for a job that has run.
func poppedBy(call *command.Call) int {
	if !call.TookOut {
		return 0
	}
	return max(call.HandedOver, 1)
}

// ErrNoStandingRoom refuses memory that a client could keep for ever.
const ErrNoStandingRoom = "OOM this node has no room for more watches, waits or filters"

// EndWork gives back the memory of a job that is not running. Its reply has been counted elsewhere by now.
func (x *Executor) EndWork() {
	if !x.Busy && !x.AwaitsThread {
		x.Working.Settle(0)
	}
}

// DropWork is EndWork for an executor that will run no more.
func (x *Executor) DropWork() {
	if !x.Busy {
		x.Working.Release()
	}
}

// ArgBytes is the memory that arguments take.
func ArgBytes(args [][]byte) (n int) {
	for _, arg := range args {
		n += len(arg) + 24
	}
	return n
}

// RunBriefly runs a job in its caller's Txn, unless it would have to wait for a thread or for memory.
func (x *Executor) RunBriefly(j *Job, t *partition.Txn) error {
	return x.runMetered(j, &x.Call, t, command.QuickSteps)
}
