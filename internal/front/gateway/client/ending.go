package client

import (
	"errors"
	"io"
	"time"

	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/platform/host"
)

// How a connection ends, so that its client is left in no doubt about any command.

const (
	// deliveryPoll is how often a closing connection looks whether its last replies are delivered.
	deliveryPoll = 5 * time.Millisecond
	// fullPauseTime is longer than the gaps within a pipeline, even where TCP has to resend a packet, which takes 200 ms and a
	// round trip.
	fullPauseTime = 500 * time.Millisecond
	// A client that hangs up after giveUpTime of silence has waited in vain.
	giveUpTime = 50 * time.Millisecond
	// pipelineTime is the least that a drain lets a connection work through its input, after the time for transactions.
	pipelineTime = 5 * time.Second
	// stopTime is what a stop may take, a little under the 30 s that service managers are told to allow.
	stopTime = 28 * time.Second
	// refusingTime is how long a drain goes on reading, to refuse the input that it had no time for.
	refusingTime = 1500 * time.Millisecond
)

// ending is how far a client is on its way out.
type ending struct {
	// dismissed says that it is to be drained although the gateway stays.
	dismissed     bool
	drainingSince host.Instant // or 0
	sounding      sounding
	// closingSince is when the client stopped being allowed to start commands, or 0. lingers says that it has sent more
	// since.
	closingSince host.Instant
	lingers      bool
	// ended says that it has sent all that it will, and gone that it wants none of that started.
	ended, gone bool
}

// endInput tells two kinds of client apart. One that shuts its socket straight after its commands, as `nc -N` does, wants
// them run. One that first waited in vain has given up, and may have sent them again elsewhere.
func (c *client) endInput(err error) {
	c.leaveShortWay()
	if !errors.Is(err, io.EOF) || c.consumer != nil {
		c.gone = true
	} else if !c.ended {
		now := c.worker.Now
		sentAt := min(c.HeardAt, now.Add(-c.Socket.Silence())) // the gateway may have been frozen since
		// While replies are unread, it is the gateway that waits.
		waited := now.Sub(max(sentAt, c.answeredAt, c.WroteAt)) >= giveUpTime && c.out.Unsent() == 0
		c.ended, c.gone = true, waited && !c.pop.inDoubt() && !c.trailing.ends
	}
}

func (c *client) hangUp(why string) {
	start := len(c.out.Buf)
	c.out.Error(why)
	c.keepInOrder(start)
	c.stopReading()
	c.lingers = c.state.Rights != 0
}

// stopReading closes the connection once the commands that have begun are answered. It hears no more messages, which
// would otherwise keep it open.
func (c *client) stopReading() {
	if !c.Closing() {
		c.leaveShortWay()
		c.logEndOfInput()
		c.Advance(conn.Closing)
		c.closingSince = c.worker.Now
		c.leaveLine()
		c.windDownTracking()
		if c.endSubscriptions(); c.consumer != nil {
			c.consumer.HangUp() // which ends the wait of a call
		}
		c.task.Post()
	}
}

// expel is stopReading for an end that the client did not choose.
func (c *client) expel() {
	c.dismissed = true
	c.stopReading()
}

func (c *client) leaving() bool { return c.dismissed || c.worker.Hall.draining.Load() }

// DrainClientsOf implements link.Worker.
func (w *Worker) DrainClientsOf(a *link.Nodes) {
	for _, c := range w.Hall.Roster.All() {
		if c.worker == w && c.dependsOn(w.accounts[a.Login]) {
			c.leaveShortWay()
			c.dismissed = true
			c.task.Post()
		}
	}
}

// drain stops reading from a client that is leaving, between two of its pipelines. Stock clients send all of
// a pipeline again if they miss any of its replies, so it must run whole or not at all.
//
// Only a pause shows where one ends, and a busy client pauses only while it waits. So drain reports whether the last
// replies are to be held back. A transaction gets one timeout to end.
func (c *client) drain(now host.Instant) (holds bool) {
	if !c.leaving() && c.sounding == pauses || c.Closing() {
		return false
	}
	if c.drainingSince == 0 {
		c.drainingSince = now
	}
	stopAt := c.drainingSince.Add(c.worker.Config.Timeout)
	switch {
	case c.Cutoff.On():
		if stopAt = c.lastStart().Add(refusingTime); c.NoInput() {
			stopAt = min(stopAt, c.HeardAt.Add(c.worker.pauseTime()))
		}
	case !c.NoInput():
		if stopAt = c.lastStart(); now >= stopAt && c.leaving() {
			if refuses := c.refuseRest("its connection is being closed"); refuses {
				return false
			}
		}
	case !c.multi.Begun() || now >= stopAt:
		// A pipeline that begins as the first pause would have ended gets a whole one too.
		pause := c.worker.pauseTime()
		stopAt, holds = min(c.lastSentAt(), stopAt.Add(pause)).Add(pause), c.holdsReplies()
	}
	if now >= stopAt && !c.leaving() {
		return c.endSounding(now)
	}
	if now >= stopAt {
		c.stopReading()
		return false
	}
	c.task.RunBy(stopAt)
	return holds
}

// lastStart is when a drain starts no more of the input that a client has waiting.
func (c *client) lastStart() host.Instant {
	w := c.worker
	least := c.drainingSince.Add(w.Config.Timeout + pipelineTime)
	if c.account != nil && c.account.Nodes.Dismissed { // its password has been removed
		return least
	}
	since := c.drainingSince
	if began := host.Instant(w.Hall.stopBegan.Load()); began != 0 {
		since = min(since, began)
	}
	return max(least, since.Add(stopTime-w.Config.Timeout-conn.LingerTime))
}

// pauseTime is the silence that ends a pipeline. Replies are held for that long, so it is under the timeout.
func (w *Worker) pauseTime() time.Duration { return min(fullPauseTime, w.Config.Timeout*9/10) }

// holdsReplies reports whether the output may wait for a pause. A client that sends on regardless must still get it in time.
func (c *client) holdsReplies() bool {
	w := c.worker
	if c.head != nil || c.out.Unsent() == 0 {
		return false
	}
	c.outputDue = min(c.outputDue, c.HeardAt.Add(min(2*w.pauseTime(), w.Config.Timeout)))
	if w.Now >= c.outputDue {
		return false
	}
	c.task.RunBy(c.outputDue)
	return true
}

// drainTime is the least that a drain may take: the time to start commands, a timeout for their answers, and the time to deliver those.
func drainTime(timeout time.Duration) time.Duration {
	return 2*timeout + pipelineTime + conn.LingerTime
}

// lingerUntil is when to close a connection whose last reply has been written.
func (c *client) lingerUntil() host.Instant {
	latest := max(c.closingSince, c.WroteAt).Add(conn.LingerTime)
	switch c.lingers = c.lingers || len(c.Socket.Input()) > 0; {
	case c.consuming: // its call is about to be answered
		return host.Never
	case c.ended:
	case c.state.Rights != 0 && !c.Socket.Delivered():
		c.task.RunBy(c.worker.Now.Add(deliveryPoll))
		return latest
	case c.lingers:
		if c.leaving() {
			c.Socket.CloseWrite() // a client that never pauses learns only from this that it must dial again
		}
		return min(max(c.HeardAt, c.WroteAt).Add(conn.QuietTime), latest)
	}
	return 0
}
