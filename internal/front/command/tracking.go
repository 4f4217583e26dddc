package command

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/resp"
)

// A gateway serves client-side caching (gateway/tracking), and a node does not. Yet rueidis and valkey-go will not connect
// unless CLIENT TRACKING ON OPTIN succeeds. That mode promises nothing until CLIENT CACHING YES asks for the next read to be
// tracked, so it is always accepted, and the asking is refused. Those clients ignore that refusal and cache the reply
// behind it. So the read is refused too, or the whole transaction if that is what comes next.

const errNoCaching = "ERR client-side caching is not supported here: connect to a gateway, of a cluster that has finished its upgrade"

// A prefix becomes a pattern, in which each byte may need an escape.
const (
	maxPrefixes, maxPrefixBytes = 256, 500
	errPrefixes                 = "ERR a connection tracks at most 256 prefixes, of up to 500 bytes each"
)

// Tracking is what CLIENT TRACKING has set. It goes with its connection to another process, so its fields keep their names.
type Tracking struct {
	On, OptIn, OptOut, Broadcast, NoLoop bool
	Redirect                             uint64
	Prefixes                             [][]byte
	// Asked says that CLIENT CACHING has made an exception of the next command or transaction.
	Asked bool
}

// TracksNext reports whether the keys that the next command reads may be cached.
func (t *Tracking) TracksNext() bool { return t.On && (t.OptIn && t.Asked || !t.OptIn && !t.Asked) }

// Tracker is the connection of a client that is served by a gateway.
type Tracker interface {
	// CanTrack reports false if the cluster is known to be too old.
	CanTrack() bool
	// Track is given the client's next Tracking, and returns the error that refuses it, or "".
	Track(*Tracking) (errText string)
}

// cachingState is how much of what follows a refused CLIENT CACHING YES is still to be refused.
type cachingState uint8

const (
	notCaching cachingState = iota
	cachingNext
	cachingTransaction
)

// IsOrdinary reports that Admit asks only about the client's rights, and so may be called again for one command.
func (cl *Client) IsOrdinary() bool { return cl.caching == notCaching && !cl.Subscribed }

// wouldCache reports whether the client means to cache this command's reply.
func (cl *Client) wouldCache(s *Spec) bool {
	switch s.Name {
	case "asking": // comes between CLIENT CACHING and its read after a redirect
	case "multi":
		cl.caching = cachingTransaction
	case "exec", "discard":
		cl.caching = notCaching
	default:
		if cl.caching == cachingNext {
			cl.caching = notCaching
		}
	}
	return s.readsOnly()
}

// NextTracking returns what a CLIENT TRACKING would set, or else the error for its arguments.
func (cl *Client) NextTracking(args [][]byte) (t Tracking, errText string) {
	if t.On = Is(args[2], "on"); !t.On && !Is(args[2], "off") {
		return t, ErrTextSyntax
	}
	if errText = t.readOptions(args[3:]); errText != "" || !t.On {
		return Tracking{}, errText
	}
	switch was := &cl.Tracking; {
	case len(t.Prefixes) > 0 && !t.Broadcast:
		return t, "ERR PREFIX option requires BCAST mode to be enabled"
	case was.On && was.Broadcast != t.Broadcast:
		return t, "ERR You can't switch BCAST mode on/off before disabling tracking for this client, and then re-enabling it with a different mode."
	case t.Broadcast && (t.OptIn || t.OptOut):
		return t, "ERR OPTIN and OPTOUT are not compatible with BCAST"
	case t.OptIn && t.OptOut:
		return t, "ERR You can't specify both OPTIN mode and OPTOUT mode"
	case t.OptIn && was.OptOut || t.OptOut && was.OptIn:
		return t, "ERR You can't switch OPTIN/OPTOUT mode before disabling tracking for this client, and then re-enabling it with a different mode."
	case t.Broadcast:
		return t, t.keepPrefixes(was.Prefixes)
	}
	return t, ""
}

func (t *Tracking) readOptions(options [][]byte) (errText string) {
	for ; len(options) > 0; options = options[1:] {
		switch option := options[0]; {
		case Is(option, "optin"):
			t.OptIn = true
		case Is(option, "optout"):
			t.OptOut = true
		case Is(option, "bcast"):
			t.Broadcast = true
		case Is(option, "noloop"):
			t.NoLoop = true
		case Is(option, "prefix") && len(options) > 1:
			if options = options[1:]; len(t.Prefixes) == maxPrefixes || len(options[0]) > maxPrefixBytes {
				return errPrefixes
			}
			t.Prefixes = append(t.Prefixes, bytes.Clone(options[0]))
		case Is(option, "redirect") && len(options) > 1:
			if t.Redirect != 0 {
				return "ERR A client can only redirect to a single other client"
			}
			options = options[1:]
			id, valid := resp.ParseInt(options[0])
			if !valid {
				return ErrTextNotInteger
			}
			if t.Redirect = uint64(id); id <= 0 {
				return ErrTextNoTarget
			}
		default:
			return ErrTextSyntax
		}
	}
	return ""
}

// ErrTextNoTarget is the error for the id after REDIRECT.
const ErrTextNoTarget = "ERR The client ID you want redirect to does not exist"

// keepPrefixes puts the earlier prefixes before the new ones.
func (t *Tracking) keepPrefixes(had [][]byte) (errText string) {
	added := t.Prefixes
	if t.Prefixes = slices.Clone(had); len(added) == 0 {
		added = [][]byte{{}}
	}
	for _, prefix := range added {
		i := slices.IndexFunc(t.Prefixes, func(p []byte) bool { return bytes.HasPrefix(p, prefix) || bytes.HasPrefix(prefix, p) })
		switch {
		case i < 0 && len(t.Prefixes) == maxPrefixes:
			return errPrefixes
		case i < 0:
			t.Prefixes = append(t.Prefixes, prefix)
		case !bytes.Equal(t.Prefixes[i], prefix):
			return "ERR Prefix '" + string(prefix) + "' overlaps with another prefix '" + string(t.Prefixes[i]) + "'. Prefixes for a single client must not overlap."
		}
	}
	return ""
}

func (c *Call) canTrack() bool { return c.Tracker != nil && c.Tracker.CanTrack() }

func clientTracking(c *Call) {
	t, why := c.Client.NextTracking(c.Args)
	switch {
	case why != "":
	case t.On && (!t.OptIn || t.Redirect != 0) && !c.canTrack():
		why = errNoCaching
	case c.Tracker != nil:
		why = c.Tracker.Track(&t)
	}
	if why != "" {
		spec, _ := Lookup(c.Args)
		c.NoteRefusal(spec, nil, why, AtTop)
		c.fail(why)
		return
	}
	c.Client.Tracking = t
	c.Out.OK()
}

func clientCaching(c *Call) {
	switch t, yes := &c.Client.Tracking, Is(c.Args[2], "yes"); {
	case !t.On:
		c.fail("ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled")
	case !yes && !Is(c.Args[2], "no"):
		c.fail(ErrTextSyntax)
	case yes && !t.OptIn:
		c.fail("ERR CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode.")
	case !yes && !t.OptOut:
		c.fail("ERR CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode.")
	case yes && !c.canTrack():
		c.Client.caching = cachingNext
		c.fail(errNoCaching)
	default:
		if t.Asked = true; yes {
			c.Tracker.Track(t) // which refuses only a change
		}
		c.Out.OK()
	}
}

func (t *Tracking) target() int64 {
	if !t.On {
		return -1
	}
	return int64(t.Redirect)
}

func clientGetRedir(c *Call) { c.Out.Int(c.Client.Tracking.target()) }

func clientTrackingInfo(c *Call) {
	t := &c.Client.Tracking
	var flags []string
	for _, f := range []struct {
		name string
		set  bool
	}{
		{"off", !t.On}, {"on", t.On}, {"bcast", t.Broadcast}, {"optin", t.OptIn}, {"caching-yes", t.OptIn && t.Asked},
		{"optout", t.OptOut}, {"caching-no", t.OptOut && t.Asked}, {"noloop", t.NoLoop},
	} {
		if f.set {
			flags = append(flags, f.name)
		}
	}
	c.Out.Map(3)
	c.Out.BulkString("flags")
	c.Out.Set(len(flags))
	for _, flag := range flags {
		c.Out.BulkString(flag)
	}
	c.Out.BulkString("redirect")
	c.Out.Int(t.target())
	c.Out.BulkString("prefixes")
	c.Out.Array(len(t.Prefixes))
	for _, prefix := range t.Prefixes {
		c.Out.Bulk(prefix)
	}
}
