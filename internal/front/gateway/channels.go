package gateway

import (
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// ofChannels reports whether a command is one of publish and subscribe that the gateway has to act on.
func ofChannels(spec *command.Spec) bool {
	return spec.Scope != command.Keyed && spec.Group() == "pubsub" && spec.Name != "pubsub|help" && !strings.HasPrefix(spec.Name, "listen.")
}

// awaitsChannels is mustWait for those commands.
func (c *client) awaitsChannels(spec *command.Spec) bool {
	if c.account.queues == nil {
		return c.waitsInTime()
	}
	if pubsub.ChangesSubscriptions(spec) {
		c.extendRun()
		c.changes.changing = true
	}
	return !spec.Publishes() && c.waitFor(c.unanswered())
}

func (c *client) performOnChannels(st *step) {
	switch why := c.unreachable(); {
	case why != "" && !c.gone && Subscribes(st.spec):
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
			c.subscriber = &Subscriber{Mailbox: c.worker.office.NewMailbox(c.task)}
		}
		c.subscriber.account, c.busy = c.account, true // which can change only while it has no topics
		c.subscriber.start(ChangeOf(st.spec, st.args, c.state))
	}
}

// givePushes writes the mailbox out, for as long as the socket has room. A round can bring far more than one taking.
func (c *client) givePushes(now host.Instant) (broken bool) {
	if c.out.midReply {
		return false
	}
	for {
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
	}
}

// takePushes moves some of the mailbox to the output.
func (c *client) takePushes(now host.Instant) pubsub.Taking {
	scarce := func(bytes int) bool {
		return c.worker.budget.used()+int64(bytes) > max(c.worker.budget.limit/2, c.charged+int64(bytes))
	}
	if c.charged > 0 && len(c.out.Buf) == 0 && scarce(0) {
		c.out.Buf = nil // so that other subscribers get their turn at a large message
	}
	before := len(c.out.Buf)
	t := c.subscriber.Mailbox.Take(&c.out.Buf, c.out.unsent(), func(bytes int) bool { return !scarce(bytes) })
	if c.batchEnded = c.batchEnded || len(c.out.Buf) > before; t.Answer != nil {
		c.busy = false
		c.advanceRun()
		c.state.SetSubscribed(t.Answer.Subscribed)
	}
	if t.Starved {
		c.task.RunBy(now.Add(5 * time.Millisecond))
	} else if len(c.out.Buf)-before > smallBytes && !c.Socket.Full() {
		c.task.Post()
	}
	if t.Broken {
		c.worker.counts.shed.Add(1)
		c.worker.cfg.Log.Warn("closing a subscriber that has missed a message: it is too slow, or the cluster no longer has the message", "client", c.state.Addr)
	}
	return t
}

func (c *client) endSubscriptions() {
	c.endRun()
	if s := c.subscriber; s != nil {
		s.Mailbox.Close()
		s.close()
		c.subscriber = nil
	}
}

// survey serves PUBSUB. A channel's subscribers are known at its home, and a pattern's on every node.
func (c *client) survey(st *step) {
	if !fits(st.args) {
		c.out.Error(errTooLarge)
		return
	}
	a, m := c.account, &survey{name: st.spec.Name, counts: map[string]int64{}}
	var queues []*queue
	parts := map[*queue][][]byte{}
	if strings.HasSuffix(m.name, "channels") {
		askedOf := map[*link]bool{}
		for p := range a.queues {
			if q := &a.queues[p]; !askedOf[q.link] && !q.unused() {
				askedOf[q.link], parts[q], queues = true, st.args, append(queues, q)
			}
		}
	} else {
		for _, channel := range st.args[2:] { // each goes by its own home's queue, and so follows that when it moves
			m.channels = append(m.channels, string(channel))
			q := &a.queues[a.settings.PartitionOf(pubsub.Home(m.name == "pubsub|shardnumsub", channel))]
			if q.unused() {
				continue
			}
			if parts[q] == nil {
				parts[q], queues = slices.Clone(st.args[:2]), append(queues, q)
			}
			parts[q] = append(parts[q], channel)
		}
	}
	if queues == nil {
		parts[&a.queues[0]], queues = st.args, append(queues, &a.queues[0])
	}
	g := c.newGather(false, maxPending, m)
	for _, q := range queues {
		g.addPart(q, parts[q])
	}
	g.start()
}

// survey merges the nodes' replies. Each node counts all of a topic's subscribers or none, so the highest count is right.
type survey struct {
	name     string
	channels []string
	counts   map[string]int64
}

func (s *survey) add(g *gather, _ int, reply []byte) bool {
	g.hold(len(reply))
	name := ""
	for len(reply) > 0 {
		var e resp.Element
		switch e, reply, _ = resp.CutElement(reply); e.Kind {
		case '$':
			name = string(e.Text)
			s.counts[name] += 0
		case ':':
			n, _ := resp.ParseInt(e.Text)
			s.counts[name] = max(s.counts[name], n)
		}
	}
	return true
}

func (s *survey) finish(w *resp.Writer) {
	switch {
	case s.name == "pubsub|numpat":
		w.Int(s.counts[""])
	case strings.HasSuffix(s.name, "channels"):
		w.Strings(slices.Sorted(maps.Keys(s.counts))...)
	default:
		w.Array(2 * len(s.channels))
		for _, channel := range s.channels {
			w.BulkString(channel)
			w.Int(s.counts[channel])
		}
	}
}
