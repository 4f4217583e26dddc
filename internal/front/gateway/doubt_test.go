package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// A forced recovery may give one version to two maps. Here the only seed first tells a wrong one, under a version
// that no real node will push, and then the right one to whoever asks again.
func TestAMapThatIsWrongAtItsVersionIsReadAgain(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("SET a 1", "+OK")
	status, active := w.settle(), w.active("a").Name()+":7000"
	bulk := func(s string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(s), s) }
	seed := w.NewMachine("seed").Boot()
	listener, told := must(seed.Listen("seed:7000")), "gone:7000"
	seed.Go(func() {
		conn, buf := must(listener.Accept()), make([]byte, 4096)
		for heard := ""; ; {
			n, err := conn.Read(buf)
			if err != nil {
				return
			}
			heard += string(buf[:n])
			for strings.Contains(heard, "\r\n") {
				var word, reply string
				switch word, heard, _ = strings.Cut(heard, "\r\n"); word {
				case "HELLO":
					reply = "%0\r\n"
				case "PING":
					reply = "+PONG\r\n"
				case "IDENTITY":
					reply = "%2\r\n" + bulk("cluster") + bulk(status.Cluster) + bulk("history") + bulk(status.History)
				case "FOLLOW":
					reply = "%4\r\n" + bulk("level") + ":4\r\n" + bulk("version") + ":1000000\r\n" + bulk("partitions") + ":8\r\n" + bulk("actives") +
						"*1\r\n*9\r\n" + bulk(told) + ":0\r\n:1\r\n:2\r\n:3\r\n:4\r\n:5\r\n:6\r\n:7\r\n"
					told = active
				}
				_, _ = conn.Write([]byte(reply))
			}
		}
	})
	w.restartGateway("seed:7000")
	c := w.dial()
	w.pass(3 * time.Second)
	c.says("GET a", `$"1"`)
}
