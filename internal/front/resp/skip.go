package resp

import "bytes"

// Skip takes the place of Parse for a request that is not to be kept, until it is done. Parse must have found it incomplete
// or TooLarge. It returns how much of buf to drop before the next call. It has no limits, since it needs no memory.
func (p *Parser) Skip(buf []byte) (n int, done bool, err error) {
	if !p.Skipping() {
		if p.args, p.checked, p.skipsLine = nil, 0, p.inline; !p.inline {
			p.skipArgs, n = cutLength(buf, 1) // which Parse has checked
		}
	}
	if p.skipsLine {
		line, _, ends := bytes.Cut(buf, []byte("\n"))
		p.skipsLine = !ends
		return min(len(line)+1, len(buf)), ends, nil
	}
	const lineEnd = "\r\n"
	for n < len(buf) && p.Skipping() {
		switch {
		case p.skipBytes > len(lineEnd):
			dropped := min(p.skipBytes-len(lineEnd), len(buf)-n)
			n, p.skipBytes = n+dropped, p.skipBytes-dropped
		case p.skipBytes > 0:
			if buf[n] != lineEnd[len(lineEnd)-p.skipBytes] { // its length was wrong, so the rest of a value could pass for commands
				p.skipArgs, p.skipBytes = 0, 0
				return n, false, ProtocolError("invalid CRLF in request")
			}
			n, p.skipBytes = n+1, p.skipBytes-1
		default:
			size, start := cutLength(buf, n+1)
			if buf[n] != '$' || start < 0 || size < 0 {
				p.skipArgs = 0
				return n, false, ProtocolError("invalid bulk length")
			}
			if start == 0 {
				return n, false, nil
			}
			n, p.skipArgs, p.skipBytes = start, p.skipArgs-1, size+len(lineEnd)
		}
	}
	return n, !p.Skipping(), nil
}

// Skipping reports that Skip is in the middle of a request.
func (p *Parser) Skipping() bool { return p.skipArgs > 0 || p.skipBytes > 0 || p.skipsLine }

// Name returns the first argument of a request that Skip could be given, or nothing if that is no command's name. It reports
// false if too little has come to tell.
func (p *Parser) Name(buf []byte) (name []byte, known bool) {
	const longest = 64
	if p.inline {
		if p.split(buf[:min(len(buf), p.Limits.InlineBytes)]); len(p.args) > 0 {
			return p.args[0], true
		}
		return nil, true
	}
	_, at := cutLength(buf, 1)
	switch size, start := cutLength(buf, min(at+1, len(buf))); {
	case start < 0 || size < 0 || size > longest:
		return nil, true
	case start == 0 || start+size > len(buf):
		return nil, false
	default:
		return buf[start : start+size], true
	}
}
