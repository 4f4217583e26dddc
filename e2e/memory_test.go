//go:build linux

package e2e_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

const containerBytes = 512 << 20

// contained is one node with the defaults for a container of 512 MiB.
type contained struct {
	*testing.T
	node *testcluster.Node
}

func newContained(t *testing.T, historyBudget string) *contained {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 64, Flags: containerFlags(t, historyBudget)})
	return &contained{t, c.Nodes()[0]}
}

func containerFlags(t *testing.T, historyBudget string) []string {
	ram := succeeds(memlimit.FromSystem())(t)
	if limit, err := memlimit.FromCgroup(); err == nil {
		ram = min(ram, limit)
	}
	share := strconv.FormatUint((ram+containerBytes-1)/containerBytes, 10)
	return []string{"--nodes-per-machine", share, "--workers", "2", "--history-budget", historyBudget}
}

func (c *contained) requireFit() {
	_, most, err := c.node.Resident()
	if c.Logf("at most %d MiB were resident", most>>20); err != nil || most > containerBytes {
		c.Fatalf("that does not fit the container (%v)", err)
	}
}

// fill writes values of one size until the node refuses, and returns how many keys it tried.
func (c *contained) fill(prefix string, valueBytes int) (keys int) {
	conn, value := wire.Dial(c, c.node.Addr, 3), strings.Repeat("v", valueBytes)
	for {
		var batch [][]string
		for range min(1000, 1+(2<<20)/valueBytes) {
			batch, keys = append(batch, []string{"SET", prefix + strconv.Itoa(keys), value}), keys+1
		}
		if replies := conn.Pipeline(batch...); strings.Contains(replies[len(replies)-1].String(), "OOM") {
			return keys
		}
	}
}

// crowd has that many clients each send a request at once, and read until they have had so many bytes of strings.
func (c *contained) crowd(clients, wantBytes int, first func(i int) []string, again []string, meanwhile func()) {
	var ready, done sync.WaitGroup
	ready.Add(clients)
	for i := range clients {
		conn := succeeds(net.Dial("tcp", c.node.Addr))(c.T)
		done.Go(func() {
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(40 * time.Second))
			in, got := &skipper{Reader: bufio.NewReader(conn)}, 0
			for request, opening := first(i), true; opening || got < wantBytes && request != nil; request, opening = again, false {
				if in.trimmed { // while it waited
					request, in.trimmed = first(i), false
					c.Logf("client %d opens its stream again", i)
				}
				out := net.Buffers{fmt.Appendf(nil, "*%d\r\n", len(request))}
				for _, arg := range request {
					out = append(out, fmt.Appendf(nil, "$%d\r\n", len(arg)), sharedBytes(arg), []byte("\r\n"))
				}
				_, _ = out.WriteTo(conn) // an error shows in the reply
				n, err := in.skip()
				if got += n; opening {
					ready.Done()
				}
				if err != nil {
					c.Errorf("client %d: %v", i, err)
					return
				}
			}
			if got < wantBytes {
				c.Errorf("client %d got %d bytes", i, got)
			}
		})
	}
	ready.Wait()
	meanwhile()
	done.Wait()
}

var largestValue = strings.Repeat("x", 16<<20)

var largestBytes = sync.OnceValue(func() []byte { return []byte(largestValue) })

func sharedBytes(arg string) []byte {
	if len(arg) == len(largestValue) {
		return largestBytes()
	}
	return []byte(arg)
}

// skipper reads replies in RESP2 without keeping them.
type skipper struct {
	*bufio.Reader
	trimmed bool // one had that word
}

// skip returns the size of the next reply's strings.
func (in *skipper) skip() (bytes int, err error) {
	line, err := in.ReadString('\n')
	if err != nil || line[0] == '-' {
		return 0, fmt.Errorf("reply %q: %w", line, err)
	}
	switch n, _ := strconv.Atoi(strings.TrimSpace(line[1:])); {
	case line[0] == '$' && n >= 0:
		word, _ := in.Peek(min(n, len("trimmed")))
		in.trimmed = in.trimmed || string(word) == "trimmed"
		_, err = io.CopyN(io.Discard, in, int64(n+2))
		return n, err
	case line[0] == '*':
		for ; n > 0 && err == nil; n-- {
			var part int
			part, err = in.skip()
			bytes += part
		}
	}
	return bytes, err
}

func TestRefillsWithOtherSizesFitASmallContainer(t *testing.T) {
	c := newContained(t, "1GiB")
	conn := wire.Dial(t, c.node.Addr, 3)
	for _, size := range []int{100_000, 1000, 3000, 700, 20_000, 100_000} {
		prefix := fmt.Sprint(size, ":", rand.Uint32(), ":")
		var batch [][]string
		for i, keys := 0, c.fill(prefix, size); i < keys; i++ {
			if rand.IntN(20) > 0 {
				batch = append(batch, []string{"DEL", prefix + strconv.Itoa(i)})
			}
			if len(batch) == 1000 || i == keys-1 && batch != nil {
				conn.Pipeline(batch...)
				batch = nil
			}
		}
		for began := time.Now(); conn.Call("SET", "room", "again").String() != "+OK"; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("deleting made no room")
			}
		}
	}
	c.requireFit()
}

func TestCrowdsOfHeavyClientsAreSlowedWithinASmallContainer(t *testing.T) {
	const clients = 60
	same := func(request ...string) func(int) []string { return func(int) []string { return request } }
	catchUp := func(c *contained, conn *wire.Conn, origin string) {
		for range 8 { // so that the first is on disk, or with little history in the snapshot
			conn.Want("+OK", "SET", "{06S}big", largestValue)
		}
		c.crowd(clients, len(largestValue), same("CHANGES.OPEN", "0", origin), []string{"CHANGES.READ", "BLOCK", "1000"}, func() {})
	}
	for name, run := range map[string]func(*contained, *wire.Conn){
		"readers": func(c *contained, conn *wire.Conn) {
			conn.Want("+OK", "SET", "{06S}big", largestValue)
			c.crowd(clients, len(largestValue), same("GET", "{06S}big"), nil, func() {})
		},
		"writers": func(c *contained, _ *wire.Conn) {
			c.crowd(clients, 0, same("SET", "big", largestValue), nil, func() {})
		},
		"listers": func(c *contained, conn *wire.Conn) {
			const keys, keyBytes = 300, 50_000
			for i := range keys {
				conn.Want("+OK", "SET", "long"+strconv.Itoa(i)+largestValue[:keyBytes], "")
			}
			c.crowd(clients, keys*keyBytes, same("KEYS", "long*"), nil, func() {})
		},
		"scripts": func(c *contained, _ *wire.Conn) {
			const script = "local t = {} for i = 1, 50 do t[i] = string.rep('x', 1000000 + i) end return 'done'"
			c.crowd(clients, len("done"), func(i int) []string { return []string{"EVAL", script, "1", strconv.Itoa(i)} }, nil, func() {})
		},
		"consumers": func(c *contained, conn *wire.Conn) { // the tag is in slot 0
			c.crowd(clients, len(largestValue), same("CHANGES.OPEN", "0", "NOW"), []string{"CHANGES.READ", "BLOCK", "1000"},
				func() { conn.Want("+OK", "SET", "{06S}big", largestValue) })
		},
		"backfills": func(c *contained, conn *wire.Conn) { catchUp(c, conn, "START") },
		"snapshots": func(c *contained, conn *wire.Conn) { catchUp(c, conn, "SNAPSHOT") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newContained(t, map[bool]string{false: "1GiB", true: "32MiB"}[name == "snapshots"])
			conn := wire.Dial(t, c.node.Addr, 3)
			for i := range map[bool]int{false: 1400, true: 700}[name == "writers"] { // with two of the largest values, 1,400 nearly fill it
				conn.Want("+OK", "SET", "{elsewhere}"+strconv.Itoa(i), largestValue[:100_000])
			}
			run(c, conn)
			c.requireFit()
		})
	}
}

// One client stalls with all the memory for large replies or requests. It is closed or refused, and those that waited for it are served.
func TestAClientThatStallsGivesWayToThoseThatDoNot(t *testing.T) {
	for name, k := range map[string]struct {
		stalls string
		others []string
	}{
		"reading": {"GET big\r\n", []string{"GET", "big"}},
		"writing": {"*3\r\n$3\r\nSET\r\n$3\r\nbig\r\n$16777216\r\n" + largestValue[1:], []string{"SET", "big", largestValue}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newContained(t, "1GiB")
			wire.Dial(t, c.node.Addr, 3).Want("+OK", "SET", "big", largestValue)
			stalled := succeeds(net.Dial("tcp", c.node.Addr))(t)
			defer stalled.Close()
			noError(t, stalled.SetDeadline(time.Now().Add(30*time.Second)))
			if succeeds(io.WriteString(stalled, k.stalls))(t); name == "reading" {
				succeeds(stalled.Read(make([]byte, 1)))(t)
			}
			c.crowd(4, 0, func(int) []string { return k.others }, nil, func() {})
			if name == "writing" {
				succeeds(io.WriteString(stalled, "v\r\n"))(t)
				if reply := succeeds(bufio.NewReader(stalled).ReadString('\n'))(t); !strings.HasPrefix(reply, "-UNAVAILABLE") {
					t.Fatalf("the stalled request got %q", reply)
				}
				return
			}
			if n, err := io.Copy(io.Discard, stalled); n >= int64(len(largestValue)) || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("the stalled client was not closed: it read %d bytes, and then %v", n, err)
			}
		})
	}
}
