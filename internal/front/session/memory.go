package session

import (
	"errors"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
)

// Every connection may hold a little memory. For more, it must first ask the node's allowance.
//
// A request asks when it declares its length, and its socket is not read until the answer is yes. A running job cannot
// wait, since it has the partition to itself. So it only tries for memory as it goes. If that fails, it is undone,
// waits in line for the amount that it lacked, and runs again. A stream does the same for a large record.
//
// Work that has all the memory that it needs depends only on its own client to finish and give it back. So a client
// that reads its replies is at worst slowed. One that has stopped is closed early, but only if it keeps another waiting.

const (
	// laneBytes is how much of its earlier requests a link may still hold when it enters the lane.
	laneBytes = 8 * smallBytes
	// inTheWayTime is how long a client may stall while another waits for the memory that it holds.
	inTheWayTime = 5 * time.Second
	// watchedKeyBytes is what a watch or a wait takes for each key, beyond what argBytes counts.
	watchedKeyBytes = 40
	// recheckTime is how often work that waits for memory looks for a change of roles, and a stalled client for waiters.
	recheckTime = 250 * time.Millisecond
)

// errNoRoom undoes a job that the allowance has no room for. No client sees it.
var errNoRoom = errors.New("the job has to wait for memory")

// awaitRoom reports whether the operation must wait for the memory that its last attempt lacked. That wait does not
// count towards its deadline.
func (x *executor) awaitRoom() (v partition.Verdict, waits bool) {
	if x.working.Ask(x.op.needs) {
		return v, false
	}
	x.op.since = 0
	return partition.Verdict{Outcome: partition.Wait, Until: x.request.Now.Add(recheckTime)}, true
}

// Reserve tries to raise the running job's memory to so many bytes in all. It may be called on the job's thread.
func (x *executor) Reserve(bytes int) bool {
	if x.lacks == 0 && bytes > smallBytes && !x.working.Try(bytes) {
		x.lacks = bytes
	}
	return x.lacks == 0
}

// runMetered runs a job within the allowance.
func (x *executor) runMetered(j *job, call *command.Call, t *partition.Txn, steps int) error {
	out := call.Out
	before := out.Buf
	out.Room, call.HandedOver, x.owed = x, 0, j.owed
	call.CountsRemoved = j.numbered != nil && t.Crowded()
	err := x.runObserved(j, call, t, steps)
	if len(x.mail) > 0 {
		err = x.takeMail(j, t, &out.Buf, len(before), err)
	}
	if out.Room = nil; err == nil && cap(out.Buf) > cap(before) {
		x.Reserve(cap(out.Buf)) // it may have grown by many small parts
	}
	if err == nil && x.lacks == 0 && j.numbered != nil {
		// What the job has popped or removed needs no more memory as a stored reply than it had.
		if reply := out.Buf[len(before):]; !t.MayStore(reply[min(max(call.HandedOver, 0), len(reply)):]) {
			err = errNoRoomForReply
		}
	}
	if x.lacks == 0 {
		return err
	}
	out.Buf, x.op.needs, x.lacks = before, max(x.op.needs, x.lacks), 0
	return errNoRoom
}

// requestBytes is the memory that the session's input, transaction, link and messages hold beyond what is free.
func (s *session) requestBytes(inputBytes int) int {
	return max(0, inputBytes-s.socket.KeptBytes()) + max(0, s.multi.bytes+s.link.heldBytes()+s.postingBytes-smallBytes)
}

const errNoStandingRoom = "OOM this node has no room for more watches, waits or filters"

// standingBytes is the memory that the session holds until its client says otherwise.
func (s *session) standingBytes() int {
	bytes := s.multi.watchBytes + s.tidyFilters()
	if ln := s.link; ln != nil {
		bytes += ln.watchBytes + watchedKeyBytes*ln.watchedKeys
	}
	return bytes
}

// mayKeep reports whether the session may hold more such memory. It does not wait, since none may ever be given back.
func (s *session) mayKeep(more int) bool {
	total := s.standingBytes() + more
	return total <= smallBytes || s.standing.Try(total-smallBytes)
}

// expectInput asks for the buffer that an incomplete request is known to need.
//
// A link carries many clients' commands, which must not all wait for other connections' slow uploads. So links also
// take turns in a lane of their own, each until its request has run.
func (s *session) expectInput() {
	inLane := s.expected > 0 && s.lane.Bytes() > 0
	if s.expected, s.starved = 0, false; len(s.socket.Input()) > 0 && !s.socket.Keeps(s.parser.Needs()) {
		buffer := loop.BufferFor(s.parser.Needs())
		mayEnter := s.link != nil && s.link.bytes < laneBytes
		if mayEnter && !inLane && s.lane.Bytes() > 0 {
			s.lane.Release() // that turn was the last request's
		}
		granted := !inLane && s.requests.Ask(s.requestBytes(buffer)) || (inLane || mayEnter) && s.lane.Ask(buffer)
		if s.starved = !granted; granted {
			s.expected = buffer
			s.socket.Expect(buffer)
		}
	}
}

// mayHoldInput asks, or only tries, for more memory for requests.
func (s *session) mayHoldInput(more int, ask func(*allowance.Claim, int) bool) bool {
	total := s.requestBytes(s.socket.InputBytes()) + more
	return total <= smallBytes || ask(&s.requests, total)
}

// output is the claim that the session's replies count against.
func (s *session) output() *allowance.Claim {
	if s.reader != nil {
		return &s.reader.claim
	}
	return &s.replyClaim
}

// outputInTheWay reports whether others wait for the memory of the session's replies.
func (s *session) outputInTheWay() bool { return !s.lent() && s.output().InTheWay() }

// stallDeadline is when to give up on a client that has done nothing since then, while it holds those claims.
func (s *session) stallDeadline(since, now host.Instant, claims ...*allowance.Claim) host.Instant {
	for _, c := range claims {
		if c.InTheWay() {
			return since.Add(inTheWayTime)
		}
		if c.Bytes() > 0 {
			s.task.RunBy(max(since.Add(inTheWayTime), now.Add(recheckTime)))
		}
	}
	return host.Never
}

// account brings the session's claims in line with what it holds.
func (s *session) account() {
	s.requests.Settle(s.requestBytes(max(s.socket.InputBytes(), s.expected)))
	if s.expected == 0 && (s.link == nil || s.link.bytes < laneBytes) {
		s.lane.Settle(0)
	} else {
		s.lane.Settle(s.lane.Bytes())
	}
	if !s.busy {
		s.standing.Settle(max(0, s.standingBytes()-smallBytes))
	}
	if !s.lent() {
		s.output().Settle(max(0, cap(s.out.Buf)-smallBytes) + max(0, cap(s.unasked)-smallBytes))
	}
	if s.reader != nil {
		s.replyClaim.Settle(0)
	}
	s.endWork()
}

// endWork gives back the memory of a job that is not running. Its reply has been counted elsewhere by now.
func (x *executor) endWork() {
	if !x.busy && !x.awaitsThread {
		x.working.Settle(0)
	}
}

// dropWork is endWork for an executor that will run no more.
func (x *executor) dropWork() {
	if !x.busy {
		x.working.Release()
	}
}

func (s *session) releaseMemory() {
	s.requests.Release()
	s.lane.Release()
	s.standing.Release()
	s.replyClaim.Release()
	s.output().Release()
	s.dropWork()
}

// admit reports whether a batch may grow by so many bytes, once those that are planned have been written.
func (b *batch) admit(planned, bytes int) bool {
	size := b.size() + planned + bytes
	return size <= b.limit+smallBytes || size <= b.claim.Bytes() || !b.claim.Waiting() && b.claim.Try(size)
}

// starves reports whether a feed has to wait for the memory to read so much from disk, and to encode it.
func (b *batch) starves(f *feed, readBytes int) bool {
	if readBytes > 2*history.PieceBytes && !b.admit(0, 2*readBytes) {
		f.needs = 2 * readBytes
	}
	return f.needs > 0
}

// makeRoom spares a large record's encoding from being copied as it grows.
func (b *batch) makeRoom(bytes int) {
	if bytes > inlineBytes {
		b.out.Buf = host.GrowLong(b.out.Buf, bytes+smallBytes/2)
	}
}

// askForStarved asks for the memory for a batch that has room for any of the records that feeds have stopped at.
func (r *reader) askForStarved(limit int) bool {
	needs := 0
	for _, f := range r.starved {
		needs = max(needs, f.needs+limit)
	}
	return r.claim.Ask(needs)
}

// feedStarved gives those feeds another turn. Even without the memory, it shows whether their streams have ended.
func (r *reader) feedStarved(limit int) {
	r.starved = slices.DeleteFunc(r.starved, func(f *feed) bool { return r.feeds[f.partition] != f || f.needs == 0 })
	r.askForStarved(limit)
	for _, f := range r.starved {
		r.enqueue(f)
	}
	r.starved = nil
}
