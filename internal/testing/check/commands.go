package check

import (
	"cmp"
	"slices"
	"strconv"
	"time"
)

// The scripts that the model knows. Each takes two keys and one argument.
const (
	// ScriptRelease deletes the string KEYS[1] if it equals ARGV[1], and counts that in KEYS[2].
	ScriptRelease = `if redis.call('GET',KEYS[1])~=ARGV[1] then return 0 end redis.call('DEL',KEYS[1]) return redis.call('INCR',KEYS[2])`
	// ScriptArchive sets the string KEYS[1] to ARGV[1], and pushes its old value on the list KEYS[2].
	ScriptArchive = `local v=redis.call('GET',KEYS[1]) redis.call('SET',KEYS[1],ARGV[1]) if v then redis.call('RPUSH',KEYS[2],v) end return v`
	// ScriptTicket increments KEYS[1], and stores the result as field ARGV[1] of the hash KEYS[2].
	ScriptTicket = `local n=redis.call('INCR',KEYS[1]) redis.call('HSET',KEYS[2],ARGV[1],n) return n`
)

// machine runs commands on the model. It knows the forms that the workload
// sends, in which each key keeps to one type.
type machine struct {
	keys    keyspace
	sent    int64    // no deadline set by the call counts from earlier than this
	haste   float64  // see Options.Shortening
	written []string // the keys that the call has changed
}

type command struct {
	args   int // the least, with the name
	writes bool
	kind   string
	run    func(m *machine, e entry, args []string) any // args follow the key
}

var commands = map[string]command{
	"GET": {2, false, "string", func(_ *machine, e entry, _ []string) any { return e.text() }},
	"SET": {3, true, "string", (*machine).set},
	"INCR": {2, true, "string", func(m *machine, e entry, _ []string) any {
		old, _ := e.text().(string)
		e.items = []string{strconv.FormatInt(number(old)+1, 10)}
		return m.store(e, number(old)+1)
	}},
	"APPEND": {3, true, "string", func(m *machine, e entry, args []string) any {
		old, _ := e.text().(string)
		e.items = []string{old + args[0]}
		return m.store(e, int64(len(e.items[0])))
	}},
	"WATCH":  {2, false, "", func(*machine, entry, []string) any { return "OK" }},
	"EXISTS": {2, false, "", func(_ *machine, e entry, _ []string) any { return count(e.exists()) }},
	"DEL": {2, true, "", func(m *machine, e entry, _ []string) any {
		return m.storeIf(e.exists(), entry{key: e.key})
	}},
	"PEXPIRE": {3, true, "", func(m *machine, e entry, args []string) any {
		e.deadline = m.due(args[0])
		return m.storeIf(e.exists(), e)
	}},
	"PERSIST": {2, true, "", func(m *machine, e entry, _ []string) any {
		return m.storeIf(e.deadline != 0, entry{key: e.key, kind: e.kind, items: e.items, fields: e.fields})
	}},

	"HSET": {4, true, "hash", func(m *machine, e entry, args []string) any { return m.add(e, args[0], args[1]) }},
	"HDEL": {3, true, "hash", (*machine).remove},
	"HGET": {3, false, "hash", func(_ *machine, e entry, args []string) any {
		if i, ok := e.member(args[0]); ok {
			return e.items[i+1]
		}
		return nil
	}},
	"HGETALL": {2, false, "hash", func(_ *machine, e entry, _ []string) any { return replyOf(e.items) }},

	"HSETEX":   {7, true, "hash", (*machine).hsetEx},
	"HPEXPIRE": {6, true, "hash", (*machine).hpexpire},
	"HPERSIST": {5, true, "hash", (*machine).hpersist},
	"HGETDEL":  {5, true, "hash", (*machine).hgetDel},

	"SETBIT":   {4, true, "string", (*machine).setBit},
	"GETBIT":   {3, false, "string", (*machine).getBit},
	"BITCOUNT": {2, false, "string", (*machine).bitCount},
	"BITFIELD": {6, true, "string", (*machine).flipBit},

	"SADD": {3, true, "set", func(m *machine, e entry, args []string) any {
		e, existed := e.withMember(args[0], "")
		return m.storeIf(!existed, e)
	}},
	"SREM": {3, true, "set", (*machine).remove},
	"SMEMBERS": {2, false, "set", func(_ *machine, e entry, _ []string) any {
		members := []any{}
		for pair := range slices.Chunk(e.items, 2) {
			members = append(members, pair[0])
		}
		return members
	}},

	"ZADD": {4, true, "zset", func(m *machine, e entry, args []string) any { return m.add(e, args[1], args[0]) }},
	"ZREM": {3, true, "zset", (*machine).remove},
	// Only ZRANGE key 0 -1 WITHSCORES.
	"ZRANGE": {5, false, "zset", func(_ *machine, e entry, _ []string) any { return replyOf(e.byScore()) }},
	"ZPOPMIN": {2, true, "zset", func(m *machine, e entry, _ []string) any {
		if !e.exists() {
			return []any{}
		}
		least := e.byScore()[:2]
		m.remove(e, least)
		return replyOf(least)
	}},

	"LPUSH": {3, true, "list", func(m *machine, e entry, args []string) any {
		e.items = slices.Concat(args[:1], e.items)
		return m.store(e, int64(len(e.items)))
	}},
	"RPUSH": {3, true, "list", func(m *machine, e entry, args []string) any {
		e.items = slices.Concat(e.items, args)
		return m.store(e, int64(len(e.items)))
	}},
	"LPOP": {2, true, "list", func(m *machine, e entry, _ []string) any { return m.pop(e, 0) }},
	"RPOP": {2, true, "list", func(m *machine, e entry, _ []string) any { return m.pop(e, len(e.items)-1) }},
	// Only LRANGE key 0 -1.
	"LRANGE": {4, false, "list", func(_ *machine, e entry, _ []string) any { return replyOf(e.items) }},
}

// describe returns a command's first key and whether it may write, if the model knows it.
func describe(args []string) (key string, writes, known bool) {
	if len(args) == 6 && scriptOf(args) != "" {
		return args[3], true, slices.Contains(Scripts(), scriptOf(args))
	}
	c, known := commands[args[0]]
	if !known || len(args) < c.args {
		return "", false, false
	}
	key, _ = keyFirst(args)
	return key, c.writes, true
}

// call runs one command, or a whole transaction.
func (m *machine) call(commands [][]string) any {
	if len(commands) == 1 {
		return m.run(commands[0]...)
	}
	replies := []any{}
	for _, args := range commands[1 : len(commands)-1] {
		replies = append(replies, m.run(args...))
	}
	return replies
}

func (m *machine) run(args ...string) any {
	if source := scriptOf(args); source != "" {
		return m.script(source, args[3], args[4], args[5])
	}
	key, rest := keyFirst(args)
	c, e := commands[args[0]], m.keys.get(key)
	if c.kind != "" {
		if e.exists() && e.kind != c.kind {
			return Error{"WRONGTYPE"}
		}
		e.kind = c.kind
	}
	return c.run(m, e, rest)
}

func (m *machine) script(source, first, second, arg string) any {
	old := m.run("GET", first)
	switch source {
	case ScriptRelease:
		if old != arg {
			return int64(0)
		}
		m.run("DEL", first)
		return m.run("INCR", second)
	case ScriptArchive:
		m.run("SET", first, arg)
		if old, ok := old.(string); ok {
			m.run("RPUSH", second, old)
		}
		return old
	default:
		n := m.run("INCR", first)
		m.run("HSET", second, arg, show(n))
		return n
	}
}

func (m *machine) set(old entry, args []string) any {
	e := entry{key: old.key, kind: "string", items: args[:1]}
	allowed, get := true, false
	for i := 1; i < len(args); i++ {
		switch {
		case args[i] == "NX":
			allowed = !old.exists()
		case args[i] == "XX":
			allowed = old.exists()
		case args[i] == "GET":
			get = true
		case args[i-1] == "IFEQ":
			allowed = old.text() == args[i]
		case args[i-1] == "PX":
			e.deadline = m.due(args[i])
		}
	}
	var reply any
	if allowed {
		reply = m.store(e, "OK")
	}
	if get {
		return old.text()
	}
	return reply
}

func (m *machine) add(e entry, name, value string) any {
	e, existed := e.withMember(name, value)
	return m.store(e, count(!existed))
}

func (m *machine) remove(e entry, args []string) any {
	e, existed := e.withMember(args[0])
	return m.storeIf(existed, e)
}

func (m *machine) pop(e entry, i int) any {
	if !e.exists() {
		return nil
	}
	popped := e.items[i]
	e.items = slices.Concat(e.items[:i], e.items[i+1:])
	return m.store(e, popped)
}

func (m *machine) store(e entry, reply any) any {
	m.keys = m.keys.with(e)
	m.written = append(m.written, e.key)
	return reply
}

func (m *machine) storeIf(changed bool, e entry) any {
	if changed {
		m.store(e, nil)
	}
	return count(changed)
}

func (m *machine) due(milliseconds string) int64 {
	return m.sent + int64(float64(number(milliseconds))*float64(time.Millisecond)*(1-m.haste))
}

func (e entry) text() any {
	if !e.exists() {
		return nil
	}
	return e.items[0]
}

func (e entry) byScore() []string {
	pairs := slices.Collect(slices.Chunk(e.items, 2))
	slices.SortStableFunc(pairs, func(a, b []string) int { return cmp.Compare(number(a[1]), number(b[1])) })
	return slices.Concat(pairs...)
}

// inModelOrder sorts the parts of a reply whose order Redis leaves open.
func inModelOrder(commands [][]string, reply any) any {
	list, ok := reply.([]any)
	if !ok {
		return reply
	}
	if len(commands) > 1 && len(list) == len(commands)-2 {
		sorted := make([]any, len(list))
		for i := range list {
			sorted[i] = inModelOrder(commands[i+1:i+2], list[i])
		}
		return sorted
	}
	width := 1
	if name := commands[0][0]; name == "HGETALL" {
		width = 2
	} else if name != "SMEMBERS" {
		return reply
	}
	parts := slices.Collect(slices.Chunk(list, width))
	slices.SortFunc(parts, func(a, b []any) int {
		x, _ := a[0].(string)
		y, _ := b[0].(string)
		return cmp.Compare(x, y)
	})
	return slices.Concat(parts...)
}

// number reads an integer argument. Anything else is zero.
func number(s string) int64 {
	n, _ := strconv.ParseInt(s, 10, 64)
	return n
}

func count(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
