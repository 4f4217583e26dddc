package topics

import (
	"strings"
	"testing"
	"unsafe"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/testing/simhost"
)

func TestSubscribersShareATopicsNameAndAreCounted(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	idle, err := loop.New(world.NewMachine("gateway").Boot())
	if err != nil {
		t.Fatal(err)
	}
	a := new(link.Nodes)
	a.Listener = &listener{nodes: a, task: idle.NewTask(func() {}), wide: map[pubsub.Topic]bool{}}
	names, charged := map[*byte]bool{}, 0
	for range 3 {
		s := &Subscriber{Nodes: a}
		s.add(pubsub.Topic{Kind: pubsub.Pattern, Name: strings.Clone("seats:*")})
		for topic := range s.Topics {
			names[unsafe.StringData(topic.Name)] = true
		}
		if listening(a).quota.Bytes() <= charged {
			t.Error("a subscriber is not counted")
		}
		charged = listening(a).quota.Bytes()
	}
	if len(names) != 1 {
		t.Errorf("there are %d copies of the name", len(names))
	}
}
