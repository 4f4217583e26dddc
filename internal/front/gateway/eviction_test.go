package gateway_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/testing/simhost"
)

const cacheLimit = 1 << 20

var cachedPage = strings.Repeat("x", 4000)

// dialCache makes database 1 a cache, and connects to it.
func (w *world) dialCache(limit int64, policy eviction.Policy) *conn {
	w.ask(admin.Request{Op: admin.OpDatabase, Database: 1, MemoryLimit: &limit, Evicts: &policy})
	w.settle()
	return w.dial().says("SELECT 1", "+OK")
}

// writePages sends a command for each of so many numbers, which must all get OK.
func (c *conn) writePages(command string, from, count int) {
	const pipeline = 20
	for i := from; i < from+count; i++ {
		if c.send(fmt.Sprintf(command, i, cachedPage)); (i-from)%pipeline == pipeline-1 {
			for range pipeline {
				c.expect("+OK")
			}
		}
	}
}

func (w *world) wantCacheNear(bytes int64) admin.Database {
	w.t.Helper()
	w.pass(settleTime)
	d := w.settle().Databases[0]
	if d.MemoryBytes > bytes+bytes/50 || d.MemoryBytes < bytes*8/10 {
		w.t.Fatalf("the cache holds %d bytes, and should hold about %d", d.MemoryBytes, bytes)
	}
	return d
}

func TestACacheStaysAtItsLimitThroughAFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialCache(cacheLimit, eviction.AllKeysLRU).says("SET hot 1", "+OK", "SET cold 1", "+OK")
	listener := w.dial().says("SUBSCRIBE __keyspace@1__:cold", `*[$"subscribe" $"__keyspace@1__:cold" :1]`)
	watcher := w.dial().says("SELECT 1", "+OK", "WATCH cold", "+OK")
	tracker := w.dial().tracks("").says("SELECT 1", "+OK", "GET cold", `$"1"`)
	for round := range 10 {
		w.pass(20 * ms)
		c.says("GET hot", `$"1"`).writePages("SET page%d %s", round*100, 100)
	}
	listener.expect(`*[$"message" $"__keyspace@1__:cold" $"evicted"]`)
	watcher.says("MULTI", "+OK", "SET cold 2", "+QUEUED", "EXEC", "N")
	tracker.expectInvalidated("cold")
	d := w.wantCacheNear(cacheLimit)

	w.killNamed(d.Partition.Active)
	c.says("DBSIZE", fmt.Sprint(":", d.Keys), "EXISTS cold hot", ":1")
	c.writePages("EVAL return(redis.call('set',KEYS[1],ARGV[1])) 1 page%d %s", 1000, 500)
	w.start(slices.IndexFunc(w.machines, func(m *simhost.Machine) bool { return m.Name() == d.Partition.Active }))
	w.wantCacheNear(cacheLimit)

	w.ask(admin.Request{Op: admin.OpDatabase, Database: 1, MemoryLimit: new(int64(cacheLimit / 4))})
	w.wantCacheNear(cacheLimit / 4) // with no write
	c.says("SET large "+strings.Repeat("x", cacheLimit), "+OK", "SET small 1", "+OK", "GET small", `$"1"`)
}

func TestAVolatileCacheRefusesWritesOnlyWithNothingLeftToEvict(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialCache(cacheLimit, eviction.VolatileTTL)
	c.writePages("SET brief%d %s EX 600", 0, 400)
	c.writePages("SET lasting%d %s", 0, 200)
	reply := "+OK"
	for i := 200; reply == "+OK" && i < 400; i++ {
		reply = c.last(fmt.Sprint("SET lasting", i, " ", cachedPage))
	}
	if !strings.HasPrefix(reply, "-OOM") || !strings.Contains(reply, "This database is at its limit") {
		t.Fatalf("a full cache gives %s", reply)
	}
	c.says("KEYS brief*", "*[]", "EXISTS lasting0", ":1", "DEL lasting0 lasting1 lasting2", ":3")
	c.says("SET more 1", "+OK")
}

func TestANodeEvictsFromCachesBeforeItRefusesOtherWrites(t *testing.T) {
	const room = 8 << 20
	for full := range 3 { // the cache's active, and its replicas
		t.Run(strconv.Itoa(full), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			cache, sales := w.dialCache(0, eviction.AllKeysLFU), w.dial()
			w.leaveRoom(full, room)
			write := func(c *conn, command string, pages int) {
				for i := 0; i < pages; i += 20 {
					c.writePages(command, i, 20)
					w.pass(20 * ms) // which fills the reserve in half a second
				}
			}
			write(cache, "SET page%d %s", 3000)
			w.wantCacheNear(room * 3 / 4)
			write(sales, "SET seat%d %s", 1800)
			w.pass(time.Second)
			cache.says("DBSIZE", ":0", "SET page 1", "+OK")
			reply := "+OK"
			for i := 0; reply == "+OK" && i < 1000; i++ {
				w.pass(ms)
				reply = sales.last(fmt.Sprint("SET more", i, " ", cachedPage))
			}
			if !strings.Contains(reply, "A node is full") {
				t.Errorf("a full node gives %s", reply)
			}
		})
	}
}

func TestObjectAndInfoDescribeACache(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("SET k 1", "+OK", "OBJECT ENCODING k", `$"raw"`, "OBJECT IDLETIME k", "-ERR This database evicts nothing…", "OBJECT FREQ none", "_")
	c := w.dialCache(cacheLimit, eviction.AllKeysLRU).says("HSET k f 1", ":1", "OBJECT ENCODING k", `$"listpack"`, "OBJECT REFCOUNT k", ":1")
	w.pass(3100 * ms)
	c.says("EXISTS k", ":1", "TTL k", ":-1", "TYPE k", "+hash", "OBJECT IDLETIME k", ":3", "TOUCH k", ":1", "OBJECT IDLETIME k", ":0", "OBJECT FREQ k", "-ERR An LFU…")
	w.dialCache(cacheLimit, eviction.AllKeysLFU).says("SET new 1", "+OK", "OBJECT FREQ new", ":5", "GET new", `$"1"`, "OBJECT FREQ new", ":6")
	c.writePages("SET page%d %s", 0, 400)
	w.pass(5 * time.Second)
	c.shows("INFO", "maxmemory_policy:allkeys-lfu", `evicted_keys:1\d\d\b`)
	w.dial().shows("INFO", "maxmemory_policy:noeviction")
}

func TestEvictionNeedsLevel5(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, gateway.Config{}, format.Level4)
	w.dialCache(cacheLimit, eviction.AllKeysLRU).says("SET k 1", "+OK", "OBJECT IDLETIME k", "-ERR This database evicts nothing…")
}

func TestACacheWithRoomEvictsNothingForValuesThatWereReplaced(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialCache(cacheLimit, eviction.AllKeysLRU)
	c.writePages("SET page%d %s", 0, 180)
	w.slowSyncs(20 * ms)
	const writes = 300
	for range writes {
		c.send("SET page0 " + cachedPage)
	}
	for range writes {
		c.expect("+OK")
	}
	c.says("DBSIZE", ":180")
}
