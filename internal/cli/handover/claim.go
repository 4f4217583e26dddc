package handover

import (
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/system"
)

// claim makes a connection this gateway's, unless another has claimed it first (store.go). It then sets m's trail, if
// there is room for one.
func (k *Keeper) claim(name Role, socket system.Descriptor, m *moving.Moved) (granted bool) {
	request, sent, t := &message{Claim: &claim{Name: name}}, none, k.newTrail(socket, m.Stream)
	if t != nil {
		t.Inherit(remainsOf(m))
		request.Port, sent = &port{Role: k.nameOf(t)}, socket
	}
	granted, _ = k.ask(request, sent)
	if granted {
		m.Trail = t
	} else if t != nil {
		k.Drop(t)
	}
	return granted
}

// remainsOf returns what a crash would leave of a connection that has not been served since it moved.
func remainsOf(m *moving.Moved) *trail.Remains {
	if m.Remains != nil {
		return m.Remains
	}
	return &trail.Remains{State: m.State(), Input: m.Input, Unsettled: len(m.Topics) > 0 || m.Client.Caching != 0}
}

// flush returns once the supervisor has acted on all that it has been sent, or has gone.
func (k *Keeper) flush() (heard bool) {
	_, heard = k.ask(&message{Claim: new(claim)}, none)
	return heard
}

// ask sends a claim. An earlier release's supervisor gives a connection to just one gateway, and so need not answer.
func (k *Keeper) ask(request *message, socket system.Descriptor) (granted, heard bool) {
	if k.supervisor == "" {
		return true, k.wire.send(request, socket) == nil
	}
	answer := make(chan bool, 1)
	k.mu.Lock()
	k.serial++
	request.Claim.Serial = k.serial
	gone := k.answers == nil
	if !gone {
		k.answers[k.serial] = answer
	}
	k.mu.Unlock()
	if gone || k.wire.send(request, socket) != nil {
		return false, false
	}
	granted, heard = <-answer
	return granted, heard
}

func (k *Keeper) answerClaim(c *claimed) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.answers[c.Serial] <- c.Granted
	delete(k.answers, c.Serial)
}

func (k *Keeper) refuseClaims() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, answer := range k.answers {
		close(answer)
	}
	k.answers = nil
}

// adopt gives g a connection, and closes its descriptor.
func adopt(g *gateway.Gateway, m *moving.Moved, socket system.Descriptor) (adopted bool) {
	conn, err := socket.Conn(m.Stream) // which fails if the client has gone meanwhile
	if socket.Close(); err == nil {
		g.Adopt(conn, m)
	} else if m.Trail != nil {
		g.Config.Keeper.Drop(m.Trail)
	}
	return err == nil
}
