package session

import (
	"cmp"
	"errors"
	"io"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	// smallBytes is the buffer memory that any connection may hold. More comes from the allowance (memory.go).
	smallBytes = 32 << 10
	// maxUnsentBytes is how far commands run ahead of a client that is not reading its replies. Many clients read only
	// after sending a whole pipeline, so up to maxAheadBytes of further input is read and kept.
	maxUnsentBytes, maxAheadBytes = 8 << 20, 128 << 20
	maxHeldReplies                = 4096
	// turnCommands is how many commands a connection runs before the others get a turn.
	turnCommands = 512
	// stallTime is how long a client may leave a reply or a snapshot unread.
	stallTime = time.Minute
	// After a protocol error, input is dropped until it pauses for quietTime, or lingerTime passes.
	// Closing on unread input would reset the connection, and the client would never see the error.
	quietTime, lingerTime = 250 * time.Millisecond, 5 * time.Second
	// authTime and authBytes are all that a connection gets until it has authenticated.
	authTime, authBytes = 10 * time.Second, 32 << 10
)

// session is one client connection: it reads requests for its executor, and sends the replies.
type session struct {
	executor
	socket *loop.Socket
	parser resp.Parser

	heardAt      host.Instant
	probedAt     host.Instant
	stranger     bool         // it has never had rights
	strangeBytes int          // of requests since it last had rights
	backlogSince host.Instant // since when there has always been input waiting, or 0
	graceEnds    host.Instant // see renewGrace; 0 while no request is waiting
	inLine       bool         // for its worker's turn
	// What listen and work last found: it tried to read, something came, and no whole request is left.
	listened, heard, drained bool
	eof, closing, closed     bool
	killed                   bool         // it is closing, and not by its client's doing
	parting                  bool         // it is closed, but for its socket (unread.go)
	lingerUntil              host.Instant // if it is not 0, input is dropped

	requests, replyClaim allowance.Claim
	lane                 allowance.Claim
	expected             int  // the size of input buffer that the request now arriving has been granted
	starved              bool // it has not been granted one

	// unasked is pushes and tagged answers on their way into the output. They pass the held replies.
	unasked []byte
	urgent  bool // the output has some of them, so it is not corked

	refusals
	lingering map[record.PartitionID]lingering
	lapseAt   host.Instant // of the first of those
	following following
	pushes    *pushes
	outgoing
	isMember  bool // of a named consumer, for as long as the connection lasts
	isGateway bool // it has brought a gateway's report
	revoked   bool // see revoke.go
	link      *link
	multi     transaction
	reader    *reader
	transfer  transfer
	standing  allowance.Claim
	filters   filters
}

func newSession(srv *Server, w *worker, id uint64, c host.Conn, rights auth.Rights) *session {
	s := &session{}
	s.init(srv, w, s, command.NewClient(id, c.RemoteAddr().String(), srv.cfg.Addr, srv.NowMs(), rights))
	s.fewestCopies = anyCopies
	s.standing = srv.allowance.Claim(allowance.Standing, s.task)
	s.requests, s.replyClaim = srv.allowance.Claim(allowance.Requests, s.task), srv.allowance.Claim(allowance.Replies, s.task)
	s.lane = srv.allowance.Claim(allowance.Lane, s.task)
	return s
}

func (s *session) attach(c host.Conn) {
	var err error
	if s.socket, err = s.task.Attach(c); err != nil {
		s.closed = true
		s.forget(s)
	}
	s.heardAt = s.host.Now()
}

// run is the session's task. Reading waits for a turn, and the rest is done at once.
func (s *session) run() {
	switch {
	case s.parting:
		s.closeSocket()
	case s.closed && !s.busy:
		s.cleanUp()
	case s.closed || s.socket == nil || s.inLine:
	case s.listening() && s.socket.Unread():
		s.worker.enqueue(s)
	default:
		s.listen()
		now := s.host.Now()
		if s.work(now); s.stamped < len(s.held) || s.link != nil {
			now = s.host.Now()
		}
		s.answer(now)
	}
}

// listen reads once, if the session wants more input.
func (s *session) listen() {
	if s.heard, s.listened = false, !s.closed && s.listening(); !s.listened {
		return
	}
	if s.lingerUntil != 0 {
		s.socket.Take(len(s.socket.Input()))
	}
	var err error
	had := len(s.socket.Input())
	s.heard, err = s.socket.Fill()
	if s.worker.tally.Received(len(s.socket.Input()) - had); err != nil && !errors.Is(err, io.EOF) {
		s.close()
	}
	s.eof = err != nil
}

// work runs the requests that have come. Pass a time read after listen.
func (s *session) work(now host.Instant) {
	if s.closed {
		return
	}
	if s.heard && s.client.Rights != 0 || s.requests.Waiting() {
		s.heardAt = now
	}
	s.renewGrace(now)
	s.drained, s.backlogSince = s.process(now), cmp.Or(s.backlogSince, now)
	s.worker.tally.Publish()
	if s.drained && !s.socket.Unread() {
		s.graceEnds = 0
	}
	if s.noInput() && !s.parked() {
		s.backlogSince = 0
	}
	s.noteLogin()
}

func (s *session) noInput() bool { return len(s.socket.Input()) == 0 && !s.socket.Unread() }

// answer sends the replies that may be given, and decides when to run again. Pass a time read after work.
func (s *session) answer(now host.Instant) {
	if s.closed {
		return
	}
	blocked := !s.hasRoom() || s.parked() && s.unsent() > 0
	s.link.release(now)
	if s.mailed {
		s.postMail(now)
	}
	if s.pushes != nil && !s.takePushes(now) {
		s.close()
		return
	}
	if s.release(now); s.following.actives || s.following.failovers {
		s.tell()
	}
	if s.flush(now) != nil {
		s.close()
		return
	}
	if s.unsent() == 0 && !s.busy && s.link.idle() && (s.closing && !s.lingers(now) || s.eof && s.drained) {
		s.part()
		return
	}
	if s.link != nil && s.takesAnswers() {
		s.link.unstall()
	}
	if s.drained && s.noInput() {
		s.endBurst(now)
	}
	if s.unwritten() && !s.hasRoom() {
		s.readAhead()
	}
	// The socket does not tell again of input that came while the session was not listening.
	if blocked && s.hasRoom() && (!s.parked() || s.unsent() == 0) || !s.listened && s.listening() && s.socket.Unread() {
		s.task.Post()
	}
	s.tidy(now)
}

// readAhead reads input that cannot be run yet, and reports whether there was the memory to try.
func (s *session) readAhead() (tried bool) {
	if !s.socket.Arriving() || s.client.Rights == 0 || s.socket.InputBytes() >= maxAheadBytes || !s.mayHoldInput(2*smallBytes, (*allowance.Claim).Try) {
		return false
	}
	s.socket.ReadAhead()
	return true
}

func (s *session) listening() bool {
	return !s.eof && (s.lingerUntil != 0 || !s.busy && !s.closing && !s.parked() && !s.starved && s.hasRoom())
}

func (s *session) hasRoom() bool {
	return len(s.held)-s.head < maxHeldReplies && s.link.hasRoom() && s.takesAnswers()
}

// process runs requests until one has to wait. It reports whether no whole request is left.
func (s *session) process(now host.Instant) (drained bool) {
	s.setTime(now)
	for n := 0; !s.closing && s.resume() && s.hasRoom(); n++ {
		if n == turnCommands {
			s.task.Post()
			return false
		}
		if s.parser.Limits = resp.Default; s.client.Rights == 0 {
			s.parser.Limits = resp.Unauthenticated
		}
		args, size, err := s.parser.Parse(s.socket.Input())
		if n%partition.GroupSize == 0 && 0 < size && size < len(s.socket.Input()) {
			s.worker.lookahead.add(s, partition.GroupSize)
			s.worker.lookahead.prepare()
		}
		switch {
		case err != nil:
			s.hangUp(err.Error())
		case size == 0:
			s.expectInput()
			return true
		case s.outstays(size):
			s.hangUp(command.ErrTextNoAuth)
		default:
			s.socket.Take(size)
			s.expected, s.starved = 0, false
			if s.burstBytes += size; len(args) > 0 && !s.dispatch(args) {
				return false
			}
		}
	}
	return false
}

func (s *session) hangUp(why string) {
	s.out.Error(why)
	if s.closing = true; s.client.Rights != 0 {
		s.heardAt, s.lingerUntil = s.request.Now, s.request.Now.Add(lingerTime)
	}
}

func (s *session) lingers(now host.Instant) bool {
	until := min(s.lingerUntil, s.heardAt.Add(quietTime))
	s.task.RunBy(until)
	return !s.eof && now < until
}

// tidy accounts for the buffers and enforces the time limits.
func (s *session) tidy(now host.Instant) {
	s.task.RunBy(s.shrink(now))
	s.account() // first, since the limits depend on what it holds, and it may not run again
	deadline := host.Never
	s.owesWrite = s.owesWrite && s.unwritten()
	switch {
	case s.busy:
		s.heardAt = now
	case s.client.Rights == 0:
		deadline = s.heardAt.Add(authTime)
	case s.unwritten():
		s.task.RunBy(now.Add(probeTime))
		deadline = s.unreadDeadline(now)
	case s.working.Waiting() || s.requests.Waiting() || s.op.step != nil || s.holding(): // the client waits for the node
		s.heardAt = now
	case s.socket.InputBytes() > 16*smallBytes || s.expected > 0:
		deadline = s.heardAt.Add(stallTime)
	case s.idleTimeout.Load() > 0 && s.link.idle() && !s.following.actives && !s.hearsMessages():
		deadline = max(s.heardAt, s.wroteAt).Add(time.Duration(s.idleTimeout.Load()))
		if now >= deadline && s.socket.Owes() {
			deadline = s.owedUntil()
		}
	}
	if s.requests.Bytes() > 0 && s.listening() && !s.socket.Unread() && s.op.step == nil && s.link.idle() {
		deadline = min(deadline, s.stallDeadline(s.heardAt, now, &s.requests, &s.lane))
	}
	if now >= deadline {
		s.close()
		return
	}
	s.task.RunBy(deadline)
	if !s.busy {
		s.task.RunBy(min(s.reader.dropStalled(now, s.heardAt), s.transfer.dropStalled(s, now)))
	}
}

func (s *session) close() {
	s.closed = true
	s.task.StopTimer()
	s.closeSocket()
	s.link.close()
	if !s.busy {
		s.cleanUp()
	}
}

func (s *session) closeSocket() {
	if s.parting = s.parting && !s.killed && s.socket.AwaitOwed(s.owedUntil()); s.parting {
		return
	}
	s.worker.turnover.add(func() {
		if s.socket != nil {
			s.socket.Close()
		}
		s.forget(s)
	})
}

func (s *session) cleanUp() {
	for ; s.holding(); s.head++ {
		s.keepMail(&s.held[s.head])
		s.held[s.head].conclude(false)
	}
	s.follow(following{})
	s.endPushes()
	s.multi.reset()
	s.unblock()
	if s.isMember {
		s.members.hungUp(s.client.ID)
	}
	s.forgetGateway()
	s.reader.closeAll()
	s.transfer.close(s)
	s.releaseMemory()
}
