package backup

import (
	"math/rand/v2"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/known"
)

type noKeys struct{}

func (noKeys) Apply([]byte) error { return nil }
func (noKeys) Accept()            {}

// A causalChain is writes to several partitions, each of which has caused the next.
type causalChain struct {
	logs  [3]testLog
	order []int // their partitions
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
	c.logs[p].branch(timeMs, record.Branch{}).write(timeMs)
	c.order = append(c.order, p)
}

// cut reports whether a moment is accepted, and whether each write in it has its cause.
func (c *causalChain) cut(t *testing.T, line *timeline, atMs int64) (accepted, whole bool) {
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
	return line.isLull(edges), whole
}

func TestNoMomentIsAcceptedWithAnEffectThatLacksItsCause(t *testing.T) {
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
		accepted, whole := c.cut(t, line, atMs)
		if !whole {
			if torn++; accepted {
				t.Errorf("seed %d: %d is accepted", seed, atMs)
			}
		}
		for _, ms := range line.lulls(100, atMs) {
			named++
			if accepted, whole := c.cut(t, newTimeline(seenApartMs), ms); !accepted || !whole {
				t.Errorf("seed %d: %d is named, accepted: %v, whole: %v", seed, ms, accepted, whole)
			}
		}
	}
	if torn == 0 || named == 0 {
		t.Errorf("%d moments were torn, and %d named", torn, named)
	}
}

func TestKnownIssueClocksThatWereFarApartFeignALull(t *testing.T) {
	c := newCausalChain()
	c.write(0, 12_000)
	c.write(1, 10_000)
	accepted, whole := c.cut(t, newTimeline(0), 11_000)
	known.Issue(t, accepted && !whole, "a write is kept without its cause, whose clock was 2 s ahead and has been corrected since")
}
