package client

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// A drain closes the ports, and then waits for each connection to pause. One that an application shares never does, and
// can be told from a long pipeline only by giving it the time for one. Everybody else would find the ports closed for
// all that time. So it is spent beforehand, while the gateway still serves.

// sounding is what that has shown of a client.
type sounding uint8

const (
	pauses  sounding = iota // or it has not been sounded
	sounded                 // it has yet to pause
	overdue                 // it has had all the time that a drain would give it
)

// WindDown is that of the gateway.
func (g *Hall) WindDown() {
	until := g.beginStop().Add(max(stopTime-drainTime(g.Config.Timeout), g.Config.Timeout+pipelineTime))
	clients := g.Roster.All()
	for _, c := range clients {
		c.worker.Do(func() {
			c.leaveShortWay()
			c.sounding = sounded
			c.task.Post()
		})
	}
	for waits := true; waits && g.Host.Now() < until; g.Host.Sleep(5 * time.Millisecond) {
		waits = false
		g.OnEachWorker(func(w *Worker) {
			for _, c := range clients {
				waits = waits || c.worker == w && c.sounding == sounded && !c.Closing()
			}
		})
	}
}

// endSounding is called where a drain would stop reading. It reports whether replies are still to be held back.
func (c *client) endSounding(now host.Instant) (holds bool) {
	pausesAt := c.HeardAt.Add(c.worker.pauseTime())
	switch c.sounding = overdue; {
	case len(c.Socket.Input()) > 0 || c.Socket.Unread() || c.multi.Begun():
	case now < pausesAt:
		c.task.RunBy(pausesAt)
		return c.holdsReplies()
	case c.HeardAt.Sub(c.drainingSince) > c.worker.pauseTime(): // its next pause may be as long in coming
		c.expel()
	default:
		c.sounding, c.drainingSince = pauses, 0
	}
	return false
}
