package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

// execAcrossAFailure kills a transaction's node, and any others, before the gateway has had its answer. The only
// subscriber has heard it and left by then.
func (w *world) execAcrossAFailure(rows []admin.Partition, after time.Duration, others ...*simhost.Machine) (reply string) {
	source := w.machines[rows[1].Active[1]-'0']
	sub, c := w.dial().says("SUBSCRIBE b", "*[…"), w.dial()
	queue := func() *conn {
		return c.says("MULTI", "+OK", "INCR a", "+QUEUED", "PUBLISH b x", "+QUEUED", "PUBLISH b y", "+QUEUED")
	}
	queue().says("EXEC", "*[:2 :1 :1]")
	w.Slow(source, w.front, 200*ms, 0)
	queue().send("EXEC")
	sub.expect(message("b", "x"), message("b", "y"), message("b", "x"), message("b", "y")).Close()
	w.pass(after)
	for _, m := range append(others, source) {
		m.Process().Kill()
	}
	return c.next().String()
}

func TestATransactionHasItsHomesCountsAfterARoleChange(t *testing.T) {
	for name, after := range map[string]time.Duration{"before its mail is listed as posted": 0, "afterwards": 190 * ms} {
		for _, lost := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", receipt lost: ", lost), func(t *testing.T) {
				w, rows, _ := newSparseWorld(t)
				if source := w.machines[rows[1].Active[1]-'0']; lost {
					w.clients.Go(func() {
						w.clients.Sleep(100 * ms)
						w.Cut(source, w.front)
					})
				}
				if reply := w.execAcrossAFailure(rows, after); reply != "*[:3 :1 :1]" {
					t.Errorf("EXEC gave %s, and one subscriber heard it", reply)
				}
			})
		}
	}
}

func TestAHomeTellsItsCountsOnlyToThoseWhoMayPublishThere(t *testing.T) {
	w := newWorldOf(t, "root all pw\nshop data pw prefix=cart:\nguest read pw")
	w.dial().says("AUTH root pw", "+OK", "SUBSCRIBE a", "*[…")
	w.dial().says("AUTH root pw", "+OK", incrAndPublish("a", "a", "x"), ":1")
	p, dial := resp.Slot([]byte("a"))*partitions/partmap.Slots, w.dialer("a")
	for user, want := range map[string]int{"root": 1, "shop": 0, "guest": 0} {
		c, told := dial().says("AUTH "+user+" pw", "+OK"), 0
		for index := range 10 {
			if c.send(fmt.Sprintf("ONCE.READ 1 %d 2 5 COUNTED %[1]d 1-%d PUBLISH a", p, index)).next().Parts[2].Text == ":1\r\n" {
				told++
			}
		}
		if told != want {
			t.Errorf("%s was told %d counts", user, told)
		}
	}
}
