package gateway

import "example.com/baton/internal/front/pubsub"

// mailOrder keeps one client's messages in order around its writes that were answered UNKNOWN. Such a write's reply may
// still come, with mail. That is posted, except on the channels where a later message of the client's has gone ahead.
// To hold the later ones instead would let one partition's outage stop messages to all the others.
type mailOrder struct {
	places  uint64 // given out so far, in the order of the client's commands
	inDoubt int    // writes whose replies have yet to come
	// latest has the place of the last message to each home slot, while there are such writes.
	latest map[int]uint64
}

// giveUp makes the empty write that stands for one of the client's remember its place.
func (c *client) giveUp(empty *request) {
	if c.mailOrder == nil {
		c.mailOrder = &mailOrder{}
	}
	o := c.mailOrder
	if o.latest == nil {
		o.latest = map[int]uint64{}
	}
	o.places, o.inDoubt = o.places+1, o.inDoubt+1
	empty.order, empty.place = o, o.places
}

// settle is called when such a write has ended. It accepts nil.
func (o *mailOrder) settle() {
	if o == nil {
		return
	}
	if o.inDoubt--; o.inDoubt == 0 {
		o.latest = nil
	}
}

// note is given the mail that is posted in its turn. It accepts nil.
func (o *mailOrder) note(mail pubsub.Mail) {
	if o == nil || o.inDoubt == 0 {
		return
	}
	o.places++
	for m := range mail.All() {
		o.latest[pubsub.Home(m.Sharded, m.Channel)] = o.places
	}
}

// admitLate returns the messages of a write that was given up on which no later one has passed.
func (o *mailOrder) admitLate(mail pubsub.Mail, place uint64) (kept pubsub.Mail) {
	for m, part := range mail.All() {
		if home := pubsub.Home(m.Sharded, m.Channel); o.latest[home] <= place {
			o.latest[home], kept = place, append(kept, part...)
		}
	}
	return kept
}
