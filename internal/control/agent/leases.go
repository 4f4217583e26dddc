package agent

import (
	"encoding/binary"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// grants is the leases that one heartbeat carries. The rest of the agent only passes it along.
type grants struct {
	_    struct{}      `cbor:",toarray"`
	List []byte        // each is | partition: 2 | epoch: 4 | has history: 1 |
	For  time.Duration // the length of each
}

const grantBytes = 7

// grant answers some peers' last heartbeats, in one pass over the copies. An empty Ask gets no leases.
func (h *holdings) grant(asks []partition.Ask, now host.Instant) []grants {
	answers := make([]grants, len(asks))
	h.unpinnedAt = now
	for _, c := range h.held {
		switch g, to := c.Grant(asks); to {
		case partition.Pinned:
			h.unpinnedAt = 0
		case partition.Nobody:
		default:
			answers[to].List, answers[to].For = appendGrant(answers[to].List, g), g.For
		}
	}
	return answers
}

func appendGrant(b []byte, g partition.Grant) []byte {
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(b, uint16(g.Partition)), uint32(g.Epoch))
	if g.HasHistory {
		return append(b, 1)
	}
	return append(b, 0)
}

// renew gives the copies the leases with which a peer answered the heartbeat sent at asked.
func (h *holdings) renew(from partmap.Member, leases grants, asked, now host.Instant) {
	for g := leases.List; len(g) >= grantBytes; g = g[grantBytes:] {
		grant := partition.Grant{
			Partition: record.PartitionID(binary.LittleEndian.Uint16(g)), Epoch: record.Epoch(binary.LittleEndian.Uint32(g[2:])),
			For: leases.For, HasHistory: g[6] != 0,
		}
		if int(grant.Partition) < h.table.Partitions() {
			h.table.Peek(grant.Partition).Renew(from, partition.Lease{Grant: grant, Asked: asked}, now)
		}
	}
}
