package partition_test

import (
	"testing"

	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func (n *node) holdForStandby() {
	n.saved(n.HoldForArchive(record.Consumer{Name: history.StandbyName}, n.request(new(bell)).NowMs, n.request(new(bell))))
}

func TestANameThatIsNewInBothRegionsHasItsHigherTokenInThePromotedOne(t *testing.T) {
	east, west := loaded(t)
	east.set[0].holdForStandby()
	west.catchUp(east)
	west.promote()
	west.run(100, west.nodes...)
	promoted := west.set[0].claim().Owner
	east.run(1000, east.nodes...)
	if former := east.set[0].claim().Owner; former >= promoted {
		t.Errorf("the former primary gave %d, and its successor %d", former, promoted)
	}
}

// That is the state before failing back.
func TestAPromotedClusterWithAStandbyGivesNoTokenFromAfterItsMark(t *testing.T) {
	east, west := loaded(t)
	former := east.set[0].claim().Owner
	west.catchUp(east)
	west.promote()
	west.run(100, west.nodes...)
	west.set[0].HearMap(west.current)
	west.set[0].holdForStandby()
	markMs := west.set[0].request(new(bell)).NowMs
	west.run(1000, west.nodes...)
	if token := west.set[0].claim().Owner; token <= former || token >= names.TokenAt(markMs+1) {
		t.Errorf("it gave %d, after %d, with a mark at %d", token, former, names.TokenAt(markMs))
	}
}
