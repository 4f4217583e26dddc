package agent

import (
	"time"

	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

// leading is the agent's state while it is the controller.
type leading struct {
	controller *controller.Controller
	term       uint64
	proposedAt host.Instant // 0 once that command is applied
	restUntil  host.Instant
}

func (a *Agent) decide(now host.Instant) host.Instant {
	if a.controller == nil {
		return host.Never
	}
	if a.stopping && a.view.Node(a.self.Node).Stopping {
		a.resign()
	}
	a.controller.Inquire(a.view, now)
	if !a.group.Idle() {
		return host.Never
	}
	if until := a.rest(now); now < until {
		return until
	}
	command, again := a.controller.Decide(a.view, now)
	if command == nil {
		return again
	}
	if a.group.Propose(command) != nil {
		a.controller.Retry()
		return now.Add(a.interval)
	}
	a.proposedAt = now
	return again
}

// rest returns when the next decision may be made.
//
// A command is several packets for each voter, and draws reports. Back to back, commands would fill the controller's
// network whatever its speed, and the nodes that share it would be taken for failed. So the largest group rests
// for twice as long as a command took, and a small one hardly at all. More news then goes into each command.
func (a *Agent) rest(now host.Instant) host.Instant {
	if a.proposedAt != 0 && a.view.Formed {
		took := now.Sub(a.proposedAt)
		a.restUntil = now.Add(min(2*took*time.Duration(len(a.view.Voters()))/controller.MaxVoters, a.FailureTimeout))
	}
	a.proposedAt = 0
	return a.restUntil
}

func (a *Agent) resign() {
	a.group.Resign(func(id partmap.NodeID) bool {
		n := a.view.Node(id)
		return n != nil && !n.Down && !n.Stopping && !n.Drained
	})
}
