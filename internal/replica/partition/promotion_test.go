package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// catchUp commits a mark of all that the primary has saved.
func (s *region) catchUp(east *region) {
	to := s.push(east, 0)
	s.settle(s.nodes...)
	want(s, "the mark", s.commitMark(east, to), true)
}

func TestAWriteThatIsResentAfterAPromotionDoesNotRunInBothRegions(t *testing.T) {
	east, west := loaded(t)
	former := east.openID(east.set...)
	west.catchUp(east)
	west.promote()
	west.run(30, west.nodes...)
	west.set[0].incr(former, 1, 1).want(partition.Gone, "")

	own := west.openID(west.set...)
	west.epoch(partmap.Failover, west.set[1:])
	west.run(30, west.nodes...)
	want(t, "the turn of an id from since the promotion", west.set[1].incr(own, 1, 1).turn, partition.Runs)
}

func TestAWriteFromBeforeTheMarkKeepsItsReplyAfterAPromotion(t *testing.T) {
	east, west := loaded(t)
	id := east.openID(east.set...)
	east.set[0].incr(id, 1, 1).want(partition.Runs, ":1\r\n")
	east.settle(east.nodes...)
	west.catchUp(east)
	west.promote()
	for i := range 2 {
		west.run(30, west.nodes...)
		active := west.set[i]
		active.incr(id, 1, 1).want(partition.Repeated, ":1\r\n")
		skipped, _ := active.Skip(&partition.Numbered{User: "shop", ID: id, Number: 5}, active.request(new(bell)), new(partition.Gate))
		want(t, "later numbers are said not to have run", skipped, false)
		for number := range uint64(5) {
			active.incr(id, 2+number, 1).want(partition.Gone, "")
		}
		west.epoch(partmap.Failover, west.set[1:])
	}
}

func TestAPromotedStandbysOwnerBeatsLaterOnesOfTheFormerPrimary(t *testing.T) {
	east, west := loaded(t)
	primary := east.set[0]
	first := primary.claim().Owner
	markMs := primary.request(new(bell)).NowMs
	primary.saved(primary.HoldForArchive(record.Consumer{Name: history.StandbyName}, markMs, primary.request(new(bell))))
	west.catchUp(east)
	west.promote()
	west.run(100, west.nodes...)
	promoted := west.set[0].claim().Owner

	east.run(1000, east.nodes...)
	want(t, "the former primary's clock is later", primary.request(new(bell)).NowMs > west.set[0].request(new(bell)).NowMs, true)
	if second, third := primary.claim().Owner, primary.claim().Owner; first >= second || second >= third || third >= promoted {
		t.Errorf("the former primary gave %d, %d and %d, and its successor %d", first, second, third, promoted)
	}
}

func TestThePrimarysNamesHoldNoHistoryOnAStandby(t *testing.T) {
	east, west := loaded(t)
	primary := east.set[0]
	primary.saved(primary.HoldForArchive(record.Consumer{Name: history.StandbyName}, 0, primary.request(new(bell))))
	east.save(east.set...)
	west.catchUp(east)
	west.settle(west.nodes...)
	west.set[0].HearMap(west.current)
	for n, holds := range map[*node]upkeep.Hold{primary: upkeep.Unread, west.set[0]: upkeep.Free} {
		want(t, "the hold on its history", n.Holds(n.checkpoint().Number)&upkeep.Unread, holds)
	}
}
