package partmap

import "slices"

// LostZones lists, in order, the zones that have several nodes and none that is up. Drained nodes do not count.
func (m *Map) LostZones() (lost []string) {
	down, up := map[string]int{}, map[string]bool{}
	for _, n := range m.Nodes {
		switch {
		case n.Drained:
		case n.Down:
			down[n.Zone]++
		default:
			up[n.Zone] = true
		}
	}
	for zone, nodes := range down {
		if nodes > 1 && !up[zone] {
			lost = append(lost, zone)
		}
	}
	slices.Sort(lost)
	return lost
}
