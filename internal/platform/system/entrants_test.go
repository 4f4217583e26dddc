package system

import (
	"crypto/tls"
	"net"
	"testing"
)

func TestAClientThatHasSentACommandIsGreetedUntilTheNextAccept(t *testing.T) {
	cfg := testTLS()
	l := Port{TLS: cfg, Plaintext: true}.On(must(Bind("127.0.0.1:0")))
	defer l.Close()
	for i := range 150 {
		client := must(net.Dial("tcp", l.Addr().String()))
		if i%2 == 0 {
			client = tls.Client(client, &tls.Config{InsecureSkipVerify: true, Certificates: cfg.Certificates})
		}
		must(client.Write([]byte("PING\r\n")))
		var goesOn func() bool
		eventually(t, "its packet", func() bool {
			goesOn = l.Greeting()
			return goesOn != nil
		})
		for range 50 {
			if l.Greeting() == nil || !goesOn() {
				t.Fatal("it was missed during its handshake")
			}
		}
		served := must(l.Accept())
		if !goesOn() {
			t.Fatal("it does not count once it is accepted")
		}
		_, _ = client.Close(), served.Close()
		l.forgetGiven()
		eventually(t, "its greeting to end", func() bool { return l.Greeting() == nil && !goesOn() })
	}
}

func TestNobodyWaitsForAClientThatStallsInItsHandshake(t *testing.T) {
	l := Port{TLS: testTLS(), Plaintext: true}.On(must(Bind("127.0.0.1:0")))
	defer l.Close()
	silent, stalled := must(net.Dial("tcp", l.Addr().String())), must(net.Dial("tcp", l.Addr().String()))
	defer silent.Close()
	defer stalled.Close()
	_ = tls.Client(deaf{stalled}, &tls.Config{InsecureSkipVerify: true}).Handshake()
	must(stalled.Read(make([]byte, 1)))
	must(stalled.Write([]byte{handshakeRecord}))
	eventually(t, "both to be listed and idle", func() bool {
		idle := l.Greeting() == nil
		l.entrants.mu.Lock()
		defer l.entrants.mu.Unlock()
		return idle && len(l.entrants.all) == 2
	})
}
