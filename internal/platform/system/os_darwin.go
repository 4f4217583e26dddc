package system

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
)

// macOS has no stable raw system calls, so these go through its C library.

func now() host.Instant {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t) // unlike Linux's, it counts sleep
	return host.Instant(t.Nano())
}

// clockOrigin names the kernel's run.
var clockOrigin = sync.OnceValue(func() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
})

func withErrno(n int, err error) (int, unix.Errno) {
	errno, _ := errors.AsType[unix.Errno](err)
	return n, errno
}

func receive(fd int, p []byte) (int, unix.Errno) { return withErrno(unix.Read(fd, p)) }

func send(fd int, p []byte) (int, unix.Errno) { return withErrno(unix.Write(fd, p)) }

func receivingCore(int) int { return -1 }

func backlog(int) int { return unix.SOMAXCONN }

func unacknowledged(fd int) (bytes int, err error) {
	return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
}

// stuck is not known on macOS.
func stuck(int) bool { return false }

// silence is not known on macOS.
func silence(int) time.Duration { return 0 }

// yield does nothing: Go has no way to make this call on macOS.
func yield() {}

func nap(d time.Duration) { time.Sleep(d) }

func bypassCache(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1)
	return err
}

// prefetch does nothing: x/sys has no safe way to make the F_RDADVISE call.
func prefetch(int, int64, int) error { return nil }

func readCached(int, []byte, int64) (int, error) { return 0, nil }

func evict(fd int) error { return bypassCache(fd) }

var lostBytes = []unix.Errno{unix.EBADMSG}

func spaceUnit(s *unix.Statfs_t) uint64 { return uint64(s.Bsize) }

func allocate(fd int, end, size int64) error {
	more := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: size - end}
	if err := unix.FcntlFstore(uintptr(fd), unix.F_PREALLOCATE, &more); err != nil {
		return err
	}
	return unix.Ftruncate(fd, size)
}

// syncData flushes the drive's cache too, which fsync here does not.
func syncData(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_FULLFSYNC, 0)
	return err
}

// eventQueue is a kqueue with a user event to wake it.
type eventQueue struct {
	kqueue int
	events [maxEvents]unix.Kevent_t
}

func newEventQueue() (*eventQueue, error) {
	fd, err := unix.Kqueue()
	if err != nil {
		return nil, err
	}
	q := &eventQueue{kqueue: fd}
	if err := q.change(unix.Kevent_t{Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR}); err != nil {
		_ = q.close()
		return nil, err
	}
	return q, nil
}

func (q *eventQueue) change(changes ...unix.Kevent_t) error {
	_, err := unix.Kevent(q.kqueue, changes, nil, nil)
	return err
}

func (q *eventQueue) watch(fd int) error {
	return q.change(
		unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR},
		unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_WRITE, Flags: unix.EV_ADD | unix.EV_CLEAR})
}

func (*eventQueue) hush(int, bool) error { return nil }

func (q *eventQueue) unwatch(fd int) error {
	return q.change(
		unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_DELETE},
		unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_WRITE, Flags: unix.EV_DELETE})
}

func (q *eventQueue) wait(timeout time.Duration) (int, unix.Errno) {
	span := unix.NsecToTimespec(int64(timeout))
	limit := &span
	if timeout < 0 {
		limit = nil
	}
	return withErrno(unix.Kevent(q.kqueue, nil, q.events[:], limit))
}

// event describes the last wait's i-th event. The descriptor is negative for a wake-up.
func (q *eventQueue) event(i int) (fd int, unusual bool) {
	e := &q.events[i]
	if e.Filter == unix.EVFILT_USER {
		return -1, false
	}
	return int(e.Ident), e.Flags&(unix.EV_EOF|unix.EV_ERROR|unix.EV_OOBAND) != 0
}

func (q *eventQueue) wake() {
	_ = q.change(unix.Kevent_t{Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER})
}

func (q *eventQueue) close() error { return unix.Close(q.kqueue) }

// park is wait: idle cost does not matter in development.
func (q *eventQueue) park(deadline time.Time) (int, unix.Errno) {
	if deadline.IsZero() {
		return q.wait(-1)
	}
	return q.wait(max(0, time.Until(deadline)))
}

func (*eventQueue) unpark() unix.Errno { return 0 }

func (*eventQueue) doze(d time.Duration) unix.Errno {
	time.Sleep(d)
	return 0
}

func limitSilence(fd int, d time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int((d+time.Second-1)/time.Second))
}

// Throttle is 0, since macOS has no CPU quotas.
func Throttle() time.Duration { return 0 }
