package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestAScanOfFewKeysAsksPartitionsTogetherAndGivesEachKeyOnce(t *testing.T) {
	const partitions = 256
	w := newWorld(t, gateway.Config{})
	w.wipe()
	w.found(partitions)
	w.restartGateway(w.config.Nodes...)
	c, keys := w.dial().says("DBSIZE", ":0"), 0
	scan := func(count int) (took time.Duration) {
		began, found := w.Now(), map[string]bool{}
		for cursor := ""; cursor != "0"; {
			page := c.send(fmt.Sprintf("SCAN 0%s COUNT %d", cursor, count)).next().Parts
			for _, key := range page[1].Parts {
				if found[key.Text] {
					t.Fatalf("%s came twice", key.Text)
				}
				found[key.Text] = true
			}
			cursor = page[0].Text
		}
		if len(found) != keys {
			t.Fatalf("with COUNT %d, it found %d of %d keys", count, len(found), keys)
		}
		return w.Now() - began
	}
	began := w.Now()
	for i := range partitions {
		c.says(fmt.Sprint("GET k", i), "_")
	}
	if inTurn, took := w.Now()-began, scan(10); took > inTurn/5 {
		t.Errorf("an empty scan took %v, and as many reads in turn %v", took, inTurn)
	}
	// The keys of a tag make one partition outlast a page, while those behind it have been asked too.
	for _, tag := range []string{"", "{a}", "{b}", ""} {
		for range 150 {
			c.says(fmt.Sprint("SET ", tag, keys, " v"), "+OK")
			keys++
		}
		for _, count := range []int{1, 7, 40, 1 << 40} {
			scan(count)
		}
	}
}
