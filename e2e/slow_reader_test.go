//go:build linux

package e2e_test

import (
	"io"
	"net"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster/wire"
)

// The kernel says that there is room to write only once a third of its buffer has drained, which takes this client over 5 s.
func TestAClientThatReadsSlowlyIsNotTakenForStalled(t *testing.T) {
	t.Parallel()
	c := newContained(t, "1GiB")
	wire.Dial(t, c.node.Addr, 3).Want("+OK", "SET", "big", largestValue)
	slow := succeeds(net.Dial("tcp", c.node.Addr))(t).(*net.TCPConn)
	defer slow.Close()
	noError(t, slow.SetReadBuffer(64<<10))
	noError(t, slow.SetDeadline(time.Now().Add(2*time.Minute)))
	succeeds(io.WriteString(slow, "GET big\r\n"))(t)
	read := succeeds(io.CopyN(io.Discard, slow, 1))(t)
	result := make(chan error, 1)
	go func() {
		for range 80 { // 120 KB/s
			time.Sleep(100 * time.Millisecond)
			n, _ := io.CopyN(io.Discard, slow, 12<<10)
			read += n
		}
		_, err := io.CopyN(io.Discard, slow, int64(len(largestValue))-read)
		result <- err
	}()
	c.crowd(4, 0, func(int) []string { return []string{"GET", "big"} }, nil, func() {})
	noError(t, <-result)
}
