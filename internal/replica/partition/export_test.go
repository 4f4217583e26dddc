package partition

import (
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// AskForLease returns a packet that asks for a lease and carries nothing else.
func (o *Outlet) AskForLease(now host.Instant) []byte {
	packet := make([]byte, packetHeaderBytes)
	o.wantedAt.CompareAndSwap(0, int64(now))
	o.launch(packet, flight{}, now)
	return packet
}

// LeaseFrom returns the end of the lease that an active counts from a node.
func (c *Copy) LeaseFrom(node partmap.NodeID) host.Instant {
	c.lock()
	defer c.unlock()
	if f := c.followerAt(node, c.seal); f != nil {
		return f.leaseUntil()
	}
	return 0
}

// Packet returns a packet with one message.
func Packet(m Message) []byte { return m.Append(make([]byte, packetHeaderBytes)) }

// Messages returns those in an answer.
func Messages(answer []byte) (messages []Message) {
	for b := answer[min(len(answer), answerHeaderBytes):]; len(b) > 0; {
		var m Message
		b, _ = m.Cut(b)
		messages = append(messages, m)
	}
	return messages
}

// Seal returns the highest epoch that the copy has seen.
func (c *Copy) Seal() record.Epoch {
	c.lock()
	defer c.unlock()
	return c.seal
}
