package simulation

import (
	"cmp"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

// withLevel starts three seeds in seven at the oldest format level, and has an operator finish the upgrade in two of
// those. It draws nothing.
func (s shape) withLevel(seed uint64) shape {
	if seed%7 < 3 {
		s.Level, s.upgrades = format.Oldest, seed%7 > 0
	}
	return s
}

// startUpgrade has an operator try to finish the upgrade, from some moment on, until a node agrees to.
func (c *cluster) startUpgrade() {
	if !c.shape.upgrades {
		return
	}
	c.world.After(c.upTo(c.shape.storm/2), func() {
		c.every(100*time.Millisecond, func() bool {
			if c.finishing || c.plotOver {
				return false
			}
			s := pick(c.run, c.inService()...)
			c.mayRise = true
			s.ask(admin.Request{Op: admin.OpFinishUpgrade}, func(_ any, err error) {
				if err == nil && !c.finishing {
					c.finishing = true
					c.did("upgrades finished", s.Name())
				}
			})
			return true
		})
	})
}

func (c *cluster) surelyBelowLevel5() bool {
	return cmp.Or(c.shape.Level, format.Latest) < format.Level5 && !c.mayRise
}

// awaitLevel demands that an upgrade which some node knows to be finishing ends with no more help.
func (c *cluster) awaitLevel() error {
	c.plotOver = true
	if !c.shape.upgrades {
		return nil
	}
	over := false
	c.every(100*time.Millisecond, func() bool {
		pick(c.run, c.inService()...).ask(admin.Request{Op: admin.OpStatus}, func(answer any, err error) {
			if s, ok := answer.(*admin.Status); ok && err == nil && s.Complete {
				over = over || s.Upgrade == nil || !s.Upgrade.Finishing
			}
		})
		return !over
	})
	return c.await("the format level to rise", settleTime, func() bool { return over })
}
