package session

import (
	"fmt"
	"hash/fnv"
	"maps"
	"net"
	"strconv"
	"strings"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A subscription follows its channel's home from node to node. But ioredis moves its shard subscriptions by itself
// whenever its map changes, and leaves it to the old node to end them. It would hear each message once more after each
// move. So for it a node does as Redis does: it takes only its own channels, and ends those that leave.
// Unlike Redis it first passes them to the new active, which keeps their messages for the client (gateway/kept.go).

// handOnTime is how long a new active waits for those. A client may have the new map before it is told by the old node.
const handOnTime = partition.ParkTime

// movesItsShards is true only of ioredis from version 6. Older ones, and node-redis, may never subscribe again when a
// subscription is ended, and a repeat does less harm than that (journal/bugs/ended-shard-subscriptions-went-deaf.md).
func (s *session) movesItsShards() bool {
	l := s.client.Labels()
	major, _, _ := strings.Cut(l.LibVersion, ".")
	version, _ := strconv.Atoi(major)
	// Above database 0 its map names one node for all channels, and it closes the connection itself if that changes.
	return s.client.Database() == 0 && version >= 6 && strings.HasPrefix(l.Name, "ioredis-cluster(ssubscriber)")
}

// shardOwner is all that such a client's connections to two nodes have in common.
func (s *session) shardOwner() uint64 {
	from, _, _ := net.SplitHostPort(s.client.Addr)
	l, h := s.client.Labels(), fnv.New64a()
	_, _ = fmt.Fprintln(h, from, l.User, l.Name, l.LibName)
	return h.Sum64()>>1 | 1 // a number in a request has 63 bits, and 0 is nobody
}

// admitShards notes the homes of such a client's new channels, or else parks or redirects the command.
func (s *session) admitShards(channels [][]byte) (admitted, done bool) {
	t, p := s.tenures.Load(), s.pushes
	for _, channel := range channels {
		slot := resp.Slot(channel)
		home := t.PartitionOf(slot)
		if active := t.Entries[home].Active.Node; active != t.self {
			if r := s.refusalFor(partition.Verdict{Outcome: partition.Moved, Active: active}); r.movedTo != "" {
				s.refuse(&s.out, r, slot)
				return false, true
			}
		}
		if until := t.began[home].Add(handOnTime); t.began[home] != 0 && s.request.Now < until && s.park(until, partition.Deadline) {
			return false, false
		}
	}
	if p.homes == nil {
		p.homes, s.worker.audience.sharded[s.client.ID] = map[record.PartitionID]bool{}, s
	}
	for _, channel := range channels {
		p.homes[t.PartitionOf(resp.Slot(channel))] = true
	}
	p.checked = nil
	return true, true
}

// endMovedShards suspends the subscriptions whose home has another live active.
func (s *session) endMovedShards() {
	t, p := s.tenures.Load(), s.pushes
	if len(p.homes) == 0 || p.awaited || p.checked == t {
		return
	}
	moved := func(home record.PartitionID, _ bool) bool {
		active := t.Entries[home].Active
		return active.Node != t.self && t.Live(active)
	}
	before := len(p.homes)
	maps.DeleteFunc(p.homes, moved)
	if p.checked = t; len(p.homes) < before {
		change := gateway.SuspensionOfShards(s.client, s.shardOwner(), func(slot int) bool { return moved(t.PartitionOf(slot), true) })
		p.awaited, p.untold = true, true
		p.subscriber.Ask(change)
	}
}

// tellOfShards pushes sunsubscribe for the subscriptions that are suspended. That waits until the new active has them,
// since ioredis then fetches the map only once, from any node.
func (s *session) tellOfShards() {
	if p := s.pushes; p.untold && !p.awaited && !s.holding() && s.noInput() {
		p.untold, p.awaited = false, true
		p.subscriber.Ask(gateway.EndOfShards(s.client))
	}
}

// listenKeep takes a subscription from the courier of a channel's last home.
func (s *session) listenKeep(args [][]byte) bool {
	w := &words{rest: args[2:]}
	k := gateway.Kept{Channel: string(args[1]), Owner: w.number(), ID: w.number(), Proto: int(w.number())}
	k.Left, k.Branch = time.Duration(w.number())*time.Millisecond, w.number()
	k.From = pubsub.Place{Record: record.Index(w.number()), Event: w.number()}
	if !s.isPeer() {
		w.fail("NOPERM only a node may pass on a subscription")
	} else if k.Proto != 2 && k.Proto != 3 || k.From.Record == 0 {
		w.fail(command.ErrTextSyntax)
	}
	if w.why != "" {
		s.out.Error(w.why)
		return true
	}
	c, done := s.courier()
	if c != nil {
		c.Keep(k)
		s.out.OK()
	}
	return done
}

func (s *session) isPeer() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peers[s.client.ID] != nil
}
