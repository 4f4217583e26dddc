package tagged

// A gateway's track carries many clients' requests, and a write that is still on it at its timeout is in doubt. So a request
// that has not run and waits is handed back, whatever it waits for. Its gateway can then send others first, or refuse it.
// The kind of wait only decides how soon. A step must therefore wait by returning false, and not on another thread.

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/store"
)

// holdUp is what is known of the running request's wait.
type holdUp struct {
	since     host.Instant // or 0
	lentAt    host.Instant // as in its last verdict
	notBefore host.Instant // it stays until then, since another sending would be no better off
}

// handsBack is called when the request has not ended, and reports whether it has ended it that way.
func (tr *track) handsBack() bool {
	if due := tr.handBackTime(); tr.Request.Now < due {
		tr.Task.RunBy(due)
		return false
	}
	// While its partition changes roles nothing could pass it, and its gateway must not take that for an overload.
	if tr.copy.Admission(&tr.Request).Outcome != partition.Go {
		tr.Task.RunBy(tr.Request.Now.Add(once.StaleHoldUpTime))
		return false
	}
	forMemory := tr.Working.Waiting()
	if forMemory {
		tr.keepPlace()
	}
	switch {
	case tr.Op.LoanWait.Waiting():
		tr.handBackForLoan()
	case tr.expiring:
		tr.handBack(once.Expiring)
		tr.handedBackFor = once.Busy // those behind it have got no further
	case forMemory, tr.AwaitsThread && tr.Op.Slow, tr.holdUp.lentAt != 0:
		tr.handBack(once.Busy)
	default: // it may be an outage, and this is the answer after which a gateway gives writes their whole timeout
		tr.handBack(once.OnLoan)
	}
	tr.ContinueWith(nil)
	return tr.Resume()
}

// handBackTime notes that the request has not ended, and returns when to hand it back. The track keeps its place in line
// for a thread or for memory.
func (tr *track) handBackTime() (due host.Instant) {
	h := &tr.holdUp
	if tr.Busy || !tr.ofGateway() {
		*h = holdUp{}
		return host.Never
	}
	h.since = cmp.Or(h.since, tr.Request.Now)
	switch forThread := tr.AwaitsThread && tr.Op.Slow; {
	case tr.Working.Waiting():
		due = max(tr.arrived.Add(once.StaleHoldUpTime), h.since.Add(once.LoanHoldUpTime))
	case forThread && len(tr.queue) == 0:
		due = tr.arrived.Add(once.StaleTime)
	case forThread:
		due = tr.queue[0].arrived.Add(once.HoldUpTime)
	case tr.Op.LoanWait.Waiting(): // even with none behind it, since its gateway may be holding those back
		due = tr.arrived.Add(once.LoanHoldUpTime)
	case h.lentAt != 0:
		due = max(tr.arrived.Add(once.StaleHoldUpTime), h.lentAt.Add(once.StaleTime))
	default:
		due = max(tr.arrived.Add(once.StaleTime), h.since.Add(once.StaleHoldUpTime))
	}
	return max(due.Add(time.Duration(tr.opBytes+tr.requestBytes)*resendTimePerByte), h.notBefore)
}

// handBack refuses the request and those behind it. They get the same reason, since their client may have given it up.
func (tr *track) handBack(why string) {
	tr.handBackQueue(why)
	tr.RefuseTag(why)
}

func (tr *track) handBackQueue(why string) {
	tr.handedBack, tr.handedBackFor = len(tr.queue), why
	tr.callQueuedInquiries()
}

// handBackForLoan also lists the requests behind it that would wait too. Its gateway would otherwise learn of them one by
// one, and a crowd on a lent key would keep the partition's other keys from everybody.
func (tr *track) handBackForLoan() {
	keys := make([][][]byte, len(tr.queue))
	for i := range tr.queue {
		keys[i] = tr.queue[i].keys()
	}
	var tags []uint64
	tr.copy.Loans().Visit(&tr.Request, func(v partition.Active) {
		for i := range keys {
			if anyLent(keys[i], v.Held()) {
				tags = append(tags, tr.queue[i].Tag)
			}
		}
	})
	tr.handBack(once.OnLoan)
	tr.Out.Buf = once.AppendWaiting(tr.Out.Buf, tags)
}

func anyLent(keys [][]byte, held store.Held) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return held[string(key)] != 0 })
}

// keys returns those that the request names.
func (r *taggedRequest) keys() (keys [][]byte) {
	if r.Verb == once.Wait {
		return r.args[1:]
	}
	for words, rest, ok := once.CutCommand(r.args); ok; words, rest, ok = once.CutCommand(rest) {
		spec, _ := command.Lookup(words)
		if spec == nil || spec.Scope != command.Keyed && spec.Scope != command.Script {
			continue
		}
		if _, why := spec.Slot(0, words); why == "" {
			keys = slices.AppendSeq(keys, spec.Keys(words))
		}
	}
	return keys
}
