package redisio

import (
	"fmt"
	"slices"
)

// members tells the servers of one Redis from others that come to have their addresses.
//
// A cluster's nodes know each other by id. Elsewhere a server belongs if it has a replication stream that the primary had, or
// one that forked from such a stream, or if it has the primary's own address. But a replica that has been detached has forked
// just as a successor has. So one that was seen beside the primary is a rival, and succeeds it only by becoming its primary.
type members struct {
	settled bool             // a survey has found all the primaries; until then the addresses are taken on trust
	claims  map[string]claim // the latest of every node of a cluster, by id
	rivals  map[string]bool  // says of every known stream whether it is a rival's
	primary Primary          // of a Redis that is no cluster
	// contenders are the rivals that have been seen with writes of their own. Silence does not show that they are not in use.
	contenders Primaries
}

// A server is what one says of itself, whatever its role.
type server struct {
	Primary
	isPrimary bool
	named     []string // the addresses of the others that it knows
	nodeID    string
	claims    map[string]claim // of all the nodes that it knows, by id
}

// admit reports whether a server belongs, and if so learns from it.
func (m *members) admit(s *server) bool {
	if m.claims == nil {
		m.claims, m.rivals = map[string]claim{}, map[string]bool{}
	}
	if _, known := m.claims[s.nodeID]; len(m.claims) > 0 && !known || m.settled && s.Cluster != m.primary.Cluster {
		return false
	}
	if s.Cluster {
		m.noteClaims(s)
		return true
	}
	_, known := m.rivals[s.Stream]
	rival, forked := m.rivals[s.ForkedFrom]
	switch {
	case !m.settled, s.RunID == m.primary.RunID, s.Addr == m.primary.Addr:
		m.rivals[s.Stream] = false
	case known:
	case forked:
		m.rivals[s.Stream] = rival
	default:
		return false
	}
	return true
}

// withoutRivals returns the claimants that may be the primary, and why the others cannot. A rival that has taken writes
// stays beside a primary that answers, since nobody can say which of the two the applications use.
func (m *members) withoutRivals(claimants Primaries) (_ Primaries, failures []error) {
	if !m.settled || m.primary.Cluster {
		return claimants, nil
	}
	answers := slices.ContainsFunc(claimants, func(p Primary) bool { return p.RunID == m.primary.RunID })
	return slices.DeleteFunc(claimants, func(p Primary) bool {
		if p.RunID == m.primary.RunID || !answers && !m.rivals[p.Stream] {
			return false
		}
		written := p.Offset >= p.forkedAt
		if m.rivals[p.Stream] = true; written {
			m.dropContender(&p)
			m.contenders = append(m.contenders, p)
		}
		if !answers {
			failures = append(failures, fmt.Errorf("%s was a primary beside %s, so it is not its successor", p.Addr, m.primary.Addr))
		}
		return !answers || !written
	}), failures
}

func (m *members) dropContender(p *Primary) {
	m.contenders = slices.DeleteFunc(m.contenders, func(c Primary) bool { return c.RunID == p.RunID || c.Addr == p.Addr })
}

// Contested fails if a second primary has taken writes, and no survey since has seen it give way or take over.
func (r *Redis) Contested() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := &r.members; len(m.contenders) > 0 {
		return fmt.Errorf("%s has taken writes beside %s: make one the replica of the other", m.contenders[0].Addr, m.primary.Addr)
	}
	return nil
}
