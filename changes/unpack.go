package changes

import "encoding/binary"

// unpack parses a change in the packed form of docs/streams.md.
func (d *decoder) unpack(c *Change, b []byte) {
	const headerBytes = 31
	if len(b) < headerBytes || int(b[28]) >= len(opNames) || int(b[29]) >= len(typeNames) {
		d.Fail(malformed("%.40q is no change", b))
		return
	}
	c.Seq, c.DeadlineMs, c.TimeMs = binary.LittleEndian.Uint64(b), int64(binary.LittleEndian.Uint64(b[8:])), int64(binary.LittleEndian.Uint64(b[16:]))
	c.Op, c.Type, c.Last = Op(b[28]), Type(b[29]), b[30] != 0
	p := packed{rest: b[headerBytes:]}
	c.Key = p.bytes(uint64(binary.LittleEndian.Uint32(b[24:])))
	switch {
	case c.Op == OpOverwrite:
		c.Index = int(p.number())
		c.Value = p.rest
	case c.Type == TypeString, c.Op == OpRename:
		c.Value = p.rest
	case c.Type == TypeStream:
		for c.Steps = []Step{}; len(p.rest) > 0; {
			for n := p.number(); n > 0 && !p.short; n-- {
				*d.elements.add() = p.bytes(p.number())
			}
			c.Steps = append(c.Steps, d.elements.cut())
		}
	case c.Op == OpCut, c.Type == TypeList:
		if c.Op == OpCut || c.Op == OpPatch {
			c.Index, c.Remove = int(p.number()), int(p.number())
		}
		for len(p.rest) > 0 {
			*d.elements.add() = p.bytes(p.number())
		}
		c.Elements = d.elements.cut()
	default:
		for len(p.rest) > 0 {
			m := d.members.add()
			m.Name = p.bytes(p.number())
			if n := p.number(); n > 0 {
				m.Value = p.bytes(n - 1)
			}
		}
		c.Members = d.members.cut()
	}
	if c.Op == OpPatch && c.Elements == nil && c.Members == nil && c.Steps == nil { // nil is for a change that carries no value, and is null in JSON
		if c.Type == TypeList {
			c.Elements = [][]byte{}
		} else {
			c.Members = []Member{}
		}
	}
	if p.short {
		d.Fail(malformed("the change %.40q is cut short", b))
	}
}

// packed is what is left of a change. If that proves too short, nothing is left.
type packed struct {
	rest  []byte
	short bool
}

func (p *packed) number() uint64 {
	n, size := binary.Uvarint(p.rest)
	if size <= 0 || n > 1<<62 {
		*p = packed{short: true}
		return 0
	}
	p.rest = p.rest[size:]
	return n
}

func (p *packed) bytes(n uint64) (b []byte) {
	if n > uint64(len(p.rest)) {
		*p = packed{short: true}
		return nil
	}
	b, p.rest = p.rest[:n:n], p.rest[n:]
	return b
}
