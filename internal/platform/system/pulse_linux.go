package system

import (
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/pulse"
)

// shortestSlice is the least that Linux grants. From 6.12 on, a thread that asks for it runs sooner when it wakes.
const shortestSlice = 100 * time.Microsecond

const packetBytes = unsafe.Sizeof(pulse.Packet{})

// pulsePort has a socket for each direction, so that the control loop and the pulse's thread never take each other's packets.
type pulsePort struct {
	asking    *net.UDPConn
	rawAsking syscall.RawConn
	answering int
	closed    uint32
	ended     chan struct{}
	// The thread's buffers.
	packet      pulse.Packet
	asker       unix.RawSockaddrAny
	askerLength uint32
}

// StartPulse implements host.PulseListener.
func (l *Listener) StartPulse(s *pulse.Pulse) (_ host.PulsePort, err error) {
	addr, p := l.tcp.Addr().(*net.TCPAddr), &pulsePort{ended: make(chan struct{})}
	if p.answering, err = bindBlocking(net.UDPAddrFromAddrPort(addr.AddrPort())); err != nil {
		return nil, err
	}
	if p.asking, err = net.ListenUDP("udp", &net.UDPAddr{IP: addr.IP, Zone: addr.Zone}); err != nil {
		return nil, errors.Join(err, unix.Close(p.answering))
	}
	p.rawAsking, _ = p.asking.SyscallConn() // it fails only for a nil connection
	go func() {
		defer close(p.ended)
		runtime.LockOSThread() // for good, so the thread ends with its slice
		if attr, err := unix.SchedGetAttr(0, 0); err == nil {
			attr.Runtime = uint64(shortestSlice)
			_ = unix.SchedSetAttr(0, attr, 0) // without it the pulse is only slower
		}
		p.answer(s)
	}()
	return p, nil
}

// bindBlocking returns a UDP socket that Go's poller does not watch.
func bindBlocking(addr *net.UDPAddr) (fd int, err error) {
	conn, err := net.ListenUDP("udp", addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(watched uintptr) { fd, err = unix.FcntlInt(watched, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return 0, err
	}
	return fd, unix.SetNonblock(fd, false)
}

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// answer is one long system call to the runtime, so no collection waits for it or stops it.
//
//go:nosplit
//go:norace
func (p *pulsePort) answer(s *pulse.Pulse) {
	entersyscall()
	for p.closed == 0 {
		p.askerLength = unix.SizeofSockaddrAny
		n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(p.answering), uintptr(unsafe.Pointer(&p.packet)), packetBytes, unix.MSG_TRUNC,
			uintptr(unsafe.Pointer(&p.asker)), uintptr(unsafe.Pointer(&p.askerLength)))
		if errno == 0 && n == packetBytes && s.Answer(&p.packet) {
			_, _, _ = syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(p.answering), uintptr(unsafe.Pointer(&p.packet)), packetBytes, unix.MSG_DONTWAIT,
				uintptr(unsafe.Pointer(&p.asker)), uintptr(p.askerLength))
		}
	}
	exitsyscall()
}

func packetAsBytes(p *pulse.Packet) []byte { return (*[packetBytes]byte)(unsafe.Pointer(p))[:] }

func (p *pulsePort) Ask(to net.Addr, question pulse.Packet) {
	// Linux takes an address of the first form on a socket of either family.
	var addr unix.Sockaddr
	if tcp := to.(*net.TCPAddr); tcp.IP.To4() != nil {
		addr = &unix.SockaddrInet4{Addr: [4]byte(tcp.IP.To4()), Port: tcp.Port}
	} else {
		addr = &unix.SockaddrInet6{Addr: [16]byte(tcp.IP), Port: tcp.Port}
	}
	_ = p.rawAsking.Control(func(fd uintptr) { _ = unix.Sendto(int(fd), packetAsBytes(&question), 0, addr) })
}

func (p *pulsePort) Receive() (packet pulse.Packet, ok bool) {
	_ = p.rawAsking.Control(func(fd uintptr) {
		_, err := unix.Read(int(fd), packetAsBytes(&packet))
		ok = err == nil
	})
	return packet, ok
}

func (p *pulsePort) Close() {
	if atomic.SwapUint32(&p.closed, 1) != 0 {
		return
	}
	_ = unix.Shutdown(p.answering, unix.SHUT_RD) // it reports that nothing is connected, but wakes the thread
	<-p.ended
	_ = unix.Close(p.answering)
	_ = p.asking.Close()
}
