package topics

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway/base"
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

func TestLongTopicsAreDroppedNoFasterThanTheLinksTakeThem(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	idle, err := loop.New(world.NewMachine("gateway").Boot())
	if err != nil {
		t.Fatal(err)
	}
	const count, nameBytes = 200, 20_000
	a := &link.Nodes{Thread: new(base.Thread), Links: []*link.Link{{Up: true}}}
	a.Listener = &listener{nodes: a, task: idle.NewTask(func() {}), feeds: make([]feed, 1)}
	a.Settings.Partitions = 1
	s, l := &Subscriber{Nodes: a}, listening(a)
	for i := range count {
		s.add(pubsub.Topic{Kind: pubsub.Channel, Name: fmt.Sprint(i, strings.Repeat("x", nameBytes))})
	}
	s.Close()
	l.removeDropped()
	left := l.quota.Bytes()
	if left < count*nameBytes/2 {
		t.Errorf("one turn has left only %d bytes", left)
	}
	a.Links[0].Out.Raw(make([]byte, 4<<20))
	if l.removeDropped(); l.quota.Bytes() != left {
		t.Error("more were dropped into a full link")
	}
	a.Links[0].Up = false
	for range 4 {
		l.removeDropped()
	}
	if l.quota.Bytes() != 0 {
		t.Errorf("%d bytes are left", l.quota.Bytes())
	}
}
