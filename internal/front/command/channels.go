package command

import (
	"bytes"
	"strings"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/storage/record"
)

// Channels is publish and subscribe, as commands see it.
type Channels interface {
	// Publish takes a message, which goes out only once the command's transaction or script is saved.
	// It returns the number of subscribers that the node knows of, or the error to answer.
	Publish(record.Message) (subscribers int, errText string)
	// Subscribers counts those of one channel, without the patterns.
	Subscribers(cl *Client, sharded bool, channel []byte) int
	// Subscribed lists the channels that have any, in order.
	Subscribed(cl *Client, sharded bool) []string
	// Patterns counts those that have any.
	Patterns() int
	// Topics counts the channels of both kinds and the patterns that the node keeps, also for a gateway's tracking.
	Topics() (channels, patterns int)
}

func channelCommands() group {
	publishes := func(usage, summary string) *Spec {
		return local(usage+" channel message", 3, publish, summary).needs(auth.Data).writes().inScripts()
	}
	listens := func(usage string, arity int, summary string) *Spec {
		return session(usage, arity, summary).needs(auth.Read).outsideMulti()
	}
	describes := func(usage string, arity int, run func(*Call), summary string) *Spec {
		return local(usage, arity, run, summary).needs(auth.Read).inScripts()
	}
	return group{"pubsub", "Publish and subscribe", []*Spec{
		listens("LISTEN.AS name", 2, "Names this connection, and closes the last one of that name."),
		listens("LISTEN.FROM partition tag ask keys [branch record event [COPIES [PASS record signature]]]", -5, "Pushes what a partition has for this connection's topics. It is for gateways."),
		listens("LISTEN.AGAIN partition tag ask [partition tag ask ...]", -4, "Repeats some LISTEN.FROMs, with new asks."),
		listens("LISTEN.UNUSED partition", 2, "Pushes a pass for all of a database that has never been used."),
		listens("LISTEN.OFF partition", 2, "Ends a LISTEN.FROM."),
		listens("LISTEN.TO CHANNEL | PATTERN | SHARD name subscribers [LEFT | CAME listener serial ...] [WITHIN limits ...]", -4, "Says how many subscribers this connection has for a topic."),
		listens("LISTEN.TOLD partition [address ...]", -2, "Says which nodes know this connection's topics in a partition."),
		listens("PSUBSCRIBE pattern [pattern ...]", -2, "Subscribes to the channels that match."),
		publishes("PUBLISH", "Saves a message, and sends it to the channel's subscribers.").sized(byPatterns),
		container("PUBSUB", "Describes the subscriptions.",
			describes("CHANNELS [pattern]", -2, listChannels(false), "Lists the channels that have subscribers.").sized(allChannels),
			describes("NUMPAT", 2, countPatterns, "Counts the patterns that have subscribers."),
			describes("NUMSUB [channel ...]", -2, countSubscribers(false), "Counts channels' subscribers."),
			describes("SHARDCHANNELS [pattern]", -2, listChannels(true), "Lists the shard channels that have subscribers.").sized(allChannels),
			describes("SHARDNUMSUB [channel ...]", -2, countSubscribers(true), "Counts shard channels' subscribers."),
		),
		listens("PUNSUBSCRIBE [pattern ...]", -1, "Ends subscriptions to patterns."),
		publishes("SPUBLISH", "Is PUBLISH for a shard channel."),
		listens("SSUBSCRIBE channel [channel ...]", -2, "Subscribes to shard channels."),
		listens("SUBSCRIBE channel [channel ...]", -2, "Subscribes to channels."),
		listens("SUNSUBSCRIBE [channel ...]", -1, "Ends subscriptions to shard channels."),
		listens("UNSUBSCRIBE [channel ...]", -1, "Ends subscriptions to channels."),
	}}
}

// Publishes reports whether the command is PUBLISH or SPUBLISH.
func (s *Spec) Publishes() bool { return s.Scope == Local && s.Write }

// MayPublish reports whether the command may publish a message. A script that is not in the cache may.
func (s *Spec) MayPublish(args [][]byte, scripts *script.Cache) bool {
	return s.Scope != Keyed && s.mayPublish(args, scripts) // so that the usual case is inlined
}

func (s *Spec) mayPublish(args [][]byte, scripts *script.Cache) bool {
	if s.Scope != Script || !s.Write {
		return s.Publishes()
	}
	known := s.cached(args, scripts)
	return known == nil || known.MayPublish()
}

// MessageOf returns the message in the arguments of PUBLISH or SPUBLISH.
func MessageOf(args [][]byte) record.Message {
	return record.Message{Sharded: Is(args[0], "spublish"), Channel: args[1], Payload: args[2]}
}

func publish(c *Call) {
	if n, why := c.Channels.Publish(MessageOf(c.Args)); why == "" || c.fail(why) {
		c.count(n)
	}
}

func listChannels(sharded bool) func(*Call) {
	return func(c *Call) {
		pattern := []byte("*")
		if len(c.Args) > 3 {
			c.fail("ERR unknown subcommand or wrong number of arguments for '" + clip(c.Args[1], 128) + "'. Try PUBSUB HELP.")
			return
		} else if len(c.Args) == 3 {
			pattern = c.Args[2]
		}
		if !c.checkPattern(pattern) {
			return
		}
		start, n, g := len(c.Out.Buf), 0, compileGlob(pattern)
		for _, name := range c.Channels.Subscribed(c.Client, sharded) {
			if g.matches([]byte(name)) {
				c.Out.BulkString(name)
				n++
			}
		}
		c.Out.InsertArray(start, n)
	}
}

// byPatterns is the size of PUBLISH, which matches its channel against each. It is capped, since a size also asks for memory.
func byPatterns(c *Call) int {
	const matchedBytesPerMember, most = 64, 16 * heavySize
	_, patterns := c.Channels.Topics()
	return min(patterns*len(c.Args[1])/matchedBytesPerMember, most)
}

// allChannels is the size of a command that lists them.
func allChannels(c *Call) int {
	channels, _ := c.Channels.Topics()
	return channels
}

func countPatterns(c *Call) { c.count(c.Channels.Patterns()) }

func countSubscribers(sharded bool) func(*Call) {
	return func(c *Call) {
		c.Out.Array(2 * len(c.Args[2:]))
		for _, channel := range c.Args[2:] {
			c.Out.Bulk(channel)
			c.count(c.Channels.Subscribers(c.Client, sharded, channel))
		}
	}
}

// MaxPatternBytes bounds the patterns that Matcher takes.
const MaxPatternBytes = maxPatternBytes

// Matcher compiles a Redis pattern.
func Matcher(pattern []byte) func(name []byte) bool {
	const longNameBytes = 256
	g, literal, searches, ends := compileGlob(pattern), longestLiteral(pattern), Searches(string(pattern)), len(pattern)+1
	return func(name []byte) bool {
		switch {
		case len(name) < longNameBytes:
		case searches: // looking for plain bytes is many times quicker than matching, and rules most patterns out
			return bytes.Contains(name, literal) && g.matches(name)
		case len(name) > 2*ends: // only the star could match the middle
			var room [2 * (maxPatternBytes + 1)]byte
			return g.matches(append(append(room[:0], name[:ends]...), name[len(name)-ends:]...))
		}
		return g.matches(name)
	}
}

// Searches reports whether a pattern may have to read the whole of a name, and not just its ends.
func Searches(pattern string) bool { return strings.Count(pattern, "*") > 1 }

// longestLiteral returns a pattern's longest run of plain bytes, which any name that matches must have.
func longestLiteral(pattern []byte) (longest []byte) {
	for len(pattern) > 0 {
		n := bytes.IndexAny(pattern, `*?[\`)
		if n < 0 {
			n = len(pattern)
		}
		if n > len(longest) {
			longest = pattern[:n]
		}
		pattern, _ = matchByte(pattern[n:], 0)
	}
	return longest
}

// refuseSubscriber returns the error for a command that a connection with subscriptions may not send, or "".
// In RESP2 a reply could not be told from a message. And the subscriptions are tied to a user and a protocol.
func (cl *Client) refuseSubscriber(s *Spec) (errText string) {
	switch s.Name {
	case "subscribe", "psubscribe", "ssubscribe", "unsubscribe", "punsubscribe", "sunsubscribe", "ping", "quit", "reset":
		return ""
	}
	if cl.Labels().Proto != 3 {
		return "ERR Can't execute '" + s.Name + "': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
	}
	if s.Name == "auth" || s.Name == "hello" {
		return "ERR Can't execute '" + s.Name + "' while the connection has subscriptions"
	}
	return ""
}

// configSet takes the one setting that stock software insists on changing. Key events need no switch, since they cost
// nothing until somebody subscribes to them.
func configSet(c *Call) {
	if len(c.Args)%2 != 0 {
		c.fail(WrongArity("config|set"))
		return
	}
	for rest := c.Args[2:]; len(rest) > 0; rest = rest[2:] {
		if !Is(rest[0], "notify-keyspace-events") {
			c.fail("ERR Unknown option or number of arguments for CONFIG SET - '" + clip(rest[0], 128) + "'")
			return
		}
		if len(bytes.Trim(rest[1], "Ag$lshzxeKEtmdn")) > 0 {
			c.fail("ERR CONFIG SET failed (possibly related to argument 'notify-keyspace-events') - Invalid event class character. Use 'Ag$lshzxeKEtmdn'.")
			return
		}
	}
	c.Out.OK()
}
