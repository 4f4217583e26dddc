package inside

import (
	"bytes"
	"slices"
	"time"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A transaction or script may be saved after its client has been told UNKNOWN, or has gone. Its gate can still tell, so
// that is kept with its mail, which is posted if the gate opens. This is only for format level 3, at which no record has mail.

const (
	// lateMailTime ends the wait, since a node that is given no copy of the partition again never learns the outcome.
	lateMailTime, lateMailPoll = 10 * time.Minute, time.Second
	// doubtfulBytes is about what a doubtful write takes besides its mail.
	doubtfulBytes = 160
)

// LateMail is a session's writes in doubt that have mail, oldest first. It outlives the session.
type LateMail struct {
	gateways *Gateways
	worker   *loop.Loop
	task     *loop.Task
	claim    allowance.Claim
	order    pubsub.Order
	inDoubt  pubsub.Doubts // the session's
	writes   []doubtful
}

type doubtful struct {
	partition.Gate
	mail   pubsub.Mail
	place  uint64
	until  host.Instant
	settle func() // ends the session's doubt
}

// NewLateMail returns that of a session on a worker.
func (g *Gateways) NewLateMail(worker *loop.Loop) *LateMail {
	l := &LateMail{gateways: g, worker: worker}
	l.task = worker.NewTask(l.run)
	l.claim = g.env.Allowance.Claim(allowance.Standing, l.task)
	return l
}

// Keep takes the mail from a held reply, if there is the memory, and adds it to the session's doubts.
func (l *LateMail) Keep(h *exec.HeldReply, reply []byte, inDoubt *pubsub.Doubts) {
	mail, _ := pubsub.Detach(reply)
	fits := l.claim.Try(l.claim.Bytes() + doubtfulBytes + len(mail))
	if fits {
		l.writes = append(l.writes, doubtful{h.Gate, bytes.Clone(mail), l.order.Doubt(), h.Since.Add(lateMailTime), inDoubt.Add(pubsub.Letter)})
		l.inDoubt = *inDoubt
		l.task.Post()
	}
}

// MakeWay is called before the session posts mail in its turn. It accepts nil.
func (l *LateMail) MakeWay(mail pubsub.Mail) {
	if l != nil && len(l.writes) > 0 {
		l.post(l.gateways.env.Host.Now())
		l.order.Note(mail)
	}
}

// run asks the gates as of a time when none had lost patience, so that those that are shut will wake it.
func (l *LateMail) run() {
	if l.post(0); len(l.writes) > 0 {
		l.task.RunBy(l.gateways.env.Host.Now().Add(lateMailPoll))
	}
}

// post posts the mail of the writes that are saved, and drops that of the lost.
func (l *LateMail) post(asOf host.Instant) {
	now := l.gateways.env.Host.Now()
	undecided := map[record.PartitionID]bool{} // or a later write could be saved between two looks, and pass
	l.writes = slices.DeleteFunc(l.writes, func(w doubtful) bool {
		outcome := partition.Unknown
		if !undecided[w.Partition()] && !l.inDoubt.Bar(pubsub.Letter) { // an earlier one that was forwarded goes first
			outcome = w.Poll(l.task, asOf).Outcome
		}
		switch {
		case outcome == partition.Go:
			l.gateways.PostHome(l.order.AdmitLate(w.mail, w.place), true, func([]byte) { l.worker.Do(w.settle) })
		case outcome != partition.Lost && now < w.until:
			undecided[w.Partition()] = true
			return false
		default:
			w.settle()
		}
		l.order.Settle()
		l.claim.Settle(l.claim.Bytes() - doubtfulBytes - len(w.mail))
		return true
	})
}
