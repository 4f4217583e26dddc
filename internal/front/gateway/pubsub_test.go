package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

// atEachDoor runs a test through the gateway, and on a node. Keys must have the tag {a}, which that node serves.
func atEachDoor(t *testing.T, config gateway.Config, test func(w *world, dial func() *conn)) {
	t.Parallel()
	t.Run("gateway", func(t *testing.T) {
		w := newWorld(t, config)
		test(w, w.dial)
	})
	t.Run("node", func(t *testing.T) {
		w := newWorld(t, config)
		test(w, w.dialer("a"))
	})
}

// hearsNothing shows that no message is on its way: leaving a pattern waits for all that every partition has saved.
func (c *conn) hearsNothing() {
	c.w.t.Helper()
	c.says("PSUBSCRIBE __key-none", `*[$"psubscribe"…`, "PUNSUBSCRIBE __key-none", `*[$"punsubscribe"…`)
}

func message(channel string, payload any) string {
	return fmt.Sprintf(`*[$"message" $%q $"%v"]`, channel, payload)
}

func TestChannelsPatternsAndShards(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		sub, pub := dial(), dial()
		pub.says("PUBLISH news early", ":0")
		sub.send("SUBSCRIBE news sport news", "PSUBSCRIBE n*", "SSUBSCRIBE news").
			expect(`*[$"subscribe" $"news" :1]`, `*[$"subscribe" $"sport" :2]`, `*[$"subscribe" $"news" :2]`, `*[$"psubscribe" $"n*" :3]`, `*[$"ssubscribe" $"news" :1]`)
		pub.says("PUBLISH news a", ":2", "SPUBLISH news b", ":1", "PUBLISH other c", ":0")
		sub.expect(message("news", "a"), `*[$"pmessage" $"n*" $"news" $"a"]`, `*[$"smessage" $"news" $"b"]`)
		sub.says("PING", `*[$"pong" $""]`, "GET {a}", "-ERR Can't execute 'get': only…")
		pub.says("PUBLISH sport last", ":1")
		sub.send("UNSUBSCRIBE").expect(message("sport", "last"), `*[$"unsubscribe" $"news" :2]`, `*[$"unsubscribe" $"sport" :1]`)
		sub.says("PUNSUBSCRIBE", `*[$"punsubscribe" $"n*" :0]`, "GET {a}", "-ERR Can't…", "RESET", "+RESET", "GET {a}", "_")
		w.pass(10 * ms)
		pub.says("PUBLISH news a", ":0", "SPUBLISH news b", ":0")
	})
}

func TestPubsubCountsTheWholeCluster(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	other := w.keyApartFrom("a")
	w.dial().says("SUBSCRIBE a", `*[…`, "SUBSCRIBE "+other, `*[…`, "PSUBSCRIBE x*", `*[…`)
	w.dialer(other)().says("SUBSCRIBE a", `*[…`, "SSUBSCRIBE s", `*[…`, "PSUBSCRIBE x*", `*[…`)
	w.dial().says("PUBSUB NUMSUB a "+other+" b", `*[$"a" :2 $"`+other+`" :1 $"b" :0]`, "PUBSUB CHANNELS", `*[$"a" $"`+other+`"]`, "PUBSUB CHANNELS o*", `*[$"`+other+`"]`,
		"PUBSUB NUMPAT", ":1", "PUBSUB SHARDCHANNELS", `*[$"s"]`, "PUBSUB SHARDNUMSUB s a", `*[$"s" :1 $"a" :0]`, "PUBLISH a hello", ":2")
}

// The transactions run in other partitions and databases than the channel's home, and all are sent at once.
func TestOnePublishersMessagesKeepTheirOrder(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		sub, pub, channel := dial(), dial(), w.keyApartFrom("a")
		sub.says("SUBSCRIBE "+channel, `*[…`)
		for i := 0; i < 40; i += 4 {
			pub.send("MULTI", "INCR {a}", fmt.Sprint("PUBLISH ", channel, " ", i), "EXEC",
				fmt.Sprint("PUBLISH ", channel, " ", i+1),
				fmt.Sprint("EVAL return~redis.call('publish',ARGV[1],ARGV[2]) 0 ", channel, " ", i+2),
				fmt.Sprint("EVAL redis.call('publish',ARGV[1],ARGV[2])~return~redis.call('incr',KEYS[1]) 1 {a} ", channel, " ", i+3))
		}
		for i := 0; i < 40; i += 4 {
			pub.expect("+OK", "+QUEUED", "+QUEUED", fmt.Sprint("*[:", i/2+1, " :…"), ":1", ":…", fmt.Sprint(":", i/2+2))
			sub.expect(message(channel, i), message(channel, i+1), message(channel, i+2), message(channel, i+3))
		}
		sub.hearsNothing()
	})
}

func TestChannelsAreSharedByAllDatabases(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	sub := w.dial().says("SELECT 2", "+OK", "SUBSCRIBE done", `*[…`)
	w.dial().says("SELECT 1", "+OK", "MULTI", "+OK", "SET x 1", "+QUEUED", "SET y 1", "+QUEUED", "PUBLISH done 1", "+QUEUED", "EXEC", "*[+OK +OK :…", "PUBLISH done 2", ":1")
	sub.expect(message("done", 1), message("done", 2))
}

func TestAnUndoneTransactionPublishesNothing(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) {
		sub, pub := dial().says("SUBSCRIBE c", `*[…`), dial()
		pub.says("WATCH {a}", "+OK", "SET {a} 1", "+OK", "MULTI", "+OK", "PUBLISH c watched", "+QUEUED", "EXEC", "N")
		pub.says("EVAL redis.call('publish','c','endless')~while~true~do~end 1 {a}", "-…")
		pub.says("EVAL_RO return~redis.call('publish','c','read') 1 {a}", "-ERR Write commands are not allowed…")
		pub.says("EVAL redis.call('publish','c','long')~for~i=1,100000~do~end 1 {a}", "_") // undone on the worker, and run again
		sub.expect(message("c", "long")).hearsNothing()
	})
}

func TestAMessageWaitsUntilItsTransactionIsSaved(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	channel, active := w.keyApartFrom("a"), w.active("a")
	sub := w.dial().says("SUBSCRIBE "+channel, `*[…`)
	pub := w.dialer("a")().says("SET a 0", "+OK", "PUBLISH "+channel+" first", ":1")
	sub.expect(message(channel, "first"))
	for _, m := range w.machines {
		if m != active {
			w.Cut(active, m)
		}
	}
	pub.says("MULTI", "+OK", "SET a 1", "+QUEUED", "PUBLISH "+channel+" unsaved", "+QUEUED", "EXEC", "-…")
	w.HealAll()
	w.settle()
	w.dial().says("GET a", `$"0"`)
	sub.hearsNothing()
}

func TestASubscriptionMissesNothingThroughAFault(t *testing.T) {
	faults := map[string]func(*world, *simhost.Machine){
		"kill":        func(_ *world, m *simhost.Machine) { m.Process().Kill() },
		"freeze":      func(_ *world, m *simhost.Machine) { m.Process().Pause() },
		"reset links": func(_ *world, m *simhost.Machine) { m.Process().ResetConnections(1) },
		"restart all": func(w *world, _ *simhost.Machine) { w.restartAll() },
	}
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: 10 * time.Second})
			const n = 300
			other := w.keyApartFrom("a")
			subs := []*conn{w.dial().says("SUBSCRIBE a", `*[…`)}
			if name != "restart all" {
				subs = append(subs, w.dialer(other)().says("SUBSCRIBE a", `*[…`))
			}
			expiries, pub := w.dial().says("SUBSCRIBE __keyevent@0__:expired", `*[…`), w.dial()
			active := w.active("a")
			w.Slow(active, w.front, 30*ms, 0) // so some are saved, and not yet heard
			for i := range n {
				pub.send("MULTI", fmt.Sprint("SET {", []string{"a", other}[i%2], "}", i, " v PX 20"), fmt.Sprint("PUBLISH a ", i), "EXEC")
				if w.pass(ms); i == 2*n/3 {
					strike(w, active)
				}
			}
			for _, sub := range subs {
				for i := range n {
					sub.expect(message("a", i))
				}
				sub.hearsNothing()
			}
			expired := map[string]bool{}
			for range n {
				expired[expiries.next().String()] = true
			}
			if expiries.hearsNothing(); len(expired) != n {
				t.Errorf("%d keys of %d were heard to expire", len(expired), n)
			}
		})
	}
}

func TestKeyEvents(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		one, all, star, c := dial(), dial(), dial(), w.dial()
		c.says("CONFIG SET notify-keyspace-events Egx", "+OK", "CONFIG GET notify-*", `*[$"notify-keyspace-events" $"AKE"]`)
		one.says("SUBSCRIBE __keyspace@0__:k", `*[…`)
		all.says("PSUBSCRIBE __keyevent@*__:expired", `*[…`)
		star.says("PSUBSCRIBE *", `*[…`)
		for _, step := range []string{
			"SET k 1=set", "INCR k=set", "EXPIRE k 100=expire", "PERSIST k=persist", "DEL k=del", "HSET k a 1 b 2=hset", "HDEL k a=hdel", "DEL k=del",
			"RPUSH k a=rpush", "LPUSH k b c=lpush", "LPOP k=lpop", "RPOP k=rpop", "DEL k=del", "SADD k a b=sadd", "SREM k a=srem", "DEL k=del",
			"ZADD k 1 a 2 b=zadd", "ZREM k a=zrem", "PEXPIRE k 10=expire",
		} {
			command, event, _ := strings.Cut(step, "=")
			c.send(command).next()
			one.expect(message("__keyspace@0__:k", event))
		}
		one.expect(message("__keyspace@0__:k", "expired"))
		all.expect(`*[$"pmessage" $"__keyevent@*__:expired" $"__keyevent@0__:expired" $"k"]`)
		c.says("SELECT 3", "+OK", "SET k v PX 1", "+OK") // the database's first use
		all.expect(`*[$"pmessage" $"__keyevent@*__:expired" $"__keyevent@3__:expired" $"k"]`)
		one.hearsNothing()
		star.hearsNothing()
	})
}

func TestALimitedUserHearsOnlyOfItsOwnKeys(t *testing.T) {
	users := must(auth.ParseUsers("shop data pohs prefix=cart: databases=0\nreader read redaer\nroot all toor"))
	atEachDoor(t, gateway.Config{Users: func() auth.Users { return users }}, func(w *world, dial func() *conn) {
		shop, root := dial().says("AUTH shop pohs", "+OK"), w.dial().says("AUTH root toor", "+OK")
		dial().says("AUTH reader redaer", "+OK", "PUBLISH c x", "-NOPERM…", "SUBSCRIBE __keyspace@0__:secret", `*[…`)
		shop.says("SUBSCRIBE cart:1 __keyspace@0__:secret", "-NOPERM…", "PUBLISH secret x", "-NOPERM…", "PUBLISH __keyevent@0__:del secret", "-NOPERM…",
			"PUBSUB CHANNELS", "*[]", "PSUBSCRIBE *", `*[…`, "PSUBSCRIBE __keyevent*", `*[…`)
		root.says("SET secret 1", "+OK", "PUBLISH secret 1", ":…", "SELECT 1", "+OK", "SET cart:0 1", "+OK", "SELECT 0", "+OK", "SET cart:1 1", "+OK")
		shop.expect(`*[$"pmessage" $"__keyevent*" $"__keyevent@0__:set" $"cart:1"]`)
		root.says("PUBLISH cart:1 x", ":1")
		shop.expect(`*[$"pmessage" $"*" $"cart:1" $"x"]`).hearsNothing()
	})
}

func TestASlowSubscriberIsClosedAndHoldsUpNobody(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		slow, quick, pub := dial().says("SUBSCRIBE c", `*[…`), dial().says("SUBSCRIBE c", `*[…`), dial()
		large := strings.Repeat("x", 1<<20)
		for range 40 {
			pub.says("PUBLISH c "+large, ":…")
			quick.expect(message("c", large))
		}
		pub.says("PUBLISH c last", ":1")
		quick.expect(message("c", "last"))
		for n := 0; ; n++ {
			if _, err := slow.receive(); err != nil {
				break
			} else if n > 8 {
				w.t.Fatal("the slow subscriber's messages were all kept")
			}
		}
	})
}

func TestSubscribersAreClosedIfTheClusterLosesTheirPlace(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	b := w.backUp()
	sub := w.dial().says("SUBSCRIBE a", `*[…`)
	w.restore(b)
	sub.expectEnd()
	sub = w.dial().says("SUBSCRIBE a", `*[…`)
	w.dial().says("PUBLISH a again", ":1")
	sub.expect(message("a", "again"))
}

// The world counts each time that a thread runs or a packet arrives.
func TestOnlyKeyEventsMakeWritesCostMore(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	writer := w.dial().says("SET a 0", "+OK")
	cost := func() float64 {
		before := w.Events()
		for range 500 {
			writer.says("SET a 0", "+OK")
		}
		return float64(w.Events() - before)
	}
	alone := cost()
	w.dial().says("SUBSCRIBE a", "*[…", "PSUBSCRIBE *", "*[…")
	channels := cost() / alone
	w.dial().says("SUBSCRIBE __keyevent@0__:expired", "*[…")
	keys := cost() / alone
	if t.Logf("writes cost %.3f times as much beside channels, and %.3f beside key events", channels, keys); channels > 1.02 || keys < 1.02 {
		t.Fail()
	}
}

func TestALargeMessageGetsThrough(t *testing.T) {
	atEachDoor(t, gateway.Config{Timeout: 10 * time.Second}, func(_ *world, dial func() *conn) {
		channel, payload := strings.Repeat("c", 64<<10), strings.Repeat("x", 4<<20)
		sub := dial().says("SUBSCRIBE "+channel+channel, "-ERR a channel's name…", "SUBSCRIBE "+channel, "*[…")
		dial().says("PUBLISH "+channel+" "+payload, ":1")
		if got := sub.next(); got.Parts[2].Text != payload {
			t.Errorf("the message has %d bytes", len(got.Parts[2].Text))
		}
	})
}

// A node that does not know that it has been replaced must not say that the subscriber has had everything.
func TestUnsubscribeIsNotAnsweredByADeposedActive(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, sub := w.active("a"), w.dialer("a")().says("SUBSCRIBE a", `*[…`)
	active.Process().Pause()
	for _, m := range w.machines {
		if m != active {
			w.Cut(active, m)
		}
	}
	w.dial().says("PUBLISH a last", ":…")
	sub.send("UNSUBSCRIBE")
	w.pass(ms)
	active.Process().Resume()
	w.pass(100 * ms)
	w.HealAll()
	sub.expect(message("a", "last"), `*[$"unsubscribe"…`)
}

// Nor may it say that messages are lost, when it is given a place in its successor's log.
func TestOnlyTheTrueActiveSaysThatAPlaceIsLost(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	from := fmt.Sprint("LISTEN.FROM ", resp.Slot([]byte("a"))*partitions/partmap.Slots)
	deposed, stale := w.active("a"), w.dialer("a")().says("HELLO 3", "%…")
	deposed.Process().Pause()
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *simhost.Machine) bool { return m == deposed })
	for _, m := range others {
		w.Cut(deposed, m)
	}
	w.dial().says("PUBLISH a x", ":0")
	var place string
	for _, m := range others {
		c := w.dialFrom(w.clients, m.Name()+":7000").says("HELLO 3", "%…", from+" 1 0 0", "+OK")
		if at := c.next().Parts; at[0].Text == "at" {
			place = at[6].Text + " " + at[2].Text + " 0"
			c.expect(">[+at…").says(from+" 2 0 0 "+at[6].Text+" 999 0", "+OK").expect(">[+lost…")
		}
	}
	stale.send(from+" 1 0 0 "+place, from+" 1 7 0 "+place)
	w.pass(ms)
	deposed.Process().Resume()
	w.pass(100 * ms)
	w.HealAll()
	stale.expect("+OK", "+OK", ">[+retry…")
}

func TestManyChannelsAreListed(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) {
		const channels = 6000 // enough to make it a long command
		var names, confirmations []string
		for i := range channels {
			names, confirmations = append(names, fmt.Sprint("{a}", i)), append(confirmations, `*[$"subscribe"…`)
		}
		dial().send("SUBSCRIBE " + strings.Join(names, " ")).expect(confirmations...)
		dial().says("PUBSUB CHANNELS *5999", `*[$"{a}5999"]`, "PUBSUB SHARDCHANNELS", "*[]", "PING", "+PONG")
	})
}

func TestAMessageThatIsLongToMatchIsHeardOnce(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) {
		sub, pub, channel := dial(), dial(), strings.Repeat("x", 10_000)+"7"
		for i := range 100 {
			sub.says(fmt.Sprint("PSUBSCRIBE *x", i), `*[$"psubscribe"…`)
		}
		pub.says("PUBLISH "+channel+" a", ":1", "MULTI", "+OK", "INCR {a}", "+QUEUED", "PUBLISH "+channel+" b", "+QUEUED", "EXEC", "*[:1 :1]")
		for _, payload := range []string{"a", "b"} {
			sub.expect(fmt.Sprintf(`*[$"pmessage" $"*x7" $%q $%q]`, channel, payload))
		}
		sub.says("PING", `*[$"pong" $""]`)
	})
}

func TestANodeClosesItsGreediestListenerWhenAllHaveTooManyTopics(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	subscriber := w.dial().says("SUBSCRIBE news", `*[$"subscribe" $"news" :1]`)
	listen := func(patterns int) *conn {
		c := w.dialer("news")().says("HELLO 3", "%…")
		for i := range patterns {
			c.send(fmt.Sprintf("LISTEN.TO PATTERN p%d* 1", i))
		}
		return c.expect(slices.Repeat([]string{"+OK"}, patterns)...)
	}
	greediest := listen(4096)
	var other *conn
	for range 15 {
		other = listen(4000)
	}
	greediest.expect(slices.Repeat([]string{`>[+crowded…`}, 8)...).expectEnd()
	other.says("PING", "+PONG")
	w.dial().says("PUBLISH news still", ":1")
	subscriber.expect(`*[$"message" $"news" $"still"]`)
}

func TestTooManyTopicsOnANodeCostASubscriberAndNoLink(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	modest, greedy, command := w.dial().says("SUBSCRIBE news", "*[…"), w.dial(), "PSUBSCRIBE"
	for i := range 4096 {
		command += fmt.Sprintf(" p%d*", i)
	}
	greedy.send(command).expect(slices.Repeat([]string{"*[…"}, 4096)...)
	dial := w.dialer("news")
	for range 15 {
		c := dial().says("HELLO 3", "%…")
		for i := range 4000 {
			c.send(fmt.Sprintf("LISTEN.TO PATTERN p%d* 1", i))
		}
		c.expect(slices.Repeat([]string{"+OK"}, 4000)...)
	}
	greedy.expectEnd()
	w.dial().says("PUBLISH news still", ":1")
	if modest.expect(message("news", "still")); w.Stats().LinksLost > 0 {
		t.Error("a link was lost")
	}
}

func TestSubscribersAreCountedThroughAFailover(t *testing.T) {
	for command, reply := range map[string]string{"PUBLISH news x": ":1", "PUBSUB NUMSUB news": `*[$"news" :1]`} {
		t.Run(command, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			far := w.NewMachine("far")
			p := far.Boot()
			must(gateway.Start(p, w.config, must(p.Listen("far:6379")), nil))
			w.dialFrom(w.clients, "far:6379").says("SUBSCRIBE news", "*[…")
			for _, m := range w.machines {
				w.Slow(far, m, 30*ms, 0)
			}
			c := w.dial().says(command, reply)
			w.active("news").Process().Kill()
			for range 20 {
				c.says(command, reply)
			}
		})
	}
}

func TestAFrozenGatewaysSubscribersAreCountedThroughAFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.NewMachine("far").Boot()
	must(gateway.Start(far, w.config, must(far.Listen("far:6379")), nil))
	sub := w.dialFrom(w.clients, "far:6379").says("SUBSCRIBE news", "*[…", "SUBSCRIBE {news}old", "*[…", "UNSUBSCRIBE {news}old", "*[…")
	active := w.active("news")
	w.allBut(active, func(m *simhost.Machine) { // since cluster clients add up the nodes' counts
		w.dialFrom(w.clients, m.Name()+":7000").says("PUBSUB NUMSUB news", `*[$"news" :0]`, "PUBSUB CHANNELS", "*[]")
	})
	far.Pause()
	active.Process().Kill()
	w.dial().says("PUBLISH news x", ":1", "PUBLISH {news}old x", ":0", "PUBSUB NUMSUB news", `*[$"news" :1]`, "PUBSUB CHANNELS", `*[$"news"]`)
	far.Resume()
	sub.expect(message("news", "x"))
	w.dial().says("PUBLISH news y", ":1")
}

func TestSubscribersAreCountedThroughARestartOfAllNodes(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * ms, 40 * ms, 100 * ms} {
		t.Run(fmt.Sprint("a gateway ", delay, " away"), func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: 10 * time.Second})
			far := w.NewMachine("far")
			p := far.Boot()
			must(gateway.Start(p, w.config, must(p.Listen("far:6379")), nil))
			sub := w.dialFrom(w.clients, "far:6379").says("SUBSCRIBE news", "*[…")
			for _, m := range w.machines {
				w.Slow(far, m, delay, 0)
				w.Slow(m, far, delay, 0)
			}
			for range 5 {
				w.restartAll()
				w.dial().says("PUBLISH news x", ":1")
				sub.expect(message("news", "x"))
				w.settle()
			}
		})
	}
}
