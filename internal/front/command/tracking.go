package command

// Baton sends no invalidations, so no client may cache what it reads. Yet rueidis
// and valkey-go will not connect unless CLIENT TRACKING ON OPTIN succeeds. That mode
// promises nothing until CLIENT CACHING YES asks for the next read to be tracked, so
// it is accepted, and the asking is refused. Those clients ignore that refusal and
// cache the reply behind it. So the read is refused too, or the whole transaction
// if that is what comes next.

const errNoCaching = "ERR client-side caching is not supported: Baton sends no invalidations"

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

func clientTracking(c *Call) {
	switch on := Is(c.Args[2], "on"); {
	case !on && !Is(c.Args[2], "off"):
		c.fail(ErrTextSyntax)
	case on && !onlyOptIn(c.Args[3:]):
		c.fail(errNoCaching)
	default:
		c.Client.tracking = on
		c.Out.OK()
	}
}

func onlyOptIn(options [][]byte) (optIn bool) {
	for _, option := range options {
		if Is(option, "optin") {
			optIn = true
		} else if !Is(option, "noloop") {
			return false
		}
	}
	return optIn
}

func clientCaching(c *Call) {
	switch {
	case !c.Client.tracking:
		c.fail("ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled")
	case Is(c.Args[2], "yes"):
		c.Client.caching = cachingNext
		c.fail(errNoCaching)
	case Is(c.Args[2], "no"):
		c.fail("ERR CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode.")
	default:
		c.fail(ErrTextSyntax)
	}
}
