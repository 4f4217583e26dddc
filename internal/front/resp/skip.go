package resp

// Skip takes the place of Parse for an incomplete array that is not to be kept, until it is done. It returns how much of
// buf to drop before the next call. It has no limits, since it needs no memory.
func (p *Parser) Skip(buf []byte) (n int, done bool, err error) {
	if !p.Skipping() {
		p.skipArgs, n = cutLength(buf, 1) // which Parse has checked
		p.Reset()
	}
	for {
		dropped := min(p.skipBytes, len(buf)-n)
		if n, p.skipBytes = n+dropped, p.skipBytes-dropped; n == len(buf) || !p.Skipping() {
			return n, !p.Skipping(), nil
		}
		size, start := cutLength(buf, n+1)
		if buf[n] != '$' || start < 0 || size < 0 {
			p.skipArgs = 0
			return n, false, ProtocolError("invalid bulk length")
		}
		if start == 0 {
			return n, false, nil
		}
		n, p.skipArgs, p.skipBytes = start, p.skipArgs-1, size+len("\r\n")
	}
}

// Skipping reports that Skip is in the middle of a request.
func (p *Parser) Skipping() bool { return p.skipArgs > 0 || p.skipBytes > 0 }

// NameOf returns the first argument of an incomplete array, or nothing if that has not come in full.
func NameOf(buf []byte) []byte {
	_, at := cutLength(buf, 1)
	if size, start := cutLength(buf, at+1); start > 0 && size >= 0 && start+size <= len(buf) {
		return buf[start : start+size]
	}
	return nil
}
