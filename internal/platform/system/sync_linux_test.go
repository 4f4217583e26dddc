package system

import (
	"errors"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
)

// withFailingSyncs runs f on a thread whose fsync and fdatasync fail with EIO. A test cannot cut
// the power, but only a call that reaches the kernel can bring that error back.
func withFailingSyncs(f func() error) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the filter ends with the goroutine
		program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			result <- err
		} else if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
			result <- errno
		} else {
			result <- f()
		}
	}()
	return <-result
}

func TestEverySyncReachesTheKernel(t *testing.T) {
	h := must(Open(t.TempDir(), nil))
	defer h.Close()
	syncFile := func(mode host.Mode) func() error {
		return func() error {
			f := must(h.Disk().Open("file", mode))
			defer f.Close()
			must(f.WriteAt(host.AlignedBuffer(1)[:host.BlockBytes], 0))
			return f.Sync()
		}
	}
	for what, sync := range map[string]func() error{
		"a buffered file":       syncFile(host.Buffered),
		"a direct file":         syncFile(host.Direct),
		"the folder":            h.Disk().Sync,
		"a new folder's parent": func() error { return errOf(Open(filepath.Join(t.TempDir(), "new"), nil)) },
	} {
		if err := withFailingSyncs(sync); !errors.Is(err, unix.EIO) {
			t.Errorf("syncing %s gave %v, though the kernel fails every sync", what, err)
		}
	}
}
