package load

import (
	"errors"
	"net"
	"reflect"
	"syscall"
	"testing"
)

const twoRuns = "*2\r\n*3\r\n:0\r\n:99\r\n*2\r\n$0\r\n\r\n:7000\r\n*4\r\n:100\r\n:16383\r\n*2\r\n$3\r\n::1\r\n:7001\r\n*2\r\n$1\r\nb\r\n:7002\r\n"

func FuzzReplies(f *testing.F) {
	f.Add([]byte(twoRuns), "MOVED 3 :7002")
	f.Add([]byte("*6\r\n+version\r\n:1\r\n+partitions\r\n:1\r\n+actives\r\n*1\r\n*2\r\n+a:1\r\n:0\r\n"), "MOVED 3 b:1")
	f.Add([]byte("-ERR no\r\n+OK\r\n"), "MOVED")
	f.Fuzz(func(t *testing.T, b []byte, moved string) {
		whole, size, _ := new(scanner).scan(nil, b, 1)
		var piecemeal scanner
		for end := 1; end <= size; end++ {
			got, n, err := piecemeal.scan(nil, b[:end], 1)
			if err == nil && (n > 0) != (end == size) || n > 0 && !reflect.DeepEqual(got, whole) {
				t.Fatalf("%d of %d bytes gave %v, not %v", end, size, got, whole)
			}
		}
		for _, actives := range [][]*node{nil, make([]*node, Slots)} {
			c := &Cluster{byAddr: map[string]*node{}, redirected: map[int]int64{}, actives: actives}
			if size > 0 && c.learn("a:1", whole, 1) == nil && c.owner(3) != nil {
				c.redirect(c.owner(3), moved)
			}
		}
	})
}

func TestAStaleMapSendsNothingBackToANodeThatIsDown(t *testing.T) {
	c := &Cluster{byAddr: map[string]*node{}, redirected: map[int]int64{}}
	reply, _, _ := new(scanner).scan(nil, []byte(twoRuns), 1)
	expect := func(asked int64, want string) {
		t.Helper()
		if err := c.learn("a:1", reply, asked); err != nil || c.owner(3).addr != want || c.owner(100).addr != "[::1]:7001" {
			t.Fatalf("slot 3 is at %s, not %s: %v", c.owner(3).addr, want, err)
		}
	}
	expect(1, "a:7000")
	old := c.owner(3)
	c.redirect(old, "MOVED 3 b:7002")
	old.failed = true
	expect(2, "b:7002")
	old.failed = false
	expect(3, "a:7000")
}

// A connection that ended in the usual way would still deliver the writes that were given up on.
func TestAClosedConnectionIsReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := &Cluster{}
	if c.host, err = c.target.network(); err != nil {
		t.Fatal(err)
	}
	dialled, err := c.dial(listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	dialled.Close()
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the node read %v", err)
	}
}
