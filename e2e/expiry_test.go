package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

// awaitExpiries checks that so many keys expire, each once, with its name as its last value and not early.
func (m *stringMirror) awaitExpiries(count int) {
	t := m.d.t
	for expired := map[string]bool{}; len(expired) < count; {
		events, err := m.Poll(m.d.ctx)
		m.d.must(err)
		for _, e := range events {
			for _, c := range e.Changes {
				if key := string(c.Key); c.Op != changes.OpPut {
					if c.Op != changes.OpExpire || string(c.Value) != key || c.TimeMs < c.DeadlineMs || expired[key] {
						t.Fatalf("got %+v", c)
					}
					expired[key] = true
				}
			}
		}
	}
}

func (d *depot) setUntil(prefix string, keys int, deadline time.Time) {
	pipe := d.client.Pipeline()
	for i := range keys {
		key := fmt.Sprint(prefix, i)
		if pipe.Do(d.ctx, "SET", key, key, "PXAT", deadline.UnixMilli()); pipe.Len() == 5000 || i == keys-1 {
			_, err := pipe.Exec(d.ctx)
			d.must(err)
		}
	}
}

func TestUnreadHoldsExpireOnceEvenIfTheirActiveDies(t *testing.T) {
	const holds = 1000
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	d.set("session:", 50_000, 50_000, 256)
	m := d.follow(changes.Config{From: changes.Now})
	deadline := time.Now().Add(3 * time.Second)
	d.setUntil("seat:", holds, deadline)
	time.Sleep(time.Until(deadline))
	d.Node(0).Kill()
	m.awaitExpiries(holds)
}

func TestMassExpiryLeavesWritesRunning(t *testing.T) {
	const keys = 200_000
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	m := d.follow(changes.Config{From: changes.Now, Prefixes: []string{"mass:"}})
	deadline := time.Now().Add(10 * time.Second)
	// A node logs only so many bytes of expiries for each sync. So long keys take dozens of syncs, however fast the machine.
	d.setUntil("mass:"+strings.Repeat("x", 100), keys, deadline)
	time.Sleep(time.Until(deadline))
	// Writes that queued behind the expiry would all finish after it.
	amid := 0
	for left := int64(keys); left > 1; {
		d.set("probe", 1, 1, 16)
		var err error
		left, err = d.client.DBSize(d.ctx).Result()
		if d.must(err); 1 < left && left < keys {
			amid++
		}
	}
	if m.awaitExpiries(keys); amid < 8 {
		t.Errorf("%d writes were saved while the keys expired", amid)
	}
}
