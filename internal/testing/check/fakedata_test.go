package check_test

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/testing/check"
)

// value is a key of the fake. A string is a list of one.
type value struct {
	kind     string
	list     []string
	members  map[string]string
	deadline int64
}

type change struct {
	branch, op, key, kind string
	value                 any
	deadline, time        int64
	last                  bool
	before                value
}

func (v value) exists() bool { return len(v.list)+len(v.members) > 0 }

func (v value) text() any {
	if !v.exists() {
		return nil
	}
	return v.list[0]
}

func (v value) whole() any {
	if v.kind == "string" {
		return v.text()
	}
	items := []any{}
	for _, element := range v.list {
		items = append(items, element)
	}
	for name, member := range v.members {
		items = append(items, name, member)
	}
	return items
}

func atoi(s string) int {
	n, _ := strconv.Atoi(s)
	return n
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (p *fakePartition) store(key string, v value) {
	p.versions[key]++
	if p.keys[key] = v; !v.exists() {
		delete(p.keys, key)
	}
}

// write stores v, and logs a patch if it is given one and the key exists before and after.
func (p *fakePartition) write(key string, v value, patch ...any) {
	c := change{branch: p.branch(), op: "put", key: key, kind: v.kind, value: v.whole(), deadline: v.deadline, before: p.keys[key]}
	if !v.exists() {
		c.op, c.kind, c.value, c.deadline = "delete", "none", nil, 0
	} else if patch != nil && c.before.exists() {
		c.op, c.value, c.deadline = "patch", patch, 0
	}
	c.time = time.Now().UnixMilli()
	p.store(key, v)
	p.log = append(p.log, c)
}

func (f *fake) expire(p *fakePartition) {
	for _, key := range slices.Sorted(maps.Keys(p.keys)) {
		if v := p.keys[key]; v.deadline != 0 && v.deadline <= time.Now().UnixMilli() {
			p.write(key, value{})
			c := &p.log[len(p.log)-1]
			c.op, c.kind, c.value, c.last = "expire", v.kind, v.whole(), true
			if f.bug == "expired key returns" {
				v.deadline = 0
				p.keys[key] = v
			}
		}
	}
}

func (f *fake) execute(p *fakePartition, commands [][]string) (replies []any) {
	f.expire(p)
	start := len(p.log)
	for _, args := range commands {
		replies = append(replies, f.run(p, args...))
	}
	if len(p.log) == start {
		return replies
	}
	last := &p.log[len(p.log)-1]
	last.last = true
	switch {
	case f.bug == "transaction logged in parts":
		p.log[start].last = true
	case last.op == "put" && f.bites("write logged twice", 10):
		p.log = append(p.log, *last)
	case last.op == "put" && f.bites("write not logged", 10):
		p.log = p.log[:start]
	}
	return replies
}

func (f *fake) deadline(milliseconds string) int64 {
	if f.bug == "early expiry" {
		return time.Now().UnixMilli() + 1
	}
	return time.Now().UnixMilli() + int64(atoi(milliseconds))
}

func (f *fake) run(p *fakePartition, args ...string) any {
	key := args[1]
	v := p.keys[key]
	v.list, v.members = slices.Clone(v.list), maps.Clone(v.members)
	old, _ := p.keys[key].whole().(string)
	setText := func(s string) { p.write(key, value{kind: "string", list: []string{s}, deadline: v.deadline}) }
	add := func(kind, name, member string) int {
		_, had := v.members[name]
		if !v.exists() {
			v = value{kind: kind, members: map[string]string{}}
		}
		if v.members[name] = member; !had || kind != "set" {
			p.write(key, v, name, member)
		}
		return oneIf(!had)
	}
	splice := func(at, remove int, insert ...any) {
		v.kind, v.list = "list", slices.Delete(v.list, at, at+remove)
		for _, element := range insert {
			v.list = slices.Insert(v.list, at, element.(string))
		}
		p.write(key, v, append([]any{at + 9*oneIf(f.bug == "wrong splice"), remove}, insert...)...)
	}
	switch args[0] {
	case "EVAL":
		return f.script(p, args[1], args[3], args[4], args[5])
	case "GET":
		return v.text()
	case "EXISTS":
		return oneIf(v.exists())
	case "SET":
		option := append(args[3:len(args):len(args)], "")[0]
		if option == "NX" && v.exists() || option == "XX" && !v.exists() || option == "IFEQ" && old != args[4] {
			return nil
		}
		if v.deadline = 0; slices.Contains(args, "PX") {
			v.deadline = f.deadline(args[len(args)-1])
		}
		if setText(args[2]); option == "GET" {
			return v.text()
		}
		return "OK"
	case "INCR":
		setText(strconv.Itoa(atoi(old) + 1))
		return atoi(old) + 1
	case "APPEND":
		setText(old + args[2])
		return len(old + args[2])
	case "DEL":
		if v.exists() {
			p.write(key, value{})
		}
		return oneIf(v.exists())
	case "PEXPIRE", "PERSIST":
		if !v.exists() || args[0] == "PERSIST" && v.deadline == 0 {
			return 0
		}
		if v.deadline = 0; args[0] == "PEXPIRE" {
			v.deadline = f.deadline(args[2])
		}
		p.write(key, v)
		c := &p.log[len(p.log)-1]
		c.op, c.kind, c.value = "touch", "none", nil
		return 1
	case "HSET":
		return add("hash", args[2], args[3])
	case "SADD":
		return add("set", args[2], "")
	case "ZADD":
		return add("zset", args[3], args[2])
	case "HDEL", "SREM", "ZREM":
		_, had := v.members[args[2]]
		if delete(v.members, args[2]); had {
			p.write(key, v, args[2], nil)
		}
		return oneIf(had)
	case "HGET":
		if member, ok := v.members[args[2]]; ok {
			return member
		}
		return nil
	case "HGETALL", "LRANGE":
		return v.whole()
	case "SMEMBERS":
		return value{list: slices.Collect(maps.Keys(v.members))}.whole()
	case "ZRANGE", "ZPOPMIN":
		items := []any{}
		for _, name := range slices.SortedFunc(maps.Keys(v.members), func(a, b string) int { return cmp.Compare(v.members[a]+a, v.members[b]+b) }) {
			if items = append(items, name, v.members[name]); args[0] == "ZPOPMIN" {
				f.run(p, "ZREM", key, name)
				break
			}
		}
		return items
	case "LPUSH", "RPUSH":
		splice(oneIf(args[0] == "RPUSH")*len(v.list), 0, args[2])
		return len(v.list)
	case "BLPOP", "BRPOP", "BZPOPMIN", "BRPOPLPUSH": // which never wait here
		if !v.exists() {
			return nil
		}
		if args[0] == "BRPOPLPUSH" {
			last := v.list[len(v.list)-1]
			f.run(p, "LPUSH", key, last)
			return f.run(p, "RPOP", key)
		}
		popped := f.run(p, args[0][1:], key)
		if pair, ok := popped.([]any); ok {
			return append([]any{key}, pair...)
		}
		return []any{key, popped}
	default: // LPOP, RPOP
		if !v.exists() {
			return nil
		}
		at := oneIf(args[0] == "RPOP") * (len(v.list) - 1)
		popped := v.list[at]
		splice(at, 1)
		return popped
	}
}

func (f *fake) script(p *fakePartition, source, first, second, arg string) any {
	old := p.keys[first].text()
	switch {
	case source == check.ScriptTicket:
		n := f.run(p, "INCR", first).(int)
		f.run(p, "HSET", second, arg, strconv.Itoa(n))
		return n
	case source == check.ScriptArchive:
		if f.run(p, "SET", first, arg); old != nil {
			f.run(p, "RPUSH", second, old.(string))
		}
		return old
	case old == arg:
		f.run(p, "DEL", first)
		return f.run(p, "INCR", second)
	}
	return 0
}
