package agent

import (
	"encoding/binary"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A heartbeat lists each lease as | partition: 2 | epoch: 4 | has history: 1 |.
const grantBytes = 7

// grant answers the last heartbeats of these peers, in one pass over the copies, for beatTo to send.
func (a *Agent) grant(peers []*contact, now host.Instant) {
	asks := make([]partition.Ask, len(peers))
	for i, p := range peers {
		if p.grants = p.grants[:0]; p.lastAt != 0 && now.Sub(p.lastAt) < a.patience(p) {
			asks[i] = partition.Ask{From: p.lastBy, Received: p.lastAt}
		}
	}
	a.unpinnedAt = now
	for _, c := range a.held {
		switch g, to := c.Grant(asks); to {
		case partition.Pinned:
			a.unpinnedAt = 0
		case partition.Nobody:
		default:
			peers[to].grants, peers[to].lease = appendGrant(peers[to].grants, g), g.For
		}
	}
}

func appendGrant(b []byte, g partition.Grant) []byte {
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(b, uint16(g.Partition)), uint32(g.Epoch))
	if g.HasHistory {
		return append(b, 1)
	}
	return append(b, 0)
}

// renew gives the copies the leases in p's last heartbeat.
func (a *Agent) renew(p *contact, now host.Instant) {
	for g := p.last.Grants; len(g) >= grantBytes; g = g[grantBytes:] {
		grant := partition.Grant{
			Partition: record.PartitionID(binary.LittleEndian.Uint16(g)), Epoch: record.Epoch(binary.LittleEndian.Uint32(g[2:])),
			For: p.last.Lease, HasHistory: g[6] != 0,
		}
		if int(grant.Partition) < a.Copies.Partitions() {
			a.Copies.Peek(grant.Partition).Renew(p.lastBy, partition.Lease{Grant: grant, Asked: p.last.Echo}, now)
		}
	}
}
