package topics

import (
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
)

func (l *listener) LoseFeedsOf(active *link.Link) {
	for p := range l.feeds {
		if f := &l.feeds[p]; l.nodes.Actives[p] == active && f.place.Record != 0 {
			l.lose(f)
		}
	}
}

// withheld returns the error for a topic that a node with some grant would push nothing of, or "".
func withheld(t pubsub.Topic, grant *auth.Grant) string {
	switch {
	case grant == nil:
		return ""
	case grant.Rights&auth.Read == 0:
		return command.ErrTextNoChannel
	}
	return t.Refusal(grant.Limits)
}

// withheld is that for the nodes of a topic's sources, as far as their grants are known.
func (l *listener) withheld(t pubsub.Topic) string {
	a := l.nodes
	actives := a.Actives[:len(l.sources(t))]
	if slot, _ := t.Source(); slot != pubsub.Everywhere {
		actives = a.Actives[a.Settings.PartitionOf(slot):][:1]
	}
	for _, active := range actives {
		if why := withheld(t, active.Grant); why != "" {
			return why
		}
	}
	return ""
}

// mindGrant comes before a feed is read under a node's grant. It ends the subscriptions that would miss messages.
// A pattern hears only what its user may, so that is ended only if it is to hear less than before.
func (l *listener) mindGrant(f *feed, grant *auth.Grant) {
	if grant == f.grant || grant == nil {
		return
	}
	narrower := f.grant != nil && !grant.Covers(f.grant.Within(l.nodes.Config.Users().GrantOf(l.nodes.User)))
	f.grant = grant
	for _, c := range f.waiting {
		for i := 0; i < len(c.topics) && !c.Ends && !c.ended; i++ {
			if t := c.topics[i]; (f.topics[t] || l.wide[t]) && withheld(t, grant) != "" {
				c.end(command.ErrTextNoChannel)
			}
		}
	}
	if narrower {
		l.doubt(f)
	}
	for _, t := range append(inOrder(f.topics), inOrder(l.wide)...) {
		if narrower && l.wide[t] || withheld(t, grant) != "" {
			l.breakSubscribers(t)
		}
	}
}
