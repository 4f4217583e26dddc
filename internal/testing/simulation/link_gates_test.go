package simulation

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

// framed turns requests into arrays, as a gateway sends them, for caller.send. A link's reader takes no inline ones.
func framed(requests ...string) string {
	var w resp.Writer
	for _, request := range requests {
		w.Strings(strings.Fields(request)...)
	}
	return strings.TrimSuffix(string(w.Buf), "\r\n")
}

// gatewayLink sends requests as a gateway does, and tags them 1, 2, 3 and so on. It writes to partition 0.
type gatewayLink struct {
	*writer
	tags, numbers int
}

func (c *cluster) linkTo(s *server) *gatewayLink {
	k := c.call(s)
	k.send(onceRead(0, 1, "EXISTS "+c.keyIn(1))).next() // so that both partitions have tracks
	return &gatewayLink{writer: k.openID(0)}
}

func (l *gatewayLink) reads(p int, commands ...string) string {
	l.tags++
	return onceRead(l.tags, p, commands...)
}

func (l *gatewayLink) writes(commands ...string) string {
	l.tags, l.numbers = l.tags+1, l.numbers+1
	return fmt.Sprintf("ONCE.WRITE %d 0 2 %s %d 1", l.tags, l.id, l.numbers) + counted(commands...)
}

func (l *gatewayLink) post(requests ...string) { l.send(framed(requests...)) }

func (l *gatewayLink) expectSilence(when string) {
	if len(l.replies) > 0 {
		l.cluster.violate("%s, the link answered %s", when, l.replies[0])
	}
}

// playOnOneRoute has one node lead two partitions, whose replicas are the same and cannot be dropped.
func playOnOneRoute(t *testing.T, plot func(c *cluster, active *server)) {
	play(t, admin.Init{Nodes: 3, Partitions: 2, Copies: 3, MinCopies: 3}, func(c *cluster) {
		c.place(0, c.servers[0], c.servers[1])
		c.place(1, c.servers[0], c.servers[1])
		plot(c, c.servers[0])
	})
}

func TestALinkShowsAWriteOnlyOnceEveryCopyHasSyncedIt(t *testing.T) {
	playOnOneRoute(t, func(c *cluster, active *server) {
		key := c.keyIn(0)
		for i, s := range c.inService() {
			writer, reader, value := c.linkTo(active), c.linkTo(active), fmt.Sprint(i)
			end := s.ail("slow disk")
			s.Disk().Stall(100 * ms)
			writer.post(writer.writes("SET " + key + " " + value))
			c.expect(c.pass(20 * ms))
			reader.post(reader.reads(0, "GET "+key), reader.reads(1, "GET "+c.keyIn(1)))
			reader.expect(answer(2, "done", "$-1")) // which needs no sync
			writer.expectSilence("before the sync")
			reader.expectSilence("before the sync")
			writer.expect(answer(1, "done", "+OK"))
			reader.expect(answer(1, "done", "$1\r\n"+value))
			end()
		}
		writer := c.linkTo(active)
		writer.post(writer.writes("DEL " + key))
		writer.expect(answer(1, "done", ":1"))
	})
}

func TestALinksReadWaitsForEveryReplicasAnswer(t *testing.T) {
	playOnOneRoute(t, func(c *cluster, active *server) {
		for _, far := range c.inService()[1:] {
			l, end := c.linkTo(active), far.ail("slow link")
			c.eachLink(far, func(a, b *simhost.Machine) { c.world.Slow(a, b, 20*ms, 0) })
			l.post(l.reads(0, "GET "+c.keyIn(0)))
			c.expect(c.pass(15 * ms))
			l.expectSilence("before a round trip")
			l.expect(answer(1, "done", "$-1"))
			c.eachLink(far, func(a, b *simhost.Machine) { c.world.Slow(a, b, 0, 0) })
			end()
		}
	})
}

// Its answers wait for different things: a roll call, this turn's sync, an earlier turn's, or nothing.
func TestALinksAnswersKeepTheirOrderWhateverTheyWaitFor(t *testing.T) {
	playOnOneRoute(t, func(c *cluster, active *server) {
		l, key := c.linkTo(active), c.keyIn(0)
		other := "{" + key + "}other"
		for i := 0; resp.Slot([]byte(other)) == resp.Slot([]byte(key)) || resp.Slot([]byte(other)) >= 1<<13; i++ {
			other = fmt.Sprint("other", i)
		}
		defer active.ail("slow disk")()
		active.Disk().Stall(100 * ms)
		for _, odd := range []string{"GET " + other, "NOSUCH", "GET " + other, "DBSIZE"} {
			l.post(l.reads(0, "GET "+other), l.writes("INCR "+key), l.reads(0, "GET "+other), l.reads(0, odd), l.reads(0, "GET "+other))
			c.expect(c.pass(5 * ms))
			l.post(l.reads(0, "GET "+other))
			c.expect(c.pass(5 * ms))
		}
		l.post(l.writes("DEL " + key))
		for tag := 1; tag <= l.tags; tag++ {
			l.expect(answer(tag, "done", ""))
		}
	})
}
