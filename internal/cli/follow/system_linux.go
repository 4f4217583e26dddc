package follow

import "golang.org/x/sys/unix"

const atomicPipeBytes = 4096 // PIPE_BUF

func pipeUnread(fd int) (int, error)   { return count(fd, unix.TIOCINQ) }
func socketUnread(fd int) (int, error) { return count(fd, unix.SIOCOUTQ) }

func count(fd int, request uint) (int, error) {
	n, err := unix.IoctlGetUint32(fd, request)
	return int(n), err
}

// growPipe asks for the most that Linux allows by default, and returns the pipe's capacity.
func growPipe(fd int) (int, error) {
	const most = 1 << 20
	capacity, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
	if err == nil && capacity < most {
		if grown, refused := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, most); refused == nil {
			capacity = grown
		}
	}
	return capacity, err
}
