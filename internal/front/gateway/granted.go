package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
)

// A node may also grant a user less than this gateway does. It would then withhold messages without a word, and refuse
// only some parts of a command. So it tells each confined link what it grants.

// hearGrant takes that push.
func (l *link) hearGrant(push []byte) error {
	list, rest, _ := resp.CutElement(push[len(once.Granted):])
	var words []string
	for range list.Len {
		var word resp.Element
		word, rest, _ = resp.CutElement(rest)
		words = append(words, string(word.Text))
	}
	if words == nil {
		return errors.New("the node's grant makes no sense")
	}
	grant, err := auth.ParseGrant(words[0], words[1:])
	if err == nil {
		l.setGrant(&grant)
	}
	return err
}

// nodesError is an error reply that ends a link.
type nodesError string

func (e nodesError) Error() string { return fmt.Sprintf("%.200q", string(e)) }

// loseGrant is for a link that has failed.
func (l *link) loseGrant(why error) {
	var grant *auth.Grant
	switch reply, _ := errors.AsType[nodesError](why); {
	case !l.account.passesLoginOn():
	case strings.HasPrefix(string(reply), "WRONGPASS") || reply == once.NothingInCommon:
		grant = new(auth.Grant)
	case strings.HasPrefix(string(reply), "NOPERM"): // for its topics, which are sent before the grant is known
		l.account.listener.loseFeedsOf(l)
	}
	l.setGrant(grant)
}

// loseFeedsOf accepts nil.
func (l *listener) loseFeedsOf(active *link) {
	if l == nil {
		return
	}
	for p := range l.feeds {
		if f := &l.feeds[p]; l.account.queues[p].link == active && f.place.Record != 0 {
			l.lose(f)
		}
	}
}

func (l *link) setGrant(grant *auth.Grant) {
	l.grant = grant
	l.account.reviewGrants()
	l.account.listener.wake()
}

// reviewGrants sets lesserGrants. One node with other users must not stop the partitions of the rest.
func (a *account) reviewGrants() {
	own, wasShutOut := a.cfg.Users().GrantOf(a.user), a.shutOut()
	a.lesserGrants, a.grantsPending = nil, false
	for _, l := range a.links {
		switch {
		case a.queues != nil && l.partitions == 0, a.queues == nil && l.grant == nil && l.trouble != nil:
		case l.grant == nil:
			a.grantsPending = true
		case l.grant.Covers(own):
			a.lesserGrants = nil
			return
		default:
			a.lesserGrants = append(a.lesserGrants, *l.grant)
		}
	}
	if a.shutOut() && !wasShutOut {
		a.dismiss()
	}
}

const errShutOut = "NOPERM The nodes refuse this login, or grant its user nothing that the gateway does"

func (a *account) shutOut() bool {
	return a.lesserGrants != nil && !a.grantsPending && !slices.ContainsFunc(a.lesserGrants, func(g auth.Grant) bool { return g.Rights != 0 })
}

// nodesRefusal returns the error for a command that every node would refuse, or "".
func (c *client) nodesRefusal(st *step) string {
	switch why := c.knownRefusal(st); {
	case why == "" || c.account.hasUntellingNode():
		return ""
	case c.account.grantsPending: // and the command has waited in vain
		return errUnavailable
	case c.account.shutOut():
		return errShutOut
	default:
		return why
	}
}

// awaitsGrants reports whether all the nodes that have answered would refuse a command, and others have yet to.
func (c *client) awaitsGrants(st *step) bool {
	return c.account.grantsPending && c.knownRefusal(st) != "" && !c.account.hasUntellingNode()
}

// hasUntellingNode reports whether an active has given its map and no grant, as those of v0.4.0 do.
func (a *account) hasUntellingNode() bool {
	return slices.ContainsFunc(a.links, func(l *link) bool { return l.partitions > 0 && l.version != 0 && l.grant == nil })
}

func (c *client) knownRefusal(st *step) (why string) {
	if c.account == nil || st.spec.Rights == 0 {
		return ""
	}
	for _, grant := range c.account.lesserGrants {
		if why = c.state.RefusalUnder(grant, st.spec, st.args); why == "" {
			break
		}
	}
	return why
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
	a := l.account
	queues := a.queues[:len(l.sources(t))]
	if slot, _ := t.Source(); slot != pubsub.Everywhere {
		queues = a.queues[a.settings.PartitionOf(slot):][:1]
	}
	for i := range queues {
		if why := withheld(t, queues[i].link.grant); why != "" {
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
	narrower := f.grant != nil && !grant.Covers(f.grant.Within(l.account.cfg.Users().GrantOf(l.account.user)))
	f.grant = grant
	for _, c := range f.waiting {
		for i := 0; i < len(c.topics) && !c.ends && !c.ended; i++ {
			if t := c.topics[i]; (f.topics[t] || l.wide[t]) && withheld(t, grant) != "" {
				c.end(command.ErrTextNoChannel)
			}
		}
	}
	for _, t := range append(inOrder(f.topics), inOrder(l.wide)...) {
		if narrower && l.wide[t] || withheld(t, grant) != "" {
			l.breakSubscribers(t)
		}
	}
}
