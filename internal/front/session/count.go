package session

import (
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/front/gateway/report"
)

// countKeys answers a round of a gateway's count.
func (s *session) countKeys(scope report.CountScope) report.Figures {
	var counts []report.Count
	if k := s.Env.Keeper(); k != nil && !s.Env.Shut.Load() {
		for _, c := range k.Copies.All() {
			n, ok := c.CountKeys()
			if ok && (n.Epoch != 0 || scope == report.CountMembers) && s.Client.Limits.AllowsAllOf(k.Env.Settings.DatabaseOf(c.ID())) {
				counts = append(counts, report.Count{Partition: c.ID(), Epoch: n.Epoch, Seq: n.Seq, Keys: int64(n.Keys), Expiring: int64(n.Expiring)})
			}
		}
	}
	return report.Figures{Copies: peer.Encode(counts)}
}
