package client

import (
	"cmp"
	"slices"
	"unsafe"

	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/platform/prefetch"
)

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

func (w *Worker) noteHeard(h heard) {
	if w.heard = append(w.heard, h); len(w.heard) == phaseClients {
		w.actOnHeard()
	}
}

func (w *Worker) actOnHeard() {
	for _, h := range w.heard {
		h.act(h.unread)
		if h.stalled && h.account != nil && !h.out.Blocked { // so a subscription may have come, and not been offered
			h.extendRun()
		}
	}
	w.heard = slices.Delete(w.heard, 0, len(w.heard))
}

func (c *client) noteOrigin() {
	if c.worker.Beat() > 0 {
		c.origin = c.Socket.Origin()
	}
}

// groupByOrigin puts together the replies for each thread of a crowd on this machine. A reply costs much more if it
// has to wake its reader, and only the first of a run does (journal/waking-clients.md).
func (w *Worker) groupByOrigin() {
	if w.Beat() > 0 {
		slices.SortFunc(w.touchedClients, func(a, b *client) int { return cmp.Compare(a.origin, b.origin) })
	}
}

// finishClients empties the list of those that are touched, which may grow meanwhile.
func (w *Worker) finishClients() {
	w.lent.end()
	w.groupByOrigin()
	for done := 0; done < len(w.touchedClients); {
		group := w.touchedClients[done:min(done+phaseClients, len(w.touchedClients))]
		for i, c := range group {
			if warmAhead(w.touchedClients[done+i:]); c.head == nil && !c.stalled && c.out.Unsent() > 0 && c.mayWriteEarly() {
				_ = c.write(w.Now) // an error will come again when it is finished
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
	return !c.Closed() && !c.out.Blocked && c.subscriber == nil && c.sounding == pauses && !c.leaving() && !c.invited()
}

func (c *client) WarmForAnswer() { prefetch.Write(c, int(unsafe.Offsetof(c.Conn))) }

// plainPart is the memory that the short way uses.
func (c *client) plainPart() prefetch.Span { return prefetch.Head(c, unsafe.Offsetof(c.call)) }

// warmAhead is called before the first of some clients is finished.
func warmAhead(clients []*client) {
	if len(clients) > 2 {
		clients[2].plainPart().Write()
	}
	if len(clients) > 1 {
		c := clients[1]
		prefetch.Of(c.Socket).Write()
		prefetch.Of(c.state).Write()
		prefetch.Of(c.task).Write()
		prefetch.Start(c.out.Buf, min(len(c.out.Buf), queue.WarmBytes)).Write()
	}
}
