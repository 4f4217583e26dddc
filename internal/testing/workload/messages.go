package workload

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/check"
)

// messaging is a workload's publishers and subscribers. They use the nodes and the gateways alike.
// check/messages.go says what the receipts and the keys that expire are for.
type messaging struct {
	subscribers *threads
	over        atomic.Bool // all is published, and every key has expired
}

const (
	channels, shardChannels, receiptSets = 3, 1, 4

	publishScript = "redis.call(ARGV[1], ARGV[2], ARGV[3]) redis.call('SET', KEYS[2], 1, 'PX', ARGV[4]) return redis.call('SADD', KEYS[1], ARGV[3])"
)

func (w *Workload) channel(n int) (name, kind string) {
	if n >= channels {
		return fmt.Sprint("shard:", w.config.Run, n), "S"
	}
	return fmt.Sprint("news:", w.config.Run, n), ""
}

func (w *Workload) receipts(n int) (key string, partition int) {
	tag := fmt.Sprint(w.config.Run, "-mail", n)
	return "receipts{" + tag + "}", check.PartitionOf(tag, w.partitions)
}

func lapsing(receipts, mark string) string { return "lapsing-" + receipts + mark }

func (w *Workload) startMessaging() {
	w.subscribers = newThreads(w.host)
	if !w.config.Messages {
		return
	}
	for i, door := range append([]string{""}, w.config.Gateways...) {
		for n := range 2 {
			c := w.newClient(fmt.Sprint("publisher", i, "-", n), patience)
			c.gateway = door
			w.clients.start(c.runPublisher)
		}
		for n, topic := range [][]string{nil, nil, {"SUBSCRIBE", check.ExpiryChannel}, {"PSUBSCRIBE", "news:" + w.config.Run + "*"}} {
			w.subscribers.start(func() { w.runSubscriber(fmt.Sprint("subscriber", i, "-", n), door, topic) })
		}
	}
}

func (c *client) runPublisher() {
	defer c.hangUp()
	w := c.w
	for ; !w.stopping.Load(); w.sleep(w.config.Pause) {
		receipts, partition := w.receipts(w.random(receiptSets))
		addr, channel := c.gateway, w.random(channels+shardChannels)
		if addr == "" {
			addr = c.routes.of(partition)
		}
		var batch []request
		mixed := c.gateway != "" || w.random(4) == 0 // a node redirects most such pipelines
		for range 1 + w.random(w.config.Pipeline) {
			batch = append(batch, c.publication(channel, receipts, form(w.random(forms))))
			if mixed {
				receipts, _ = w.receipts(w.random(receiptSets))
			}
		}
		c.learn(partition, c.exchange(addr, batch...))
	}
}

// form is how a message is published.
type form int

const (
	inTransaction form = iota
	inScript
	alone
	forms = iota
)

func (c *client) publication(channel int, receipts string, f form) request {
	w := c.w
	name, kind := w.channel(channel)
	mark, life := c.marked(theMark).mark, fmt.Sprint(1+w.about(w.config.TTL).Milliseconds())
	r := request{commands: [][]string{{kind + "PUBLISH", name, mark}}, mark: mark, channel: name}
	switch f {
	case alone:
	case inTransaction:
		r.commands = [][]string{{"MULTI"}, {"SADD", receipts, mark}, r.commands[0], {"SET", lapsing(receipts, mark), "1", "PX", life}, {"EXEC"}}
	case inScript:
		r.commands[0] = []string{"EVAL", publishScript, "2", receipts, lapsing(receipts, mark), kind + "PUBLISH", name, mark, life}
	}
	return r
}

// runSubscriber keeps to a topic if it is given one, and else moves between the channels.
func (w *Workload) runSubscriber(who, gateway string, topic []string) {
	for !w.over.Load() {
		addr, command, stay := gateway, topic, time.Duration(1<<62)
		if addr == "" {
			addr = pick(w, w.config.Addrs)
		}
		if topic == nil {
			name, kind := w.channel(w.random(channels + shardChannels))
			command, stay = []string{kind + "SUBSCRIBE", name}, w.about(w.config.Whim)
		}
		until := w.host.Now().Add(stay)
		w.subscribe(w.dial(who, addr, patience), command, func() bool { return w.over.Load() || w.host.Now() > until })
		w.sleep(w.config.Backoff)
	}
}

// subscribe records one subscription, which lasts until leave says so, and closes the connection. It returns how many messages came.
func (w *Workload) subscribe(c *conn, command []string, leave func() bool) int {
	defer c.close()
	e := check.Event{Kind: check.KindSubscription, Who: c.who, Conn: c.id, Node: c.addr, Commands: [][]string{command}, Sent: w.record.Now()}
	if _, confirmed := c.unrecorded(command...).([]any); !confirmed {
		return 0
	}
	e.Got = w.record.Now()
	heard := []any{}
	for c.err == nil {
		if e.Left == 0 && leave() {
			e.Left = w.record.Now()
			c.write([][]string{{strings.Replace(command[0], "SUB", "UNSUB", 1)}})
		}
		if e.Left == 0 && c.silent(w.config.Block) {
			continue
		}
		push, _ := c.read().([]any)
		if len(push) < 3 || !strings.HasSuffix(fmt.Sprint(push[0]), "message") {
			break
		}
		if payload := fmt.Sprint(push[len(push)-1]); command[1] != check.ExpiryChannel || strings.HasPrefix(payload, "lapsing-receipts{"+w.config.Run+"-") {
			heard = append(heard, push[len(push)-2:])
		}
	}
	if e.Reply, e.Ended = heard, w.record.Now(); c.err != nil {
		e.Broken = c.err.Error()
	} else if e.Left == 0 {
		w.record.Stuck(c.addr + " sent a subscriber something other than a message")
	}
	w.record.Add(e)
	return len(heard)
}

// silent reports whether nothing comes for a while.
func (c *conn) silent(wait time.Duration) bool {
	c.socket.SetTimeout(wait)
	_, err := c.reader.Peek(1)
	if c.socket.SetTimeout(patience); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.fail(err)
	}
	return err != nil
}

// finishMessaging reads the receipts, waits for the keys to expire, and lets the subscribers leave. Then a message
// must get through at each gateway and node. It reports whether the cluster did all that.
func (w *Workload) finishMessaging() (served bool) {
	if !w.config.Messages {
		return true
	}
	c := w.newClient("postmaster", patience)
	defer c.hangUp()
	deadline := w.host.Now().Add(w.config.Drain)
	// persist repeats a command until its reply is good.
	persist := func(partition int, good func(reply any) bool, command ...string) bool {
		var reply any
		for addr := c.liveNode(); w.host.Now() < deadline; w.sleep(w.config.Backoff) {
			if reply = c.conn(addr).unrecorded(command...); good(reply) {
				return true
			} else if check.Code(reply) != "" || reply == nil {
				addr = cmp.Or(movedTo(reply), c.liveNode())
			}
		}
		w.record.Stuck(fmt.Sprintf("%s on partition %d still gave %.200v", command[0], partition, reply))
		return false
	}
	served = true
	for _, door := range slices.Concat(w.config.Gateways, []string{""}) {
		for served && !c.getsThrough(door) {
			w.sleep(w.config.Backoff)
			if served = w.host.Now() < deadline; !served {
				w.record.Stuck("no message got through " + cmp.Or(door, "a node"))
			}
		}
	}
	served = served && c.emptyOutboxes(deadline)
	all := []any{}
	for n := range receiptSets {
		key, partition := w.receipts(n)
		var marks []any
		served = served && persist(partition, func(reply any) (ok bool) { marks, ok = reply.([]any); return ok }, "SMEMBERS", key)
		exists := []string{"EXISTS", lapsing(key, "")}
		for _, mark := range marks {
			all, exists = append(all, mark), append(exists, lapsing(key, fmt.Sprint(mark)))
		}
		served = served && persist(partition, func(reply any) bool { return reply == int64(0) }, exists...)
	}
	if served {
		now := w.record.Now()
		w.record.Add(check.Event{Kind: check.KindReceipts, Sent: now, Got: now, Reply: all})
		w.host.Sleep(w.config.Block) // so that even an uncertain clock shows that the subscribers left afterwards
	}
	w.over.Store(true)
	w.subscribers.wait(w.config.Drain)
	return served
}

// emptyOutboxes publishes from each partition that has receipts to each channel, and reports whether it could.
// A partition posts in order, so its earlier messages are then published too.
func (c *client) emptyOutboxes(deadline host.Instant) bool {
	w := c.w
	for n := range receiptSets * (channels + shardChannels) {
		receipts, partition := w.receipts(n % receiptSets)
		for !c.learn(partition, c.exchange(c.activeOrLive(partition), c.publication(n/receiptSets, receipts, inScript))) {
			if w.host.Now() > deadline {
				w.record.Stuck(fmt.Sprint("no message got out of partition ", partition))
				return false
			}
		}
	}
	return true
}

// liveNode returns one that a map names as an active. Some of the configured nodes may have gone for good.
func (c *client) liveNode() string {
	c.routes.refresh("")
	for tries := 0; len(c.routes.actives) == 0 && tries < 4*len(c.w.config.Addrs); tries++ {
		c.routes.refresh("")
	}
	return c.routes.of(pick(c.w, c.w.followed))
}

// activeOrLive is for a partition that may not be followed, and so is known only from a MOVED. A node that is picked
// blindly may have been removed, and a few timeouts there would use up the time that the cluster is given.
func (c *client) activeOrLive(partition int) string {
	if addr := c.routes.actives[partition]; addr != "" {
		return addr
	}
	return c.liveNode()
}

// getsThrough reports whether a new subscriber hears a message, at a gateway or else at any node.
func (c *client) getsThrough(addr string) bool {
	w := c.w
	if addr == "" {
		addr = c.liveNode()
	}
	name, _ := w.channel(0)
	return w.subscribe(w.dial(c.name, addr, patience), []string{"SUBSCRIBE", name}, func() bool {
		mark := c.marked(theMark).mark
		c.exchange(addr, request{commands: [][]string{{"PUBLISH", name, mark}}, mark: mark, channel: name})
		return true
	}) > 0
}
