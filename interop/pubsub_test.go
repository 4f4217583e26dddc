//go:build interop

package interop

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/testing/testcluster/wire"
)

// chatter sends one seed's subscriptions and messages to Baton and to Valkey. Connection 0 publishes, and the others subscribe.
type chatter struct {
	t             *testing.T
	rand          *rand.Rand
	baton, valkey [4]*wire.Conn
	viaGateway    bool
	messages      int
}

var (
	channelNames = []string{"a", "ab", "b{x}", "c{x}", "news.1", "", "x\r\ny", "__keyspace@0__:{k}s", "__keyevent@0__:del"}
	patternNames = []string{"a*", "?", "[a-c]*", "news.*", "\\a", "__key*__:*", "__keyevent@0__:[hs]*"}
	// keyCommands are those whose events have the same names in both, in an order that keeps them so.
	keyCommands = []string{
		"SET {k}s v", "EXPIRE {k}s 1000", "PERSIST {k}s", "DEL {k}s", "HSET {k}h a 1 b 2", "HDEL {k}h a", "SADD {k}t a b", "SREM {k}t a", "ZADD {k}z 1 a 2 b", "ZREM {k}z a",
		"RPUSH {k}l a b c", "LPUSH {k}l d", "LSET {k}l 1 e", "LPOP {k}l", "RPOP {k}l", "DEL {k}s", "DEL {k}h {k}t {k}z {k}l",
	}
)

func (c *chatter) some(names []string, least int) (picked []string) {
	for range least + c.rand.IntN(3) {
		picked = append(picked, names[c.rand.IntN(len(names))])
	}
	return picked
}

func (c *chatter) receive(conn *wire.Conn) commandtest.Reply {
	r, err := conn.Receive()
	must(c.t, err)
	return r
}

// compare sends commands, if any, and requires the same replies and pushes. Valkey answers a PING after all of them, which says how many to expect.
// They are grouped by their first parts before they are compared, since there is no order between channels, nor between patterns.
func (c *chatter) compare(conn int, tidy func(commandtest.Reply) commandtest.Reply, commands ...[]string) {
	c.t.Helper()
	must(c.t, c.valkey[conn].Send(append(slices.Clone(commands), []string{"PING", "the end"})...))
	must(c.t, c.baton[conn].Send(commands...))
	var got, want []commandtest.Reply
	for r := c.receive(c.valkey[conn]); !strings.Contains(r.String(), "the end"); r = c.receive(c.valkey[conn]) {
		got, want = append(got, tidy(c.receive(c.baton[conn]))), append(want, tidy(r))
	}
	if commands == nil {
		c.messages += len(want)
		for _, replies := range [][]commandtest.Reply{got, want} {
			slices.SortStableFunc(replies, func(a, b commandtest.Reply) int { return cmp.Compare(sourceOf(a), sourceOf(b)) })
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Fatalf("connection %d, after %q\n\tBaton:  %s\n\tValkey: %s", conn, commands, got, want)
	}
}

func sourceOf(message commandtest.Reply) string {
	return fmt.Sprint(message.Parts[:max(0, len(message.Parts)-1)])
}

func asItIs(r commandtest.Reply) commandtest.Reply { return r }

// withoutCounts is for a transaction, which counts only the subscribers that its node knows of.
func withoutCounts(r commandtest.Reply) commandtest.Reply {
	if r.Kind == ':' {
		r.Text = "0"
	}
	for i := range r.Parts {
		r.Parts[i] = withoutCounts(r.Parts[i])
	}
	return r
}

func inOrder(r commandtest.Reply) commandtest.Reply {
	slices.SortFunc(r.Parts, func(a, b commandtest.Reply) int { return cmp.Compare(a.Text, b.Text) })
	return r
}

func withoutNames(r commandtest.Reply) commandtest.Reply {
	r.Parts[1].Text = ""
	return r
}

func (c *chatter) publication() []string {
	return []string{[]string{"PUBLISH", "PUBLISH", "SPUBLISH"}[c.rand.IntN(3)], c.some(channelNames, 1)[0], fmt.Sprint(c.rand.Int())}
}

func (c *chatter) change() {
	kind, names, conn := []string{"", "P", "S"}[c.rand.IntN(3)], channelNames, 1+c.rand.IntN(3)
	if kind == "P" {
		names = patternNames
	}
	switch c.rand.IntN(8) {
	case 0:
		c.compare(conn, withoutNames, []string{kind + "UNSUBSCRIBE"})
	case 1, 2:
		c.compare(conn, asItIs, append([]string{kind + "UNSUBSCRIBE"}, c.some(names, 1)...))
	case 3:
		c.compare(conn, asItIs, []string{"PING"}, []string{"ECHO", "x"}, []string{kind + "SUBSCRIBE"})
	default:
		c.compare(conn, asItIs, append([]string{kind + "SUBSCRIBE"}, c.some(names, 1)...))
	}
}

func (c *chatter) run() {
	written := 0
	for range *rounds {
		switch shard := []string{"", "SHARD"}[c.rand.IntN(2)]; c.rand.IntN(8) {
		case 0, 1:
			c.change()
		case 2:
			c.compare(0, withoutCounts, []string{"MULTI"}, c.publication(), []string{"GET", "{k}none"}, c.publication(), []string{"EXEC"}, c.publication())
		case 3:
			c.compare(0, withoutCounts, append([]string{"EVAL", "return redis.call(unpack(ARGV))", "0"}, c.publication()...))
		case 4:
			c.compare(0, asItIs, strings.Fields(keyCommands[written%len(keyCommands)]))
			written++
		case 5:
			if c.viaGateway { // a node describes only its own channels
				c.compare(0, inOrder, []string{"PUBSUB", shard + "CHANNELS"}, []string{"PUBSUB", shard + "CHANNELS", c.some(patternNames, 1)[0]})
				c.compare(0, asItIs, append([]string{"PUBSUB", shard + "NUMSUB"}, c.some(channelNames, 0)...), []string{"PUBSUB", "NUMPAT"})
			}
		default:
			c.compare(0, asItIs, c.publication(), c.publication())
		}
		for conn := 1; conn < len(c.baton); conn++ {
			c.compare(conn, asItIs)
		}
	}
	if c.messages < *rounds/2 {
		c.t.Errorf("only %d messages were compared", c.messages)
	}
}

func TestPublishAndSubscribeAgreeWithValkey(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		proto, viaGateway := 2+int(seed%2), seed/2%2 == 0
		t.Run(fmt.Sprintf("seed %d in RESP%d, through a gateway: %t", seed, proto, viaGateway), func(t *testing.T) {
			t.Parallel()
			cluster, valkey := wire.New(t), commandtest.StartValkey(t)
			addr := cluster.Active("{k}").Addr
			if viaGateway {
				g, err := cluster.StartGateway(t.Context(), "--workers", "1") // so that no count lags behind an UNSUBSCRIBE
				must(t, err)
				addr = g.Addr
			}
			c := &chatter{t: t, rand: rand.New(rand.NewPCG(seed, 2)), viaGateway: viaGateway}
			for i := range c.baton {
				c.baton[i], c.valkey[i] = wire.Dial(t, addr, proto), wire.Dial(t, valkey, proto)
			}
			c.compare(0, asItIs, []string{"CONFIG", "SET", "notify-keyspace-events", "KEA"}, []string{"CONFIG", "GET", "notify-keyspace-events"})
			c.run()
		})
	}
}
