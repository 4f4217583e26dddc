package trail

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"unsafe"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// version must change with the layout, or with what a gateway logs. One that finds another's memory uses none of it.
const version = 1

// header comes before the slots.
type header struct {
	version     uint64
	scriptBytes atomic.Uint64
	scripts     [16 << 20]byte // each after its length
}

// ownerMark begins an entry among the scripts that names the next one's owner. No Lua begins so, and a release that knows
// of no owners passes over it for that reason.
const ownerMark = "="

// Memory holds one gateway's trails and scripts. It is safe for concurrent use.
type Memory struct {
	header *header
	slots  []slot

	mu      rank.Mutex[rank.Leaf]
	used    int                // slots, at some time
	free    []int              // of those
	scripts map[[2]string]bool // by owner and hash
}

// Size returns the bytes for so many connections. Few of them are ever touched.
func Size(connections int) int {
	return int(unsafe.Sizeof(header{})) + connections*int(unsafe.Sizeof(slot{}))
}

// Open takes memory that is all zeros, or that a predecessor has left.
func Open(b []byte) (*Memory, error) {
	if len(b) < Size(1) || binary.NativeEndian.Uint64(b) != 0 && binary.NativeEndian.Uint64(b) != version {
		return nil, errors.New("the trails are of another version")
	}
	m := &Memory{header: (*header)(unsafe.Pointer(&b[0])), scripts: map[[2]string]bool{}}
	m.slots = unsafe.Slice((*slot)(unsafe.Pointer(&b[Size(0)])), (len(b)-Size(0))/(Size(1)-Size(0)))
	m.header.version = version
	return m, nil
}

// NewTrail is given the kernel's counts of a connection's bytes. It returns nil if there is no room.
func (m *Memory) NewTrail(s host.Socket, read, written uint64) *Trail {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.free) == 0 {
		if m.used == len(m.slots) {
			return nil
		}
		m.free, m.used = append(m.free, m.used), m.used+1
	}
	i := m.free[len(m.free)-1]
	m.free = m.free[:len(m.free)-1]
	return &Trail{Socket: s, Slot: i, memory: m, shared: &m.slots[i], read: read, written: written}
}

// Free lets another connection have the slot of a broken trail.
func (t *Trail) Free() {
	t.memory.mu.Lock()
	defer t.memory.mu.Unlock()
	t.memory.free = append(t.memory.free, t.Slot)
}

// Remains returns a predecessor's trail, given the kernel's counts, or nil if it is broken.
func (m *Memory) Remains(slot int, read, written uint64) *Remains {
	return m.slots[slot].remains(read, written)
}

// KeepScript adds one, unless it is there. If it does not fit, the others are dropped.
func (m *Memory) KeepScript(owner, hash string, source []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	key := [2]string{owner, hash}
	if m.scripts[key] {
		return
	}
	h, mark := m.header, []byte(ownerMark+owner)
	if int(h.scriptBytes.Load())+4+len(mark)+4+len(source) > len(h.scripts) {
		h.scriptBytes.Store(0)
		clear(m.scripts)
	}
	m.scripts[key] = true
	all := h.scripts[:h.scriptBytes.Load()]
	for _, entry := range [][]byte{mark, source} {
		all = append(binary.LittleEndian.AppendUint32(all, uint32(len(entry))), entry...)
	}
	h.scriptBytes.Store(uint64(len(all)))
}

// Script is one that has been kept.
type Script struct {
	Owner  string
	Source []byte
}

// Scripts returns them, oldest first.
func (m *Memory) Scripts() (scripts []Script) {
	var owner string
	for rest := m.header.scripts[:m.header.scriptBytes.Load()]; len(rest) > 0; {
		end := 4 + binary.LittleEndian.Uint32(rest)
		if name, isMark := bytes.CutPrefix(rest[4:end], []byte(ownerMark)); isMark {
			owner = string(name)
		} else {
			scripts = append(scripts, Script{owner, slices.Clone(rest[4:end])})
		}
		rest = rest[end:]
	}
	return scripts
}
