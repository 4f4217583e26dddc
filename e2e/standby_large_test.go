package e2e_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

func TestAStandbyTakesTheLargestWrites(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--journal-size=512MiB"}})
	east, west, ctx := r.east, r.west, t.Context()
	r.ship(east, west)
	awaitMark(west)
	// The record is then within a few bytes of the limit, which the request that ships it would pass.
	const script = "redis.call('COPY', KEYS[1], KEYS[2]); return redis.call('COPY', KEYS[3], KEYS[4])"
	app, size := appOf(t, east.cluster), 16<<20
	east.must(app.Set(ctx, "{k}a", strings.Repeat("a", size), 0).Err())
	for ; ; size -= 16 {
		east.must(app.Set(ctx, "{k}b", strings.Repeat("b", size), 0).Err())
		err := app.Eval(ctx, script, []string{"{k}a", "{k}1", "{k}b", "{k}2"}).Err()
		if err == nil {
			break
		}
		saying(t, err, "was stopped and undone")
	}
	awaitMark(west)
	west.cli("promote")
	if got, err := appOf(t, west.cluster).Get(ctx, "{k}2").Result(); got != strings.Repeat("b", size) {
		t.Errorf("the value has %d bytes of %d: %v", len(got), size, err)
	}
}
