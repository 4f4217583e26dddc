package importer

import (
	"io"
	"net"
	"slices"
	"testing"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
)

// refuseSets serves one connection, and returns the names of its commands.
func refuseSets(port net.Listener) (names []string) {
	conn, err := port.Accept()
	if err != nil {
		return nil
	}
	defer conn.Close()
	for in := client.NewReader(conn, "the import"); ; {
		n := in.Array()
		name, reply := string(in.Bytes()), "+OK\r\n"
		for range n - 1 {
			in.Bytes()
		}
		if in.Err() != nil {
			return names
		}
		if names = append(names, name); name == "SET" {
			reply = "-OOM the disk is full\r\n"
		}
		_, _ = io.WriteString(conn, reply)
	}
}

func TestARefusedCopyLeavesNoTransactionOpen(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	got := make(chan []string, 1)
	go func() { got <- refuseSets(port) }()
	conn, err := redisio.Dial(t.Context(), port.Addr().String(), client.Login{}, redisio.DefaultPatience)
	if err != nil {
		t.Fatal(err)
	}
	l := &lane{Conn: conn}
	want := []string{"SET", "MULTI", "DEL", "RPUSH", "EXEC"}
	for _, name := range append(want, "PEXPIREAT") {
		l.Add(name, make([]byte, 3*laneBytes))
	}
	conn.Close()
	if names := <-got; client.Code(l.err) != "OOM" || !slices.Equal(names, want) {
		t.Errorf("the lane sent %v, and ended with %v", names, l.err)
	}
}
