package partition

// LoadBytes is how much Load would read.
func (e *Extent) LoadBytes() int {
	if !e.OnDisk() {
		return 0
	}
	return int(e.piece.Bytes)
}
