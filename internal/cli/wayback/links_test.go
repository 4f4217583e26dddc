package wayback

import (
	"io"
	"net"
	"testing"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
)

// linksTo connects to a server that gives some replies, whatever it is asked.
func linksTo(t *testing.T, replies string) *links {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close() })
	go func() {
		if conn, err := port.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.WriteString(conn, replies)
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	c, err := redisio.Dial(t.Context(), port.Addr().String(), client.Login{}, redisPatience)
	if err != nil {
		t.Fatal(err)
	}
	return &links{primaries: redisio.Primaries{{Addr: c.Addr, Slots: &redisio.SlotSet{true}}}, conns: map[string]*redisio.Conn{c.Addr: c}}
}

func TestABusyRedisIsNotTakenToLackDatabases(t *testing.T) {
	l := linksTo(t, "-ERR DB index is out of range\r\n+OK\r\n+OK\r\n")
	if err := l.countDatabases(); err != nil || l.databases != 15 {
		t.Errorf("counted %d of 15 databases: %v", l.databases, err)
	}
	l = linksTo(t, "-BUSY Redis is busy running a script\r\n+OK\r\n+OK\r\n")
	if err := l.countDatabases(); client.Code(err) != "BUSY" {
		t.Errorf("counted %d of 16 databases: %v", l.databases, err)
	}
}
