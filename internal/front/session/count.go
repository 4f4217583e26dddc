package session

import (
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/front/gateway"
)

// countKeys answers a round of a gateway's count.
func (s *session) countKeys(scope gateway.CountScope) gateway.Figures {
	var counts []gateway.Count
	if k := s.Env.Keeper(); k != nil && !s.Env.Shut.Load() {
		for _, c := range k.Copies.All() {
			n, ok := c.CountKeys()
			if ok && (n.Epoch != 0 || scope == gateway.CountMembers) && s.Client.Limits.AllowsAllOf(k.Env.Settings.DatabaseOf(c.ID())) {
				counts = append(counts, gateway.Count{Partition: c.ID(), Epoch: n.Epoch, Seq: n.Seq, Keys: int64(n.Keys), Expiring: int64(n.Expiring)})
			}
		}
	}
	return gateway.Figures{Copies: peer.Encode(counts)}
}
