package gateway_test

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/resp"
)

// awaitBatches has each connection send short increments, and await their replies, until some time. A node takes about 4,000 a second.
func (r *rush) awaitBatches(batch int, until time.Duration) {
	const commandBytes = 120
	for _, b := range r.bottlenecks {
		b.PerByte = time.Millisecond / 4 / commandBytes
	}
	conns := make([]*conn, r.connections)
	for i := range conns {
		conns[i] = r.dialFrom(r.clients, r.fronts[i%len(r.fronts)].Name()+":6379")
	}
	r.began, r.unanswered = r.Now(), len(conns)
	for i, c := range conns {
		r.clients.Go(func() {
			r.clients.Sleep(2 * time.Second * time.Duration(i) / time.Duration(len(conns)))
			for replies := bufio.NewReader(c); r.Now()-r.began < until; {
				var commands resp.Writer
				for range batch {
					commands.Strings("HINCRBY", fmt.Sprint("k", r.Rand().IntN(rushKeys)), strings.Repeat("f", 10), "1")
				}
				sent := r.Now() - r.began
				r.unanswered += batch
				_, _ = c.Write(commands.Buf) // a failure shows in the reply
				for range batch {
					r.take(replies, sent)
				}
			}
			r.unanswered--
		})
	}
}

func TestTheQueueOfABusyNodeIsAnsweredThoughItGetsFiveTimesSlower(t *testing.T) {
	r := newRush(t, 64, format.Latest)
	r.connections = 512
	r.awaitBatches(16, 6*time.Second)
	r.at(3500*ms, func() { r.bottlenecks[1].PerByte *= 5 })
	r.finish()
}
