package system

import (
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/pulse"
)

func startPulse(t *testing.T, addr string, s *pulse.Pulse) (*Listener, host.PulsePort) {
	l, err := Listen(addr, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	port, err := l.StartPulse(s)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(port.Close)
	return l, port
}

func TestAPulseAnswersOnlyQuestionsUnderItsKey(t *testing.T) {
	s := &pulse.Pulse{Key: pulse.Key{1, 2}}
	l, answering := startPulse(t, "127.0.0.1:0", s)
	_, asking := startPulse(t, ":0", &pulse.Pulse{}) // of both families
	asking.Ask(l.Addr(), pulse.Question(pulse.Key{1, 3}, 7, 1))
	asking.Ask(l.Addr(), pulse.Question(s.Key, 7, 2))
	answer, ok := asking.Receive()
	for began := time.Now(); !ok && time.Since(began) < 10*time.Second; answer, ok = asking.Receive() {
		time.Sleep(time.Millisecond)
	}
	if !answer.Answers(s.Key) || answer.Asked != 2 {
		t.Errorf("the first answer is %+v", answer)
	}
	if _, err := l.StartPulse(s); err == nil {
		t.Error("two pulses have one port")
	}
	answering.Close()
	again, err := l.StartPulse(s)
	if err != nil {
		t.Fatal("the port is not given back: ", err)
	}
	again.Close()
}

// The asker's thread is one that the runtime cannot stop, as if it had no core. So all other goroutines wait for it.
func TestAPulseAnswersWhileTheWorldIsStopped(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	s := &pulse.Pulse{Key: pulse.Key{1, 2}}
	l, _ := startPulse(t, "127.0.0.1:0", s)
	fd, err := bindBlocking(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err == nil {
		defer unix.Close(fd)
		err = unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: l.Addr().(*net.TCPAddr).Port})
	}
	if err == nil {
		err = unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 10})
	}
	if err != nil {
		t.Fatal(err)
	}
	first := pulse.Question(s.Key, 7, 0) // its answer shows that the thread has started
	_, _ = unix.Write(fd, packetAsBytes(&first))
	for !first.Answers(s.Key) {
		if _, err := unix.Read(fd, packetAsBytes(&first)); err != nil && !errors.Is(err, unix.EINTR) {
			t.Fatal(err)
		}
	}
	var asked atomic.Bool
	defer asked.Store(true)
	go func() {
		for stats := new(runtime.MemStats); !asked.Load(); time.Sleep(time.Millisecond) {
			runtime.ReadMemStats(stats) // which stops the world
		}
	}()
	packet, pause := pulse.Question(s.Key, 7, 1), unix.NsecToTimespec(int64(200*time.Millisecond))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	preemption := unix.Sigset_t{Val: [16]uint64{1 << (unix.SIGURG - 1)}}
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil)
	_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&packet)), packetBytes)
	_, _, _ = syscall.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&packet)), packetBytes)
	_ = unix.PthreadSigmask(unix.SIG_UNBLOCK, &preemption, nil)
	if !packet.Answers(s.Key) {
		t.Error("there was no answer")
	}
}
