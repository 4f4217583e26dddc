package system

import (
	"net"
	"testing"
)

func TestAConnectionIsAnArrivalUntilTheNextAccept(t *testing.T) {
	tcp, err := Bind("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := Port{}.On(tcp)
	defer l.Close()
	for range 200 {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		for l.Arrivals() == 0 { // the handshake's last packet may be on its way
			yield()
		}
		for range 50 {
			if l.Arrivals() == 0 {
				t.Fatal("it was missed on its way from the kernel")
			}
		}
		served, err := l.Accept()
		if err != nil || l.Arrivals() == 0 {
			t.Fatalf("got %v, and %d arrivals", err, l.Arrivals())
		}
		_, _ = client.Close(), served.Close()
		if l.forgetGiven(); l.Arrivals() != 0 {
			t.Fatal("it is still counted")
		}
	}
	l.Yield()
	if _, err := l.Accept(); err == nil {
		t.Error("it accepts after Yield")
	}
}
