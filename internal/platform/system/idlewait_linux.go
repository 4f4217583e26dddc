package system

import (
	"cmp"
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarmSlack is how late the alarm may ring, so that many waits for one deadline set it once.
const alarmSlack = 200 * time.Microsecond

// idleWait lets a quiet loop wait in Go's own poller, where an event wakes one thread and no other.
//
// A deadline of Go's would spoil that: setting one wakes a second thread, and reaching it wakes a
// third and the runtime's monitor. So the deadline is a kernel timer, and one more event in the queue.
type idleWait struct {
	// file is a second epoll instance, which Go's poller watches. It holds the alarm, and the first only
	// while nested, or Go's poller would wake for every event of a busy loop too.
	file    *os.File
	raw     syscall.RawConn
	nested  bool
	alarm   int
	ringsAt time.Time // zero unless it was set
}

func (q *eventQueue) makeIdleWait() error {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(fd, true)
	if q.file = os.NewFile(uintptr(fd), "poller"); err != nil {
		return err
	}
	if q.raw, err = q.file.SyscallConn(); err != nil {
		return err
	}
	if q.alarm, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return err
	}
	return errors.Join(q.wakeOn(q.alarm), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, q.alarm, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
}

// park is wait without holding a thread. Call unpark before the next wait that blocks.
func (q *eventQueue) park(deadline time.Time) (n int, errno unix.Errno) {
	if errno = q.setAlarm(deadline); errno == 0 && !q.nested {
		q.nested, errno = true, q.control(unix.EPOLL_CTL_ADD)
	}
	if errno != 0 {
		return 0, errno
	}
	_ = q.raw.Read(func(uintptr) bool { // it fails only once closed
		n, errno = q.wait(0)
		return n != 0 || errno != 0
	})
	return n, errno
}

func (q *eventQueue) unpark() unix.Errno { return cmp.Or(q.setAlarm(time.Time{}), q.leave()) }

// doze waits for the alarm alone.
func (q *eventQueue) doze(d time.Duration) unix.Errno {
	until := time.Now().Add(d)
	if errno := cmp.Or(q.setAlarm(until), q.leave()); errno != 0 {
		return errno
	}
	_ = q.raw.Read(func(uintptr) bool { return !time.Now().Before(until) })
	return 0
}

func (q *eventQueue) leave() unix.Errno {
	if !q.nested {
		return 0
	}
	q.nested = false
	return q.control(unix.EPOLL_CTL_DEL)
}

func (q *eventQueue) control(op uintptr) (errno unix.Errno) {
	_ = q.raw.Control(func(fd uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}
		_, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_CTL, fd, op, uintptr(q.epoll), uintptr(unsafe.Pointer(&event)), 0, 0)
	})
	return errno
}

// setAlarm clears the alarm if the deadline is zero.
func (q *eventQueue) setAlarm(deadline time.Time) unix.Errno {
	var spec unix.ItimerSpec
	switch late, now := q.ringsAt.Sub(deadline), time.Now(); {
	case late >= 0 && late <= alarmSlack && (deadline.IsZero() || q.ringsAt.After(now)):
		return 0
	case deadline.IsZero():
		q.ringsAt = deadline
	default:
		q.ringsAt = deadline.Add(alarmSlack / 4)
		spec.Value = unix.NsecToTimespec(int64(max(1, q.ringsAt.Sub(now))))
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(q.alarm), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	return errno
}
