// Package client serves a gateway's connections. It turns commands into requests, and gives their replies in order.
//
// A Worker runs some clients and one of each lower part on its thread, and the Hall is what all workers share.
package client

import (
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/topics"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/prefetch"
)

const (
	// Input is read ahead of its turn up to readAheadBytes, which shows in time that a client has gone.
	readAheadBytes = 16 << 10
	// stallTime is how long a client may leave a reply unread, or a large request unfinished.
	stallTime = time.Minute
)

// client is one connection. It reads commands, starts them, and writes their replies.
type client struct {
	// The fields stand in the order in which a plain command stops needing them: first those for its answer (phases.go).
	worker  *Worker
	task    *loop.Task
	account *queue.Account // nil until it has logged in
	// plain says that nothing is unusual about it (plain.go).
	plain   bool
	touched bool
	origin  uint8 // of its last input during a beat (phases.go)
	parsed  bool  // its parser may hold arguments
	// stalled says that a whole command may be waiting in the input. backlogSince is since when that has been so.
	stalled      bool
	backlogSince host.Instant
	corkedAt     host.Instant
	out          base.Outbox
	replies
	polling

	conn.Conn
	state      *command.Client
	starting   *command.Spec // the command in call
	verdict    verdict       // on that
	waiting    admit.Waiter
	behind     behind
	caller     base.Caller
	bundle     *bundle // that is open, or nil
	subscriber *topics.Subscriber
	tracker    *tracker
	tellings   []*telling // oldest first
	changes    *changeRun // nil until it sends one
	pop        *blockedPop
	charged    int64
	chargedAs  holding
	// busy says that the client is blocked in a pop, or another thread is working for it. compiled says that a thread has
	// compiled the next command's script.
	busy, compiled bool
	ending
	move move

	// A plain command needs none of these.
	call       command.Call
	multi      transaction
	crossings  []*queue.Crossing // that may not be over, oldest first
	desk       desk
	consumer   base.Consumer // nil until it sends CHANGES.CONSUME
	consuming  bool          // it is busy with a call of that
	compileErr error
	upload     upload
	surveyed   surveyed
	trailing   trailing
}

func newClient(w *Worker, p *port, id uint64, addr string) *client {
	c := &client{worker: w, desk: desk{port: p}, replies: replies{replyBytes: firstReplyBytes, outputDue: host.Never}}
	c.state = command.NewClient(id, addr, p.addr, p.NowMs(), w.Config.Users().Authenticate(auth.DefaultUser, ""))
	c.call = command.Call{Out: &c.out.Writer, Client: c.state, Server: &c.desk, Tracker: c}
	c.task, c.waiting.TakeTurn = w.NewTask(c.wake), c.takeTurn
	c.upload.claim = w.Hall.uploads.Claim(allowance.Requests, c.task)
	return c
}

func (c *client) attach(raw host.Conn) {
	if c.Closed() {
		_ = raw.Close()
		return
	}
	var err error
	if c.Socket, err = c.task.Attach(raw); err != nil {
		c.close()
		return
	}
	c.task.Uses(c.plainPart())
	c.task.Uses(prefetch.Of(c.Socket))
	c.task.Uses(prefetch.Of(c.state))
	c.HeardAt = c.worker.Now
	if c.worker.Config.KeepsAll {
		c.takeTrail()
	}
	c.noteLogin()
}

// noteLogin moves the client to the account of its user.
func (c *client) noteLogin() {
	var now *queue.Account
	if c.state.Rights != 0 {
		now = c.worker.Account(link.Login{User: c.state.Labels().User, Password: c.desk.password})
		c.worker.Hall.Roster.Recognize(&c.Conn)
		now.Nodes.Join()
	}
	if c.account != nil {
		c.account.Nodes.Leave()
	}
	if c.account != now {
		c.multi.BreakWatches() // they are on the other account's links
		c.stayForDoubts()
	}
	if c.account = now; c.tracker != nil {
		c.trackAsUser()
	}
}

// wake is the client's task. It reads, and leaves the rest of run to its worker (phases.go).
func (c *client) wake() {
	if open, unread := c.read(); open {
		c.worker.noteHeard(heard{c, unread})
	}
}

func (c *client) run() {
	if open, unread := c.read(); open {
		c.act(unread)
	}
}

// read is the first half of run. unread is as for listen.
func (c *client) read() (open, unread bool) {
	if c.Parting() {
		c.closeSocket()
	}
	if c.Closed() || c.Socket == nil {
		return false, false
	}
	c.Socket.Mute(false)
	if unread = c.listen(); c.changes.underWay() {
		c.extendRun()
	}
	return true, unread
}

// act is the second.
func (c *client) act(unread bool) {
	if c.guess.open {
		c.settleGuess(false)
	}
	if c.worker.lent.end(); c.Closed() {
		return
	}
	if c.gone {
		c.abandon(host.Never)
	} else {
		if c.pop != nil {
			c.pop.proceed(unread)
		}
		c.abandon(c.worker.Now)
	}
	if c.process(); c.onlyWaits() {
		c.finish() // now, while it is in the cache
		return
	}
	c.Touch()
	if !c.Closed() && c.Socket.InputBytes() > c.Socket.KeptBytes() {
		c.charge(c.memory()) // at once, or every client's buffer could double within a round
	}
}

// onlyWaits reports that the end of the round would find nothing to write.
func (c *client) onlyWaits() bool {
	return !c.touched && c.head != nil && c.out.Unsent() == 0 && c.subscriber == nil
}

// listen reads what has come, as far as it is wanted. It reads on to the end
// of a short input, so that nothing is started for a client that has already gone. Behind a blocking pop it reads
// on to the end of a long one too. It reports whether it has more of that to read, in which case the task will run again.
func (c *client) listen() (unread bool) {
	if c.Closing() {
		c.DropInput()
	}
	ahead := readAheadBytes
	if c.changes.underWay() {
		ahead = maxRunBytes
	}
	for wanted := !c.stalled; !c.gone && (wanted || c.Socket.Unread() && len(c.Socket.Input()) < ahead); wanted = false {
		heard, err := c.Fill(&c.worker.tally)
		if heard && c.state.Rights != 0 {
			c.worker.Hear(&c.caller)
			c.noteOrigin()
			c.HeardAt, c.lingers = c.worker.Now, c.Closing()
		}
		if err != nil {
			c.endInput(err)
		}
	}
	if c.stalled && (c.out.Blocked || c.pop != nil || c.soundsBacklog()) && c.state.Rights != 0 && c.Socket.InputBytes() < conn.MaxAheadBytes {
		if c.out.Blocked && c.Socket.Arriving() {
			c.HeardAt = c.worker.Now
		}
		c.Socket.ReadAhead()
		return c.Socket.Arriving()
	}
	return false
}

// process starts commands until one has to wait.
func (c *client) process() {
	wasStalled := c.stalled
	c.stalled = !c.Closing() && !c.startCommands()
	c.sendBundle()
	if c.stalled {
		return
	}
	if c.tail != nil {
		c.tail.EndsBatch = true
	}
	if !c.Socket.Unread() {
		c.backlogSince = 0
		c.forgetArrivals()
		c.waiting.RunDry(c.worker.Now)
	} else if wasStalled {
		c.task.Post() // the socket does not tell again of input that came meanwhile
	}
}

// startCommands reports whether it got to the end of the input.
func (c *client) startCommands() (drained bool) {
	if c.backlogSince == 0 {
		c.backlogSince = c.worker.Now
	}
	if c.staysInLine() {
		return false
	}
	for !c.Closing() {
		if len(c.Socket.Input()) == 0 {
			c.forgetArguments()
			break
		}
		if !c.hasRoom() {
			c.leaveLine()
			return false
		}
		if c.isPlain() && !c.Parser.Skipping() && c.startPlain() {
			continue
		}
		if c.leaveShortWay(); c.trailing.ends && c.meetsPredecessorsEnd() {
			continue
		}
		if c.Parser.Skipping() {
			if ended := c.skipOn(); ended {
				continue
			}
			break
		}
		c.parsed = true
		c.LimitRequests(c.state.Rights)
		args, size, err := c.Parser.Parse(c.Socket.Input())
		if size == 0 {
			args, err = c.Unkept(err, c.state.Rights)
		}
		switch {
		case err != nil:
			c.hangUp(err.Error())
		case size == 0 && args == nil:
			return c.Cutoff.On() || c.mayReadOn()
		case size == 0:
			if refused := c.refuseUnkept(args); !refused {
				return false
			}
			if ended := c.skipOn(); !ended {
				return true
			}
		case c.Outstays(size, c.state.Rights):
			c.hangUp(command.ErrTextNoAuth)
		case len(args) > 0 && !c.dispatch(args, c.Socket.Input()[:size]):
			return false
		default:
			if c.TakeRequest(size, c.state.Rights); c.changes.underWay() {
				c.advanceRun()
			}
			c.upload.due = 0
			c.refuseTheRest()
			c.reviewPlainness()
		}
	}
	return true
}

// forgetArguments lets go of the last command's buffer.
func (c *client) forgetArguments() {
	if c.parsed {
		c.parsed = false
		c.call.Args, _, _ = c.Parser.Parse(nil)
	}
}

func (c *client) Touch() {
	if !c.touched {
		c.touched, c.worker.touchedClients = true, append(c.worker.touchedClients, c)
	}
}

// finish writes what the round has gathered, and enforces the limits.
func (c *client) finish() {
	c.worker.lent.end()
	if c.touched = false; c.isPlain() && c.finishPlain() || c.Closed() {
		return
	}
	c.leaveShortWay()
	now, hadRoom := c.worker.Now, c.hasRoom()
	if c.subscriber != nil && c.givePushes(now) {
		c.cutOff()
	}
	if c.tracker != nil && !c.Closed() {
		c.tracker.finish()
	}
	c.dismissIfImmovable()
	if c.Closed() || !c.drain(now) && c.flush(now) != nil || c.gone && !c.stalled || c.gone && !c.hasRoom() {
		c.close()
		return
	}
	c.mindCutoff(now)
	if c.ended && !c.stalled && !c.busy {
		c.stopReading()
	}
	if c.out.Blocked {
		c.endRun() // it may not read until its other connection has had a reply
	}
	if c.spared {
		c.dropReplies()
	}
	if c.spared && c.head == nil && c.out.Unsent() == 0 {
		c.spared, c.out.Buf = false, nil
	}
	if c.stalled && !hadRoom && c.hasRoom() {
		c.task.Post()
	}
	if c.multi.Watching() && c.caughtUp() {
		c.multi.ForgetFailedWatches()
	}
	if c.moveIfQuiet(); c.Closed() {
		return
	}
	c.advanceTrail()
	c.mindUpload(now)
	if c.stalled {
		c.noteBacklog()
	}
	deadline := c.deadline()
	if now >= deadline {
		if c.out.Blocked && !c.Closing() {
			c.worker.Config.Log.Warn("closing a client that does not read its replies", "client", c.state.Addr)
		}
		if refused := c.refuseUnfinished(); !refused {
			c.cutOff()
		}
		if c.Closed() {
			return
		}
		deadline = host.Never
	}
	c.sleep(deadline)
	c.reviewPlainness()
}

// sleep ends finish. The task runs again by a deadline, or sooner if a command needs it.
func (c *client) sleep(deadline host.Instant) {
	if c.head != nil {
		deadline = min(deadline, c.giveUpAt())
	}
	if c.waiting.Line != nil {
		deadline = min(deadline, c.waiting.Until)
	}
	c.Socket.Mute(c.readsAtItsTurn())
	c.task.RunBy(min(deadline, c.out.Shrink(c.worker.Now)))
	if bytes := c.memory(); bytes >= smallBytes || c.charged != 0 {
		c.charge(bytes)
	}
}

// memory is what the budget counts. An input buffer that the socket may keep is free.
func (c *client) memory() int {
	bytes := c.heldBytes + cap(c.out.Buf)
	if !c.plain {
		bytes += c.multi.bytes() + c.pop.bytes() + c.tracker.bytes()
	}
	if input := c.Socket.InputBytes(); input > c.Socket.KeptBytes() {
		bytes += input
	}
	return bytes
}

// caughtUp reports that every command which the client has sent has its reply.
func (c *client) caughtUp() bool {
	return c.head == nil && !c.busy && c.NoInput()
}

func (c *client) flush(now host.Instant) error {
	if c.out.Unsent() == 0 {
		return nil
	}
	if !c.out.Blocked {
		c.WroteAt = now
	}
	if more := c.head != nil || c.stalled; more && !c.batchEnded && !c.out.Blocked && c.out.Unsent() < base.KeptOutBytes/2 {
		if c.corkedAt == 0 {
			c.corkedAt = now
		}
		if until := c.corkedAt.Add(conn.CorkTime); now < until && !c.gone {
			c.task.RunBy(until)
			return nil
		}
	}
	return c.write(now)
}

// write offers the output to the socket.
func (c *client) write(now host.Instant) error {
	if !c.out.Blocked {
		c.WroteAt = now
	}
	bytes := c.out.Unsent()
	if c.tellings != nil {
		if bytes = c.sendable(now); bytes == 0 {
			return nil
		}
	}
	n, err := c.out.FlushFirst(bytes, c.Socket, now)
	if c.corkedAt, c.batchEnded, c.outputDue = 0, false, host.Never; n > 0 {
		c.worker.tally.Sent(n)
		c.noteSent(n)
		c.WroteAt = now
	}
	if c.writeBytes > 0 {
		c.Socket.Owe()
		c.writeBytes, c.elementBytes = max(c.writeBytes-n, 0), max(c.elementBytes-n, 0)
	}
	return err
}

// deadline is when to close the connection or refuse its unfinished request, if nothing happens first.
func (c *client) deadline() host.Instant {
	switch idle := c.worker.Config.IdleTimeout; {
	case c.Closing() && c.head == nil && c.pop == nil && c.out.Unsent() == 0:
		return c.lingerUntil()
	case c.state.Rights == 0:
		return c.HeardAt.Add(conn.AuthTime)
	case c.out.Blocked:
		return c.unreadDeadline()
	case c.head != nil || c.stalled || c.busy:
	case len(c.Socket.Input()) > smallBytes:
		return max(c.HeardAt, c.WroteAt).Add(stallTime)
	case idle > 0 && !c.state.Subscribed:
		return c.IdleDeadline(idle, c.worker.Now)
	}
	return host.Never
}

// charge tells the budget what the client holds, in steps of smallBytes.
func (c *client) charge(bytes int) {
	charged := int64(bytes &^ (smallBytes - 1))
	if charged == c.charged && (charged == 0 || c.holding() == c.chargedAs) {
		return
	}
	c.charged, c.chargedAs = charged, c.holding()
	greediest := c.worker.Hall.budget.charge(c, c.chargedAs, charged)
	switch c.worker.Hall.tracked.Fit(); {
	case greediest == nil:
	case greediest.worker == c.worker:
		greediest.shed()
	default:
		greediest.worker.Do(greediest.shed)
	}
}

func (c *client) close() {
	if c.Closed() {
		return
	}
	c.leaveShortWay()
	c.trailing.trail.Break()
	c.Advance(conn.Parting)
	c.gone = true
	c.abandon(host.Never)
	c.leaveLine()
	c.pop.end()
	c.multi.reset(c.worker)
	c.endSubscriptions()
	c.closeTracking()
	if c.consumer != nil {
		c.consumer.HangUp()
	}
	if c.account != nil {
		c.account.Nodes.Leave()
	}
	c.leaveFormerAccounts()
	c.out = base.Outbox{}
	c.task.StopTimer()
	c.charge(0)
	c.upload.claim.Release()
	c.closeSocket()
}

func (c *client) closeSocket() {
	if c.Socket == nil || c.leaving() {
		c.Advance(conn.Closed)
	}
	c.EndParting()
	if c.Parting() {
		c.forgetArguments()
		return
	}
	if c.Socket != nil {
		c.Socket.Close()
	}
	c.Socket = nil
	c.endTrail()
	c.worker.Hall.Roster.Remove(&c.Conn)
}
