package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strings"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
)

const (
	stampBytes  = 16
	headBytes   = 17
	fillerPlace = 1 << 16 // how many places in the filler a value's own can start
)

// A space is a numbered family of keys, or of members of collections, with a register for each.
//
// A value names its write, and can be checked with nothing but its key:
//
//	| head: 16 hex digits and ":" | stamp: 16 hex digits | filler |
//
// The stamp is the version, masked with a hash of the key. The filler is a piece
// of the seed's text that they choose. Only seats and probes have a head.
type space struct {
	naming
	size      int // of a value
	headed    bool
	fields    bool // its registers are the fields of one hash
	rules     check.Rules
	preload   *command // makes a key, or nil if keys start absent
	read      *command // reads one back, or nil if registers are not used
	immortal  int      // how many keys preload leaves without a deadline
	registers []check.Register
	slots     []uint16
	salt      uint64
	filler    []byte
}

// naming turns numbers into keys and back. index returns -1 for a stranger's key.
type naming struct {
	name  func(b []byte, i int) []byte
	index func(key []byte) int
}

// prefix returns the start that all of a space's keys have. It ends with the run's tag, unless a number comes first.
func (s *space) prefix(tag string) string {
	kind, _, _ := strings.Cut(string(s.name(nil, 0)), tag)
	if number := strings.IndexByte(kind, '0'); number >= 0 {
		return kind[:number]
	}
	return kind + tag
}

// numbered names keys by eight hexadecimal digits between a prefix and a suffix.
func numbered(prefix, suffix string) naming {
	return naming{
		name: func(b []byte, i int) []byte {
			var raw [4]byte
			binary.BigEndian.PutUint32(raw[:], uint32(i))
			return append(hex.AppendEncode(append(b, prefix...), raw[:]), suffix...)
		},
		index: func(key []byte) int {
			var raw [4]byte
			if len(key) != len(prefix)+8+len(suffix) || string(key[:len(prefix)]) != prefix {
				return -1
			}
			if _, err := hex.Decode(raw[:], key[len(prefix):][:8]); err != nil {
				return -1
			}
			return int(binary.BigEndian.Uint32(raw[:]))
		},
	}
}

// seating names seats "seat:{event-section}:n".
func seating(event string, perSection int) naming {
	return seatNames([]byte("seat:{"+event+"-"), []byte("}:"), perSection)
}

// add completes s as a space of n keys, and makes it part of the run.
func (b *Bench) add(n int, s space) *space {
	s.registers, s.slots = make([]check.Register, n), make([]uint16, n)
	clear(s.registers) // so that their first touches are not timed as the first writes
	var key []byte
	for i := range s.slots {
		key = s.name(key[:0], i)
		s.slots[i] = uint16(resp.Slot(key))
	}
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	random := rand.New(rand.NewPCG(b.Seed, uint64(len(b.spaces))))
	s.salt, s.filler = random.Uint64(), make([]byte, fillerPlace+s.size)
	for i := range s.filler {
		s.filler[i] = letters[random.IntN(len(letters))]
	}
	b.spaces = append(b.spaces, &s)
	return &s
}

func (s *space) appendKey(b []byte, i int, scratch *[]byte) []byte {
	*scratch = s.name((*scratch)[:0], i)
	return load.AppendWord(b, *scratch)
}

func (s *space) stamp(i int, v check.Version) uint64 { return uint64(v) ^ mix(s.salt+uint64(i)) }

func (s *space) fill(stamp uint64) []byte {
	size := s.size - stampBytes
	if s.headed {
		size -= headBytes
	}
	return s.filler[mix(stamp)%fillerPlace:][:size]
}

// appendValue appends the value of a version as a word.
func (s *space) appendValue(b []byte, i int, v check.Version, head uint64) []byte {
	b = load.BeginWord(b, s.size)
	if s.headed {
		b = append(appendHex(b, head), ':')
	}
	stamp := s.stamp(i, v)
	return load.EndWord(append(appendHex(b, stamp), s.fill(stamp)...))
}

// version undoes appendValue. It returns false for a value that the key was never given.
func (s *space) version(i int, value []byte) (_ check.Version, head uint64, ok bool) {
	if len(value) != s.size {
		return 0, 0, false
	}
	if s.headed {
		if head, ok = parseHex(value); !ok || value[headBytes-1] != ':' {
			return 0, 0, false
		}
		value = value[headBytes:]
	}
	stamp, ok := parseHex(value)
	v := check.Version(s.stamp(i, check.Version(stamp)))
	return v, head, ok && v > 0 && bytes.Equal(value[stampBytes:], s.fill(stamp))
}

func appendHex(b []byte, n uint64) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], n)
	return hex.AppendEncode(b, raw[:])
}

func parseHex(b []byte) (uint64, bool) {
	var raw [8]byte
	_, err := hex.Decode(raw[:], b[:16])
	return binary.BigEndian.Uint64(raw[:]), err == nil
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
