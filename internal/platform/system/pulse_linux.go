package system

import (
	"errors"
	"net"
	"runtime"
	"sync"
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

const packetBytes, askedBytes = unsafe.Sizeof(pulse.Packet{}), unix.SizeofCmsghdr + unix.SizeofInet6Pktinfo

// pulsePort has a socket for each direction, so that the control loop and the pulse's thread never take each other's packets.
type pulsePort struct {
	ip     net.IP // at which the node listens
	asking *net.UDPConn
	// askingOthers reaches the other version of IP, which a socket at ip cannot. It is opened for the first such peer.
	askingOthers *net.UDPConn
	openOthers   sync.Once
	answering    int
	closed       uint32
	ended        chan struct{}
	// The thread's buffers, to which message points.
	message unix.Msghdr
	content unix.Iovec
	packet  pulse.Packet
	asker   unix.RawSockaddrAny
	asked   askedAddress
}

// askedAddress is the control message that tells where a packet went. Sent back, it makes that the answer's source, without
// which a firewall would not take the answer for one.
type askedAddress struct {
	unix.Cmsghdr
	unix.Inet6Pktinfo // or Inet4Pktinfo, which is shorter
}

// StartPulse implements host.PulseListener.
func (l *Listener) StartPulse(s *pulse.Pulse) (_ host.PulsePort, err error) {
	addr := l.tcp.Addr().(*net.TCPAddr)
	p := &pulsePort{ip: addr.IP, ended: make(chan struct{})}
	if p.answering, err = bindBlocking(net.UDPAddrFromAddrPort(addr.AddrPort())); err != nil {
		return nil, err
	}
	if addr.IP.To4() != nil {
		err = unix.SetsockoptInt(p.answering, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	} else {
		err = unix.SetsockoptInt(p.answering, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
	if err == nil {
		p.asking, err = net.ListenUDP("udp", &net.UDPAddr{IP: addr.IP, Zone: addr.Zone})
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(p.answering))
	}
	p.content.Base = (*byte)(unsafe.Pointer(&p.packet))
	p.content.SetLen(int(packetBytes))
	p.message = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&p.asker)), Iov: &p.content, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&p.asked))}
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
		p.message.Namelen, p.message.Controllen = unix.SizeofSockaddrAny, askedBytes
		n, _, errno := syscall.RawSyscall6(unix.SYS_RECVMSG, uintptr(p.answering), uintptr(unsafe.Pointer(&p.message)), unix.MSG_TRUNC, 0, 0, 0)
		if errno != 0 || n != packetBytes || !s.Answer(&p.packet) {
			continue
		}
		// The way back may be through another interface.
		if p.asked.Ifindex = 0; p.asked.Level == unix.IPPROTO_IP {
			(*unix.Inet4Pktinfo)(unsafe.Pointer(&p.asked.Inet6Pktinfo)).Ifindex = 0
		}
		_, _, _ = syscall.RawSyscall6(unix.SYS_SENDMSG, uintptr(p.answering), uintptr(unsafe.Pointer(&p.message)), unix.MSG_DONTWAIT, 0, 0, 0)
	}
	exitsyscall()
}

func packetAsBytes(p *pulse.Packet) []byte { return (*[packetBytes]byte)(unsafe.Pointer(p))[:] }

func (p *pulsePort) Ask(to net.Addr, question pulse.Packet) {
	tcp, conn := to.(*net.TCPAddr), p.asking
	if !p.ip.IsUnspecified() && (p.ip.To4() == nil) != (tcp.IP.To4() == nil) {
		p.openOthers.Do(func() { p.askingOthers, _ = net.ListenUDP("udp", nil) }) // a question may be lost
		conn = p.askingOthers
	}
	// Linux takes an address of the first form on a socket of either family.
	var addr unix.Sockaddr
	if tcp.IP.To4() != nil {
		addr = &unix.SockaddrInet4{Addr: [4]byte(tcp.IP.To4()), Port: tcp.Port}
	} else {
		addr = &unix.SockaddrInet6{Addr: [16]byte(tcp.IP), Port: tcp.Port}
	}
	withSocket(conn, func(fd int) { _ = unix.Sendto(fd, packetAsBytes(&question), 0, addr) })
}

func (p *pulsePort) Receive() (packet pulse.Packet, ok bool) {
	read := func(fd int) {
		_, err := unix.Read(fd, packetAsBytes(&packet))
		ok = err == nil
	}
	if withSocket(p.asking, read); !ok {
		withSocket(p.askingOthers, read)
	}
	return packet, ok
}

// withSocket does nothing if conn is nil or closed.
func withSocket(conn *net.UDPConn, use func(fd int)) {
	if conn != nil {
		raw, _ := conn.SyscallConn() // it fails only for nil
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

func (p *pulsePort) Close() {
	if atomic.SwapUint32(&p.closed, 1) != 0 {
		return
	}
	_ = unix.Shutdown(p.answering, unix.SHUT_RD) // it reports that nothing is connected, but wakes the thread
	<-p.ended
	_ = unix.Close(p.answering)
	_ = p.asking.Close()
	if p.openOthers.Do(func() {}); p.askingOthers != nil {
		_ = p.askingOthers.Close()
	}
}
