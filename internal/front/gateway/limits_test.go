package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/simhost"
)

func newWorldOf(t *testing.T, usersFile string) *world {
	users := must(auth.ParseUsers(usersFile))
	return newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
}

func TestAForbiddenChannelAbortsItsTransaction(t *testing.T) {
	w := newWorldOf(t, "shop data pw prefix=cart:")
	for _, door := range []string{plainAddr, w.active("cart:1").Name() + ":7000"} {
		c := w.dialFrom(w.clients, door).says("AUTH shop pw", "+OK")
		for _, publish := range []string{"PUBLISH orders x", "SPUBLISH orders x", "PUBLISH __keyevent@0__:set card:1"} {
			c.says("MULTI", "+OK", "SET cart:1 paid", "+QUEUED", publish, "-NOPERM…", "EXEC", "-EXECABORT…", "EXISTS cart:1", ":0")
			c.says(publish, "-NOPERM…")
		}
		c.says("EVAL return(redis.call('PUBLISH','orders','x')) 1 cart:1", "-…", "PUBLISH cart:news x", ":0")
	}
}

func TestALimitedUserCreatesNoOtherDatabase(t *testing.T) {
	w := newWorldOf(t, "shop data pw databases=0")
	c := w.dialFrom(w.clients, "n0:7000").says("AUTH shop pw", "+OK")
	for i, request := range []string{"ONCE.OPEN 1 %d", "ONCE.SKIP 2 %d 1 1 1", "ONCE.READ 3 %d 2 2 GET k", "ONCE.UNWATCH 4 %d 0"} {
		c.says(fmt.Sprintf(request, partitions+i), "*[…")
	}
	w.pass(time.Second)
	if made := len(w.settle().Databases); made != 0 {
		t.Errorf("it made %d databases", made)
	}
}

func TestAUsersNamesAreNotThoseOfAUserWithAShorterName(t *testing.T) {
	w := newWorldOf(t, "carts streams pw prefix=cart:\ncarts:eu streams pw prefix=eu:")
	for request, refused := range map[[2]string]bool{
		{"carts", "carts:eu"}: true, {"carts", "carts:eu:audit"}: true, {"carts:eu", "carts"}: true,
		{"carts", "carts"}: false, {"carts", "carts:europe"}: false, {"carts:eu", "carts:eu:audit"}: false,
	} {
		c := w.dialFrom(w.clients, "n0:7000").says("AUTH "+request[0]+" pw", "+OK")
		if reply := c.send("CHANGES.FORGET 0 " + request[1]).next(); strings.HasPrefix(reply.Text, "NOPERM") != refused {
			t.Errorf("%v got %v", request, reply)
		}
	}
}

// newSplitWorld returns a world whose gateway keeps its users, and a function that reloads the nodes with others.
func newSplitWorld(t *testing.T, atGateway string) (w *world, reloadNodes func(usersFile string)) {
	w = newWorldOf(t, "root all toor\n"+atGateway)
	onNodes := w.config.Users()
	w.config.Users = func() auth.Users { return onNodes }
	w.restartAll()
	w.settle()
	return w, func(usersFile string) {
		onNodes = must(auth.ParseUsers("root all toor\n" + usersFile))
		for i, m := range w.machines {
			m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: 1 << 30, MaxConnections: 100}) })
		}
		w.pass(300 * ms)
	}
}

const narrowShop, wideShop = "shop data pw prefix=cart:", "shop data pw prefix=cart: prefix=seat:"

func TestAChannelThatTheNodesWithholdIsRefused(t *testing.T) {
	w, reloadNodes := newSplitWorld(t, wideShop)
	reloadNodes(narrowShop)
	c := w.dial().says("AUTH shop pw", "+OK", "SUBSCRIBE seat:freed", "-NOPERM…", "SUBSCRIBE cart:paid", "*[…")
	reloadNodes(wideShop)
	c.says("SUBSCRIBE seat:freed", "*[…")
	w.dial().says("AUTH root toor", "+OK", "PUBLISH seat:freed 1", ":1")
	c.expect(message("seat:freed", "1"))
}

func TestASubscriberIsClosedWhenTheNodesBeginToWithholdItsMessages(t *testing.T) {
	w, reloadNodes := newSplitWorld(t, wideShop)
	subscribe := func(command string) *conn { return w.dial().says("AUTH shop pw", "+OK", command, "*[…") }
	losers := []*conn{subscribe("SUBSCRIBE seat:freed"), subscribe("PSUBSCRIBE *"), subscribe("SUBSCRIBE __keyevent@0__:set")}
	kept := subscribe("SUBSCRIBE cart:paid")
	reloadNodes(narrowShop)
	for _, c := range losers {
		c.expectEnd()
	}
	later := subscribe("PSUBSCRIBE *")
	w.restartAll()
	w.settle()
	w.dial().says("AUTH root toor", "+OK", "PUBLISH cart:paid 1", ":2")
	kept.expect(message("cart:paid", "1"))
	later.expect(`*[$"pmessage"…`)
	reloadNodes("shop streams pw")
	kept.expectEnd()
}

func TestACommandThatEveryNodeWouldRefuseIsRefusedWhole(t *testing.T) {
	w, reloadNodes := newSplitWorld(t, "shop all pw")
	reloadNodes(narrowShop)
	w.dial().says("AUTH shop pw", "+OK", "MSET cart:1 a seat:1 b", "-NOPERM…", "EXISTS cart:1", ":0")
	reloadNodes("shop read pw")
	w.dial().says("AUTH shop pw", "+OK", "SCRIPT FLUSH", "-NOPERM…")
}

func TestAUsersFirstCommandWaitsForTheNodesGrants(t *testing.T) {
	w, reloadNodes := newSplitWorld(t, "shop all pw")
	reloadNodes(narrowShop)
	w.dial().says("AUTH shop pw", "+OK", "MSET cart:1 a seat:1 b", "-NOPERM…")
}

func TestALenderAppliesItsOwnUsers(t *testing.T) {
	for line, read := range map[string]string{
		"shop data pw prefix=other:": "-NOPERM…", "shop data pw databases=1": "-NOPERM…", "shop read pw": "*[…", "": "-NOPERM…",
		"shop data another-pw": "-NOPERM…",
	} {
		t.Run(line, func(t *testing.T) {
			w := newWorldOf(t, "root all toor\nshop data pw")
			w.reloadOne(w.machines[1], "root all toor\n"+line, func() {})
			there, home := w.keyAt(w.machines[1], "k"), w.keyAt(w.machines[0], "k")
			root, both := w.dial().says("AUTH root toor", "+OK", "SET "+there+" kept", "+OK"), home+" "+there
			c := w.dial().says("AUTH shop pw", "+OK", "MSET "+home+" 1 "+w.keyAt(w.machines[2], "k")+" 1", "+OK")
			c.says("MSETNX "+home+" 2 "+there+" 2", "-NOPERM…", "EVAL return(redis.call('DEL',KEYS[2])) 2 "+both, "-…")
			c.says("EVAL_RO return({redis.call('GET',KEYS[2])}) 2 "+both, read)
			c.says("EVAL return({redis.call('GET',KEYS[2])}) 2 "+both, read)
			c.says("EVAL return({redis.call('SET',KEYS[1],1),redis.call('GET',KEYS[2])}) 2 "+both, read)
			c.says("EVAL return({redis.call('SET',KEYS[1],3),redis.call('SET',KEYS[2],3)}) 2 "+both, "-NOPERM…")
			root.says("MGET "+both, `*[$"1" $"kept"]`)
		})
	}
}

func TestAnExpiryAtALenderIsNoWriteOfAScripts(t *testing.T) {
	w := newWorldOf(t, "root all toor\nshop data pw")
	w.reloadOne(w.machines[1], "root all toor\nshop read pw", func() {})
	there, home := w.keyAt(w.machines[1], "k"), w.keyAt(w.machines[0], "k")
	root, c := w.dial().says("AUTH root toor", "+OK"), w.dial().says("AUTH shop pw", "+OK")
	eval := func(command string) string {
		return "EVAL redis.call('INCR',KEYS[1])~return(redis.call('" + command + "',KEYS[2])) 2 " + home + " " + there
	}
	c.says(eval("HLEN"), ":0")
	w.Slow(w.machines[1], w.machines[0], 10*ms, 0)
	for life := 5; life < 80; life += 3 { // some end while the key travels
		for _, expire := range []string{"PEXPIRE %s %d", "HPEXPIRE %s %d FIELDS 2 a b", "HPEXPIRE %s %d FIELDS 1 a"} {
			root.says("DEL "+there, ":…", "HSET "+there+" a 1 b 2", ":2", fmt.Sprintf(expire, there, life), "…")
			c.says(eval("HGETALL"), "*…")
		}
		root.says("HSET "+there+" a 1", ":…", fmt.Sprint("HPEXPIRE ", there, " ", life, " FIELDS 1 a"), "*[:1]")
		c.says(eval("DEL"), "-NOPERM…")
	}
}

func TestAUserWhomTheNodesGrantNothingIsToldSo(t *testing.T) {
	for name, onNodes := range map[string]string{"removed": "", "nothing in common": "shop data pw prefix=other:"} {
		t.Run(name, func(t *testing.T) {
			w, reloadNodes := newSplitWorld(t, narrowShop)
			login := func() *conn { return w.dial().says("AUTH shop pw", "+OK") }
			subscriber, popper := login().says("SUBSCRIBE cart:paid", "*[…"), login().blocks("BLPOP cart:jobs 0")
			reloadNodes(onNodes)
			subscriber.expectEnd()
			popper.expect("N").expectEnd()
			w.pass(100 * ms)
			early := login().send("SET cart:1 a") // before the nodes have been asked again
			w.pass(100 * ms)
			login().says("GET cart:1", "-NOPERM…", "QUIT", "+OK")
			early.expect("-NOPERM…").expectEnd()
			reloadNodes(narrowShop)
			login().says("SET cart:1 a", "+OK")
		})
	}
}

func TestAReportThatHoldsUpAnUpgradeNamesItsUser(t *testing.T) {
	t.Parallel()
	users := must(auth.ParseUsers("guest read pw"))
	w := newWorldAt(t, gateway.Config{Users: func() auth.Users { return users }}, format.Oldest)
	for _, m := range w.machines {
		w.dialFrom(w.clients, m.Name()+":7000").says("AUTH guest pw", "+OK", `BATON GATEWAY {"id":"1","name":"x:1","user":"other"}`, "+…")
	}
	w.pass(2 * time.Second)
	if left := w.ask(admin.Request{Op: admin.OpStatus}).(*admin.Status).Upgrade.Left; len(left) != 1 || !strings.Contains(left[0], "(user guest)") {
		t.Errorf("left to do: %q", left)
	}
}

func TestAUsersReportNeitherHidesAGatewayNorOverrulesTheOperator(t *testing.T) {
	t.Parallel()
	users := must(auth.ParseUsers("guest read pw"))
	w := newWorldAt(t, gateway.Config{Users: func() auth.Users { return users }}, format.Oldest)
	for _, report := range []string{`{"id":"1","name":"x:1"}`, `{"id":"1","name":"x:0","max_level":99}`} {
		w.dialFrom(w.clients, "n0:7000").says("AUTH guest pw", "+OK", "BATON GATEWAY "+report, "+…")
	}
	finish := func(despite string) *admin.Status {
		w.pass(2 * time.Second)
		w.ask(admin.Request{Op: admin.OpFinishUpgrade, Despite: []string{despite}})
		w.pass(3 * time.Second)
		return w.settle()
	}
	s := finish("elsewhere")
	if s.Level != format.Oldest {
		t.Fatal("the upgrade was finished beside an old gateway")
	}
	if host, _, _ := strings.Cut(s.Gateways[0].Name, ":"); finish(host).Level != format.Latest {
		t.Error("the guest still holds it up")
	}
}

// reloadOne gives one node other users than the rest.
func (w *world) reloadOne(m *simhost.Machine, usersFile string, meanwhile func()) {
	i, common := slices.Index(w.machines, m), w.config.Users
	own := common()
	w.config.Users = func() auth.Users { return own }
	m.Process().Kill()
	w.start(i)
	w.config.Users = common
	w.settle()
	meanwhile()
	own = must(auth.ParseUsers(usersFile))
	m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: 1 << 30, MaxConnections: 100}) })
	w.pass(300 * ms)
}

// keyAt returns one with that prefix whose active is on a machine.
func (w *world) keyAt(m *simhost.Machine, prefix string) string {
	for i := range 100 {
		if key := fmt.Sprint(prefix, i); w.active(key) == m {
			return key
		}
	}
	w.t.Fatal(m.Name(), "is active for nothing")
	return ""
}

func TestASubscriberIsClosedWhenOneOfItsNodesRemovesItsUser(t *testing.T) {
	w := newWorldOf(t, "root all toor\nshop data pw")
	subscribe := func(command, want string) *conn { return w.dial().says("AUTH shop pw", "+OK", command, want) }
	var there, elsewhere string
	var subscribers []*conn
	w.reloadOne(w.machines[1], "root all toor", func() {
		there, elsewhere = w.keyAt(w.machines[1], "c"), w.keyAt(w.machines[0], "c")
		for _, command := range []string{"PSUBSCRIBE *", "SUBSCRIBE " + there, "SUBSCRIBE " + elsewhere} {
			subscribers = append(subscribers, subscribe(command, "*[…"))
		}
	})
	subscribers[0].expectEnd()
	subscribers[1].expectEnd()
	subscribe("SUBSCRIBE "+there, "-NOPERM…")
	w.dial().says("AUTH root toor", "+OK", "PUBLISH "+elsewhere+" 1", ":1")
	subscribers[2].expect(message(elsewhere, "1"))
	w.reloadOne(w.machines[1], "root all toor\nshop data pw", func() {})
	subscribe("PSUBSCRIBE *", "*[…")
}
