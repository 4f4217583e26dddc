package gateway_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
)

// cache is a tracking client, and the keys that it has not been told to forget.
type cache struct {
	*conn
	keys  map[string]bool
	nulls int
}

func newCache(c *conn) *cache { return &cache{conn: c.tracks(""), keys: map[string]bool{}} }

// ask takes the invalidations that come before a command's reply.
func (c *cache) ask(command string) {
	for reply := c.send(command).next(); reply.Kind == '>'; reply = c.next() {
		if reply.String() == invalidateAll {
			c.nulls++
			clear(c.keys)
		} else {
			delete(c.keys, reply.Parts[1].Parts[0].Text)
		}
	}
}

func (c *cache) read(prefix string, count, keyBytes int) *cache {
	for i := range count {
		key := fmt.Sprintf("%s%0*d", prefix, keyBytes-len(prefix), i)
		c.ask("GET " + key)
		c.keys[key] = true
	}
	return c
}

func (c *cache) count() int {
	c.w.pass(50 * ms)
	c.ask("PING")
	return len(c.keys)
}

func TestAllUsersAndWorkersShareTheRoomForTrackedKeys(t *testing.T) {
	const room, keyBytes, names = 1 << 20, 10 << 10, "abcd"
	users := must(auth.ParseUsers("a data pw\nb data pw\nc data pw\nd data pw"))
	w := newWorld(t, gateway.Config{Workers: 2, BufferBytes: 2 * room, Users: func() auth.Users { return users }})
	var caches []*cache
	for _, name := range strings.Split(names, "") {
		caches = append(caches, newCache(w.dial().says("AUTH "+name+" pw", "+OK")).read(name, room/keyBytes, keyBytes))
		total := 0
		for i, c := range caches {
			if total += c.count(); len(c.keys) < room/keyBytes/len(caches)*2/3 || c.nulls > 0 {
				t.Errorf("of %d users, number %d keeps %d keys, after %d nulls", len(caches), i, len(c.keys), c.nulls)
			}
		}
		if total*keyBytes > room {
			t.Fatalf("%d users keep %d KiB of keys", len(caches), total*keyBytes>>10)
		}
	}
}

func TestOneWorkerMayTrackAllOfAUsersKeys(t *testing.T) {
	const keyBytes, most = 60 << 10, 32 << 20 / (60 << 10)
	w := newWorld(t, gateway.Config{Workers: 8})
	first := newCache(w.dial()).read("a", most-10, keyBytes)
	if kept := first.count(); kept != most-10 {
		t.Fatalf("it keeps %d keys of %d", kept, most-10)
	}
	if second := newCache(w.dial()).read("b", 50, keyBytes); second.count() != 50 || first.count()+50 > most {
		t.Errorf("two workers keep %d and %d keys, where %d fit", len(first.keys), len(second.keys), most)
	}
}

func TestTrackedKeysGiveWayToBuffers(t *testing.T) {
	const limit, keyBytes = 8 << 20, 30 << 10
	w := newWorld(t, gateway.Config{BufferBytes: limit})
	c, other := newCache(w.dial()).read("k", 120, keyBytes), w.dial().says("MULTI", "+OK")
	for range 60 {
		other.says("ECHO "+strings.Repeat("x", 50<<10), "+QUEUED")
	}
	if kept := c.count(); kept*keyBytes > limit/4 || w.Stats().Shed > 0 {
		t.Errorf("it keeps %d keys, and %d clients were closed", kept, w.Stats().Shed)
	}
}

func TestInvalidationsThatAreNotReadCountAgainstTheBuffers(t *testing.T) {
	const limit, keyBytes, clients, keys = 8 << 20, 30 << 10, 8, 60
	w := newWorld(t, gateway.Config{BufferBytes: limit})
	var stalled []*cache
	for i := range clients {
		c, writer := newCache(w.dial()).read(fmt.Sprint(i), keys, keyBytes), w.dial()
		for _, key := range slices.Sorted(maps.Keys(c.keys)) {
			writer.says("SET "+key+" 1", "+OK")
		}
		stalled = append(stalled, c)
	}
	w.pass(time.Second)
	named := 0
	for _, c := range stalled {
		if c.count(); c.nulls == 0 {
			named += keys - len(c.keys)
		}
	}
	if named*keyBytes > limit || w.Stats().Shed > 0 { // some wait in the sockets
		t.Errorf("%d MiB of invalidations were kept, and %d clients were closed", named*keyBytes>>20, w.Stats().Shed)
	}
}

func TestAWriteOfManyKeysClosesNoneOfManyReadersOfAPrefix(t *testing.T) {
	const keys = 4000
	w := newWorld(t, gateway.Config{BufferBytes: 4 << 20})
	w.ShortIO = 0
	write := "MSET"
	for i := range keys {
		write += fmt.Sprintf(" {seat}%d 1", i)
	}
	var caches []*cache
	for _, count := range []int{1, 100} {
		for len(caches) < count {
			caches = append(caches, &cache{conn: w.dial().tracks("BCAST PREFIX {seat}")})
		}
		w.dial().says(write, "+OK")
		for _, c := range caches {
			c.keys, c.nulls = map[string]bool{"{seat}0": true, fmt.Sprint("{seat}", keys-1): true}, 0
			if c.count() != 0 || (c.nulls == 0) != (count == 1) {
				t.Fatalf("of %d readers, one keeps %d keys after %d nulls", count, len(c.keys), c.nulls)
			}
		}
	}
}

func TestAnOutageThatInvalidatesAllKeysClosesNoReader(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 4 << 20})
	w.ShortIO = 0
	var caches []*cache
	for range 80 {
		caches = append(caches, newCache(w.dial()).read("{k}", 100, 1000))
	}
	w.outage(func() { w.pass(6 * time.Second) })
	for _, c := range caches {
		if kept := c.count(); kept > 0 {
			t.Fatalf("a reader keeps %d keys", kept)
		}
	}
}
