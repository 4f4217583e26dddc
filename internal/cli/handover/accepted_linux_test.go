package handover

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// One of v0.5.0 reads the files instead, so what was accepted before it may be out of date.
func TestSettingsAreNotKeptPastAGatewayThatIgnoresThem(t *testing.T) {
	stores := NewStores()
	var last *Store
	// follow has a gateway say some things and crash, and returns the settings that it was given.
	follow := func(says ...*message) string {
		var ends [2]*net.UnixConn
		for i, fd := range must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)) {
			file := os.NewFile(uintptr(fd), "socket")
			ends[i] = must(net.FileConn(file)).(*net.UnixConn)
			t.Cleanup(func() { _, _ = file.Close(), ends[i].Close() })
		}
		last = stores.Open(ends[0], last)
		gateway := &wire{UnixConn: ends[1]}
		offer, _, err := gateway.receive()
		must(0, err)
		for _, m := range says {
			must(0, gateway.say(m))
		}
		must(0, gateway.CloseWrite())
		last.Collect(func() {})
		return string(offer.Accepted)
	}
	resumes := &message{Hello: &hello{Resumes: true}}
	follow(resumes, &message{Accepted: []byte("users")})
	if got := [...]string{follow(resumes), follow(&message{Hello: new(hello)}), follow(resumes)}; got != [...]string{"users", "users", ""} {
		t.Errorf("they were given %q", got)
	}
}
