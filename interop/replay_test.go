//go:build interop

package interop

import (
	"errors"
	"io"
	"strconv"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster/wire"
)

var origins = []changes.Origin{changes.Start, changes.Snapshot}

// replay empties the sink, and rebuilds the cluster's data there from the change streams. Commands cannot give a Redis stream
// all its state, so those are checked here, and are empty in the sink.
func replay(t *testing.T, c *wire.Cluster, from changes.Origin, sink *wire.Conn) {
	consumer, err := changes.Follow(t.Context(), changes.Config{Addrs: c.Addrs(), From: from, UntilNow: true, RedisStreams: true, Accept: []changes.Op{changes.OpOverwrite, changes.OpTouchFields}})
	c.Must(err)
	defer consumer.Close()
	commands, timelines := [][]string{{"FLUSHALL"}}, replayedTimelines{}
	for {
		events, err := consumer.Poll(t.Context())
		if errors.Is(err, io.EOF) {
			break
		}
		c.Must(err)
		for _, e := range events {
			for _, change := range e.Changes {
				commands = append(commands, commandsOf(change)...)
				timelines.apply(change)
			}
		}
	}
	timelines.check(t, c)
	for i, r := range sink.Pipeline(commands...) {
		if r.Kind == '-' {
			t.Fatalf("replaying %q: %s", commands[i], r)
		}
	}
}

const spliceScript = `local old, at, n = redis.call('LRANGE', KEYS[1], 0, -1), tonumber(ARGV[1]), tonumber(ARGV[2])
assert(at + n <= #old, 'the splice is outside the list')
for i = 1, at do redis.call('RPUSH', KEYS[1], old[i]) end
for i = 3, #ARGV do redis.call('RPUSH', KEYS[1], ARGV[i]) end
for i = at + n + 1, #old do redis.call('RPUSH', KEYS[1], old[i]) end
redis.call('LTRIM', KEYS[1], #old, -1)`

// commandsOf returns commands with the effect that docs/streams.md gives a change.
func commandsOf(c changes.Change) (commands [][]string) {
	key := string(c.Key)
	add := func(name string, args ...string) { commands = append(commands, append([]string{name, key}, args...)) }
	switch c.Op {
	case changes.OpOverwrite:
		add("SETRANGE", strconv.Itoa(c.Index), string(c.Value))
		return commands
	case changes.OpTouchFields:
		for _, m := range c.Members {
			if m.DeadlineMs() == 0 {
				add("HPERSIST", "FIELDS", "1", string(m.Name))
			} else {
				add("HPEXPIREAT", string(m.Value), "FIELDS", "1", string(m.Name))
			}
		}
		return commands
	}
	if c.Op != changes.OpPatch && c.Op != changes.OpTouch {
		add("DEL")
	}
	if c.Op == changes.OpDelete || c.Op == changes.OpExpire {
		return commands
	}
	switch c.Type {
	case changes.TypeString:
		add("SET", string(c.Value))
	case changes.TypeStream:
		if c.Op == changes.OpPut {
			commands = append(commands, []string{"XGROUP", "CREATE", key, "g", "0", "MKSTREAM"})
		}
	case changes.TypeList:
		splice := []string{"EVAL", spliceScript, "1", key, strconv.Itoa(c.Index), strconv.Itoa(c.Remove)}
		for _, element := range c.Elements {
			splice = append(splice, string(element))
		}
		commands = append(commands, splice)
	}
	for _, m := range c.Members {
		switch name, value := string(m.Name), string(m.Value); {
		case m.Value == nil:
			add(map[changes.Type]string{changes.TypeHash: "HDEL", changes.TypeSet: "SREM", changes.TypeZSet: "ZREM"}[c.Type], name)
		case c.Type == changes.TypeHash:
			add("HSET", name, value)
		case c.Type == changes.TypeSet:
			add("SADD", name)
		default:
			add("ZADD", value, name)
		}
	}
	switch {
	case c.Op == changes.OpPatch:
	case c.DeadlineMs == 0:
		add("PERSIST")
	default:
		add("PEXPIREAT", strconv.FormatInt(c.DeadlineMs, 10))
	}
	return commands
}
