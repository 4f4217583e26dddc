package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const neighbours = "root all toor\na data pw prefix=a:\nb data pw prefix=b:\none data pw databases=1"

func (w *world) loginAt(door, login string) *conn {
	return w.dialFrom(w.clients, door).says("AUTH "+login, "+OK")
}

func TestALimitedUserCountsOnlyItsOwnKeys(t *testing.T) {
	w := newWorldOf(t, neighbours)
	root, a := w.loginAt(plainAddr, "root toor"), w.loginAt(plainAddr, "a pw")
	const fill = "EVAL for~i=1,2500~do~redis.call('SET',KEYS[1]..i,1)~end~return~1 1 " // more keys than one step takes
	for _, database := range []string{"0", "1"} {
		root.says("SELECT "+database, "+OK", fill+"b:{x}", ":1", "SET b:2 1", "+OK")
		a.says("SELECT "+database, "+OK", "DBSIZE", ":0", fill+"a:{x}", ":1", "DBSIZE", ":2500")
		root.says("DBSIZE", ":5001")
	}
	a.says("EVAL return~redis.call('DBSIZE') 0", ":2500", "MULTI", "+OK", "SET a:new 1", "+QUEUED", "DBSIZE", "+QUEUED", "EXEC", "*[+OK :2501]")
	w.loginAt(w.active("{x}").Name()+":7000", "a pw").says("DBSIZE", ":2500")
}

func TestInfoCountsNoKeysThatItsUserMayNotSee(t *testing.T) {
	w := newWorldOf(t, neighbours)
	w.loginAt(plainAddr, "root toor").says("SET b:1 1", "+OK", "SELECT 1", "+OK", "SET b:1 1", "+OK")
	w.pass(5 * time.Second)
	for login, want := range map[string][2]bool{"root toor": {true, true}, "one pw": {false, true}, "a pw": {}} {
		text := w.loginAt(plainAddr, login).send("INFO keyspace").next().Text
		if got := [2]bool{strings.Contains(text, "db0:"), strings.Contains(text, "db1:")}; got != want {
			t.Errorf("%s got %q", login, text)
		}
	}
}

func TestNoFigureTellsALimitedUserOfOthersKeys(t *testing.T) {
	w := newWorldOf(t, neighbours)
	door := w.active("b:1").Name() + ":7000"
	w.loginAt(plainAddr, "root toor").says("SET b:1 1", "+OK", "GET b:1", "…", "SELECT 2", "+OK", "SET b:1 1", "+OK")
	w.pass(5 * time.Second)
	for login, not := range map[string]string{"root toor": "", "a pw": "!", "one pw": "!"} {
		c := w.loginAt(door, login)
		c.shows(`BATON ADMIN {"op":"status"}`, `serving\W+true`, not+`\Wkeys\W+[1-9]`, not+`memory_bytes\W+[1-9]`, not+`writes\W+[1-9]`, not+`seq\W+[1-9]`)
		c.shows(`BATON ADMIN {"op":"past"}`, not+"write_rate").shows(`BATON ADMIN {"op":"log"}`, not+"epoch")
		c.shows(`BATON GATEWAY {}`, not+`\Wkeys\W+[1-9]`).shows(`BATON GATEWAY {"count":"members"}`, not+`copies\W+\w{12}`)
		for _, c := range []*conn{c, w.loginAt(plainAddr, login)} {
			c.shows("INFO", not+"used_memory", not+"keyspace_hits", not+"expired_keys")
		}
	}
}

func TestAGatewayGivesEachUserItsFiguresWhoeverCameFirst(t *testing.T) {
	w := newWorldOf(t, neighbours)
	w.loginAt(w.active("b:1").Name()+":7000", "root toor").says("SET b:1 1", "+OK")
	w.loginAt(plainAddr, "a pw").says("SET a:1 1", "+OK")
	one := w.loginAt(plainAddr, "one pw").says("SELECT 1", "+OK", "SET k 1", "+OK")
	w.pass(5 * time.Second)
	one.shows("INFO", `db1:keys=1,`, "!db0", "!uncounted")
	root := w.loginAt(plainAddr, "root toor").says("GET a:1", `$"1"`)
	w.pass(5 * time.Second)
	root.shows("INFO", `db0:keys=2,`, `db1:keys=1,`, `used_memory:[1-9]`, "!uncounted")
}

func TestALimitedUserHasScriptsOfItsOwn(t *testing.T) {
	w := newWorldOf(t, neighbours)
	for _, door := range []string{plainAddr, w.active("{x}").Name() + ":7000"} {
		root, a, b := w.loginAt(door, "root toor"), w.loginAt(door, "a pw"), w.loginAt(door, "b pw")
		ofRoot := a.send("SCRIPT LOAD return~1").next().Text
		root.says("SCRIPT FLUSH", "+OK", "EVAL return~1 1 {x}", ":1")
		ofB, given := b.send("SCRIPT LOAD return~2").next().Text, root.send("SCRIPT LOAD return~3").next().Text
		exists := fmt.Sprint("SCRIPT EXISTS ", ofRoot, " ", ofB, " ", given)
		a.says(exists, "*[:0 :0 :1]", "EVALSHA "+ofRoot+" 1 a:{x}", "-NOSCRIPT…", "EVALSHA "+ofB+" 1 a:{x}", "-NOSCRIPT…", "EVALSHA "+given+" 1 a:{x}", ":3")
		if text := a.send("INFO memory").next().Text; !strings.Contains(text, "number_of_cached_scripts:1\r") {
			t.Errorf("at %s it got %q", door, text)
		}
		for i := range 1100 {
			a.says(fmt.Sprint("SCRIPT LOAD return~", i), "$…")
		}
		a.says("SCRIPT FLUSH", "+OK", exists, "*[:0 :0 :1]")
		b.says(exists, "*[:0 :1 :1]", "EVALSHA "+ofB+" 1 b:{x}", ":2")
		root.says(exists, "*[:1 :1 :1]", "EVALSHA "+ofB+" 1 {x}", ":2", "SCRIPT FLUSH", "+OK")
		b.says(exists, "*[:0 :0 :0]")
	}
}

func TestAHomeAsksForAScriptThatItHasOnlyForAnotherUser(t *testing.T) {
	w := newWorldOf(t, neighbours)
	for _, user := range []string{"a", "b"} {
		c := w.loginAt(plainAddr, user+" pw")
		hash := c.send("SCRIPT LOAD return~redis.call('INCR',KEYS[1])+redis.call('INCR',KEYS[2])").next().Text
		c.says("EVALSHA "+hash+" 2 "+user+":{x} "+user+":{y}", ":2", "EVALSHA "+hash+" 2 "+user+":{z}1 "+user+":{z}2", ":2")
	}
}
