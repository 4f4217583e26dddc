package session

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

// contended is a core that others keep for a while whenever it is offered.
type contended struct {
	host.Host
	now    host.Instant
	kept   time.Duration
	offers int
}

func (c *contended) Now() host.Instant   { return c.now }
func (c *contended) Sleep(time.Duration) { c.now, c.offers = c.now.Add(c.kept), c.offers+1 }

func TestABackfillGivesWayButIsNotStarved(t *testing.T) {
	const steps, step = 10_000, 2 * yieldStep
	work := func(c *yielder, h *contended) (took time.Duration) {
		c.start(h)
		began := h.now
		for range steps {
			h.now = h.now.Add(step)
			c.giveWay()
		}
		return h.now.Sub(began)
	}
	var c yielder
	idle := &contended{}
	if took := work(&c, idle); took != steps*step || idle.offers != steps {
		t.Errorf("alone, %v of work took %v and offered the core %d times", steps*step, took, idle.offers)
	}
	const bound = (1 + yieldRatio) * steps * step
	if took := work(&c, &contended{kept: 3 * time.Millisecond}); (took - bound).Abs() > 2*maxYieldCredit {
		t.Errorf("on a core that is always wanted, %v of work took %v, not about %v", steps*step, took, bound)
	}
}
