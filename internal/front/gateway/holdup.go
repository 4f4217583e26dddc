package gateway

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// holdup is the latest period in which a client's next command could not start. That time counts against the timeout of
// that command, and of those behind it. Otherwise the client would give up before the gateway, and send them again.
type holdup struct {
	began, ended host.Instant
	open         bool
}

func (h *holdup) begin(now host.Instant) {
	if !h.open {
		h.open, h.began = true, now
	}
}

func (h *holdup) end(now host.Instant) {
	if h.open {
		h.open, h.ended = false, now
	}
}

// due is when a command that starts now times out. It always gets long enough for a healthy partition to answer.
func (h *holdup) due(now host.Instant, timeout time.Duration) host.Instant {
	if h.open || h.ended == now {
		return max(h.began.Add(timeout), now.Add(timeout/10))
	}
	return now.Add(timeout)
}
