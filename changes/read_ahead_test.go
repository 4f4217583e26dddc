package changes_test

import (
	"net"
	"slices"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/client"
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

// A process that holds its state in memory goes on as a standby when it is deposed, so such an end gives Poll nothing.
func TestBatchesThatQueueNothingHoldUpNoLink(t *testing.T) {
	t.Parallel()
	cluster, ctx := newCluster(t, 1, 1), patient(t)
	s := follow(t, cluster, changes.Config{Name: "n", InMemory: true})
	write(cluster, 0, "first")
	s.until(func() bool { return len(s.keys[0]) == 1 })
	polled := make(chan error)
	go func() {
		var err error
		for err == nil && !slices.Contains(s.keys[0], "last") {
			err = s.poll(ctx)
		}
		polled <- err
	}()
	rival, err := net.Dial("tcp", cluster.Addrs()[0])
	if err != nil {
		t.Fatal(err)
	}
	defer rival.Close()
	for range 4 {
		for ctx.Err() == nil && !s.OwnsPartition(0) {
			time.Sleep(time.Millisecond)
		}
		claims := cluster.Calls("CHANGES.CLAIM")
		if _, err := rival.Write(client.AppendCommand(nil, "CHANGES.CLAIM", "0", "n")); err != nil {
			t.Fatal(err)
		}
		for ctx.Err() == nil && cluster.Calls("CHANGES.CLAIM") < claims+2 { // until it has taken the partition back
			time.Sleep(time.Millisecond)
		}
	}
	write(cluster, 0, "last")
	if err := <-polled; err != nil {
		t.Error("a write never came: ", err)
	}
}
