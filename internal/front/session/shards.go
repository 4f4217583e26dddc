package session

import (
	"maps"
	"strings"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A subscription follows its channel's home from node to node. But two libraries move their shard subscriptions by
// themselves whenever their map changes, and leave it to the old node to end them. They would hear each message once more
// after each move. So for them a node does as Redis does: it takes only its own channels, and ends those that leave.

func (s *session) movesItsShards() bool {
	l := s.client.Labels()
	return strings.HasPrefix(l.LibName, "node-redis") || strings.HasPrefix(l.Name, "ioredis-cluster(ssubscriber)")
}

// admitShards notes the homes of such a client's new channels. If one is elsewhere it redirects the client, and reports false.
func (s *session) admitShards(channels [][]byte) bool {
	t, p := s.tenures.Load(), s.pushes
	for _, channel := range channels {
		slot := resp.Slot(channel)
		if active := t.Entries[t.PartitionOf(slot)].Active.Node; active != t.self {
			if r := s.refusalFor(partition.Verdict{Outcome: partition.Moved, Active: active}); r.movedTo != "" {
				s.refuse(&s.out, r, slot)
				return false
			}
		}
	}
	if p.homes == nil {
		p.homes, s.worker.audience.sharded[s.client.ID] = map[record.PartitionID]bool{}, s
	}
	for _, channel := range channels {
		p.homes[t.PartitionOf(resp.Slot(channel))] = true
	}
	p.checked = nil
	return true
}

// endMovedShards unsubscribes the client from the channels whose home has another live active.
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
		p.awaited = true
		p.subscriber.Ask(gateway.EndOfShards(s.client, func(slot int) bool { return moved(t.PartitionOf(slot), true) }))
	}
}
