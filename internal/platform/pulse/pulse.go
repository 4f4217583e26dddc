// Package pulse is the packets by which a process shows that it is late, and not stopped, dead or cut off.
//
// Heartbeats come from a goroutine, which stands still while the collector waits for any thread to get a core. A pulse
// is one thread that the runtime never stops, and that only answers questions. So what it runs here may not allocate,
// grow its stack or call the runtime, which also rules out the libraries' MACs.
package pulse

import "sync/atomic"

// Key signs the questions to one process, and its answers. Its peers learn it over connections that they have proved.
type Key [2]uint64

// Packet is a question or its answer. Both are of one size, so a forged sender gains nothing.
type Packet struct {
	Tag   uint64 // the asker's name for the process
	Asked uint64 // by the asker's clock
	Beats uint64 // 0 in a question; else the process's count of heartbeats, from 1
	MAC   uint64
}

// Question returns one for the process that has the key.
func Question(key Key, tag, asked uint64) Packet {
	p := Packet{Tag: tag, Asked: asked}
	p.MAC = key.sign(&p)
	return p
}

// Answers reports whether the packet is an answer of the process that has the key.
func (p *Packet) Answers(key Key) bool { return p.Beats != 0 && p.MAC == key.sign(p) }

// Pulse is what a process tells the thread that answers for it. Any thread may call its methods.
type Pulse struct {
	Key Key
	// Not atomic's types, whose loads call the race detector.
	beats uint64
	muted uint32
}

// Beat counts a round of heartbeats.
func (s *Pulse) Beat() { atomic.AddUint64(&s.beats, 1) }

// Mute says whether questions go unanswered.
func (s *Pulse) Mute(muted bool) {
	var flag uint32
	if muted {
		flag = 1
	}
	atomic.StoreUint32(&s.muted, flag)
}

// Answer turns a question into its answer, and reports whether that is to be sent.
//
//go:nosplit
//go:norace
func (s *Pulse) Answer(p *Packet) bool {
	if s.muted != 0 || p.Beats != 0 || p.MAC != s.Key.sign(p) {
		return false
	}
	p.Beats = s.beats + 1
	p.MAC = s.Key.sign(p)
	return true
}

// sign is SipHash-2-4 of the packet's first three words.
//
//go:nosplit
//go:norace
func (k *Key) sign(p *Packet) uint64 {
	const lengthWord = 24 << 56
	v := sipState{k[0] ^ 0x736f6d6570736575, k[1] ^ 0x646f72616e646f6d, k[0] ^ 0x6c7967656e657261, k[1] ^ 0x7465646279746573}
	for _, word := range [...]uint64{p.Tag, p.Asked, p.Beats, lengthWord} {
		v[3] ^= word
		v.mix(2)
		v[0] ^= word
	}
	v[2] ^= 0xff
	v.mix(4)
	return v[0] ^ v[1] ^ v[2] ^ v[3]
}

type sipState [4]uint64

//go:nosplit
//go:norace
func (v *sipState) mix(rounds int) {
	for range rounds {
		v[0] += v[1]
		v[2] += v[3]
		v[1] = (v[1]<<13 | v[1]>>51) ^ v[0]
		v[3] = (v[3]<<16 | v[3]>>48) ^ v[2]
		v[0] = v[0]<<32 | v[0]>>32
		v[2] += v[1]
		v[0] += v[3]
		v[1] = (v[1]<<17 | v[1]>>47) ^ v[2]
		v[3] = (v[3]<<21 | v[3]>>43) ^ v[0]
		v[2] = v[2]<<32 | v[2]>>32
	}
}
