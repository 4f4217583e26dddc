package system

import (
	"net"
	"testing"
	"time"

	"example.com/baton/internal/platform/pulse"
)

// A connected socket, like a firewall, takes an answer only from the address that it asked.
func TestAPulseAnswersFromTheAddressThatWasAsked(t *testing.T) {
	s := &pulse.Pulse{Key: pulse.Key{1, 2}}
	l, _ := startPulse(t, ":0", s)
	for _, last := range []byte{2, 3} {
		conn, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, last), Port: l.Addr().(*net.TCPAddr).Port})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		packet := pulse.Question(s.Key, 7, 1)
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
		_, _ = conn.Write(packetAsBytes(&packet))
		if _, err := conn.Read(packetAsBytes(&packet)); !packet.Answers(s.Key) {
			t.Fatalf("%s gave no answer: %v", conn.RemoteAddr(), err)
		}
	}
}

func TestAPulseIsAskedAcrossVersionsOfIP(t *testing.T) {
	s := &pulse.Pulse{Key: pulse.Key{1, 2}}
	four, fromFour := startPulse(t, "127.0.0.1:0", s)
	if l, err := net.Listen("tcp", "[::1]:0"); err != nil {
		t.Skip("this machine has no IPv6: ", err)
	} else {
		l.Close()
	}
	six, fromSix := startPulse(t, "[::1]:0", s)
	fromFour.Ask(six.Addr(), pulse.Question(s.Key, 7, 1))
	fromSix.Ask(four.Addr(), pulse.Question(s.Key, 7, 1))
	for name, receive := range map[string]func() (pulse.Packet, bool){"IPv6": fromFour.Receive, "IPv4": fromSix.Receive} {
		answer, ok := receive()
		for began := time.Now(); !ok && time.Since(began) < 10*time.Second; answer, ok = receive() {
			time.Sleep(time.Millisecond)
		}
		if !answer.Answers(s.Key) {
			t.Errorf("the node on %s gave no answer", name)
		}
	}
}
