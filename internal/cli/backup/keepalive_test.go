package backup

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
)

type pingCounter struct {
	net.Conn
	pings *atomic.Int64
}

func (c pingCounter) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.pings.Add(int64(bytes.Count(b[:n], []byte("PING"))))
	return n, err
}

func TestAJobThatHasOtherWorkKeepsItsNodeListening(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	var pings atomic.Int64
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			go clienttest.Serve(pingCounter{conn, &pings}, "", func(admin.Request) (any, error) { return admin.Node{Cluster: "c"}, nil })
		}
	}()
	addr := port.Addr().String()
	a := newActives(client.New(client.Options{Addrs: []string{addr}}), 1, new(Progress))
	defer a.close()
	a.status.Store(&admin.Status{Cluster: "c", Nodes: []admin.Node{{Name: "n", Addr: addr, Up: true}}, Partitions: []admin.Partition{{Active: "n"}}})
	err = a.try(t.Context(), 0, func(ctx context.Context, conn *client.Conn, _ int) error {
		for before, began := pings.Load(), time.Now(); pings.Load() == before; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				return errors.New("the node heard nothing")
			}
		}
		_, err := conn.Call(ctx, "BATON", "BACKUP", 0, "TIES")
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
