package partition

import (
	"fmt"
	"strings"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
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

// HighestEpoch returns the highest that a packet names.
func HighestEpoch(packet []byte) (highest record.Epoch) {
	flags, _, b, _ := cutPacketHeader(packet)
	cut := (*Message).Cut
	if flags&hasEntries != 0 {
		cut = (*Message).cutEntry
	}
	for len(b) > 0 {
		var m Message
		b, _ = cut(&m, b)
		highest = max(highest, m.Epoch)
	}
	return highest
}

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

// State describes the copy's role, its phase if it is active, and its log.
func (c *Copy) State() string {
	c.lock()
	defer c.unlock()
	role := c.role.String()
	if c.lead != nil {
		role += ", " + c.lead.phase.String()
	}
	return fmt.Sprintf("epoch %d, %s; log to %d, saved to %d", c.seal, role, c.log.Last.Index, c.log.Saved)
}

// DescribePacket returns a packet in words.
func DescribePacket(packet []byte) string {
	flags, _, body, _ := cutPacketHeader(packet)
	words := describeMessages(body, (*Message).Cut)
	if flags&hasEntries != 0 {
		words = append([]string{"frames"}, describeMessages(body, (*Message).cutEntry)...)
	}
	if flags&answerAtOnce != 0 {
		words = append(words, "a lease, at once")
	}
	return strings.Join(words, "; ")
}

// DescribeAnswer returns an answer in words.
func DescribeAnswer(answer []byte) string {
	received, synced, body, _ := cutAnswerHeader(answer)
	words := append(describeMessages(body, (*Message).Cut), fmt.Sprintf("%d packets not yet synced", received-synced))
	if received == synced {
		words[len(words)-1] = "all synced"
	}
	return strings.Join(words, "; ")
}

func describeMessages(b []byte, cut func(*Message, []byte) ([]byte, error)) (words []string) {
	names := [...]string{Open: "Open", Position: "Position", Start: "Start", Fill: "Fill", Refill: "Refill", Append: "Append", Saved: "Saved", History: "History", Leave: "Leave", Backlog: "Backlog", Offer: "Offer", Accept: "Accept"}
	for len(b) > 0 {
		var m Message
		b, _ = cut(&m, b)
		word := fmt.Sprintf("%s in epoch %d", names[m.Kind], m.Epoch)
		switch m.Kind {
		case Position, Start, Fill, Append:
			word += fmt.Sprintf(" at %d", m.Index)
		case Saved:
			word += fmt.Sprintf(" to %d", m.Saved)
		}
		words = append(words, word)
	}
	return words
}

func (c *Copy) SetLongBytes(n int) { c.env.LongBytes = n }

// SetLargeBudget sets Env.LargeBudget.
func (c *Copy) SetLargeBudget(n int64) { c.env.LargeBudget = n }

// FirstMessageOnly cuts a packet of messages short.
func FirstMessageOnly(packet []byte) []byte {
	rest, _ := new(Message).Cut(packet[packetHeaderBytes:])
	return packet[:len(packet)-len(rest)]
}

// PlantKey gives the copy a key that its log knows nothing of.
func (c *Copy) PlantKey(key string) {
	tx := c.keys.Store.Begin(0, nil)
	tx.SetString([]byte(key), []byte("v"), 0)
	tx.Commit(c.keys.Applied())
}

// Value returns a string as the copy's keys have it, saved or not.
func (c *Copy) Value(key []byte) string {
	tx := c.keys.Store.Begin(0, nil)
	defer tx.Abort()
	return string(tx.Get(key).Bytes())
}

// HearMap gives the copy's node a map.
func (c *Copy) HearMap(m *partmap.Map) { c.env.view.Store(m) }

// WhileRewound runs f while the keys are at the saved point.
func (c *Copy) WhileRewound(f func()) {
	c.lock()
	defer c.unlock()
	c.withKeysAt(c.log.Saved, func(*store.Store) { f() })
}

func (c *Copy) EnvForTest() *Env { return c.env }

// Piled counts the records in the copy's row, and leaves them there.
func (c *Copy) Piled() int {
	if !c.piling {
		return 0
	}
	return int(c.follow.row.next - 1 - c.log.Last.Index)
}

// Unapplied counts those in its log that it has not applied.
func (c *Copy) Unapplied() int { return int(c.log.Last.Index - c.keys.Applied()) }
