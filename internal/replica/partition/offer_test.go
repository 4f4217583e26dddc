package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
)

// acquainted is atLevel4 with a as the active, after an epoch of b's. So c has read the clocks of both.
func acquainted(t *testing.T) (k *cluster, a, b, c *node) {
	k, a, b, c = inSecondEpoch(t)
	for _, members := range [][]*node{set(b, a, c), set(a, b, c)} {
		k.epoch(partmap.Failover, members)
		k.settle(a, b, c)
	}
	return k, a, b, c
}

// reach writes a record that only these replicas get.
func (n *node) reach(replicas ...*node) *reply {
	w := n.write()
	for _, r := range replicas {
		n.send(r)
		n.deliver(r)
		r.sync()
	}
	return w
}

// takeOver makes n the active of a set of two, once its leases are over.
func (n *node) takeOver(replica *node) {
	n.cluster.epoch(partmap.Failover, set(n, replica))
	n.learn()
	n.cluster.wait(outwait)
	n.tick()
}

func (n *node) roundTrip(to *node) {
	n.send(to)
	n.deliver(to)
	n.sync()
	to.sync()
	to.reply(n)
}

func TestAnEpochOpensInOneRoundTrip(t *testing.T) {
	for name, tail := range map[string]func(a, b, c *node){
		"no tail":                  func(_, _, _ *node) {},
		"both have the tail":       func(a, b, c *node) { a.reach(b, c); a.reach(b, c) },
		"the member lacks some":    func(a, b, c *node) { a.reach(b, c); a.reach(b) },
		"the member has too much":  func(a, b, c *node) { a.reach(b, c); a.reach(c); a.reach(c); a.reach(c) },
		"only the member has some": func(a, _, c *node) { a.reach(c) },
	} {
		t.Run(name, func(t *testing.T) {
			k, a, b, c := acquainted(t)
			tail(a, b, c)
			b.takeOver(c)
			w := b.write()
			b.roundTrip(c)
			want(t, "the write", w.outcome(), partition.Go)
			want(t, "the member's log", c.AnswerAsUnused().Point, b.AnswerAsUnused().Point)
			want(t, "its branch", c.AnswerAsUnused().Branch, b.AnswerAsUnused().Branch)
			k.save(b, c)
		})
	}
}

func TestADeclinedOffersRecordsAreNotSaved(t *testing.T) {
	_, _, b, c := acquainted(t)
	b.aheadMs = 1000 // so that its clock is not the one that c knows
	b.takeOver(c)
	before, w := c.AnswerAsUnused().Point, b.write()
	b.roundTrip(c)
	want(t, "the member's log", c.AnswerAsUnused().Point, before)
	want(t, "the write, after the Position", w.outcome(), partition.Wait)
	b.roundTrip(c)
	want(t, "the write, after the Start", w.outcome(), partition.Go)
}

func TestAnOfferThatIsAcceptedAndThenLeftSavesNothing(t *testing.T) {
	k, a, b, c := acquainted(t)
	b.takeOver(c)
	w := b.reach(c)
	b.sync()
	k.epoch(partmap.Failover, set(c, a))
	c.learn()
	c.reply(b)
	want(t, "the write", w.outcome(), partition.Wait)
}

// The new active has not heard that the write is saved, so it offers that again.
func TestAnOfferCutsNoRecordThatBothLogsHave(t *testing.T) {
	_, a, b, c := acquainted(t)
	w := a.reach(b, c)
	a.sync()
	b.reply(a)
	c.reply(a)
	want(t, "the write", w.outcome(), partition.Go)
	b.takeOver(c)
	b.send(c)
	l := b.link(c)
	c.take(l.inlet, partition.FirstMessageOnly(l.out[len(l.out)-1]))
	want(t, "its answer", partition.Messages(l.inlet.Answer(nil))[0].Kind, partition.Accept)
	want(t, "its log", c.AnswerAsUnused().Point, a.AnswerAsUnused().Point)
}
