// Package queue holds each partition's requests until they are answered, and runs each write once.
//
// The essay in queue.go says why that is safe. owners.go has all that a queue knows of clients and their commands.
package queue

import (
	"bytes"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// When a node fails, nobody can tell which of the requests sent to it have run. A queue sends them
// all again, and these rules make that safe. front/once/README.md has the node's side.
//
// A write gets a number when it is first sent, under an id that the partition gave out. The partition runs each number
// once and in order, and keeps the reply. An earlier sending may always have run. So a write that was sent twice gets no second
// number, not even when its id is gone, and a refusal is never passed on to its client. A write that nobody waits for
// any more stays in the queue, with its commands removed. That uses its number up, so the original cannot land after
// later commands.
//
// Reads have no numbers, so the queue keeps them in order. It holds reads and writes together, and accepts only the
// answer to its head. If that is a refusal, or will not come, everything is sent again under new tags, and answers to
// the old ones are ignored. So no read passes an earlier write. Nor does one see a later write, since a client starts
// no write while it has a read in the queue (see client/order.go). The one exception is a head that waits for a full disk
// or a thread, which other clients may pass. A write gives its number up for that only if the node has said that its one
// sending will never run (recall.go).

const (
	// maxFlyingBytes, with once.Window, bounds what is sent and unanswered. So a busy partition cannot fill
	// the room that its node has for the link.
	maxFlyingBytes = 4 << 20
	// idleIDTime is half the time after which a partition drops an idle id.
	idleIDTime = 5 * time.Minute
	// A partition keeps a reply until a later write raises the floor past it. If the reply is over keptReplyBytes and
	// no write comes within floorTime, the queue sends an empty one.
	keptReplyBytes, floorTime = 1 << 10, 100 * time.Millisecond
	// It keeps an id for long while a reply may be a popped element. So one follows those too, after a longer time.
	slowFloorTime = time.Minute
	// A tag has the partition's number in its low bits, and a serial number above them.
	partitionBits = 15
)

// Queue is one account's unanswered requests to one partition, oldest first.
type Queue struct {
	Account   *Account
	Partition int
	Link      *link.Link // to its active

	Head, Tail  *Request
	unsent      *Request // the first that has not been sent since the last rewind
	Reads       int      // the requests that are not writes
	flying      int
	flyingBytes int
	serial      uint64
	sentIn      uint64 // of its last sending
	light       admit.Window

	ID, Floor, nextNumber uint64 // the id is 0 until one is open
	opening               bool
	skipping              bool // see skip.go
	numberedAt, savedAt   host.Instant

	// refusing says that unsent writes are being refused. A refusal may add its client's next letter, which must not send the rest.
	refusing bool
	// Late says that a request has timed out since the last answer.
	Late bool
	// Upset says that a fault has had it send its requests again since then.
	Upset bool
	// resending is the same, but ends with any answer, even to a probe.
	resending bool
	// DiskFull says that a request is waiting for room on a disk.
	DiskFull bool
	// lackRoom has the tags of the requests behind it that have been refused for that too, since reads last passed.
	lackRoom   map[uint64]bool
	running    running
	saves      saves
	AnsweredAt host.Instant
	outage     outage
	pause      time.Duration // the last, or 0 if there has been an answer since
	admit.Pressure

	resumeAt, floorAt host.Instant // or 0

	// A plain request uses only the start of this, and nothing behind it unless its key is hot (warm.go).
	recall recall

	twins     twins
	setback   setback
	backAt    host.Instant // when it was first answered after its last fault
	task      *loop.Task
	mailing   admit.Window
	lanes     lanes // for the crossings that have their home here
	Letters   letters
	Waiters   map[uint64]Pop      // that have a place on the node, by tag
	inquiries map[uint64]*inquiry // likewise
	_         [88]byte            // which makes an odd number of whole cache lines, so that queues use all the cache's sets
}

// Add puts a request at the end, and sends it if it can.
func (q *Queue) Add(r *Request) {
	switch q.insert(r, nil); {
	case q.refusing:
		q.wakeBy(q.Account.Now)
	case r.Plain && q.sendPlain(r):
	default:
		q.send(host.Never)
	}
}

// insert puts a request before another that is unsent, or at the end.
func (q *Queue) insert(r, after *Request) {
	r.Queue, r.Before, r.After, r.Passage = q, q.Tail, after, Passage{through: q, queuedAt: q.Account.Now}
	if after != nil {
		r.Before = after.Before
	} else if q.Head == nil && !q.Late {
		q.noteHope()
	}
	if q.stitch(r); q.unsent == after {
		q.unsent = r
	}
	if r.Verb != once.Write {
		if q.Reads++; r.Client != nil {
			r.Client.NoteRead(q.Partition)
		}
	}
}

// stitch points a request's neighbours at it.
func (q *Queue) stitch(r *Request) {
	*q.pointerAfter(r.Before), *q.pointerBefore(r.After) = r, r
}

func (q *Queue) pointerAfter(r *Request) **Request {
	if r == nil {
		return &q.Head
	}
	return &r.After
}

func (q *Queue) pointerBefore(r *Request) **Request {
	if r == nil {
		return &q.Tail
	}
	return &r.Before
}

func (q *Queue) remove(r *Request) {
	*q.pointerAfter(r.Before), *q.pointerBefore(r.After) = r.After, r.Before
	if q.unsent == r {
		q.unsent = r.After
	}
	if r.Verb != once.Write {
		q.Reads--
	}
	q.land(r)
	q.Account.Pool.Unload(r)
	r.Queue, r.Before, r.After = nil, nil, nil
	if q.Late && q.Head == nil {
		q.wakeBy(q.Account.Now) // for a probe
	}
	if q.IsLane() && q.Head == nil {
		q.noteIdle()
	}
}

// land stops waiting for the answer to a request's sending, if there is one.
func (q *Queue) land(r *Request) {
	if r.Tag != 0 {
		q.flying, q.flyingBytes, r.Tag = q.flying-1, q.flyingBytes-len(r.Buf), 0
		q.Link.Flying--
	}
}

// send sends the unsent requests that are due by a time. It returns when the next is due, or Never if that has to wait.
func (q *Queue) send(dueBy host.Instant) (next host.Instant) {
	if q.recall.last != 0 && q.resumeAt == 0 && !q.skipping {
		q.endRecall()
	}
	if q.running.tag != 0 && !q.awaitsScript() {
		q.endRunning()
	}
	for q.unsent != nil && q.hasRoom() && q.Link.TakesRequests() && !q.awaitsScript() {
		r := q.unsent
		if q.skipping && r.Verb != once.Skip || q.flying > 0 && q.IsLane() {
			break
		}
		if r.Due > dueBy {
			return r.Due
		}
		if r.Slow && q.flying > 1 && q.flying*q.Account.Turns.Weigh(r.Kind, len(r.Buf)) >= maxSlowWeight { // the second has the first handed back
			break
		}
		if q.DiskFull && r.Slow && r.Number == 0 && r.aboutToTimeOut(q.Account.Now) { // in flight then, it would be in doubt
			if q.flying == 0 {
				q.pauseFor(diskFullPause)
			}
			break
		}
		if q.WantsTwin(r) && q.mayShare(r.Before, r) {
			q.share(r)
			continue
		}
		if r.Number == 0 && q.Account.Now >= r.takeBackAt() { // so the lane's task refuses it
			q.wakeBy(min(q.Account.nextLook(), r.lastCall()))
			break
		}
		if r.stamped() && r.sentAs == 0 && !q.postmark(r) {
			q.pauseFor(base.LongestPause)
			break
		}
		q.recall.resent = max(q.recall.resent, r.Number)
		if r.Verb == once.Write && r.Number == 0 && !q.number(r) {
			if q.unsent == r {
				break
			}
			continue // with the request for an id
		}
		if r.Verb == once.Open {
			q.numberedAt = q.Account.Now // the id is no older, however late its answer is read
		}
		q.noteSending(r, q.nextTag())
		q.write(r)
	}
	return host.Never
}

// hasRoom reports that the queue is neither paused nor full.
func (q *Queue) hasRoom() bool {
	return q.resumeAt == 0 && q.flying < once.Window && q.flyingBytes < maxFlyingBytes
}

func (q *Queue) nextTag() uint64 {
	q.serial++
	return q.serial<<partitionBits | uint64(q.Partition)
}

// noteSending has the queue wait for the answer under a tag.
func (q *Queue) noteSending(r *Request, tag uint64) {
	if q.unsent == r {
		q.unsent = r.After
	}
	r.Tag, r.sentAs, r.sentAt, r.shared = tag, tag, q.Account.Now, false
	r.sentIn, q.sentIn = q.Link.Writes, q.Link.Writes
	q.flying, q.flyingBytes = q.flying+1, q.flyingBytes+len(r.Buf)
	q.Link.Flying++
}

func (r *Request) aboutToTimeOut(now host.Instant) bool {
	return r.Client != nil && r.Client.IsOldest(r) && r.Client.HeadDue().Sub(now) < diskFullPause
}

// number gives a write the next number, if it may have one. Without an id, it queues a request for one.
func (q *Queue) number(r *Request) bool {
	now, unanswered := q.Account.Now, q.nextNumber-q.Floor
	if now.Sub(q.numberedAt) > idleIDTime { // the partition may have dropped the id
		if unanswered > 0 {
			return false
		}
		q.ID = 0
	}
	switch {
	case q.ID == 0 && !q.opening:
		q.opening = true
		q.insert(q.Account.Pool.NewRequest(once.Open), r)
		return false
	case q.ID == 0 || unanswered == once.Window || unanswered > 0 && q.IsLane():
		return false
	case q.Late && unanswered > 0: // in an outage, each further number would only be one more write in doubt
		return false
	case q.Floor <= q.recall.pinned:
		return false
	}
	q.setNumber(r, q.nextNumber)
	q.nextNumber, q.numberedAt, q.floorAt = q.nextNumber+1, now, 0
	return true
}

// rewind makes every request unsent, so that answers to the sendings so far are ignored.
func (q *Queue) rewind() {
	q.Account.Counts.Resent.Add(uint64(q.flying))
	q.landFrom(q.Head)
	q.unsent, q.Upset, q.resending = q.Head, q.Head != nil, q.Head != nil
}

// landFrom stops waiting for the answers to a request and those behind it. The caller must then set unsent.
func (q *Queue) landFrom(first *Request) {
	for next := first; next != q.unsent; {
		r := next
		next, r.sentAt = r.After, 0
		if q.land(r); r.withdrawn() {
			q.Account.Pool.Unload(r)
		}
		if r.withdrawn() && r.Verb == once.Read {
			q.remove(r)
			q.Account.Pool.Recycle(r)
		}
	}
}

// take acts on a node's answer.
func (q *Queue) take(a *once.Answer) {
	r := q.Head
	switch {
	case a.Status == once.Running:
		q.noteHope()
		q.noteRunning(a)
		return
	case a.Status >= once.Called:
		q.tell(a)
		return
	case r == nil || r.Tag == 0 || a.Tag < r.Tag:
		q.noteRecalled(a)
		q.noteLackOfRoom(a)
		return
	case a.Tag > r.Tag: // the head has been passed over
		q.refused()
		return
	case r.Verb == once.Write && (q.skipping || r.Number == 0): // a script whose number is, or may be, skipped
		q.rewind()
	case a.Status == once.Retry && bytes.HasPrefix(a.Bytes, []byte("NOSCRIPT")) && r.Scripts != nil:
		resending := q.resending
		q.rewind()
		q.resending = resending // since this is no outage
		r.spellScriptsOut()
	case a.IsOnLoan(): // so the partition serves, whatever has timed out
		q.noteSetback(causeLoan)
		q.noteHope()
		q.recall.forLoan, q.DiskFull, q.Late = true, false, false
		q.beginRecall(a.Waiting())
		return
	case a.Status == once.Retry:
		q.DiskFull = string(a.Bytes) == once.DiskFull
		switch string(a.Bytes) {
		case once.Expiring:
			q.renewTimeout()
			r.Crossing.noteExpiring()
			fallthrough
		case once.Busy:
			q.noteSetback(causeSlowCommand)
			q.noteHope()
			q.beginRecall(nil)
		case once.DiskFull:
			q.noteSetback(causeDiskFull)
			q.awaitRoom(a)
		default:
			q.noteSetback(causeRefusal)
			q.refused()
		}
		return
	case a.Status == once.Unlogged: // so the writes behind it have not run, and an empty one must take its number
		if q.rewind(); r.Client != nil {
			q.Withdraw(r)
			r.Client.Answer(r, a.Bytes)
		}
	case a.Status == once.Gone && r.Verb == once.Read:
		q.numberCrossing(r)
	case a.Status == once.Gone:
		q.loseID()
	default:
		for ; r != nil && r.Tag == a.Tag; r = q.Head { // with the reads that share it
			q.finish(r, a)
		}
	}
	q.send(host.Never)
}

func (q *Queue) refused() {
	q.rewind()
	if q.pause = min(max(2*q.pause, base.FirstPause), base.LongestPause); q.DiskFull {
		q.pause = min(q.pause, diskFullPause)
	}
	q.pauseFor(q.pause)
}

func (q *Queue) pauseFor(d time.Duration) {
	q.resumeAt = q.Account.Now.Add(d)
	q.wakeBy(q.resumeAt)
}

// finish ends the head, which has been answered.
func (q *Queue) finish(r *Request, a *once.Answer) {
	reply := a.Bytes
	if q.saves.asked {
		q.noteSave(r)
	}
	if q.resending {
		q.resending, q.backAt = false, q.Account.Now
	}
	if q.Upset && r.Due != 0 {
		q.Account.Turns.Excuse(q.Account.Now.Sub(r.Due)+q.Account.Nodes.Timeout, r.queuedAt)
		q.Upset = false
	}
	if a.Status != once.Mailed || r.window == nil || !r.window.OfMail { // or it has yet to get through
		q.Account.Pool.NoteAnswer(r, len(reply))
	}
	q.remove(r)
	if q.DiskFull = q.DiskFull && r.Verb == once.Read && q.Head != nil; !q.DiskFull {
		q.Late, q.pause, q.AnsweredAt, q.lackRoom = false, 0, q.Account.Now, nil
	}
	switch r.Verb {
	case once.Open:
		q.ID, _ = once.Number(reply)
		q.Floor, q.nextNumber, q.opening, q.recall = 1, 1, false, recall{}
		q.refuseAfterOpening(r)
	case once.Write:
		if q.Floor, q.savedAt = r.Number+1, q.Account.Now; len(reply) > keptReplyBytes {
			q.floorAt = q.Account.Now.Add(floorTime)
			q.wakeBy(q.floorAt)
		} else if record.MayHoldElement(reply) {
			q.floorAt = q.Account.Now.Add(slowFloorTime)
			q.wakeBy(q.floorAt)
		}
	case once.Skip:
		q.endSkip(string(reply) == "1")
	case once.Watch:
		reply = r.Watches[0].confirm(reply)
	case once.Wait:
		r.Pop.WaitAnswered(reply)
	case once.Posted:
		r.inquiry.answered()
	}
	switch {
	case r.Plain && a.Status == once.Done:
		r.Client.Deliver(r, reply)
	case r.post.Refusable() && a.Status == once.Skipped: // by a skip that a full disk then cut short
		q.answerLetter(r, []byte("-"+errtext.Unavailable+"\r\n"))
	case r.post != nil:
		q.answerLetter(r, reply)
	case r.counted != nil:
		r.counted(reply)
		q.Account.Pool.Recycle(r)
	case a.Status == once.Rehome:
		q.Account.rehome(r, reply)
	case a.Status == once.Mailed:
		q.takeReceipt(r, reply)
	case r.Client == nil:
		q.Account.Pool.Recycle(r)
	case a.Status == once.Skipped && (r.Args > 0 || r.undone > mostReruns) && r.Pop == nil: // likewise, or by noteUndone
		r.Client.Fail(r, errtext.Unavailable)
	case a.Status == once.Skipped && len(reply) == 0 && r.Pop == nil: // settleDoubts has disarmed it
		r.Client.Fail(r, command.ErrTextDiskFull)
	default:
		r.Client.Deliver(r, reply)
	}
}

// loseID is for an id that the partition does not know. If the head had no other sending, its number is unused, so no
// later one has run either, and all go again under a new id. Otherwise they are in doubt.
func (q *Queue) loseID() {
	void := q.recall.resent < q.Floor
	q.rewind()
	var lost []*Request
	for r := q.Head; r != nil; r = r.After {
		if void || r.stamped() { // a stamp makes it safe in any case
			q.setNumber(r, 0)
		} else if r.Number != 0 {
			lost = append(lost, r)
		}
	}
	q.ID, q.Floor, q.floorAt = 0, q.nextNumber, 0
	for _, r := range lost {
		if q.remove(r); r.post != nil {
			q.answerLetter(r, []byte("-"+errtext.IDLost+"\r\n"))
		} else if r.Client == nil {
			q.Account.Pool.Recycle(r)
		} else {
			r.Client.Fail(r, errtext.IDLost)
		}
	}
}

// Withdraw takes a request out, and reports whether it is a write that may have run or may yet. The requests behind it
// are sent only later, by the queue's task, so that the caller can first withdraw more.
func (q *Queue) Withdraw(r *Request) (inDoubt bool) {
	if r.Number == 0 && (r.Tag == 0 || r.Verb != once.Read) {
		q.remove(r)
		q.wakeBy(q.Account.Now)
		return false
	}
	// A read is stood in for only until its sending is answered or lost, since the reply still takes its room on the link.
	empty := q.Account.Pool.NewRequest(r.Verb)
	empty.Queue, empty.Before, empty.After, empty.Tag, empty.Number = q, r.Before, r.After, r.Tag, r.Number
	if r.Number != 0 {
		r.Client.GiveUp(r, empty)
	}
	if q.stitch(empty); q.unsent == r {
		q.unsent = empty
	}
	if r.Tag != 0 {
		q.flyingBytes -= len(r.Buf)
		empty.shared = r.shared
		empty.window, empty.Weight, empty.Kind, r.window = r.window, r.Weight, r.Kind, nil
	}
	q.Account.Pool.Unload(r)
	r.Queue, r.Before, r.After, r.Tag = nil, nil, nil, 0
	return r.Number != 0
}

// Disarm removes the commands of a write that has been sent, so that no further sending runs them. Its client still gets
// the reply, which is empty if it never ran. It returns the bytes that are freed.
func (q *Queue) Disarm(r *Request) (freed int) {
	if freed = len(r.Buf); r.Tag != 0 {
		q.flyingBytes -= freed
	}
	r.Buf, r.Args = r.Buf[:0], 0
	return freed
}

func (q *Queue) wakeBy(due host.Instant) {
	if q.task == nil {
		q.task = q.Account.NewTask(q.run)
	}
	q.task.RunBy(due)
}

func (q *Queue) run() {
	now := q.Account.Now
	if q.IsLane() {
		q.mindCrossings()
	}
	if q.Late { // only an answer shows that the outage is over
		q.probe()
	}
	if q.Unused() && q.Head != nil {
		q.nudge()
	}
	if q.resumeAt <= now {
		if q.resumeAt != 0 && q.DiskFull {
			q.passThoseThatLackRoom()
		}
		q.resumeAt = 0
	}
	if 0 < q.floorAt && q.floorAt <= now {
		q.floorAt = 0
		q.insert(q.Account.Pool.NewRequest(once.Write), nil) // which carries the floor
	}
	for _, due := range [...]host.Instant{q.resumeAt, q.floorAt} {
		if due != 0 {
			q.wakeBy(due)
		}
	}
	q.send(host.Never)
}

// probe gives an empty queue something to be answered.
func (q *Queue) probe() {
	if q.Head == nil {
		r := q.Account.Pool.NewRequest(once.Read)
		r.AddCommand([][]byte{[]byte("PING")})
		q.insert(r, nil)
	}
}

// sendOldestFirst sends what has gathered in some queues. One queue after another would
// put the requests that have waited longest behind the whole backlog of the others.
func sendOldestFirst(queues []*Queue) {
	const step = time.Millisecond
	for dueBy := host.Instant(0); len(queues) > 0; {
		oldest, left := host.Never, queues[:0]
		for _, q := range queues {
			if next := q.send(dueBy); next != host.Never {
				oldest, left = min(oldest, next), append(left, q)
			}
		}
		queues, dueBy = left, oldest.Add(step)
	}
}

// setNumber gives a write its number, or with 0 takes that away.
func (q *Queue) setNumber(r *Request, number uint64) {
	if number == r.Number {
		return
	}
	r.Number = number
	if r.Client != nil {
		r.Client.NoteNumber(q, r)
	} else if r.post != nil && r.post.Publish != nil {
		r.post.Publish.Client.NoteNumber(q, r)
	}
}
