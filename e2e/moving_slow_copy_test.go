//go:build interop

package e2e_test

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

// trickle passes a value whose bits are all set at 10 KB a second, and the rest at once.
type trickle struct {
	net.Conn
	slow *atomic.Bool
}

func (c trickle) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if bytes.Contains(b[:n], bytes.Repeat([]byte{0xff}, 100)) {
		c.slow.Store(true)
		time.Sleep(time.Duration(n) * time.Second / 10_000)
	}
	return n, err
}

func TestAStoppingImportFinishesACopyThatTakesLong(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Nodes: 1, Partitions: 4})
	server := m.startRedis("--rdbcompression", "no")
	port := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer port.Close()
	var copying atomic.Bool
	go func() {
		for near, err := port.Accept(); err == nil; near, err = port.Accept() {
			far, err := net.Dial("tcp", server.Addr)
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			go func() { _, _ = io.Copy(near, trickle{far, &copying}); near.Close() }()
		}
	}()
	importing := m.start("import", "redis://"+port.Addr().String())
	importing.await("msg=following")
	source := m.dial(server.Addr, redisPassword, 0)
	m.do(source, "SETBIT zeros 3000000 0", "BITOP NOT {zeros}1 zeros", "MOVE {zeros}1 1") // which is copied, and takes 37 s
	soon(t, "the copy to begin", copying.Load)
	importing.signal(syscall.SIGINT)
	m.must(<-importing.exited)
	if n := m.baton(1).BitCount(m.ctx, "{zeros}1", nil).Val(); n != 3_000_008 {
		t.Errorf("the copy has %d bits", n)
	}
}
