package bench

import (
	"strconv"
	"sync/atomic"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
)

// page is how many members a range read asks for.
const page = 10

func scriptFamily(b *Bench, _ KV) (s *space, read, write *command) {
	getScript := b.loadScript(`return redis.call('GET', KEYS[1])`)
	setScript := b.loadScript(`return redis.call('SET', KEYS[1], ARGV[1], 'EX', ARGV[2])`)
	read = &command{name: "EVALSHA", judge: judgeValue, send: func(o *op, out []byte) []byte {
		return o.key(words(load.AppendHeader(out, 4), "EVALSHA", getScript, "1"), 0)
	}}
	write = &command{name: "EVALSHA", write: true, judge: set.judge, send: func(o *op, out []byte) []byte {
		return words(o.value(o.key(words(load.AppendHeader(out, 6), "EVALSHA", setScript, "1"), 0), 0), b.lifetime)
	}}
	return b.addSessions(b.Keys), read, write
}

// scanFamily pages through the nodes' keys. Only the form of a page is checked.
func scanFamily(b *Bench, _ KV) (s *space, read, write *command) {
	read = &command{name: "SCAN", unchecked: true}
	read.send = func(o *op, out []byte) []byte {
		return load.AppendCommand(out, "SCAN", strconv.FormatUint(o.head, 10), "COUNT", "100")
	}
	read.judge = func(o *op, reply load.Reply, _ int64) bool {
		if len(reply) < 3 || reply[2].Kind != '*' || len(reply) != 3+reply[2].Len {
			return false
		}
		cursor, err := strconv.ParseUint(string(reply[1].Text), 10, 64)
		if cursor != 0 {
			o.then(read, cursor)
		}
		return err == nil
	}
	return b.addSessions(b.Keys), read, set
}

// counterFamily checks that a counter is at least what was last seen, and at most what was sent.
func counterFamily(b *Bench, _ KV) (s *space, read, write *command) {
	counters := make([]struct{ sent, seen atomic.Uint64 }, b.Keys)
	count := func(name string, adds uint64) *command {
		return &command{
			name: name, write: adds > 0, unchecked: true,
			send: func(o *op, out []byte) []byte {
				c := &counters[o.keys[0].i]
				o.head = c.seen.Load() + adds
				c.sent.Add(adds)
				return o.begin(out, 2, name, 0)
			},
			judge: func(o *op, reply load.Reply, _ int64) bool {
				c := &counters[o.keys[0].i]
				n, err := strconv.ParseUint(string(reply[0].Text), 10, 64)
				switch {
				case err != nil:
					return false
				case n < o.head:
					o.report(check.StaleRead, &o.keys[0], reply)
				case n > c.sent.Load():
					o.report(check.InventedValue, &o.keys[0], reply)
				default:
					for seen := c.seen.Load(); seen < n && !c.seen.CompareAndSwap(seen, n); {
						seen = c.seen.Load()
					}
				}
				return true
			},
		}
	}
	zero := &command{name: "SET", write: true, unchecked: true, judge: set.judge, send: func(o *op, out []byte) []byte {
		return words(o.begin(out, 5, "SET", 0), "0", "EX", b.lifetime)
	}}
	read = count("GET", 0)
	s = b.add(b.Keys, space{naming: naming{name: numbered("counter:"+b.tag(), "").name}, preload: zero, read: read})
	return s, read, count("INCR", 1)
}

// addCollections makes a space of members. Member i is in collection i mod the number of collections.
func (b *Bench) addCollections(w KV, preload, read *command) *space {
	members := max(w.Members, 1)
	n := b.Keys / members
	key := numbered(w.Family+":"+b.tag(), "").name
	name := func(out []byte, i int) []byte { return key(out, i%n) }
	return b.add(n*members, space{naming: naming{name: name}, size: b.ValueSize, preload: preload, read: read, immortal: n})
}

func appendMember(b []byte, id uint64) []byte {
	return load.EndWord(appendHex(load.BeginWord(b, 16), id))
}

func (o *op) member(b []byte) []byte { return appendMember(b, uint64(o.keys[0].i)) }

// fieldIndex undoes member. It returns -1 for any other name.
func fieldIndex(name []byte) int {
	i, err := strconv.ParseUint(string(name), 16, 31)
	if err != nil {
		return -1
	}
	return int(i)
}

// judgeAdded accepts the count of new members from a write to one. After the preload there are none.
func judgeAdded(o *op, reply load.Reply, _ int64) bool {
	return is(reply, ':', "0") || !o.caller.preloaded && is(reply, ':', "1")
}

var getField = &command{name: "HGET", judge: judgeValue, send: func(o *op, out []byte) []byte {
	return o.member(o.begin(out, 3, "HGET", 0))
}}

var setField = &command{name: "HSET", write: true, judge: judgeAdded, send: func(o *op, out []byte) []byte {
	return o.value(o.member(o.begin(out, 4, "HSET", 0)), 0)
}}

func hashFamily(b *Bench, w KV) (s *space, read, write *command) {
	return b.addCollections(w, setField, getField), getField, setField
}

// zsetFamily makes each member's score its version.
func zsetFamily(b *Bench, w KV) (s *space, read, write *command) {
	read = &command{
		name: "ZSCORE",
		send: func(o *op, out []byte) []byte { return o.member(o.begin(out, 3, "ZSCORE", 0)) },
		judge: func(o *op, reply load.Reply, now int64) bool {
			score, err := strconv.ParseFloat(string(reply[0].Text), 64)
			if err != nil && reply[0].Kind != '_' {
				return false
			}
			o.saw(check.Version(score), reply, now)
			return true
		},
	}
	write = &command{name: "ZADD", write: true, judge: judgeAdded, send: func(o *op, out []byte) []byte {
		out = o.begin(out, 4, "ZADD", 0)
		o.caller.scratch = strconv.AppendInt(o.caller.scratch[:0], int64(o.keys[0].version), 10)
		return o.member(load.AppendWord(out, o.caller.scratch))
	}}
	return b.addCollections(w, write, read), read, write
}

// zrangeFamily reads a page from a random rank, which must be full and in order.
func zrangeFamily(b *Bench, w KV) (s *space, read, write *command) {
	s, _, write = zsetFamily(b, w)
	size := min(page, max(w.Members, 1))
	return s, &command{
		name: "ZRANGE", unchecked: true,
		send: func(o *op, out []byte) []byte {
			first := o.caller.random.IntN(max(w.Members, 1) - size + 1)
			return words(o.begin(out, 5, "ZRANGE", 0), strconv.Itoa(first), strconv.Itoa(first+size-1), "WITHSCORES")
		},
		judge: func(_ *op, reply load.Reply, _ int64) bool {
			for i, last := 2, 0.0; i < len(reply); i += 2 {
				score, err := strconv.ParseFloat(string(reply[i].Text), 64)
				if err != nil || score < last {
					return false
				}
				last = score
			}
			return len(reply) == 1+2*size
		},
	}, write
}

// setFamily reads the preloaded members. Its writes add a new member, and later remove it.
func setFamily(b *Bench, w KV) (s *space, read, write *command) {
	onMember := func(name string) func(*op, []byte) []byte {
		return func(o *op, out []byte) []byte { return o.member(o.begin(out, 3, name, 0)) }
	}
	preload := &command{name: "SADD", write: true, unchecked: true, send: onMember("SADD"), judge: judgeAdded}
	read = &command{name: "SISMEMBER", unchecked: true, send: onMember("SISMEMBER"), judge: expect(':', "1")}
	remove := &command{name: "SREM", write: true, unchecked: true, judge: expect(':', "1"), send: func(o *op, out []byte) []byte {
		return appendMember(o.begin(out, 3, "SREM", 0), o.head)
	}}
	write = &command{
		name: "SADD", write: true, unchecked: true,
		send: func(o *op, out []byte) []byte {
			o.head = o.caller.random.Uint64() | 1<<63
			return appendMember(o.begin(out, 3, "SADD", 0), o.head)
		},
		judge: func(o *op, reply load.Reply, _ int64) bool {
			o.then(remove, o.head)
			return is(reply, ':', "1")
		},
	}
	return b.addCollections(w, preload, read), read, write
}

// listFamily uses lists as queues: each push is later followed by a pop, so none gets shorter
// than it began. Every element read must be one that its list was given.
func listFamily(b *Bench, w KV) (s *space, read, write *command) {
	members := max(w.Members, 1)
	size := min(page, members)
	belong := func(o *op, elements load.Reply) bool {
		for _, e := range elements {
			if _, _, ok := s.version(o.keys[0].i%s.immortal, e.Text); !ok {
				return false
			}
		}
		return true
	}
	pop := &command{
		name: "LPOP", write: true, unchecked: true,
		send:  func(o *op, out []byte) []byte { return o.begin(out, 2, "LPOP", 0) },
		judge: func(o *op, reply load.Reply, _ int64) bool { return belong(o, reply) },
	}
	write = &command{
		name: "RPUSH", write: true, unchecked: true,
		send: func(o *op, out []byte) []byte {
			return s.appendValue(o.begin(out, 3, "RPUSH", 0), o.keys[0].i%s.immortal, check.Version(o.start), 0)
		},
		judge: func(o *op, reply load.Reply, _ int64) bool {
			length, err := strconv.Atoi(string(reply[0].Text))
			if b.preloaded {
				o.then(pop, 0)
			}
			return err == nil && (length > members || !b.preloaded)
		},
	}
	last := strconv.Itoa(size - 1)
	read = &command{
		name: "LRANGE", unchecked: true,
		send:  func(o *op, out []byte) []byte { return words(o.begin(out, 4, "LRANGE", 0), "0", last) },
		judge: func(o *op, reply load.Reply, _ int64) bool { return len(reply) == 1+size && belong(o, reply[1:]) },
	}
	s = b.addCollections(w, write, nil)
	return s, read, write
}
