//go:build interop

package e2e_test

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"
)

// wrongClock relays connections to a server, and shifts its answers to TIME.
func wrongClock(t *testing.T, server string, by time.Duration) (url string) {
	return "redis://baton@" + shiftingClock(t, server, func() time.Duration { return by })
}

func shiftingClock(t *testing.T, server string, by func() time.Duration) (addr string) {
	answer := regexp.MustCompile(`^\*2\r\n\$10\r\n\d{10}`)
	return rewriting(t, server, func(b []byte) []byte {
		return answer.ReplaceAllLiteral(b, fmt.Append(nil, "*2\r\n$10\r\n", time.Now().Add(by()).Unix()))
	})
}

// rewriting relays connections to a server, and changes what it sends.
func rewriting(t *testing.T, server string, rewrite func([]byte) []byte) (addr string) {
	port := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { port.Close() })
	relay := func(near, far net.Conn) {
		defer near.Close()
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		buf := make([]byte, 64<<10)
		for n, err := far.Read(buf); err == nil; n, err = far.Read(buf) {
			_, _ = near.Write(rewrite(buf[:n]))
		}
	}
	go func() {
		for near, err := port.Accept(); err == nil; near, err = port.Accept() {
			if far, err := net.Dial("tcp", server); err == nil {
				go relay(near, far)
			} else {
				near.Close()
			}
		}
	}()
	return port.Addr().String()
}

func TestMovingRefusesAClockThatWouldExpireKeysEarly(t *testing.T) {
	m := newMove(t)
	s := m.target()
	behind, ahead := wrongClock(t, s.Addr, -time.Hour), wrongClock(t, s.Addr, time.Hour)
	m.refuses("behind the cluster's", "import", "--until", "now", behind)
	m.cli("import", "--until", "now", ahead)
	m.refuses("ahead of the cluster's", untilNow(fillBack("back", ahead))...)
	m.cli(untilNow(fillBack("back", behind))...)
}

func TestMovingIntoAServerThatIsFull(t *testing.T) {
	m := newMove(t)
	s := m.source()
	m.do(m.baton(1), "SET first 1")
	m.cli("limit", "1", "1MiB")
	m.do(m.baton(1), "FLUSHDB")
	importing := m.start("import", "--as-database", "1", s.url)
	importing.await("msg=following")
	for i := 0; len(importing.exited) == 0 && i < 2000; i++ {
		m.do(s.client, fmt.Sprint("SET cart:", i, " ", strings.Repeat("x", 100_000)))
		time.Sleep(5 * time.Millisecond)
	}
	importing.fails("OOM")

	s = m.target()
	following := m.following(fillBack("back", s.url, "--database", "0"))
	m.do(s.client, "CONFIG SET maxmemory 1")
	m.do(m.baton(0), "RPUSH jobs a", "RPUSH jobs b")
	following.await("OOM")
	m.do(s.client, "CONFIG SET maxmemory 0")
	m.do(m.baton(0), "RPUSH jobs c")
	soon(t, "the last job", func() bool { return s.client.LIndex(m.ctx, "jobs", -1).Val() == "c" })
	m.must(following.stop())
	m.wantSame("once Redis has room", m.contents(s.client), m.contents(m.baton(0)))
}

func TestComparingLargeValuesMakesRedisEvictNothing(t *testing.T) {
	m := newMove(t)
	s := m.source("--rdbcompression", "no")
	m.fill(s.client, "page:", 300, 200_000)
	m.cli("import", "--until", "now", s.url)
	m.do(s.client, "CONFIG SET maxmemory 100mb maxmemory-policy allkeys-lru")
	m.cli("import", "--verify", s.url)
	if n := len(s.client.Keys(m.ctx, "page:*").Val()); n != 300 {
		t.Errorf("%d keys are left", n)
	}
}

func TestVerifyingUnevenValuesMakesRedisEvictNothing(t *testing.T) {
	m := newMove(t)
	s := m.source("--rdbcompression", "no", "--list-max-listpack-size", "1")
	for i := range 300 { // unless told not to, Redis judges a list's size by its first five nodes
		m.must(s.client.RPush(m.ctx, fmt.Sprint("page:", i), 1, 2, 3, 4, 5, make([]byte, 200_000)).Err())
	}
	m.cli("import", "--until", "now", s.url)
	m.do(s.client, "CONFIG SET maxmemory 85mb maxmemory-policy allkeys-lru")
	m.cli("import", "--verify", s.url)
	if n := len(s.client.Keys(m.ctx, "page:*").Val()); n != 300 {
		t.Errorf("%d keys are left", n)
	}
}
