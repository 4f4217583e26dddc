package command

import "encoding/binary"

// index finds commands by name in any case, without a lower-case copy. It is an open-addressed table, kept mostly empty.
type index [1 << indexBits]*Spec

const indexBits = 10

var byName index

// ends is the first and the last few bytes of a name, which are all of one that has up to endsBytes.
type ends struct{ first, last uint64 }

const endsBytes = 16

func endsOf(name []byte) ends {
	le := binary.LittleEndian
	switch n := len(name); {
	case n >= 8:
		return ends{le.Uint64(name), le.Uint64(name[n-8:])}
	case n >= 4:
		return ends{uint64(le.Uint32(name)), uint64(le.Uint32(name[n-4:]))}
	case n > 0:
		return ends{uint64(name[0]) | uint64(name[n/2])<<8, uint64(name[n-1])}
	}
	return ends{}
}

func (e ends) or(o ends) ends { return ends{e.first | o.first, e.last | o.last} }

// home is the same in any case, since it sets the bit that tells the cases apart.
func (e ends) home() uint64 {
	const caseBits, odd = 0x2020202020202020, 0x9e3779b97f4a7c15
	return (((e.first|caseBits)*odd>>7 ^ (e.last | caseBits)) * odd) >> (64 - indexBits)
}

// spelling is a command's name as the index compares it.
type spelling struct{ lower, caseBits ends }

func (x *index) add(s *Spec) {
	caseBits := make([]byte, len(s.Name))
	for i, c := range []byte(s.Name) {
		if 'a' <= c && c <= 'z' {
			caseBits[i] = 'a' - 'A'
		}
	}
	s.spelling = spelling{endsOf([]byte(s.Name)), endsOf(caseBits)}
	i := s.spelling.lower.home()
	for x[i] != nil {
		i = (i + 1) % uint64(len(x))
	}
	x[i] = s
}

func (x *index) find(name []byte) *Spec {
	e := endsOf(name)
	for i := e.home(); ; i = (i + 1) % uint64(len(x)) {
		s := x[i]
		if s == nil || len(name) == len(s.Name) && e.or(s.spelling.caseBits) == s.spelling.lower && (len(name) <= endsBytes || Is(name, s.Name)) {
			return s
		}
	}
}
