package gateway_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

func (c *conn) status() (s admin.Status) {
	c.w.t.Helper()
	if err := json.Unmarshal([]byte(c.send(`BATON ADMIN {"op":"status","KeyNames":true}`).next().Text), &s); err != nil {
		c.w.t.Fatal(err)
	}
	return s
}

// shows checks that a command's reply matches some patterns.
func (c *conn) shows(command string, patterns ...string) *conn {
	c.w.t.Helper()
	reply := c.send(command).next().String()
	for _, pattern := range patterns {
		pattern, absent := strings.CutPrefix(pattern, "!")
		if regexp.MustCompile(pattern).MatchString(reply) == absent {
			c.w.t.Errorf("%s matches %s: %t. It is %.2000s", command, pattern, absent, reply)
		}
	}
	return c
}

func (w *world) logInAt(addr, login string) *conn {
	return w.dialFrom(w.clients, addr).says("AUTH "+login, "+OK")
}

func TestAHotKeyIsNamedWithinFiveSecondsAndOnlyToAdministrators(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	app, root := w.logInAt(plainAddr, "shop pohs"), w.logInAt("n0:7000", "root toor")
	const hot, shown = "<b>\x1b[2J\xff", `"<b>\x1b[2J\xff"`
	// load sends 100 commands, of which some are for the hot key, about every 20 ms. It returns the hot key's rate.
	serial := 0
	load := func(d time.Duration, hotPercent int) (rate float64) {
		began, uses := w.Now(), 0
		for ; w.Now() < began+d; uses += hotPercent {
			commands := slices.Repeat([]string{"GET " + hot}, hotPercent)
			for ; len(commands) < 100; serial++ {
				commands = append(commands, fmt.Sprint("GET cold", serial))
			}
			app.send(commands...).expect(slices.Repeat([]string{"…"}, 100)...)
			w.pass(20 * ms)
		}
		return float64(uses) / (w.Now() - began).Seconds()
	}
	load(2*time.Second, 0)
	if s := root.status(); len(s.Hot) > 0 {
		t.Errorf("an even load has hot keys: %+v", s.Hot)
	}
	rate := load(4500*ms, 10)
	s := root.status()
	if len(s.Hot) != 1 || s.Hot[0].Name != shown || float64(s.Hot[0].Rate) < rate*0.7 || float64(s.Hot[0].Rate) > rate*1.3 {
		t.Fatalf("want %s at %.0f a second, got %+v", shown, rate, s.Hot)
	}
	var sum int64
	for _, p := range s.Partitions {
		if sum += p.Rate; p.Rate > s.Partitions[s.Hot[0].Partition].Rate {
			t.Errorf("partition %d is busier than the hot key's", p.ID)
		}
	}
	if all := float64(sum); all < 9*rate || all > 11*rate {
		t.Errorf("the partitions add up to %d commands a second, want %.0f", sum, 10*rate)
	}
	if s := w.logInAt("n0:7000", "shop pohs").status(); len(s.Hot) != 1 || s.Hot[0].Name != "" {
		t.Errorf("a user without the admin right is shown %+v", s.Hot)
	}
	if w.pass(5 * time.Second); len(root.status().Hot) > 0 {
		t.Error("the key stays hot")
	}
}

func TestTheLargestKeysAreFoundAndFollowed(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	app, root := w.dial(), w.dialFrom(w.clients, "n0:7000")
	want := func(keys string) {
		t.Helper()
		w.pass(3 * time.Second)
		var got []string
		for _, k := range root.status().Large {
			got = append(got, fmt.Sprint(k.Name, " ", k.Type, " ", k.Bytes/1000))
		}
		if strings.Join(got, ", ") != keys {
			t.Errorf("the largest keys are %q, want %s", got, keys)
		}
	}
	app.says("EVAL for~i=1,2000~do~redis.call('SET',KEYS[1]..i,i)~end~return~1 1 {s}", ":1")
	app.says("SETRANGE {s}big 50000 x", ":50001", "RPUSH list"+strings.Repeat(" "+strings.Repeat("v", 99), 900), ":900")
	want("list list 90, {s}big string 50")
	if p := root.status().Partitions[root.status().Large[1].Partition]; p.Keys < 2001 || p.MemoryBytes < 100_000 {
		t.Errorf("the partition is said to have %d keys in %d bytes", p.Keys, p.MemoryBytes)
	}
	app.says("LTRIM list 0 399", "+OK")
	want("{s}big string 50, list list 40")
	if m := w.active("{s}big"); m == w.machines[0] {
		root = w.dialFrom(w.clients, "n1:7000")
	}
	w.active("{s}big").Process().Kill()
	want("{s}big string 50, list list 40")
	app.says("DEL {s}big", ":1")
	long := strings.Repeat("n", 3000)
	app.says("SET "+long+" v", "+OK")
	want(`list list 40, "` + long[:128] + `"… string 3`)
	app.says("DEL "+long, ":1")
	want("list list 40")
}

func TestInfoThroughAGatewayHasItsTrafficAndTheClustersData(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	other, direct := w.keyApartFrom("a"), w.dialFrom(w.clients, w.active("a").Name()+":7000")
	c := w.dial().says("SET a 1", "+OK", "SET "+other+" 1 EX 100", "+OK", "SET {a}brief 1 PX 1", "+OK")
	c.says("MGET a {a}none", "…", "GET "+other, `$"1"`, "EVAL_RO return~redis.call('GET',KEYS[1]) 1 a", `$"1"`, "INCR a", ":2")
	c.says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "…")
	c.says("SELECT 3", "+OK", "SET a 1", "+OK")
	c.shows("INFO all", `cmdstat_set:calls=4,usec=[1-9]`, `cmdstat_mget:calls=1,`, `total_commands_processed:13\D`, `total_net_input_bytes:[1-9]\d\d\D`, `blocked_clients:0`)
	w.pass(5 * time.Second)
	data := []string{`keyspace_hits:3\D`, `keyspace_misses:1\D`, `expired_keys:1\D`, `db0:keys=2,expires=1,`, `db3:keys=1,expires=0,`, `used_memory:[1-9]`}
	c.shows("INFO", append(data, "!cmdstat")...)
	direct.shows("INFO everything", `keyspace_hits:2\D`, `keyspace_misses:1\D`, `db0:keys=1,`, `cmdstat_incr:calls=2,`, `cmdstat_exec:calls=1,`, `!cmdstat_once`, `total_net_output_bytes:[1-9]`)

	// The counts do not fall with a node's, and INFO does not need the cluster.
	victim := w.active("a")
	victim.Process().Kill()
	w.start(int(victim.Name()[1] - '0'))
	w.pass(10 * time.Second)
	c.shows("INFO", data...)
	for _, m := range w.machines {
		m.Process().Kill()
	}
	c.shows("INFO", data...)
}

func TestStatusListsGatewaysAndNodesRememberTheLoad(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 2, Version: "v9"})
	c := w.dial()
	for until := w.Now() + 5*time.Second; w.Now() < until; w.pass(100 * ms) {
		c.says("GET k", "…")
	}
	if g := w.settle().Gateways; len(g) != 1 || !strings.HasSuffix(g[0].Name, ":6379") || g[0].Connections != 1 || g[0].Version != "v9" || g[0].Rate == 0 {
		t.Errorf("the gateways are %+v", g)
	}
	loaded := func() (seconds int, span time.Duration) {
		past := w.ask(admin.Request{Op: admin.OpPast}).([]admin.Moment)
		for _, m := range past {
			if m.ReadRate > 5 && m.ReadRate < 15 && m.ReadP99 > 0 {
				seconds++
			}
		}
		return seconds, time.Duration(past[len(past)-1].Time-past[0].Time) * ms
	}
	w.Stop()
	w.pass(3 * time.Second)
	w.machines[0].Process().Kill()
	w.start(0)
	if w.pass(5 * time.Second); len(w.settle().Gateways) > 0 {
		t.Error("a stopped gateway is still listed")
	}
	if seconds, _ := loaded(); seconds < 3 || seconds > 6 {
		t.Errorf("a restarted node shows %d of the 5 seconds of load", seconds)
	}
	w.pass(16 * time.Minute)
	if seconds, span := loaded(); seconds > 0 || span < 15*time.Minute-5*time.Second || span > 15*time.Minute {
		t.Errorf("it shows %d seconds of load in the last %v", seconds, span)
	}
}

func TestAGatewaysSlowLogHasTheCommandsThatItsClientsWaitedFor(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	app, root := w.logInAt(plainAddr, "shop pohs"), w.logInAt(plainAddr, "root toor")
	app.says("CLIENT SETNAME till", "+OK", "SET k quick", "+OK")
	root.says("SLOWLOG RESET", "+OK")
	slowly := func(commands ...string) {
		w.active("k").Disk().Stall(60 * ms)
		app.send(commands...).expect(slices.Repeat([]string{"…"}, len(commands))...)
	}
	app.send("BLPOP jobs 0.3")
	w.pass(200 * ms)
	root.shows("INFO clients", `blocked_clients:1\D`)
	app.expect("…").says("GET k", `$"quick"`, "SLOWLOG LEN", ":0")
	slowly("SET k " + strings.Repeat("v", 200))
	root.shows("SLOWLOG GET", `"SET".*"k".*"v{128}\.\.\. \(72 more bytes\)".*"till"`)
	slowly("MULTI", "SET k secret", "INCR {k}n", "EXEC")
	root.shows("SLOWLOG GET 1", `"EXEC".*"SET".*"k".*"INCR".*"{k}n"`, "!secret", "!more bytes")
	slowly("MSET k 1 other 2")
	root.shows("SLOWLOG GET 1", `"MSET".*"k".*"other"`)
	slowly("MSETNX k 1 other 2")
	root.shows("SLOWLOG GET 1", `"MSETNX".*"k".*"other"`)
	app.says("SLOWLOG LEN", ":4", "SLOWLOG GET", "-NOPERM…", "SLOWLOG RESET", "-NOPERM…")
	root.says("SLOWLOG GET -2", "-ERR count…", "SLOWLOG RESET", "+OK", "SLOWLOG LEN", ":0")
}

func TestTheSlowLogSaysWhy(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	app, active := w.dial().says("SET k 1", "+OK"), w.active("k")
	where := func(m *simhost.Machine) string {
		return fmt.Sprintf(`"partition" :%d \$"node" \$"%s:7000"`, resp.Slot([]byte("k"))*partitions/partmap.Slots, m.Name())
	}
	const little, much = `:\d{1,4}\D`, `:\d{5,6}\D`

	active.Disk().Stall(60 * ms)
	app.says("SET k 2", "+OK")
	w.pass(10 * ms) // for the node to say why
	app.shows("SLOWLOG GET 1 WHY", where(active), `"cause" \$"disk"`, `"queued-us" `+little, `"node-us" `+much)
	app.shows("SLOWLOG GET", "!cause").says("SLOWLOG GET 1 WHAT", "-ERR…")

	w.Slow(active, w.front, 60*ms, 0)
	app.says("STRLEN k", ":1", "SET k 3", "+OK").shows("SLOWLOG GET 1 WHY", `"SET"`, `"held-us" `+much)
	w.Slow(active, w.front, 0, 0)

	active.Process().Pause()
	app.says("MGET k other", "*[…")
	active.Process().Resume()
	app.shows("SLOWLOG GET 1 WHY", `"cause" \$"role-change"`, `"queued-us" `+much, where(active))

	active = w.active("k")
	w.Cut(w.front, active)
	app.says("GET k", "-UNAVAILABLE…").shows("SLOWLOG GET 1 WHY", where(active), `"cause" \$"no-link"`)
}

func TestTheSlowLogNamesTheNodeThatHeldAWriteUp(t *testing.T) {
	for name, c := range map[string]struct {
		slow  []int // counted from the active
		pause time.Duration
		cause string
	}{
		"a replica's disk":      {[]int{1}, 0, "replica"},
		"the other's":           {[]int{2}, 0, "replica"},
		"a paused replica":      {[]int{1}, 60 * ms, "replica"},
		"one that gets dropped": {[]int{2}, 500 * ms, "replica"},
		"both replicas":         {[]int{1, 2}, 0, "replicas"},
		"every disk":            {[]int{0, 1, 2}, 0, "disk"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			app, active := w.dial().says("SET k 1", "+OK"), slices.Index(w.machines, w.active("k"))
			named := w.machines[active]
			for _, i := range c.slow {
				m := w.machines[(active+i)%3]
				if c.pause == 0 {
					m.Disk().Stall(70 * ms)
				} else {
					m.Process().Pause()
					w.After(c.pause, m.Process().Resume)
				}
				if len(c.slow) == 1 {
					named = m
				}
			}
			app.says("SET k 2", "+OK")
			w.pass(10 * ms)
			app.shows("SLOWLOG GET 1 WHY", fmt.Sprintf(`"node" \$"%s:7000" \$"cause" \$"%s"`, named.Name(), c.cause))
		})
	}
}

func TestClientListShowsAUserItsOwnConnections(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	for _, addr := range []string{plainAddr, "n0:7000"} {
		w.dialFrom(w.clients, addr).says("PING", "-NOAUTH…")
		w.logInAt(addr, "shop pohs").says("CLIENT SETNAME other", "+OK")
		w.logInAt(addr, "root toor").shows("CLIENT LIST", "name=other", "user=root", "user=default")
		w.logInAt(addr, "shop pohs").shows("CLIENT LIST", "name=other", "!user=root", "!user=default").shows("CLIENT LIST ID 1 2 3 4 5 6", "!user=root")
		w.logInAt(addr, "shop pohs").says("CLIENT SETNAME listener", "+OK", "SUBSCRIBE news", "…")
		w.logInAt(addr, "shop pohs").shows("CLIENT LIST TYPE pubsub", "name=listener", "!name=other").shows("CLIENT LIST TYPE normal", "!name=listener", "name=other")
	}
}
