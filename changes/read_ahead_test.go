package changes_test

import (
	"testing"
	"time"

	"example.com/baton/changes"
)

func TestANewConnectionReadsNoFurtherAheadOfABlockedCaller(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1, 1)
	s := follow(t, cluster, changes.Config{})
	ctx := patient(t)
	await := func(command string, calls int) {
		for cluster.Calls(command) < calls && ctx.Err() == nil {
			write(cluster, 0, "k")
			time.Sleep(time.Millisecond)
		}
	}
	const reconnections = 20
	for i := range reconnections {
		await("CHANGES.OPEN", i+1)
		await("CHANGES.READ", 2)
		cluster.Disconnect(0)
	}
	// An empty READ, or one whose reply was cut off, takes no room.
	if reads := cluster.Calls("CHANGES.READ"); reads >= reconnections/2 {
		t.Errorf("%d batches were asked for, and none was taken", reads)
	}
	write(cluster, 0, "last")
	s.until(func() bool { return len(s.keys[0]) > 0 && s.keys[0][len(s.keys[0])-1] == "last" })
}
