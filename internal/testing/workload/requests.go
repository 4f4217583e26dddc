package workload

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/testing/check"
)

// Family is a kind of request that a workload may send.
type Family string

// The families. Transactions draw on the others; scripts use strings, hashes and lists.
const (
	Strings      Family = "strings"
	Deadlines    Family = "deadlines"
	Hashes       Family = "hashes"
	Sets         Family = "sets"
	SortedSets   Family = "zsets"
	Lists        Family = "lists"
	Seats        Family = "seats" // a bitmap, and a hash whose fields have deadlines
	Blocking     Family = "blocking"
	Transactions Family = "transactions"
	Scripts      Family = "scripts"
	Queues       Family = "queues" // a Redis stream with a group. It must be asked for.
)

// Families lists those of a run by default.
func Families() []Family {
	return []Family{Strings, Deadlines, Hashes, Sets, SortedSets, Lists, Blocking, Seats, Transactions, Scripts}
}

// A group's keys are these prefixes followed by its tag.
const (
	register = "r:"
	text     = "t:"
	counter  = "c:"
	hold     = "e:"
	hash     = "h:"
	set      = "s:"
	zset     = "z:"
	list     = "l:"
	bitmap   = "b:"
	holds    = "f:"
	queue    = "q:"
)

// group is a hash tag. A lane is a succession of groups in one partition.
type group struct {
	tag        string
	partition  int
	generation int64
	recent     []string // the last few marks made for it; guarded by Workload.mu
}

func (g *group) key(prefix string) string {
	if check.DatabaseOf(g.tag) != 0 {
		return prefix + g.tag
	}
	return prefix + "{" + g.tag + "}"
}

// group returns a lane's group. It depends only on the record's clock, so
// processes on different machines meet on the same keys.
func (w *Workload) group(lane int) *group {
	generation := w.record.Now() / int64(w.config.GroupLife)
	w.mu.Lock()
	defer w.mu.Unlock()
	if g := w.current[lane]; g != nil && g.generation >= generation {
		return g
	}
	g := &group{partition: w.lanes[lane], generation: generation, recent: []string{"none"}}
	stem := fmt.Sprintf("%s%d.%d.", w.tagStem(w.databaseOf(g.partition)), lane, generation)
	for salt := 0; g.tag == "" || check.PartitionOf(g.tag, w.partitions) != g.partition; salt++ {
		g.tag = stem + strconv.Itoa(salt)
	}
	w.current[lane], w.groups = g, append(w.groups, g)
	return g
}

// readAll reads each key of a group whole.
func (w *Workload) readAll(g *group) []request {
	reads := []request{plain("GET", g.key(register)), plain("GET", g.key(text)), plain("GET", g.key(counter))}
	add := func(f Family, args ...string) {
		if slices.Contains(w.config.Families, f) {
			reads = append(reads, plain(args...))
		}
	}
	add(Deadlines, "GET", g.key(hold))
	add(Hashes, "HGETALL", g.key(hash))
	add(Sets, "SMEMBERS", g.key(set))
	add(SortedSets, "ZRANGE", g.key(zset), "0", "-1", "WITHSCORES")
	add(Lists, "LRANGE", g.key(list), "0", "-1")
	add(Seats, "GET", g.key(bitmap))
	add(Seats, "HGETALL", g.key(holds))
	add(Queues, "XRANGE", g.key(queue), "-", "+")
	return reads
}

// Placeholders in templates. A key prefix stands for the group's key.
const (
	theMark = "$mark" // a value that no other call writes
	oldMark = "$old"  // a mark lately sent to the same group
	aField  = "$field"
	aBit    = "$bit"
	aScore  = "$score"
	aTTL    = "$ttl"
	anID    = "$id"
)

var templates = map[Family][][]string{
	Strings: {
		{"GET", register}, {"GET", register}, {"GET", text}, {"GET", counter}, {"EXISTS", register},
		{"SET", register, theMark}, {"SET", register, theMark, "NX"}, {"SET", register, theMark, "XX"},
		{"SET", register, theMark, "GET"}, {"SET", register, theMark, "IFEQ", oldMark},
		{"INCR", counter}, {"APPEND", text, theMark}, {"DEL", register}, {"DEL", text},
	},
	Deadlines: {
		{"GET", hold}, {"GET", hold}, {"GET", hold}, {"SET", hold, theMark, "NX", "PX", aTTL},
		{"SET", hold, theMark, "NX", "PX", aTTL}, {"SET", hold, theMark, "PX", aTTL},
		{"PEXPIRE", hold, aTTL}, {"PERSIST", hold}, {"PEXPIRE", text, aTTL},
	},
	Hashes: {
		{"HGETALL", hash}, {"HGET", hash, aField}, {"HSET", hash, aField, theMark},
		{"HSET", hash, aField, theMark}, {"HDEL", hash, aField}, {"PEXPIRE", hash, aTTL},
	},
	Sets: {{"SMEMBERS", set}, {"SADD", set, theMark}, {"SREM", set, oldMark}},
	SortedSets: {
		{"ZRANGE", zset, "0", "-1", "WITHSCORES"}, {"ZADD", zset, aScore, theMark}, {"ZADD", zset, aScore, theMark},
		{"ZREM", zset, oldMark}, {"ZPOPMIN", zset},
	},
	Lists: {{"LRANGE", list, "0", "-1"}, {"LPUSH", list, theMark}, {"RPUSH", list, theMark}, {"LPOP", list}, {"RPOP", list}},
	Seats: {
		{"SETBIT", bitmap, aBit, "1"}, {"SETBIT", bitmap, aBit, "0"}, {"BITFIELD", bitmap, "INCRBY", "u1", aBit, "1"},
		{"GETBIT", bitmap, aBit}, {"BITCOUNT", bitmap}, {"HGETALL", holds}, {"HGET", holds, aField}, {"HSET", holds, aField, theMark},
		{"HSETEX", holds, "FNX", "PX", aTTL, "FIELDS", "1", aField, theMark}, {"HSETEX", holds, "FNX", "PX", aTTL, "FIELDS", "1", aField, theMark},
		{"HSETEX", holds, "PX", aTTL, "FIELDS", "1", aField, theMark}, {"HSETEX", holds, "KEEPTTL", "FIELDS", "1", aField, theMark},
		{"HPEXPIRE", holds, aTTL, "FIELDS", "1", aField}, {"HPERSIST", holds, "FIELDS", "1", aField}, {"HGETDEL", holds, "FIELDS", "1", aField},
	},
	Blocking: {
		{"RPUSH", list, theMark}, {"ZADD", zset, aScore, theMark},
		{"BLPOP", list, "0.05"}, {"BRPOP", list, "0.001"}, {"BRPOPLPUSH", list, list, "0.02"}, {"BZPOPMIN", zset, "0.02"},
	},
	Queues: {
		{"XADD", queue, "MAXLEN", "3", "1-*", "f", theMark}, {"XADD", queue, "MAXLEN", "9", "1-*", "f", theMark}, {"XADD", queue, "MAXLEN", "9", "1-*", "f", theMark},
		{"XGROUP", "CREATE", queue, "g", "0", "MKSTREAM"}, {"XRANGE", queue, "-", "+"}, {"XDEL", queue, anID},
		{"XREADGROUP", "GROUP", "g", aField, "COUNT", "2", "STREAMS", queue, ">"}, {"XREADGROUP", "GROUP", "g", aField, "COUNT", "1", "BLOCK", "50", "STREAMS", queue, ">"},
		{"XACK", queue, "g", anID}, {"XCLAIM", queue, "g", aField, "0", anID, "JUSTID"},
	},
	Scripts: {
		{"EVAL", check.ScriptRelease, "2", register, counter, oldMark},
		{"EVAL", check.ScriptArchive, "2", register, list, theMark},
		{"EVAL", check.ScriptTicket, "2", counter, hash, theMark},
	},
}

func (c *client) request(g *group) request {
	w := c.w
	family := pick(w, w.config.Families)
	if family != Transactions {
		return g.remember(w, c.marked(c.command(g, family)...))
	}
	var commands [][]string
	for range 2 + w.random(3) {
		if family = pick(w, w.config.Families); family == Transactions || family == Scripts {
			family = Strings
		}
		commands = append(commands, c.command(g, family))
	}
	return g.remember(w, c.transaction(commands...))
}

// command fills in all of a random template but the mark.
func (c *client) command(g *group, family Family) []string {
	w := c.w
	args := slices.Clone(pick(w, templates[family]))
	for i, arg := range args {
		switch arg {
		case register, text, counter, hold, hash, set, zset, list, bitmap, holds, queue:
			args[i] = g.key(arg)
		case oldMark:
			args[i] = g.recall(w, w.random(recentMarks))
		case aField:
			args[i] = pick(w, []string{"a", "b", "c"})
		case aBit: // far enough for writes to be logged as overwrites, and never a byte's highest, so that a record stays text
			args[i] = pick(w, []string{"3", "4201", "4207", "4301"})
		case anID:
			args[i] = fmt.Sprint("1-", w.random(1+w.random(12)))
		case aScore:
			args[i] = strconv.Itoa(w.random(10))
		case aTTL:
			args[i] = strconv.FormatInt((20*time.Millisecond + w.about(w.config.TTL)).Milliseconds(), 10)
		}
	}
	return args
}

const recentMarks = 3

func (g *group) remember(w *Workload, r request) request {
	if r.mark != "" {
		w.mu.Lock()
		defer w.mu.Unlock()
		g.recent = append(g.recent[max(0, len(g.recent)-recentMarks+1):], r.mark)
	}
	return r
}

func (g *group) recall(w *Workload, i int) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return g.recent[i%len(g.recent)]
}

func (c *client) marked(args ...string) request { return c.mark(plain(args...)) }

func (c *client) transaction(commands ...[]string) request {
	return c.mark(request{commands: slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})})
}

func (c *client) mark(r request) request {
	c.marks++
	for _, args := range r.commands {
		if i := slices.Index(args, theMark); i >= 0 {
			r.mark = fmt.Sprintf("<%s.%s.%d>", c.w.record.Source(), c.name, c.marks)
			args[i] = r.mark
		}
	}
	return r
}
