package command

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
)

// maxLabelBytes bounds a connection's name and its library's.
const maxLabelBytes = 1024

func replyOK(c *Call) { c.Out.OK() }

func ping(c *Call) {
	switch {
	case len(c.Args) > 2:
		c.fail(WrongArity("ping"))
	case c.Client.Subscribed && !c.Out.Resp3():
		c.Out.Strings("pong", string(slices.Concat(c.Args[1:]...)))
	case len(c.Args) == 2:
		echo(c)
	default:
		c.Out.Simple("PONG")
	}
}

func echo(c *Call) { c.Out.Bulk(c.Args[1]) }

func timeNow(c *Call) {
	us := c.Server.NowUs()
	if c.Tx != nil {
		us = c.Tx.NowUs(us) // a script must see the clock that its deadlines use
	}
	us -= c.skewMs() * 1000
	c.Out.Strings(strconv.FormatInt(us/1e6, 10), strconv.FormatInt(us%1e6, 10))
}

func authenticate(c *Call) {
	switch {
	case len(c.Args) > 3:
		c.fail(ErrTextSyntax)
	case len(c.Args) == 3:
		if c.logIn(string(c.Args[1]), string(c.Args[2])) {
			c.Out.OK()
		}
	case c.Client.anonymous != 0:
		c.fail("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	case c.logIn(defaultUser, string(c.Args[1])):
		c.Out.OK()
	}
}

func (c *Call) logIn(user, password string) bool {
	if c.Client.Bound && user != c.Client.Labels().User {
		return c.fail("ERR a connection with streams, a listener or tagged requests cannot change its user; send RESET first")
	}
	grant, slowed := c.Server.Authenticate(c.Client.Addr, user, password)
	if slowed {
		c.noteFailedLogin(user, audit.TooManyGuesses)
		return c.fail("ERR too many wrong passwords from this address; try again in a second")
	}
	if grant.Rights == 0 {
		c.noteFailedLogin(user, "")
		return c.fail("WRONGPASS invalid username-password pair or user is disabled.")
	}
	c.Client.setGrant(grant)
	c.Client.password.Store(&password)
	c.Client.relabel(func(l *Labels) { l.User, l.LoggedIn = user, true })
	if c.Client.HasOldPassword(c.Server.Audit()) {
		c.Note(audit.Event{Kind: audit.OldPassword})
	}
	return true
}

func hello(c *Call) {
	proto, name := int64(c.Client.Labels().Proto), c.Client.Labels().Name
	var login [][]byte
	if len(c.Args) > 1 {
		var ok bool
		if proto, ok = resp.ParseInt(c.Args[1]); !ok {
			c.fail("ERR Protocol version is not an integer or out of range")
			return
		}
		if proto != 2 && proto != 3 {
			c.fail("NOPROTO unsupported protocol version")
			return
		}
	}
	for rest := c.Args[min(2, len(c.Args)):]; len(rest) > 0; {
		switch {
		case Is(rest[0], "auth") && len(rest) > 2:
			login, rest = rest[1:3], rest[3:]
		case Is(rest[0], "setname") && len(rest) > 1:
			if !c.checkLabel(rest[1], "Client names") {
				return
			}
			name, rest = string(rest[1]), rest[2:]
		default:
			c.fail("ERR Syntax error in HELLO option '" + clip(rest[0], 128) + "'")
			return
		}
	}
	if login != nil && !c.logIn(string(login[0]), string(login[1])) {
		return
	}
	if c.Client.Rights == 0 {
		c.fail("NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> <pass> " +
			"option can be used to authenticate the client and select the RESP protocol version at the same time")
		return
	}
	c.Client.relabel(func(l *Labels) { l.Name, l.Proto, l.Greeted = name, int(proto), true })
	w := c.Out
	w.Proto = int(proto)
	w.Map(7)
	textField(w, "server", "redis")
	textField(w, "version", resp.RedisVersion)
	intField(w, "proto", int(proto))
	intField(w, "id", int(c.Client.ID))
	textField(w, "mode", c.ifCluster("cluster", "standalone"))
	textField(w, "role", "master")
	w.BulkString("modules")
	w.Array(0)
}

func textField(w *resp.Writer, name, value string) {
	w.BulkString(name)
	w.BulkString(value)
}

func intField(w *resp.Writer, name string, value int) {
	w.BulkString(name)
	w.Int(int64(value))
}

// checkLabel keeps out what would break a line of CLIENT LIST.
func (c *Call) checkLabel(label []byte, what string) bool {
	if slices.ContainsFunc(label, func(b byte) bool { return b < '!' || b > '~' }) {
		return c.fail("ERR " + what + " cannot contain spaces, newlines or special characters.")
	}
	return len(label) <= maxLabelBytes || c.fail("ERR "+what+" cannot be longer than 1024 bytes.")
}

func aclWhoAmI(c *Call) { c.Out.BulkString(c.Client.Labels().User) }

func clientID(c *Call) { c.Out.Int(int64(c.Client.ID)) }

func clientGetName(c *Call) {
	name := c.Client.Labels().Name
	c.bulkOrNull([]byte(name), name != "")
}

func clientSetName(c *Call) {
	if c.checkLabel(c.Args[2], "Client names") {
		c.Client.relabel(func(l *Labels) { l.Name = string(c.Args[2]) })
		c.Out.OK()
	}
}

func clientSetInfo(c *Call) {
	attribute, value := c.Args[2], c.Args[3]
	set := func(l *Labels) { l.LibName = string(value) }
	if Is(attribute, "lib-ver") {
		set = func(l *Labels) { l.LibVersion = string(value) }
	} else if !Is(attribute, "lib-name") {
		c.fail("ERR Unrecognized option '" + clip(attribute, 128) + "'")
		return
	}
	if c.checkLabel(value, string(attribute)) {
		c.Client.relabel(set)
		c.Out.OK()
	}
}

// clientSwitch serves NO-EVICT. Libraries send it as they connect, so it is accepted.
func clientSwitch(c *Call) { c.setSwitch(new(bool)) }

func clientNoTouch(c *Call) { c.setSwitch(&c.Client.NoTouch) }

func (c *Call) setSwitch(on *bool) {
	if Is(c.Args[2], "on") || Is(c.Args[2], "off") || c.fail(ErrTextSyntax) {
		*on = Is(c.Args[2], "on")
		c.Out.OK()
	}
}

// fixedFields are not kept, but redis-py 4.3 cannot read CLIENT INFO or ACL LOG without them.
const fixedFields = " idle=0 sub=0 psub=0 multi=-1 qbuf=0 qbuf-free=0 argv-mem=0 obl=0 oll=0 omem=0 tot-mem=0"

func clientInfo(c *Call) { c.Out.Verbatim(c.Client.describe(c.Server.NowMs(), fixedFields) + "\n") }

func (c *Call) describeClients(clients []*Client) {
	slices.SortFunc(clients, func(a, b *Client) int { return cmp.Compare(a.ID, b.ID) })
	var text strings.Builder
	now := c.Server.NowMs()
	for _, cl := range clients {
		text.WriteString(cl.describe(now, "") + "\n")
	}
	c.Out.Verbatim(text.String())
}

func (cl *Client) describe(nowMs int64, more string) string {
	l := cl.Labels()
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=%d db=%d%s user=%s resp=%d lib-name=%s lib-ver=%s",
		cl.ID, cl.Addr, cl.LocalAddr, l.Name, (nowMs-cl.CreatedMs)/1000, l.Database, more, l.User, l.Proto, l.LibName, l.LibVersion)
}

func clientList(c *Call) {
	clients := c.Server.Clients()
	if user := c.Client.Labels().User; c.Client.Rights&auth.Admin == 0 {
		clients = slices.DeleteFunc(clients, func(cl *Client) bool { l := cl.Labels(); return !l.LoggedIn || l.User != user })
	}
	switch args := c.Args[2:]; {
	case len(args) == 0:
	case len(args) == 1 && Is(args[0], "oldpassword"):
		clients = slices.DeleteFunc(clients, func(cl *Client) bool { return !cl.HasOldPassword(c.Server.Audit()) })
	case len(args) == 2 && Is(args[0], "type"):
		matches, ok := c.clientType(args[1])
		if !ok {
			return
		}
		clients = slices.DeleteFunc(clients, func(cl *Client) bool { return !matches(cl) })
	case len(args) > 1 && Is(args[0], "id"):
		wanted := map[uint64]bool{}
		for _, arg := range args[1:] {
			id, ok := resp.ParseInt(arg)
			if !ok {
				c.fail("ERR Invalid client ID")
				return
			}
			wanted[uint64(id)] = true
		}
		clients = slices.DeleteFunc(clients, func(cl *Client) bool { return !wanted[cl.ID] })
	default:
		c.fail(ErrTextSyntax)
		return
	}
	c.describeClients(clients)
}

// clientType returns a test for the type that arg names. No client is a master or a replica.
func (c *Call) clientType(arg []byte) (matches func(*Client) bool, ok bool) {
	normal, pubsub := Is(arg, "normal"), Is(arg, "pubsub")
	ok = normal || pubsub || Is(arg, "master") || Is(arg, "replica") || Is(arg, "slave") || c.fail("ERR Unknown client type '"+clip(arg, 128)+"'")
	return func(cl *Client) bool {
		subscribed := cl.Labels().Subscribed
		return normal && !subscribed || pubsub && subscribed
	}, ok
}

func clientKill(c *Call) {
	args, oldForm := c.Args[2:], len(c.Args) == 3
	if oldForm {
		args = [][]byte{[]byte("addr"), args[0]}
	}
	if len(args)%2 != 0 || len(args) > 12 {
		c.fail(ErrTextSyntax)
		return
	}
	victims, skipMe := c.Server.Clients(), !oldForm
	keep := func(matches func(*Client) bool) {
		victims = slices.DeleteFunc(victims, func(cl *Client) bool { return !matches(cl) })
	}
	for ; len(args) > 0; args = args[2:] {
		switch filter, value := args[0], args[1]; {
		case Is(filter, "id"):
			id, ok := c.atLeast(value, 1, "ERR client-id should be greater than 0")
			if !ok {
				return
			}
			keep(func(cl *Client) bool { return cl.ID == uint64(id) })
		case Is(filter, "type"):
			matches, ok := c.clientType(value)
			if !ok {
				return
			}
			keep(matches)
		case Is(filter, "addr"):
			keep(func(cl *Client) bool { return cl.Addr == string(value) })
		case Is(filter, "laddr"):
			keep(func(cl *Client) bool { return cl.LocalAddr == string(value) })
		case Is(filter, "user"):
			keep(func(cl *Client) bool { return cl.Labels().User == string(value) })
		case Is(filter, "skipme") && (Is(value, "yes") || Is(value, "no")):
			skipMe = Is(value, "yes")
		default:
			c.fail(ErrTextSyntax)
			return
		}
	}
	keep(func(cl *Client) bool { return !skipMe || cl != c.Client })
	slices.SortFunc(victims, func(a, b *Client) int { return cmp.Compare(a.ID, b.ID) })
	switch {
	case !oldForm:
		c.count(len(victims))
	case len(victims) == 0:
		c.fail("ERR No such client")
	default:
		c.Out.OK()
	}
	for _, cl := range victims {
		c.Server.Kill(cl)
	}
}
