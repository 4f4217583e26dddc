package client

import (
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/link"
)

// nodesRefusal returns the error for a command that every node would refuse, or "".
func (c *client) nodesRefusal(st *step) string {
	switch why := c.knownRefusal(st); {
	case why == "" || c.account.Nodes.HasUntellingNode():
		return ""
	case c.account.Nodes.GrantsPending: // and the command has waited in vain
		return errtext.Unavailable
	case c.account.Nodes.ShutOut():
		return link.ErrShutOut
	default:
		return why
	}
}

// awaitsGrants reports whether all the nodes that have answered would refuse a command, and others have yet to.
func (c *client) awaitsGrants(st *step) bool {
	return c.account.Nodes.GrantsPending && c.knownRefusal(st) != "" && !c.account.Nodes.HasUntellingNode()
}

func (c *client) knownRefusal(st *step) (why string) {
	if c.account == nil || st.spec.Rights == 0 {
		return ""
	}
	for _, grant := range c.account.Nodes.LesserGrants {
		if why = c.state.RefusalUnder(grant, st.spec, st.args); why == "" {
			break
		}
	}
	return why
}
