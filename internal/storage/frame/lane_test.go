package frame

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/testing/simhost"
)

// A frame settles on another thread just after its worker has begun a round, which the frame before it asked for.
// If nothing else comes for that worker, no later round would wake the reply.
func TestAFrameThatSettlesDuringARoundWakesItsWaiters(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	h := world.NewMachine("m").Boot()
	worker, err := loop.New(h)
	if err != nil {
		t.Fatal(err)
	}
	lane, journal, reply := NewLane(worker), NewQueue(new(bell)), new(bell)
	worker.SetBatcher(lane)
	h.Go(worker.Run)
	if err := world.Run(time.Second); err != nil {
		t.Fatal(err)
	}
	f, _ := lane.Append(entry(0, 1, 1), Route{journal}, nil)
	lane.EndRound()
	f.Await(reply)
	delivery := journal.Take(nil)[0]
	worker.Do(func() { // so that both are in the next round, in this order
		worker.Do(delivery.Synced)
		lane.Post()
	})
	if err := world.Run(time.Second); err != nil || reply.rung != 1 {
		t.Errorf("the reply was woken %d times: %v", reply.rung, err)
	}
}
