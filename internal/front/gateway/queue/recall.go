package queue

import (
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/once"
)

// Nothing shows that a command is slow until it runs, so a client may have sent a thousand before other clients'
// requests. A node therefore hands a slow request back once it has kept the next waiting, with all that are behind it.
// It does the same when their replies turn out far larger than a window allows for.
// The numbered ones among those are refused as out of turn.
//
// If each of those writes was sent just once, and all those refusals have come, no sending of them can ever run. It is
// as if they had never been sent. So they give their numbers up, and the slow client's requests go behind the others'.
// In any doubt the numbers are first skipped (skip.go). Failing that, the writes keep them, and only reads pass.
//
// A write that has given its number up can also be refused. So in a surge of slow ones, none is still on its way at its timeout.
//
// So it is too when the head must wait for room on a disk. Between its sendings it has no number, so other clients'
// deletes pass it, and it is not in doubt if its time runs out.

const (
	// recallTime is how long the refusals are waited for.
	recallTime = 500 * time.Millisecond
	// diskFullPause is the longest pause while a disk is full, and so what the reads that pass wait.
	diskFullPause = 16 * time.Millisecond
	// maxSlowWeight is how much of a slow client's requests is sent at once, since they may be handed back again.
	maxSlowWeight = 256 << 10
)

// recall is a queue's part in that.
type recall struct {
	resent uint64 // the id's highest number that has been sent twice
	// pinned is the last number that a recall for a loan could not take back, or 0. No more are given out until it is
	// answered. They would be sent twice in their turn, and no write would pass one of a lent key ever again.
	pinned uint64

	// The serials of the head's sending and of the last, or 0 if none is under way. Nothing is sent meanwhile.
	first, last uint64
	// void says that no write has had another sending, and owed counts the refusals that have yet to come.
	void bool
	owed uint64
	// asked says that the numbers have been put up for skipping.
	asked bool
	// took is how long the head was away.
	took time.Duration
	// again says that the head was known to be slow.
	again bool
	// forLoan says that it waits for a transaction, whose home may be out. That is no overload, so it gets nearly its whole timeout.
	forLoan bool
	// forRoom says that it was refused for a full disk.
	forRoom bool
	// numbered has the tags of the writes behind such a head, since a read may get the same refusal.
	numbered map[uint64]bool
}

// countRefusals comes before the queue is rewound for a head whose sending will never run.
func (q *Queue) countRefusals() {
	c := &q.recall
	c.first, c.last, c.void, c.owed = q.Head.Tag>>partitionBits, q.serial, c.resent < max(q.Floor, 1), q.nextNumber-q.Floor
	if q.Head.Number != 0 {
		c.owed--
	}
}

func (q *Queue) awaitRefusals() {
	if c := &q.recall; c.void && c.owed > 0 {
		q.pauseFor(recallTime)
	} else {
		q.refusalsCame()
	}
}

func (q *Queue) refusalsCame() {
	if q.recall.forRoom {
		q.endRecall()
		q.pauseFor(q.pause)
	} else {
		q.pauseFor(0)
	}
}

// beginRecall is called when the head has been handed back, with the tags of any others that are sure to be slow too.
func (q *Queue) beginRecall(alike map[uint64]bool) {
	q.countRefusals()
	q.recall.again, q.recall.took = q.Head.Slow, q.Account.Now.Sub(q.Head.sentAt)
	slow := map[any]bool{q.Head.sender(): true}
	for r := q.Head; r != q.unsent; r = r.After {
		if alike[r.Tag] {
			slow[r.sender()] = true
		}
	}
	q.setAside(func(r *Request) bool { return slow[r.sender()] })
	q.rewindCalmly()
	q.awaitRefusals()
}

// rewindCalmly is rewind for a cause that is no fault.
func (q *Queue) rewindCalmly() {
	upset, resending := q.Upset, q.resending
	q.rewind()
	q.Upset, q.resending = upset, resending
}

// awaitRoom is called when the head has been refused for a full disk.
func (q *Queue) awaitRoom(a *once.Answer) {
	q.countRefusals()
	q.recall.forRoom, q.recall.numbered = true, map[uint64]bool{}
	for r := q.Head; r != q.unsent; r = r.After {
		q.recall.numbered[r.Tag] = r.Number != 0
	}
	q.noteLackOfRoom(a)
	q.refused()
	q.awaitRefusals()
}

// passThoseThatLackRoom ends the pause after that. Reads go first, since a write may turn out to lack room too.
func (q *Queue) passThoseThatLackRoom() {
	lackRoom, unnumbered := q.lackRoom, q.nextNumber == q.Floor && !q.opening
	if !unnumbered {
		q.settleDoubts()
	}
	q.setAside(func(r *Request) bool { return lackRoom[r.sentAs] })
	q.letOthersPass(func(r *Request) bool { return !lackRoom[r.sentAs] && (unnumbered || r.Verb == once.Read) })
	q.sendAhead(func(r *Request) bool { return !lackRoom[r.sentAs] && r.Verb == once.Read && r.Client != nil })
}

// settleDoubts is for writes that lack room and must keep their numbers, as after a failover. It disarms those whose time
// is nearly up, or that hold up another client's write. Each gets an earlier sending's reply, or a refusal.
func (q *Queue) settleDoubts() {
	var waiting []*Request
	senders, settled := map[any]bool{}, 0
	for r := q.Head; r != nil; r = r.After {
		switch mayDisarm := r.Number != 0 && r.Client != nil; {
		case q.lackRoom[r.sentAs] && mayDisarm:
			senders[r.sender()], waiting = true, append(waiting, r)
			if r.Client.HeadDue().Sub(q.Account.Now) < q.Account.Config.Timeout/4 {
				settled = len(waiting)
			}
		case q.lackRoom[r.sentAs]:
			senders[r.sender()] = true
		case r.Writes() && r.Client != nil && !senders[r.sender()]:
			settled = len(waiting)
		}
	}
	for _, r := range waiting[:settled] {
		r.Client.NoteGrowth(-q.Disarm(r))
	}
}

// setAside marks some requests as slow. They leave their windows to the others, and their clients start no more meanwhile.
func (q *Queue) setAside(chosen func(*Request) bool) {
	for r := q.Tail; r != nil; r = r.Before {
		if !chosen(r) {
			continue
		}
		r.Slow = true
		q.Account.Pool.Unload(r)
		if r.Client != nil && !r.IsPart() {
			r.Client.HoldBehind(r)
		}
	}
}

// noteRecalled is given each answer to a sending that is no longer waited for.
func (q *Queue) noteRecalled(a *once.Answer) {
	c, serial := &q.recall, a.Tag>>partitionBits
	if c.owed == 0 || serial <= c.first {
		return
	}
	if a.Status == once.Retry && (string(a.Bytes) == once.OutOfTurn || string(a.Bytes) == once.DiskFull && c.numbered[a.Tag]) {
		c.owed--
	}
	if c.owed == 0 || serial == c.last {
		q.refusalsCame()
	}
}

// endRecall comes before the queue is sent again.
func (q *Queue) endRecall() {
	c := q.recall
	void := c.void && c.owed == 0 && !q.opening
	if !void && !c.forRoom && !c.asked && q.skip() {
		q.recall.asked, q.recall.owed = true, 0
		return
	}
	q.recall = recall{resent: c.resent}
	if void {
		q.takeNumbersBack(q.Head, q.Floor)
	}
	switch {
	case !void || c.forRoom:
	case c.forLoan:
		q.refuseWithin(min(c.took*3/2, q.Account.Config.Timeout/12), errtext.Unavailable)
	default:
		q.refuseTheLate(c.took)
	}
	if q.Head == nil || c.forRoom {
		return
	}
	if q.opening && q.Head.Verb != once.Open { // all writes wait for that request, and it needs no keys
		defer q.sendAhead(func(r *Request) bool { return r.Verb == once.Open })
	}
	if c.forLoan {
		q.passThoseThatAwaitLoans(void)
		return
	}
	if !void {
		q.letOthersPass(func(r *Request) bool { return r.Verb == once.Read && r.OneValue })
		return
	}
	// Any other may be slow too, and take the head's turn on the thread. So in the end only plain commands pass it.
	overdue := q.Head.Client != nil && q.Head.Client.HeadDue().Sub(q.Account.Now) < q.Account.Nodes.Timeout-q.Account.Config.Timeout/2
	head := q.Head
	q.sendAhead(func(r *Request) bool { return r == head && (overdue || c.again) || r.sender() != head.sender() })
	if overdue {
		q.letOthersPass(func(r *Request) bool { return !r.Slow && r.Spec != nil && r.Spec.Scope == command.Keyed })
	} else {
		q.sendAhead(func(r *Request) bool { return !r.Slow })
	}
}

// passThoseThatAwaitLoans ends a recall for a loan. Unless that was void, the writes have to keep their order.
func (q *Queue) passThoseThatAwaitLoans(void bool) {
	if !void && q.nextNumber > q.Floor {
		q.recall.pinned = q.nextNumber - 1
	}
	head := q.Head
	passes := func(r *Request) bool { return void || r.Verb == once.Read }
	q.sendAhead(func(r *Request) bool { return passes(r) && r.sender() != head.sender() }) // its loan may outlast theirs
	q.sendAhead(func(r *Request) bool { return passes(r) && !r.Slow })
}

// refuseTheLate refuses the writes that are too near their timeout to be handed back once more, since those would end in
// doubt. None has a number. took is how long the last hand-back did.
func (q *Queue) refuseTheLate(took time.Duration) {
	a := q.Account
	needed := min(max(took*3/2, a.AnswerTime()), 2*a.AnswerTime())
	if refused := q.refuseWithin(needed, errtext.Overloaded); refused || a.Now < q.StrainedUntil {
		q.StrainedUntil = a.Now.Add(a.Config.Timeout)
	}
}

// refuseWithin does so for those that have less than some time left, and reports whether there were any.
func (q *Queue) refuseWithin(left time.Duration, why string) (refused bool) {
	a, spared := q.Account, map[Client]bool{}
	q.refusing = true
	defer func() { q.refusing = false }()
	for next := q.Head; next != nil; {
		r, c := next, next.Client
		if next = r.After; r.post.Refusable() && r.post.due().Sub(a.Now) < left {
			refused = r.post.Refuse(why) || refused
		}
		if c == nil || spared[c] {
			continue
		}
		if spared[c] = r.Number != 0 || r.Pop != nil || r.IsPart() || c.DueOf(r).Sub(a.Now) >= left; !spared[c] && r.Writes() {
			q.remove(r)
			c.Fail(r, why)
			refused = true
		}
	}
	return refused
}

// noteLackOfRoom takes the answer to a request behind one that was refused. If it lacks room too it must not pass, or
// each such read would cost the others one more pause.
func (q *Queue) noteLackOfRoom(a *once.Answer) {
	if q.DiskFull && a.Status == once.Retry && string(a.Bytes) == once.DiskFull {
		if q.lackRoom == nil {
			q.lackRoom = map[uint64]bool{}
		}
		q.lackRoom[a.Tag] = true
	}
}

// letOthersPass is sendAhead for requests that are to pass the head.
func (q *Queue) letOthersPass(passes func(*Request) bool) {
	head := q.Head
	q.sendAhead(func(r *Request) bool { return r != head && r.Client != nil && passes(r) })
	q.lackRoom = nil
}

// sendAhead moves the chosen requests to the front, unless some are in flight. None passes an earlier one of its own
// client, and no write passes a letter, since that does not say which client it is from.
func (q *Queue) sendAhead(chosen func(*Request) bool) {
	if q.flying > 0 {
		return
	}
	var ahead, behind []*Request
	passed, letters := map[any]bool{}, false
	for r := q.Head; r != nil; r = r.After {
		letters = letters || r.post != nil
		if chosen(r) && !passed[r.sender()] && (!letters || r.Verb == once.Read) {
			ahead = append(ahead, r)
		} else {
			behind, passed[r.sender()] = append(behind, r), true
		}
	}
	q.Head, q.Tail = nil, nil
	for _, r := range append(ahead, behind...) {
		r.Before, r.After = q.Tail, nil
		q.stitch(r)
	}
	q.unsent = q.Head
}

// sender is the same for all of a client's requests, even those that it has given up on.
func (r *Request) sender() any {
	c := r.Client
	if r.Pop != nil {
		c = r.Pop.Owner()
	}
	if c == nil {
		return r.Alias
	}
	return c.Identity()
}
