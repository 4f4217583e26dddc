package system

import (
	"math"

	"golang.org/x/sys/unix"
)

// DescriptorLimit is how many descriptors the process may have open. Go raises it as far as it can at the start.
func DescriptorLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for a bad argument
	return int(min(limit.Cur, math.MaxInt32))
}

// MaxClients is how many client connections leave the process enough descriptors for all else.
// A node that cannot open a file must stop, so a sixth is kept for files, peers and MaxStrangers,
// and a few more for each worker's poller and links.
func MaxClients(workers int) int {
	const perWorker = 8
	return max(1, DescriptorLimit()-keptDescriptors()-perWorker*workers)
}

func keptDescriptors() int { return min(max(DescriptorLimit()/6, 256), 8192) }

// ClientDescriptors is MaxClients, and a quarter of what is kept for what clients have it open: files, or links of their own.
func ClientDescriptors(workers int) int { return MaxClients(workers) + keptDescriptors()/4 }

// MaxStrangers is how many connections one port may hold for callers that have not yet shown who they are.
func MaxStrangers() int { return min(max(DescriptorLimit()/32, 1), 1024) }

// ReserveDescriptors makes room for about so many in the process's table. Linux doubles the table
// as it fills, and each time holds up every thread that wants a descriptor for tens of milliseconds.
func ReserveDescriptors(n int) {
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, min(n, DescriptorLimit()-1)); err == nil {
		_ = unix.Close(fd)
	}
}
