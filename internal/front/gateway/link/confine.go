package link

import (
	"bytes"
	"slices"
)

// Only a node sees which keys a script or a sweep reaches, and it may grant a user more than this gateway does: it may
// have no passwords, or be reloaded later. So each link tells its node what the gateway grants.

// noteConfinable takes the reply of CLUSTER IDENTITY. A node of v0.4.0 or earlier cannot confine a link.
func (l *Link) noteConfinable(identity []byte) {
	l.confinable = bytes.Contains(identity, []byte("\r\nconfines\r\n"))
}

// passesLoginOn reports whether the links log in as the clients have.
func (a *Nodes) passesLoginOn() bool {
	return !a.InNode && a.Config.LinkPassword == nil && a.Password != ""
}

// Confine comes before the link asks for the map, and follows each reload.
func (l *Link) Confine() {
	a := l.Nodes
	if !l.Identified || !l.confinable || !a.passesLoginOn() {
		return
	}
	// A user who is gone has no clients, and its link is only waiting for replies.
	if grant := a.Config.Users().GrantOf(a.User); grant.Rights != 0 {
		l.Command(slices.Concat([]string{"BATON", "CONFINE"}, grant.Words())...)
	}
}
