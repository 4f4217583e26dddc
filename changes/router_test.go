package changes

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/client"
)

func TestASweepLooksOnlyAtRequestsInDoubt(t *testing.T) {
	const nodes, each = 100, 16
	r := &router{links: map[linkKey]*link{}, requests: requests{}, troubled: requests{}, routes: client.NewMap(nodes * each), pin: client.NewPin()}
	for n := range nodes {
		addr := string(rune('A' + n))
		r.links[linkKey{addr: addr}] = &link{linkKey: linkKey{addr: addr}, hangUp: func() {}, requests: requests{}}
		for i := range each {
			r.routes.Learn(client.News{Actives: map[int]string{n*each + i: addr}})
			q := &request{partition: n*each + i, command: func() []string { return []string{"PING"} }}
			r.submit(q)
		}
	}
	r.retryAt = started // so that nothing is sent again
	now := time.Now().Add(time.Second)
	expect := func(when string, want int) {
		t.Helper()
		if got := len(r.troubles(now)); got != want {
			t.Errorf("%s, there are %d troubles, want %d", when, got, want)
		}
	}
	for _, l := range r.links {
		if l.addr != "A" {
			l.due = nil
		}
	}
	expect("with one node overdue", 1)
	r.lose(r.links[linkKey{addr: "B"}], errSilent)
	expect("with another lost", 1+each)
	for q := range r.requests {
		r.cancel(q)
	}
	expect("once all are cancelled", 0)
}

func TestNodesShareOneBudgetForBytesAndReplies(t *testing.T) {
	for nodes, want := range map[int]string{
		4: "BLOCK 50 BYTES 2097152 LINGER 0", 64: "BLOCK 50 BYTES 262144 LINGER 12", 1000: "BLOCK 500 BYTES 32768 LINGER 200",
	} {
		l := &link{router: &router{width: nodes}, streams: map[int]*request{0: nil}}
		if l.readMore(); string(l.out) != string(client.AppendCommand(nil, strings.Fields("CHANGES.READ "+want)...)) {
			t.Errorf("one node of %d was sent %q", nodes, l.out)
		}
	}
}
