package inside

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/gateway/forwarder"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// mailer takes saved mail from the outboxes of the node's copies, and has the courier post it (partition/mail.go).
// It is one task, so each copy's mail reaches the courier in order.
type mailer struct {
	gateways *Gateways
	task     *loop.Task
	offers   *partition.Ready[*partition.Copy]
	courier  atomic.Pointer[forwarder.Courier] // nil until there has been mail
	counts   recent[parcelName, pubsub.Counts]
}

func (m *mailer) init(g *Gateways, l *loop.Loop) {
	m.gateways, m.task = g, l.NewTask(m.run)
	m.offers = partition.NewReady[*partition.Copy](m.task)
}

// Mail returns the list on which the node's copies are to offer their mail.
func (g *Gateways) Mail() *partition.Ready[*partition.Copy] { return g.mailer.offers }

func (m *mailer) run() {
	const retryTime = 100 * time.Millisecond
	courier, err := m.gateways.Courier()
	if err != nil { // for want of descriptors, or since the node is stopping
		m.task.RunBy(m.gateways.env.Host.Now().Add(retryTime))
		return
	}
	m.courier.Store(courier)
	for _, c := range m.offers.Take(nil) {
		for _, p := range c.TakeMail() {
			fence := func(home record.PartitionID) (uint64, bool) {
				return partition.FenceOfUnsent(m.gateways.env.Map(), &p, c.ID(), home)
			}
			courier.PostParcel(c.ID(), p, fence, func(counts pubsub.Counts) {
				receipt := partition.Receipt{Epoch: p.Epoch, Index: p.Index}
				m.counts.keep(parcelName{c.ID(), receipt}, counts, cap(counts))
				c.Posted(receipt)
			})
		}
	}
}

// Jammed implements exec.Env.Jammed.
func (g *Gateways) Jammed(home int) bool {
	courier := g.mailer.courier.Load()
	return courier != nil && courier.Jammed(home)
}
