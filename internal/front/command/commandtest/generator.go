// Package commandtest makes random commands and compares two servers' replies to them.
package commandtest

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
)

// Generator makes commands from the syntax in the table, and spoils some of them. All their
// keys share one slot. Two correct servers that run them in order end up with the same data:
// no deadline passes within a day, and nothing is removed at random.
type Generator struct {
	// NeverBlock puts every blocking pop in a script. Otherwise a few go bare, and may wait for a tick of Valkey's timer.
	NeverBlock bool
	// Names, if it is set, is the only members, values and consumers.
	Names []string

	rand   *rand.Rand
	tag    string
	specs  []*command.Spec
	lastMs int // of the ids of timelines
}

// NewGenerator returns a generator whose keys have the hash tag.
func NewGenerator(seed uint64, tag string) *Generator {
	g := &Generator{rand: rand.New(rand.NewPCG(seed, 0)), tag: "{" + tag + "}"}
	for _, s := range command.All() {
		if s.Scope != command.Keyed {
			continue
		}
		if g.specs = append(g.specs, s); slices.Contains([]string{"set", "hset", "sadd", "zadd", "rpush", "xadd", "xreadgroup", "xgroup|create"}, s.Name) {
			g.specs = append(g.specs, s, s, s, s, s, s) // so that the others mostly find data
		}
	}
	return g
}

// Keys are named for the type that they mostly hold. "lex" is always a sorted set whose
// scores are equal, since a range of names means nothing in any other.
var keyNames = []string{"s1", "s2", "h1", "h2", "t1", "t2", "z1", "z2", "l1", "l2", "x1", "x2", "lex"}

// sketchNames are for HyperLogLog commands alone, since two servers need not keep one in the same bytes.
var sketchNames = []string{"p1", "p2"}

// Keys returns every key that the commands may write, but for the HyperLogLogs.
func (g *Generator) Keys() (keys []string) {
	for _, name := range keyNames {
		keys = append(keys, g.tag+name)
	}
	return keys
}

// Audit returns commands that read all of every key, whatever its type.
func (g *Generator) Audit() (commands [][]string) {
	for _, key := range g.Keys() {
		commands = append(commands, []string{"GET", key}, []string{"HGETALL", key}, []string{"SMEMBERS", key},
			[]string{"ZRANGE", key, "0", "-1", "WITHSCORES"}, []string{"LRANGE", key, "0", "-1"}, []string{"PEXPIRETIME", key}, FieldDeadlines(key),
			[]string{"XINFO", "STREAM", key, "FULL", "COUNT", "0"})
	}
	for _, name := range sketchNames {
		commands = append(commands, []string{"PFCOUNT", g.tag + name})
	}
	return commands
}

// FieldDeadlines returns a command that reads the deadline of every field that a generator may give one.
func FieldDeadlines(key string) []string {
	fields := slices.Concat(members, oddities)
	return append([]string{"HPEXPIRETIME", key, "FIELDS", strconv.Itoa(len(fields))}, fields...)
}

// Scripts that run the command in ARGV.
const (
	callScript  = "return redis.call(unpack(ARGV))"
	pcallScript = "redis.setresp(3) return redis.pcall(unpack(ARGV))"
	copyScript  = "local p = redis.call('DUMP', KEYS[1]) return p and redis.call('RESTORE', KEYS[2], 0, p, ARGV[1])"
)

// Next returns the next command.
func (g *Generator) Next() []string {
	switch g.rand.IntN(100) {
	case 0, 1:
		return []string{"ZADD", g.tag + "lex", "0", g.pick(members), "0", g.pick(members)}
	case 2:
		return []string{"EVAL", copyScript, "2", g.key(""), g.key(""), g.pick([]string{"REPLACE", "ABSTTL"})}
	}
	for {
		spec := g.specs[g.rand.IntN(len(g.specs))]
		args := g.fill(spec)
		if g.rand.IntN(6) == 0 {
			args = g.spoil(args)
		}
		if !g.tame(spec, args) {
			continue
		}
		if g.rand.IntN(10) == 0 || (spec.Blocks() || slices.Contains(args, "BLOCK")) && (g.NeverBlock || g.rand.IntN(4) > 0) {
			return append([]string{"EVAL", g.pick([]string{callScript, pcallScript}), "1", g.key("")}, args...)
		}
		return args
	}
}

// Of returns a command with a row's syntax. It is not spoiled, and its effect may differ between servers.
func (g *Generator) Of(spec *command.Spec) []string { return g.fill(spec) }

func (g *Generator) pickName(usual []string) string {
	if g.Names != nil {
		return g.pick(g.Names)
	}
	return g.pick(usual)
}

func (g *Generator) pick(from []string) string { return from[g.rand.IntN(len(from))] }

// key mostly returns one whose name starts with kind.
func (g *Generator) key(kind string) string {
	if kind == "" || g.rand.IntN(12) == 0 {
		return g.tag + g.pick(keyNames[:len(keyNames)-1])
	}
	return g.tag + kind + strconv.Itoa(1+g.rand.IntN(2))
}

var (
	members  = []string{"a", "b", "c", "d", "e", "f", "ab", "1", "2", "10", "-3", "1.5", "", "x\r\ny", "\xff\xfe", "abracadabra"}
	integers = []string{"0", "0", "1", "1", "2", "3", "5", "20", "-1", "-1", "-2", "-3", "-20"}
	floats   = []string{"0", "1", "2", "3", "-1", "1.5", "0.1", "-2.25", "1e3", "3.0e-5", "1e17", "inf", "-inf", "+inf"}
	patterns = []string{"*", "a*", "?", "[a-c]", "[^a]*", "*a*a*", "\\a", "[b-a", "1?", "*[0-9]"}
	oddities = []string{
		"", " ", "1 ", "+1", "01", "-0", "-", "+", "(", "[", "(1", "1e400", "1e-400", "nan", ".5", "5.", "1_0", "1.0", "word",
		"9223372036854775807", "-9223372036854775808", "9223372036854775808", "4294967296", "-1", "0",
		"nx", "XX", "gt", "get", "ex", "keepttl", "persist", "count", "limit", "withscores", "rev", "byscore", "incr", "weights", "match",
	}
)

func (g *Generator) spoil(args []string) []string {
	i := 1 + g.rand.IntN(len(args)-1)
	switch g.rand.IntN(6) {
	case 0:
		return slices.Delete(args, i, i+1)
	case 1:
		return slices.Insert(args, i+1, g.pick(oddities))
	case 2:
		return append(args, args[i:]...)
	}
	args[i] = g.pick(oddities)
	return args
}

const shortTimeout = "0.001"

// waitsLong reports whether a blocking pop has been spoiled into waiting for more than shortTimeout.
func waitsLong(spec *command.Spec, args []string) bool {
	timeout := args[len(args)-1]
	if strings.HasSuffix(spec.Name, "mpop") {
		timeout = args[1]
	}
	seconds, err := strconv.ParseFloat(timeout, 64)
	return timeout != shortTimeout && err == nil && 0 <= seconds && seconds < 1e18
}

// tame makes a command's effect the same on any server, or reports that it cannot.
func (g *Generator) tame(spec *command.Spec, args []string) bool {
	request := make([][]byte, len(args))
	for i, arg := range args {
		request[i] = []byte(arg)
	}
	if s, _ := command.Lookup(request); s == nil {
		_, sub, isSub := strings.Cut(spec.Name, "|")
		return !isSub || strings.EqualFold(args[1], sub) // in a script, Valkey words an unknown subcommand otherwise
	}
	if spec.Group() == "stream" && !tameTimeline(spec, args) {
		return false
	}
	for key := range spec.Keys(request) {
		if !strings.HasPrefix(string(key), g.tag) {
			return false
		}
	}
	if spec.Blocks() && waitsLong(spec, args) {
		return false
	}
	number := func(i int) int64 {
		if i >= len(args) {
			return 1
		}
		n, _ := resp.ParseInt(request[i])
		return n
	}
	for i := 2; i < len(args); i++ {
		relative := i == 2 && slices.Contains([]string{"setex", "psetex", "expire", "pexpire", "hexpire", "hpexpire"}, spec.Name) ||
			command.Is(request[i-1], "ex") || command.Is(request[i-1], "px")
		if n := number(i); relative && 0 < n && n < 1<<40 {
			args[i] = strconv.FormatInt(1e8+g.rand.Int64N(1e6)*1e6, 10) // far off, and far from any other
		}
	}
	if strings.Contains(spec.Name, "lex") || slices.Contains(args, "BYLEX") {
		args[1+strings.Count(spec.Name, "store")] = g.tag + "lex"
	}
	switch n := number(2); spec.Name {
	case "spop":
		return n <= 0 || n >= 20
	case "srandmember", "hrandfield", "zrandmember":
		return n > -1000
	case "hscan", "sscan", "zscan":
		return args[2] == "0" || args[2] == "word" // any other cursor means something only to the server that gave it
	case "lset", "lrem":
		return n < 1<<31 && n > -1<<31 // Redis wraps a larger index around, and versions differ on such a count
	case "bitfield":
		return !slices.Contains(args, "-9223372036854775808") // which overflows in Valkey's own checks for overflow
	case "hpexpireat", "hsetex", "hgetex":
		return !slices.Contains(args, "9223372036854775807") // a field's deadline is at most 2^53
	case "hgetdel", "hpersist", "httl", "hpttl", "hexpiretime", "hpexpiretime":
		return args[2] == "FIELDS" // Valkey takes any word there
	case "setrange":
		return n < 1000 || n > 1<<30
	}
	return true
}
