package link

import (
	"testing"

	public "example.com/baton/client"
	"example.com/baton/internal/front/gateway/moving"
)

func TestASuccessorFollowsAPromotionThatIsNotTheFirst(t *testing.T) {
	var old, next Cluster
	var briefing moving.Briefing
	for _, c := range []*Cluster{&old, &next} {
		c.Start([]string{"east"}, []string{"west"}, "")
	}
	old.pin.Choose(public.Identity{Cluster: "third", History: "h", Pair: "first", Reign: 2})
	if old.Name(&briefing); next.Inherit(&briefing) != nil {
		t.Fatal("it does not take the briefing")
	}
	if followed, err := next.admit("west", public.Identity{Cluster: "fourth", History: "h", Pair: "first", Reign: 3}, 0); !followed {
		t.Errorf("it stays with the old primary: %v", err)
	}
}
