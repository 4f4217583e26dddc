package system

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAResendThatIsOnItsWayIsNotLost(t *testing.T) {
	for sentMs, want := range map[uint32]int{0: 1, 150: 1, 300: 2} {
		info := &unix.TCPInfo{Retransmits: 2, Rtt: 150_000, Rttvar: 10_000, Last_data_sent: sentMs}
		if got := lostResends(info); got != want {
			t.Errorf("%d ms after the second resend on a link of 150 ms, %d count as lost", sentMs, got)
		}
	}
}
