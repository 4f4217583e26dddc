package client

import (
	"strings"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/topics"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// ofChannels reports whether a command is one of publish and subscribe that the gateway has to act on.
func ofChannels(spec *command.Spec) bool {
	return spec.Scope != command.Keyed && spec.Group() == "pubsub" && spec.Name != "pubsub|help" && !strings.HasPrefix(spec.Name, "listen.")
}

// awaitsChannels is mustWait for those commands.
func (c *client) awaitsChannels(spec *command.Spec) bool {
	if c.account.Queues == nil {
		return c.waitsInTime()
	}
	if pubsub.ChangesSubscriptions(spec) {
		c.extendRun()
		c.changes.changing = true
	}
	return !spec.Publishes() && c.WaitFor(c.unanswered())
}

func (c *client) performOnChannels(st *step) {
	switch why := c.unreachable(); {
	case why != "" && !c.gone && topics.Subscribes(st.spec):
		c.count(why)
		c.stopReading() // see change.mayRenew
	case why != "":
		c.refuse(why)
	case st.spec.Publishes():
		c.publish(st)
	case st.spec.Scope == command.Local:
		c.survey(st)
	default:
		if c.subscriber == nil {
			c.subscriber = &topics.Subscriber{Mailbox: c.worker.Hall.Office.NewMailbox(c.task)}
		}
		c.subscriber.Nodes, c.busy = &c.account.Nodes, true // which can change only while it has no topics
		c.changeDue = c.withGrace(c.due())
		c.subscriber.Start(topics.ChangeOf(st.spec, st.args, &c.call), c.changeDue)
	}
}

// givePushes writes the mailbox out, for as long as the socket has room. A round can bring far more than one taking.
func (c *client) givePushes(now host.Instant) (broken bool) {
	if c.out.MidReply {
		return false
	}
	for {
		if c.pushesAwaitTrail() {
			return false
		}
		t := c.takePushes(now)
		if t.Answer != nil && t.Answer.HangsUp {
			c.stopReading()
			return false
		}
		if t.Broken || !t.More || t.Starved || c.Socket.Full() {
			return t.Broken
		}
		if c.batchEnded = true; c.flush(now) != nil {
			return true
		}
		if c.isTelling() {
			return false
		}
	}
}

// takePushes moves some of the mailbox to the output.
func (c *client) takePushes(now host.Instant) pubsub.Taking {
	scarce := func(bytes int) bool {
		return c.worker.Hall.budget.used()+int64(bytes) > max(c.worker.Hall.budget.limit/2, c.charged+int64(bytes))
	}
	if c.charged > 0 && len(c.out.Buf) == 0 && scarce(0) {
		c.out.Buf = nil // so that other subscribers get their turn at a large message
	}
	before := len(c.out.Buf)
	t := c.subscriber.Mailbox.Take(&c.out.Buf, c.out.Unsent(), func(bytes int) bool { return !scarce(bytes) })
	c.logPushes(before)
	if c.batchEnded = c.batchEnded || len(c.out.Buf) > before; t.Answer != nil {
		c.busy = false
		c.countChange()
		c.advanceRun()
		c.state.SetSubscribed(t.Answer.Subscribed)
	}
	if t.Starved {
		c.task.RunBy(now.Add(5 * time.Millisecond))
	} else if len(c.out.Buf)-before > smallBytes && !c.Socket.Full() {
		c.task.Post()
	}
	if t.Broken {
		c.worker.Counts.Shed.Add(1)
		c.worker.Config.Log.Warn("closing a subscriber that has missed a message: it is too slow, or the cluster no longer has the message", "client", c.state.Addr)
	}
	return t
}

func (c *client) endSubscriptions() {
	c.endRun()
	if s := c.subscriber; s != nil {
		s.Mailbox.Close()
		s.Close()
		c.subscriber = nil
	}
}

// survey serves PUBSUB.
func (c *client) survey(st *step) {
	if !fits(st.args) {
		c.out.Error(errTooLarge)
		return
	}
	c.inParts().Survey()
}
