package system

import (
	"time"

	"golang.org/x/sys/unix"
)

// Part shuts a TCP connection, and returns once it can be closed without the loss of what has been
// written, or after a time. Input is dropped meanwhile: any that was unread at the close, or came later, would reset it.
func (d Descriptor) Part(patience time.Duration) {
	if unix.Shutdown(int(d), unix.SHUT_WR) != nil {
		return
	}
	var input [4 << 10]byte
	for until, pause := time.Now().Add(patience), time.Millisecond; time.Now().Before(until); {
		n, _, err := unix.Recvfrom(int(d), input[:], unix.MSG_DONTWAIT)
		if n > 0 {
			pause = time.Millisecond
			continue
		}
		if unsent, _ := unacknowledged(int(d)); unsent == 0 || err != unix.EAGAIN && err != unix.EINTR {
			return
		}
		time.Sleep(pause)
		pause = min(2*pause, time.Second)
	}
}
