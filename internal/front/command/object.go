package command

import (
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func objectCommand() *Spec {
	return container("OBJECT", "Describes how a key is held.",
		reads("ENCODING key", 3, ofObject(objectEncoding), "Returns Redis's name for the nearest way of holding it.").keysAt(2, 2, 1),
		reads("FREQ key", 3, ofObject(objectFreq), "Returns the logarithm of its uses, in a database that evicts by allkeys-lfu.").keysAt(2, 2, 1),
		reads("IDLETIME key", 3, ofObject(objectIdleTime), "Returns the seconds since its last use, in a database that evicts.").keysAt(2, 2, 1),
		reads("REFCOUNT key", 3, ofObject(func(c *Call, _ store.Value) { c.Out.Int(1) }), "Returns 1.").keysAt(2, 2, 1),
	)
}

func ofObject(describe func(*Call, store.Value)) func(*Call) {
	return func(c *Call) {
		if v := c.Tx.Inspect(c.Args[2]); v.Exists() {
			describe(c, v)
		} else {
			c.Out.Null()
		}
	}
}

func objectEncoding(c *Call, v store.Value) {
	names := [...]string{
		record.String: "raw", record.Hash: "hashtable", record.Set: "hashtable", record.SortedSet: "skiplist",
		record.List: "quicklist", record.Timeline: "stream",
	}
	if v.Packed() {
		c.Out.BulkString("listpack")
	} else {
		c.Out.BulkString(names[v.Type()])
	}
}

func objectFreq(c *Call, _ store.Value) {
	if c.Tx.Eviction() == eviction.AllKeysLFU || c.fail("ERR An LFU maxmemory policy is not selected, access frequency not tracked. See baton limit --evict.") {
		_, frequency, _ := c.Tx.Use(c.Args[2])
		c.count(frequency)
	}
}

func objectIdleTime(c *Call, _ store.Value) {
	if idleMs, _, noted := c.Tx.Use(c.Args[2]); noted || c.fail("ERR This database evicts nothing, idle time not tracked. See baton limit --evict.") {
		c.Out.Int(idleMs / 1000)
	}
}
