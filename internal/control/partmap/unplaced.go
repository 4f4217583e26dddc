package partmap

// Unplaced counts the partitions whose plan lacks a place for some copy, because no node has the memory for it.
func (m *Map) Unplaced() (partitions int) {
	if !m.LaidOut() {
		return 0
	}
	for _, row := range m.Plan {
		placed := 0
		for _, id := range row {
			if n := m.Node(id); n != nil && !n.Away && !n.Drained {
				placed++
			}
		}
		if placed < m.Copies {
			partitions++
		}
	}
	return partitions
}
