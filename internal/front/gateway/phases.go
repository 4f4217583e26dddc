package gateway

import "slices"

// One system call runs through enough of the kernel to empty the core's cache of instructions. If calls and commands
// took turns, each would find the other's code gone. So a worker makes the calls for a group of clients one after
// another, and does its own work for them before or after (journal/gateway-speed.md).

// phaseClients is few enough for their memory to stay in the cache meanwhile.
const phaseClients = 32

// heard is a client whose socket has been read, and which has yet to act on that.
type heard struct {
	*client
	unread bool
}

func (w *worker) noteHeard(h heard) {
	if w.heard = append(w.heard, h); len(w.heard) == phaseClients {
		w.actOnHeard()
	}
}

func (w *worker) actOnHeard() {
	for _, h := range w.heard {
		h.act(h.unread)
		if h.stalled && h.account != nil && !h.out.blocked { // so a subscription may have come, and not been offered
			h.extendRun()
		}
	}
	w.heard = slices.Delete(w.heard, 0, len(w.heard))
}

// finishClients empties the list of those that are touched, which may grow meanwhile.
func (w *worker) finishClients() {
	w.lent.end()
	for done := 0; done < len(w.touchedClients); {
		group := w.touchedClients[done:min(done+phaseClients, len(w.touchedClients))]
		for i, c := range group {
			if warmAhead(w.touchedClients[done+i:]); c.head == nil && !c.stalled && c.out.unsent() > 0 && c.mayWriteEarly() {
				_ = c.write(w.now) // an error will come again when it is finished
			}
		}
		for _, c := range group {
			c.finish()
		}
		done += len(group)
	}
	w.touchedClients = slices.Delete(w.touchedClients, 0, len(w.touchedClients))
}

// mayWriteEarly reports that finish would neither hold the client's output back nor add to it.
func (c *client) mayWriteEarly() bool {
	return !c.Closed() && !c.out.blocked && c.subscriber == nil && c.sounding == pauses && !c.leaving() && !c.invited()
}
