//go:build amd64 || arm64

package system

import (
	"fmt"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// LeaveMemoryToHeir makes this process's sockets close as soon as it is killed or crashes.
//
// Linux frees a dying process's memory before it closes its files, which takes tens of milliseconds for each
// gigabyte, and until then peers and clients see only silence. So a second process, the heir, shares the memory
// and nothing else. It sleeps until this one's files have closed, and the memory is freed when it exits in turn.
// It costs no memory of its own, though ps shows the same figures for both. If both are killed at once, as by
// the kernel when it is out of memory, the node is failed over for its silence.
func LeaveMemoryToHeir() error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("make a pipe: %w", err)
	}
	defer unix.Close(pipe[0]) // the other end stays open for as long as the process lives

	// The heir has no stack of its own, so it must never run a signal handler. It inherits this thread's mask.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, usual unix.Sigset_t
	for i := range all.Val {
		all.Val[i] = ^all.Val[i]
	}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &usual); err != nil {
		return fmt.Errorf("block signals: %w", err)
	}
	pid := cloneHeir(pipe[0])
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &usual, nil); err != nil {
		return fmt.Errorf("unblock signals: %w", err)
	}
	if pid < 0 {
		return fmt.Errorf("start a process: %w", syscall.Errno(-pid))
	}
	return nil
}

// cloneHeir returns the heir's process id, or a negated errno. The heir makes the pipe its only file,
// leaves the process group so that a kill of the group spares it, and exits at the pipe's end.
func cloneHeir(pipe int) int
