package replication

import (
	"testing"
	"time"

	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/testing/simhost"
)

func TestHugeStepsTakeTurnsButOutwaitNoFrozenPeer(t *testing.T) {
	const stepBytes = 16 << 20
	world := simhost.NewWorld(1)
	defer world.Close()
	ls := &Links{host: world.NewMachine("m").Boot()}
	ls.Keeper = &keeper.Keeper{Config: keeper.Config{Env: &partition.Env{LargeBudget: 2 * stepBytes}}}
	steps, holders, most := 0, 0, 0
	for range 8 {
		ls.host.Go(func() {
			turn := hugeTurn{links: ls, all: &ls.hugeOut}
			defer turn.end()
			for range 3 {
				turn.next(stepBytes)
				holders++
				most = max(most, holders)
				ls.host.Sleep(20 * time.Millisecond)
				holders, steps = holders-1, steps+1
			}
		})
	}
	if err := world.Run(time.Second); err != nil || steps != 24 || most != 1 {
		t.Fatalf("%d steps ran, up to %d at once: %v", steps, most, err)
	}
	frozen, other := hugeTurn{links: ls, all: &ls.hugeOut}, hugeTurn{links: ls, all: &ls.hugeOut}
	frozen.next(stepBytes)
	began := world.Now()
	other.next(stepBytes)
	if waited := world.Now() - began; waited >= fillerTimeout {
		t.Errorf("behind a frozen peer, a step waited %v", waited)
	}
}

func TestATurnThatIsKeptLastsThroughLaterSteps(t *testing.T) {
	const stepBytes = 16 << 20
	world := simhost.NewWorld(1)
	defer world.Close()
	ls := &Links{host: world.NewMachine("m").Boot()}
	ls.Keeper = &keeper.Keeper{Config: keeper.Config{Env: &partition.Env{LargeBudget: 2 * stepBytes}}}
	drafting, other := hugeTurn{links: ls, all: &ls.hugeIn}, hugeTurn{links: ls, all: &ls.hugeIn}
	for _, bytes := range []int{0, 50, 0, stepBytes, 0, 50} { // as a connection reports a header, a record and the end
		drafting.keep(bytes)
	}
	world.After(time.Second, drafting.end)
	if other.next(stepBytes); world.Now() < time.Second || ls.hugeIn.Load() != stepBytes {
		t.Errorf("the next step began at %v, with %d bytes held", world.Now(), ls.hugeIn.Load())
	}
}
