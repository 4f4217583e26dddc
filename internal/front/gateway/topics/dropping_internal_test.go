package topics

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/testing/simhost"
)

func TestManyTopicsAreDroppedOverSeveralTurns(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	idle, err := loop.New(world.NewMachine("gateway").Boot())
	if err != nil {
		t.Fatal(err)
	}
	a := new(link.Nodes)
	a.Listener = &listener{nodes: a, task: idle.NewTask(func() {}), feeds: make([]feed, 1)}
	a.Settings.Partitions = 1
	s := &Subscriber{Nodes: a}
	for i := range 2 * turnTopics {
		s.add(pubsub.Topic{Kind: pubsub.Channel, Name: fmt.Sprint(i)})
	}
	s.Close()
	for turn := range 3 {
		if left := listening(a).quota.Bytes(); left == 0 != (turn == 2) {
			t.Errorf("after %d turns, the topics take %d bytes", turn, left)
		}
		listening(a).removeDropped()
	}
}
