package backup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

type noKeys struct{}

func (noKeys) Apply([]byte) error { return nil }
func (noKeys) Accept()            {}

// A causalChain is writes to several partitions, each of which has caused the next.
type causalChain struct {
	logs    [3]testLog
	actives [3]record.Branch // whose clocks stamp the next writes
	order   []int            // their partitions
}

func newCausalChain() *causalChain {
	c := new(causalChain)
	for p := range c.logs {
		c.logs[p].branch(100, record.Branch{})
	}
	return c
}

// write first logs a record that changes nothing, at which a replay must not stop.
func (c *causalChain) write(p int, timeMs int64) {
	c.logs[p].branch(timeMs, c.actives[p]).write(timeMs)
	c.order = append(c.order, p)
}

// cut returns the edges at a moment, and whether each write in it has its cause.
func (c *causalChain) cut(t *testing.T, line *timeline, atMs int64) (_ map[int]edge, whole bool) {
	edges, kept, total := map[int]edge{}, map[int]record.Seq{}, record.Seq(0)
	for p, l := range c.logs {
		r := newReplay(history.Base{Point: record.Point{Index: 1}, TimeMs: 100, Branches: l.branches[:1]}, noKeys{}, Moment{Ms: atMs}, 0)
		r.timeline = line
		for done := len(l.records) == 1; !done; {
			var err error
			done, err = r.add(&history.Sequel{Branches: l.branches, Saved: record.Index(len(l.records)), First: r.read.Index + 1, Run: record.Run(l.records[r.read.Index])})
			if err != nil {
				t.Fatal(err)
			}
		}
		edges[p], kept[p], total = r.edge, r.base.Seq/2, total+r.base.Seq/2
	}
	whole = true
	for _, p := range c.order[:total] {
		whole = whole && kept[p] > 0
		kept[p]--
	}
	return edges, whole
}

func TestALullHasNoEffectWithoutItsCauseWhileClocksAreAsNearAsSeen(t *testing.T) {
	torn, named := 0, 0
	for seed := range uint64(300) {
		r, c := rand.New(rand.NewPCG(seed, 0)), newCausalChain()
		seenApartMs, nowMs := r.Int64N(2)*3000, int64(10_000)
		aheadMs := [...]int64{0, r.Int64N(250), seenApartMs + r.Int64N(leastLullMs)}
		for range 40 {
			p := r.IntN(len(c.logs))
			nowMs += r.Int64N([]int64{10, 500, 9000}[r.IntN(3)])
			c.write(p, nowMs+aheadMs[p])
		}
		line, atMs := newTimeline(seenApartMs), 10_000+r.Int64N(nowMs-10_000)
		edges, whole := c.cut(t, line, atMs)
		if !whole {
			if torn++; gapsAt(edges).allMs > line.lullMs {
				t.Errorf("seed %d: %d passes for a lull", seed, atMs)
			}
		}
		for _, ms := range line.lulls(100, atMs) {
			named++
			if edges, whole := c.cut(t, newTimeline(seenApartMs), ms); gapsAt(edges).allMs <= line.lullMs || !whole {
				t.Errorf("seed %d: %d is named, gaps: %v, whole: %v", seed, ms, gapsAt(edges), whole)
			}
		}
	}
	if torn == 0 || named == 0 {
		t.Errorf("%d moments were torn, and %d named", torn, named)
	}
}

func TestClocksThatWereFarApartFeignNoLull(t *testing.T) {
	c, line := newCausalChain(), newTimeline(0)
	c.write(0, 12_000)
	c.write(1, 10_000)
	if edges, whole := c.cut(t, line, 11_000); whole || line.doubt(edges, 100, 11_000) == nil {
		t.Errorf("whole: %v, or else accepted", whole)
	}
}

// Clocks are any distance apart, partitions move and lag, and a node that is active for nothing takes another time.
func TestNoMomentIsAcceptedWithAnEffectThatLacksItsCause(t *testing.T) {
	torn, provedLulls := 0, 0
	for seed := range uint64(5000) {
		r, c, nowMs := rand.New(rand.NewPCG(seed, 0)), newCausalChain(), int64(100_000)
		aheadMs := map[uint32]int64{1: r.Int64N(20_000), 2: r.Int64N(20_000)}
		var lagMs, loggedMs [len(c.logs)]int64
		stamp := func(p int) int64 {
			loggedMs[p] = nowMs + aheadMs[c.actives[p].Node] - lagMs[p]
			return loggedMs[p]
		}
		move := func(p int) {
			to := 1 + r.Uint32N(2)
			lagMs[p] = min(r.Int64N(4)/3*5000, nowMs+aheadMs[to]-loggedMs[p])
			c.actives[p] = record.Branch{Node: to, Boot: 1, LevelMs: lagMs[p] << 32}
			c.logs[p].branch(stamp(p), c.actives[p])
			if !slices.ContainsFunc(c.actives[:], func(b record.Branch) bool { return b.Node != to }) {
				aheadMs[3-to] = r.Int64N(20_000)
			}
		}
		for p := range c.logs {
			move(p)
		}
		for range 2 + r.IntN(3) {
			for range r.IntN(2) * r.IntN(10) {
				move(r.IntN(len(c.logs)))
			}
			p := r.IntN(len(c.logs))
			nowMs += r.Int64N(3000)
			c.write(p, stamp(p))
		}
		line, atMs := newTimeline(0), 100_000+r.Int64N(25_000)
		edges, whole := c.cut(t, line, atMs)
		switch accepted := line.doubt(edges, 100, atMs) == nil; {
		case accepted && !whole:
			t.Errorf("seed %d: %d is accepted", seed, atMs)
		case !whole:
			torn++
		case accepted && gapsAt(edges).allMs != endless:
			provedLulls++
		}
	}
	if torn == 0 || provedLulls == 0 {
		t.Errorf("%d moments were torn, and %d lulls proved", torn, provedLulls)
	}
}
