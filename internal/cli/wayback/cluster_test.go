package wayback

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/cluster/admin"
)

// slowDumper is a node that finishes a DUMP only once it has been asked twice more who it is. If it freezes, it does neither.
func slowDumper(t *testing.T, freezes bool) (addr string) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close() })
	var callers atomic.Int64
	serve := func(conn net.Conn) {
		defer conn.Close()
		for in := client.NewReader(conn, "the way back"); ; {
			args, _ := in.Value().([]any)
			if len(args) == 0 {
				return
			}
			reply := "+OK\r\n"
			switch args[0] {
			case "CLUSTER":
				reply = "*2\r\n$7\r\ncluster\r\n$1\r\nc\r\n"
				if callers.Add(1) > 1 && freezes {
					return
				}
			case "EXEC":
				for (freezes || callers.Load() < 3) && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				reply = "*2\r\n$5\r\nlarge\r\n:-1\r\n"
			}
			_, _ = io.WriteString(conn, reply)
		}
	}
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			go serve(conn)
		}
	}()
	return port.Addr().String()
}

func TestACopyIsAwaitedForAsLongAsItsNodeAnswers(t *testing.T) {
	for _, freezes := range []bool{false, true} {
		status := &admin.Status{Cluster: "c", Nodes: []admin.Node{{Name: "n", Addr: slowDumper(t, freezes)}}, Partitions: []admin.Partition{{Active: "n"}}}
		r := &clusterReader{status: status, conns: map[string]*redisio.Conn{}}
		c, err := r.active(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		c.Patience = time.Second
		work := new(task)
		err = r.copyFor(t.Context(), work, [][]byte{[]byte("key")})
		if got := string(work.copies["key"].Payload); (err != nil) != freezes || err == nil && got != "large" {
			t.Errorf("the node freezes: %v; the copy is %q, with %v", freezes, got, err)
		}
		r.hangUp()
	}
}
