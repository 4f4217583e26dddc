package load

import (
	"bufio"
	"fmt"
	"net"
	"testing"
	"time"
)

func TestAMapOfAnotherClusterIsIgnored(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	self := l.Addr().String()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go serveMaps(conn, self)
		}
	}()
	c, err := Connect(Target{Addrs: []string{self}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for deadline := time.Now().Add(time.Minute); c.owner(0).addr != "127.0.0.1:2"; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the slots are at %s", c.owner(0).addr)
		}
	}
}

// serveMaps pushes a stranger's map, whose version would hide the next of its own.
func serveMaps(conn net.Conn, self string) {
	defer conn.Close()
	actives := func(version int, addr, cluster string) string {
		return fmt.Sprintf("*8\r\n+version\r\n:%d\r\n+partitions\r\n:1\r\n+actives\r\n*1\r\n*2\r\n+%s\r\n:0\r\n+cluster\r\n+%s\r\n", version, addr, cluster)
	}
	const push = "*2\r\n+actives\r\n"
	for in := bufio.NewScanner(conn); in.Scan(); {
		switch in.Text() {
		case "ACTIVES":
			fmt.Fprint(conn, actives(5, self, "own"))
		case "FOLLOW":
			fmt.Fprint(conn, actives(5, self, "own")+push+actives(9, "127.0.0.1:1", "other")+push+actives(6, "127.0.0.1:2", "own"))
		}
	}
}
