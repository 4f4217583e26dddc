package simhost

import (
	"syscall"
	"time"
)

// orphanTime is how long Linux keeps the data of a closed socket whose peer does not read.
const orphanTime = 5 * time.Minute

// beyondWindow is how much of what has come for e counts as still being on its sender's machine.
func (e *endpoint) beyondWindow() int {
	if window := e.process.world.WindowBytes; window > 0 {
		return max(0, e.arrived-window)
	}
	return 0
}

func (e *endpoint) undelivered() int {
	if e.broken {
		return 0
	}
	bytes := e.peer.beyondWindow()
	for _, s := range e.peer.segments {
		bytes += s.bytes
	}
	return bytes
}

// orphan is called when e's sender closes. What e has no room for after orphanTime is lost.
func (e *endpoint) orphan() {
	if w := e.process.world; w.WindowBytes > 0 {
		w.After(orphanTime, func() {
			if lost := e.beyondWindow(); lost > 0 {
				e.arrived, e.end = e.arrived-lost, nil
				e.fail(syscall.ECONNRESET)
			}
		})
	}
}
