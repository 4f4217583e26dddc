package session

import (
	"cmp"
	"errors"
	"io"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	// smallBytes is the buffer memory that any connection may hold. More is charged to a budget.
	smallBytes        = 32 << 10
	bufferBudgetBytes = 512 << 20
	// maxUnsentBytes is how far commands run ahead of a client that is not reading its replies.
	// Many read only after sending a whole pipeline, so maxAheadBytes more are taken and kept.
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

// session is one client connection. Only its worker touches it, except while it is busy.
type session struct {
	*Server
	worker *worker
	host   host.Host
	task   *loop.Task
	socket *loop.Socket
	client *command.Client
	parser resp.Parser
	call   command.Call

	replies
	request      partition.Request
	heardAt      host.Instant
	stranger     bool     // it has never had rights
	strangeBytes int      // of requests since it last had rights
	charged      [2]int64 // to Server.buffered and Server.streamed
	admitted     bool     // the first request in the input has been looked at before
	parkedAt     host.Instant
	backlogSince host.Instant // since when there has always been input waiting, or 0
	inLine       bool         // for its worker's turn
	// What listen and work last found: it tried to read, something came, and no whole request is left.
	listened, heard, drained bool
	// busy says that another thread is running a command, which may use everything but replies.
	busy bool
	// busyOn is the copy that the command is running on, if it is a job with keys.
	busyOn *partition.Copy
	// slow says that the first request in the input is too long a job for the worker.
	slow                 bool
	eof, closing, closed bool
	lingerUntil          host.Instant
	// again is a job that a role change undid on another thread. It comes before the input.
	again *job

	// refused is what each partition repeats to the commands that were sent before the client could have seen it.
	refused map[record.PartitionID]refusal
	// refusedAll is what the other partitions repeat, after a sweep was refused or the node had no map.
	refusedAll string

	multi    transaction
	reader   *reader
	transfer transfer
}

func newSession(srv *Server, w *worker, id uint64, c host.Conn) *session {
	s := &session{Server: srv, worker: w, host: srv.cfg.Host}
	s.task, s.fewestCopies = w.NewTask(s.run), anyCopies
	s.client = command.NewClient(id, c.RemoteAddr().String(), srv.cfg.Addr, srv.NowMs(), srv.cfg.Authenticate("default", ""))
	s.call, s.request.Waker = command.Call{Out: &s.out, Client: s.client, Server: srv}, s.task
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
	case s.closed || s.socket == nil || s.inLine:
	case s.listening() && s.socket.Unread():
		s.worker.enqueue(s)
	default:
		s.listen()
		now := s.host.Now()
		if s.work(now); s.stamped < len(s.held) {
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
	if s.heard, err = s.socket.Fill(); err != nil && !errors.Is(err, io.EOF) {
		s.close()
	}
	s.eof = err != nil
}

// work runs the requests that have come. Pass a time read after listen.
func (s *session) work(now host.Instant) {
	if s.closed {
		return
	}
	if s.heard && s.client.Rights != 0 {
		s.heardAt = now
	}
	s.drained, s.backlogSince = s.process(now), cmp.Or(s.backlogSince, now)
	if len(s.socket.Input()) == 0 && !s.socket.Unread() {
		s.backlogSince = 0
	}
	s.noteLogin()
}

// answer sends the replies that may be given, and decides when to run again. Pass a time read after work.
func (s *session) answer(now host.Instant) {
	if s.closed {
		return
	}
	blocked := !s.hasRoom() || s.admitted && s.unsent() > 0
	s.release(now)
	if s.flush(now) != nil || s.unsent() == 0 && !s.busy && (s.closing && !s.lingers(now) || s.eof && s.drained) {
		s.close()
		return
	}
	if (s.refused != nil || s.refusedAll != "") && s.drained && s.sent >= s.refusedEnd && len(s.socket.Input()) == 0 && !s.socket.Unread() {
		s.refused, s.refusedAll = nil, ""
	}
	if s.unwritten() && !s.hasRoom() && s.client.Rights != 0 && s.socket.InputBytes() < maxAheadBytes && s.buffered.Load() < bufferBudgetBytes/2 {
		s.socket.ReadAhead()
	}
	// The socket does not tell again of input that came while the session was not listening.
	if blocked && s.hasRoom() && (!s.admitted || s.unsent() == 0) || !s.listened && s.listening() && s.socket.Unread() {
		s.task.Post()
	}
	s.tidy(now)
}

func (s *session) listening() bool {
	return !s.eof && (s.lingerUntil != 0 || !s.busy && !s.closing && !s.admitted && s.again == nil && s.hasRoom())
}

func (s *session) hasRoom() bool {
	unsent := s.unsent()
	return len(s.held)-s.head < maxHeldReplies &&
		(unsent < smallBytes/2 || s.client.Rights != 0 && unsent < maxUnsentBytes && s.buffered.Load() < bufferBudgetBytes/2)
}

// process runs requests until one has to wait. It reports whether no whole request is left.
func (s *session) process(now host.Instant) (drained bool) {
	if s.busy || s.closing {
		return false
	}
	s.request.Now, s.request.NowMs = now, s.ClockMs(now)
	if j := s.again; j != nil {
		if !s.execute(j) {
			return false
		}
		s.again, s.parkedAt, s.slow = nil, 0, false
	}
	for n := 0; !s.busy && !s.closing && s.hasRoom(); n++ {
		if s.reader != nil && s.reader.polling && !s.poll() {
			return false
		}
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
			if len(s.socket.Input()) > smallBytes && s.buffered.Load() > bufferBudgetBytes {
				s.hangUp("ERR too many large requests at once")
			}
			return true
		case s.outstays(size):
			s.hangUp(command.ErrTextNoAuth)
		case len(args) > 0 && !s.dispatch(args):
			return false
		default:
			s.socket.Take(size)
			s.admitted, s.parkedAt, s.slow = false, 0, false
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

// dispatch runs one request. If it returns false the request stays in the input, to be run again.
func (s *session) dispatch(args [][]byte) (done bool) {
	spec, why := command.Lookup(args)
	if spec != nil && !s.admitted {
		why = s.client.Admit(spec)
	}
	s.admitted, s.call.Args = true, args
	slot := -1
	if why == "" && (spec.Scope == command.Keyed || spec.Scope == command.Script) {
		if slot, why = spec.Slot(args); why != "" && why != command.ErrTextCrossSlot && s.multi.open {
			return s.enqueue(step{spec, args, why}, slot)
		}
	}
	switch {
	case why != "":
		s.multi.spoil()
		s.client.Refused(args)
		s.out.Error(why)
	case s.multi.open && !endsTransaction(spec):
		return s.enqueue(step{spec: spec, args: args}, slot)
	case spec.Scope == command.Keyed || spec.Scope == command.Script:
		return s.execute(&job{steps: []step{{spec: spec, args: args}}, slot: slot})
	case spec.Scope == command.Local && givesMap(spec) && s.Guide() != nil:
		s.out.Error(errAdrift)
	case spec.Scope == command.Local && spec.Heavy != nil:
		return s.executeKeyless(&job{steps: []step{{spec: spec, args: args}}, slot: -1})
	case spec.Scope == command.Local:
		spec.Run(&s.call)
	case spec.Scope == command.Sweep:
		return s.sweep(spec)
	default:
		return handlers[spec.Name](s, args)
	}
	return true
}

func givesMap(spec *command.Spec) bool {
	return spec.Name == "cluster|slots" || spec.Name == "cluster|shards" || spec.Name == "cluster|nodes"
}

// offload runs a command on another thread, which writes its reply to out and returns what
// is then to be done on the worker, if anything.
func (s *session) offload(start func(func()), work func(out *resp.Writer) (then func())) {
	s.busy = true
	out := &resp.Writer{Proto: s.out.Proto}
	start(func() {
		then := work(out)
		s.worker.Do(func() {
			s.busy, s.busyOn, s.replyStart = false, nil, len(s.out.Buf)
			if s.out.Proto = out.Proto; len(s.out.Buf) == 0 && len(out.Buf) > cap(s.out.Buf) {
				s.out.Buf = out.Buf
			} else {
				s.out.Raw(out.Buf)
			}
			if then != nil {
				then()
			}
			if s.closed {
				s.cleanUp()
			}
			s.run()
		})
	})
}

// tidy enforces the time limits and accounts for the buffers.
func (s *session) tidy(now host.Instant) {
	deadline := host.Never
	switch {
	case s.busy:
		s.heardAt = now
	case s.client.Rights == 0:
		deadline = s.heardAt.Add(authTime)
	case s.unwritten():
		deadline = s.wroteAt.Add(stallTime)
	case s.socket.InputBytes() > 16*smallBytes:
		deadline = s.heardAt.Add(stallTime)
	case s.cfg.IdleTimeout > 0 && (s.reader == nil || !s.reader.polling):
		deadline = max(s.heardAt, s.wroteAt).Add(s.cfg.IdleTimeout)
	}
	if now >= deadline {
		s.close()
		return
	}
	s.task.RunBy(min(deadline, s.shrink(now)))
	if !s.busy {
		s.task.RunBy(min(s.reader.dropStalled(now), s.transfer.dropStalled(s, now)))
	}
	charge := [2]int64{int64(max(0, s.socket.InputBytes()-8*smallBytes) + s.multi.bytes), 0}
	if large := int64(max(0, cap(s.out.Buf)-smallBytes)); s.reader != nil {
		charge[1] = large + int64(s.reader.lentBytes)
	} else {
		charge[0] += large
	}
	grew := charge[0] > s.charged[0]
	if s.charge(charge); grew && s.unsent() > 8*smallBytes && s.buffered.Load() > bufferBudgetBytes {
		s.close() // a reply's size is known only once it is built, so there is no refusing it
	}
}

func (s *session) charge(to [2]int64) {
	if to != s.charged {
		s.buffered.Add(to[0] - s.charged[0])
		s.streamed.Add(to[1] - s.charged[1])
		s.charged = to
	}
}

func (s *session) close() {
	s.closed = true
	s.worker.turnover.add(func() {
		if s.socket != nil {
			s.socket.Close()
		}
		s.forget(s)
	})
	s.task.StopTimer()
	s.charge([2]int64{})
	if !s.busy {
		s.cleanUp()
	}
}

func (s *session) cleanUp() {
	for i := range s.held {
		s.held[i].conclude(false)
	}
	s.multi.reset()
	s.reader.closeAll()
	s.transfer.close(s)
}
