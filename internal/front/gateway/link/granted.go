package link

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// A node may also grant a user less than this gateway does. It would then withhold messages without a word, and refuse
// only some parts of a command. So it tells each confined link what it grants.

// hearGrant takes that push.
func (l *Link) hearGrant(push []byte) error {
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
func (l *Link) loseGrant(why error) {
	var grant *auth.Grant
	switch reply, _ := errors.AsType[nodesError](why); {
	case !l.Nodes.passesLoginOn():
	case strings.HasPrefix(string(reply), "WRONGPASS") || reply == once.NothingInCommon:
		grant = new(auth.Grant)
	case strings.HasPrefix(string(reply), "NOPERM"): // for its topics, which are sent before the grant is known
		l.Nodes.Listener.LoseFeedsOf(l)
	}
	l.setGrant(grant)
}

func (l *Link) setGrant(grant *auth.Grant) {
	l.Grant = grant
	l.Nodes.reviewGrants()
	l.Nodes.Listener.Wake()
}

// reviewGrants sets LesserGrants. One node with other users must not stop the partitions of the rest.
func (a *Nodes) reviewGrants() {
	own, wasShutOut := a.Config.Users().GrantOf(a.User), a.ShutOut()
	a.LesserGrants, a.GrantsPending = nil, false
	for _, l := range a.Links {
		switch {
		case a.Actives != nil && l.Partitions == 0, a.Actives == nil && l.Grant == nil && l.trouble != nil:
		case l.Grant == nil:
			a.GrantsPending = true
		case l.Grant.Covers(own):
			a.LesserGrants = nil
			return
		default:
			a.LesserGrants = append(a.LesserGrants, *l.Grant)
		}
	}
	if a.ShutOut() && !wasShutOut {
		a.dismiss()
	}
}

// ErrShutOut is the error for each command of a login that is ShutOut.
const ErrShutOut = "NOPERM The nodes refuse this login, or grant its user nothing that the gateway does"

// ShutOut reports that every active refuses the login, or grants it nothing.
func (a *Nodes) ShutOut() bool {
	return a.LesserGrants != nil && !a.GrantsPending && !slices.ContainsFunc(a.LesserGrants, func(g auth.Grant) bool { return g.Rights != 0 })
}

// HasUntellingNode reports whether an active has given its map and no grant, as those of v0.4.0 do.
func (a *Nodes) HasUntellingNode() bool {
	return slices.ContainsFunc(a.Links, func(l *Link) bool { return l.Partitions > 0 && l.version != 0 && l.Grant == nil })
}

// DismissIfOutdated drains the clients of a login whose password has been removed. No node would give it a new link,
// and only a closed connection makes a pool log in again.
func (a *Nodes) DismissIfOutdated() {
	if a.Config.Users().Authenticate(a.User, a.Password) == 0 {
		a.dismiss()
	}
}

// HangUpIfOld closes the idle links of an old password that no client has, so that status no longer lists the gateway as its user.
func (a *Nodes) HangUpIfOld() {
	if a.Clients > 0 || !a.Config.Users().IsOld(a.User, a.Password) {
		return
	}
	for _, l := range slices.Clone(a.Links) {
		if l.Socket != nil && l.Flying+l.Waiters == 0 {
			l.trouble = errOldPassword // which needs no warning
			l.fail(errOldPassword)
		}
	}
}

// RenewLogins is HangUpIfOld for Config.LinkPassword. A link whose node refuses the new one goes on as it was, and asks again.
func (a *Nodes) RenewLogins() {
	if a.Config.LinkPassword == nil {
		return
	}
	password := a.Config.LinkPassword()
	for _, l := range a.Links {
		if l.Up && l.password != password {
			l.password = password
			l.Command("AUTH", a.User, password)
		}
	}
}

func refusesPassword(text []byte) bool {
	return bytes.HasPrefix(text, []byte("WRONGPASS")) || bytes.HasPrefix(text, []byte("ERR too many wrong passwords"))
}

var errOldPassword = errors.New("no client had this password any more")

// dismiss drains the clients of a login whose password has been removed.
func (a *Nodes) dismiss() {
	if a.Dismissed {
		return
	}
	a.Dismissed = true
	a.Config.Log.Warn("closing the connections that logged in with a password that has been removed", "user", a.User)
	a.board.Worker.DrainClientsOf(a)
}

// Limits returns the user's, or nil.
func (a *Nodes) Limits() *auth.Limits { return a.Config.Users().GrantOf(a.User).Limits }

// Limited reports whether the user has limits.
func (a *Nodes) Limited() bool { return a.Limits() != nil }

// HasOldNode reports whether some node is of v0.4.0 or earlier.
func (a *Nodes) HasOldNode() bool {
	return slices.ContainsFunc(a.Links, func(l *Link) bool { return l.Identified && !l.knowsBrief })
}
