// Package system is the real host.Host: the operating system's clock, threads,
// sockets and files. It supports Linux 5.11 or later, and macOS.
package system

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// Host is a process that has a node's folder to itself.
type Host struct {
	disk    *disk
	peerTLS atomic.Pointer[tls.Config]
	names   names
}

var _ host.Host = (*Host)(nil)

// Open creates the folder if need be and locks it. It fails with ErrInUse if
// another Host has it. Dial uses peerTLS unless that is nil.
func Open(dir string, peerTLS *tls.Config) (*Host, error) {
	d, err := openDisk(dir)
	if err != nil {
		return nil, err
	}
	h := &Host{disk: d}
	h.SetPeerTLS(peerTLS)
	return h, nil
}

// SetPeerTLS changes what later dials use.
func (h *Host) SetPeerTLS(cfg *tls.Config) { h.peerTLS.Store(cfg) }

// Close unlocks the folder.
func (h *Host) Close() error { return h.disk.folder.Close() }

// Disk implements host.Host.
func (h *Host) Disk() host.Disk { return h.disk }

// Now implements host.Host.
func (*Host) Now() host.Instant { return now() }

// Wall implements host.Host.
func (*Host) Wall() time.Time {
	// Without its monotonic reading, so that differences show the jumps.
	return time.Now().Round(0)
}

// Uptime implements host.Host.
func (*Host) Uptime() host.Uptime {
	return host.Uptime{Origin: clockOrigin(), Ms: time.Duration(now()).Milliseconds()}
}

// Random implements host.Host.
func (*Host) Random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // documented never to fail
	return binary.LittleEndian.Uint64(b[:])
}

// Go implements host.Host.
func (*Host) Go(f func()) { go f() }

// Sleep implements host.Host.
func (*Host) Sleep(d time.Duration) {
	rank.AssertNoneHeld()
	if d == 0 {
		yield()
	}
	time.Sleep(d)
}

// Nap implements host.Host.
func (*Host) Nap(d time.Duration) {
	rank.AssertNoneHeld()
	nap(d)
}

// NewSignal implements host.Host.
func (*Host) NewSignal() host.Signal { return make(signal, 1) }

type signal chan struct{}

func (s signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) Wait(timeout time.Duration) bool {
	rank.AssertNoneHeld()
	select {
	case <-s:
		return true
	default:
	}
	var expired <-chan time.Time
	switch {
	case timeout == 0:
		return false
	case timeout > 0:
		expired = time.After(timeout)
	}
	select {
	case <-s:
		return true
	case <-expired:
		return false
	}
}
