package load

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

// The server answers every question with its first map, so only a push can move the slots.
func TestAPushedMapIsFollowedUnasked(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	actives := func(version int, addr string) string {
		return fmt.Sprintf("*6\r\n+version\r\n:%d\r\n+partitions\r\n:1\r\n+actives\r\n*1\r\n*2\r\n+%s\r\n:0\r\n", version, addr)
	}
	push := func(version int, addr string) string { return "*2\r\n+actives\r\n" + actives(version, addr) }
	self := l.Addr().String()
	successor := strings.Replace(self, "127.0.0.1", "localhost", 1)
	serve := func(conn net.Conn) {
		defer conn.Close()
		for in := bufio.NewScanner(conn); in.Scan(); {
			switch in.Text() {
			case "ACTIVES":
				fmt.Fprint(conn, actives(5, self))
			case "FOLLOW": // a push may come with the reply, or in parts, or from a node that is behind
				late := push(6, successor)
				fmt.Fprint(conn, actives(5, self)+push(4, self)+late[:20])
				time.Sleep(10 * time.Millisecond)
				fmt.Fprint(conn, late[20:])
			}
		}
	}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go serve(conn)
		}
	}()

	c, err := Connect(Target{Addrs: []string{self}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for deadline := time.Now().Add(time.Minute); c.owner(Slots-1).addr != successor; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the slots never moved")
		}
	}
}
