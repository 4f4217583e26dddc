package system

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// flusher uses Linux's native asynchronous I/O, which containers allow where they forbid io_uring.
// RWF_DSYNC makes the kernel sync before it reports the end. That report is read from shared memory.
type flusher struct {
	file    *file
	ring    *eventRing
	request controlBlock
	list    [1]*controlBlock
	buffer  []byte // kept from the collector while the kernel reads it
}

// controlBlock is struct iocb of linux/aio_abi.h, for a little-endian machine.
type controlBlock struct {
	_              uint64 // aio_data
	_, rwFlags     uint32
	opcode         uint16
	_              int16 // aio_reqprio
	fd             uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

const opcodeWrite, flagEventFD = 1, 1

// eventRing is the head of struct aio_ring. The kernel keeps it stable, since libaio reads it too.
type eventRing struct {
	id, size   uint32
	head, tail atomic.Uint32
}

// NewFlusher implements host.File.
func (f *file) NewFlusher() host.Flusher {
	// A write through the page cache would block its caller.
	var flags int
	if f.call("read flags", func(fd int) (err error) { flags, err = unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0); return err }) != nil || flags&unix.O_DIRECT == 0 {
		return nil
	}
	// A write in flight holds the open file, and so this lock, even after the process and the folder's lock are gone.
	if f.lock(unix.LOCK_EX|unix.LOCK_NB) != nil {
		return nil
	}
	fl := &flusher{file: f}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&fl.ring)), 0); errno != 0 {
		return nil
	}
	fl.list[0] = &fl.request
	return fl
}

func (fl *flusher) Start(p []byte, offset int64, own host.Poller) bool {
	rank.AssertNoneHeld()
	fl.buffer = p
	return withDescriptor(fl.file.File, func(fd int) error {
		fl.request = controlBlock{
			rwFlags: unix.RWF_DSYNC, opcode: opcodeWrite, fd: uint32(fd), buffer: uint64(uintptr(unsafe.Pointer(&p[0]))), length: uint64(len(p)),
			offset: offset, flags: flagEventFD, eventFD: uint32(own.(*poller).queue.bell),
		}
		if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(fl.ring)), 1, uintptr(unsafe.Pointer(&fl.list))); errno != 0 {
			return errno
		}
		return nil
	}) == nil
}

func (fl *flusher) Ended() bool { return fl.ring.head.Load() != fl.ring.tail.Load() }

func (fl *flusher) Result() (durable bool, err error) {
	var event struct{ _, _, result, _ int64 }
	var noTime unix.Timespec
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, uintptr(unsafe.Pointer(fl.ring)), 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noTime)), 0)
	size := int64(len(fl.buffer))
	fl.buffer = nil
	switch failure := unix.Errno(-event.result); {
	case errno != 0 || n != 1:
		return false, fmt.Errorf("collect a write: %d ended: %w", n, errno)
	case event.result >= 0 || failure == unix.EAGAIN || failure == unix.ENOSPC || failure == unix.EDQUOT:
		return event.result == size, nil
	default:
		return false, failure
	}
}

// Close unmaps the ring.
func (fl *flusher) Close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(fl.ring)), 0, 0)
}
