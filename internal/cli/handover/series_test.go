package handover

import (
	"cmp"
	"fmt"
	"net"
	"strconv"
	"testing"

	"example.com/baton/client"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
)

// busyNode has one id, whose writes are all INCRs of one key. After every second request it runs one that a dead gateway has sent.
type busyNode struct {
	reign                 int // of the pair whose first primary is "own", unless it is 0
	cluster               string
	replies               []string // by number, less one
	sent, count, requests int
}

func (n *busyNode) serve(conn net.Conn) {
	defer conn.Close()
	for in := client.NewReader(conn, ""); ; {
		words, _ := in.Value().([]any)
		if in.Err() != nil {
			return
		} else if len(words) < 6 {
			pair := map[bool]string{true: "own"}[n.reign > 0]
			_, _ = fmt.Fprintf(conn, "*10\r\n+history\r\n+h\r\n+cluster\r\n+%s\r\n+pair\r\n+%s\r\n+reign\r\n:%d\r\n+mode\r\n+primary\r\n", n.cluster, pair, n.reign)
			continue
		}
		status, reply := n.answer(words[0] == "ONCE.SKIP", must(strconv.Atoi(words[5].(string))))
		if n.requests++; n.requests%2 == 0 && len(n.replies) < n.sent {
			n.count++
			n.replies = append(n.replies, ":"+strconv.Itoa(n.count))
		}
		_, _ = fmt.Fprintf(conn, "*3\r\n:%s\r\n+%s\r\n$%d\r\n%s\r\n", words[1], status, len(reply), reply)
	}
}

func (n *busyNode) answer(skipsTheRest bool, number int) (status, reply string) {
	for len(n.replies) == number-1 || skipsTheRest && len(n.replies) < number {
		n.replies = append(n.replies, "")
	}
	switch {
	case skipsTheRest:
		return "done", "1"
	case number > len(n.replies):
		return "retry", "TRYAGAIN"
	case n.replies[number-1] == "":
		return "skipped", ""
	}
	return "done", n.replies[number-1]
}

func TestNoWriteOfADeadGatewayRunsBehindOneThatIsToRunAfresh(t *testing.T) {
	const writes = 100
	l, node := must(net.Listen("tcp", "127.0.0.1:0")), &busyNode{replies: []string{":1", ":2"}, sent: writes, count: 2}
	defer l.Close()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			node.serve(conn)
		}
	}()
	r := &trail.Remains{Replies: map[uint64][]byte{}, Unanswered: map[uint64]trail.Number{}}
	for i := range uint64(writes) {
		r.Unanswered[i] = trail.Number{ID: 7, Number: i + 1, Floor: 1}
	}
	all := seriesOf([]orphan{{moved: &moving.Moved{Remains: r}}})
	newInquiry(Nodes{Addrs: []string{l.Addr().String()}}).run(t.Context(), all)
	if all[0].conclude(); len(r.Unanswered) > 0 {
		t.Fatalf("%d writes are in doubt", len(r.Unanswered))
	}
	count := len(r.Replies)
	for i := range uint64(writes) {
		if r.Replies[i] == nil {
			count++
		}
		if got := cmp.Or(string(r.Replies[i]), ":"+strconv.Itoa(count)); got != fmt.Sprint(":", i+1) {
			t.Fatalf("INCR %d gets %s", i+1, got)
		}
	}
}

func TestANullTryOfABlockingPopIsNotItsReply(t *testing.T) {
	for try, want := range map[bool]string{true: "", false: "*-1\r\n"} {
		r := &trail.Remains{Replies: map[uint64][]byte{}, Unanswered: map[uint64]trail.Number{0: {ID: 7, Number: 1, Floor: 1, Try: try}}}
		s := seriesOf([]orphan{{moved: &moving.Moved{Remains: r}}})[0]
		s.take(1, answer{"done", "*-1\r\n"})
		if s.conclude(); string(r.Replies[0]) != want || len(r.Unanswered) > 0 {
			t.Errorf("as a try %v, it has the reply %q, and %d are unanswered", try, r.Replies[0], len(r.Unanswered))
		}
	}
}
