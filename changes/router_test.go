package changes

import (
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestASweepLooksOnlyAtRequestsInDoubt(t *testing.T) {
	const nodes, each = 100, 16
	r := &router{links: map[string]*link{}, requests: requests{}, troubled: requests{}}
	for n := range nodes {
		addr := string(rune('A' + n))
		r.links[addr] = &link{addr: addr, hangUp: func() {}, requests: requests{}}
		for range each {
			r.actives = append(r.actives, addr)
			q := &request{partition: len(r.actives) - 1, command: func() []string { return []string{"PING"} }}
			r.submit(q)
		}
	}
	now := time.Now().Add(time.Second)
	expect := func(when string, want int) {
		t.Helper()
		if got := len(r.doubtful(now)); got != want {
			t.Errorf("%s, %d requests are in doubt, want %d", when, got, want)
		}
	}
	for addr, l := range r.links {
		if addr != "A" {
			l.due = nil
		}
	}
	expect("with one node overdue", each)
	r.lose(r.links["B"], errSilent)
	expect("with another lost", 2*each)
	for q := range r.requests {
		r.cancel(q)
	}
	expect("once all are cancelled", 0)
}

func TestNodesShareOneBudgetForBatches(t *testing.T) {
	for nodes, want := range map[int]string{4: "2097152", 64: "262144", 1000: "32768"} {
		r := &router{links: map[string]*link{}}
		for i := range nodes {
			r.links[strconv.Itoa(i)] = &link{router: r, streams: map[int]*request{i: nil}}
		}
		l := r.links["0"]
		if l.readMore(); !strings.HasSuffix(string(l.out), "\r\n"+want+"\r\n") {
			t.Errorf("one node of %d was sent %q", nodes, l.out)
		}
	}
}
