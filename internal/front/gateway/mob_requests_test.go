package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script"
)

// canary is in values, and shows in the replies if a server takes a value for commands.
const canary, canaryReply = "\r\nECHO canary\r\n", `$"canary"`

// phrases are the requests that the table's syntax alone would seldom get right. Commas part the requests of one
// phrase, a slash parts choices, and a word in lower case is filled in by heckler.word.
var phrases = []string{
	"AUTH user", "HELLO 2/3 AUTH user", "HELLO 3 SETNAME GATEWAY, CLIENT SETINFO LIB-VER LEVEL", "RESET, AUTH user", "SELECT 0/0/1/2",
	"MULTI, any, any, EXEC", "WATCH key key, any, MULTI, keyed, keyed, EXEC/EXEC/DISCARD", "MULTI, PUBLISH key value, EXEC, EVALSHA hash 1 key",
	"MSET key value key value", "MGET/DEL/EXISTS key key key", "SET key value", "BLPOP key key 0/0.05", "RPUSH key value", "PUBLISH/SPUBLISH key value",
	"EVAL script 0", "EVAL script 1 key", "EVAL script 2 key key", "SCRIPT LOAD script", "EVALSHA hash 0", "EVALSHA hash 1 key",
	"SUBSCRIBE/SSUBSCRIBE/UNSUBSCRIBE key key", "PSUBSCRIBE/PUNSUBSCRIBE */__key*", "CLIENT TRACKING ON BCAST/OPTIN/NOLOOP", "CLIENT TRACKING ON REDIRECT n",
	"CHANGES.CONSUME N 0", "CHANGES.CONSUME N 0, SUBSCRIBE key", "CLUSTER FOLLOW", "SET key value, GET key", "SCAN 0", "KEYS *", "DBSIZE/RANDOMKEY", "WAIT 1 0", "any", "any", "any", "keyed",
}

// nodePhrases are those that only a node serves.
var nodePhrases = []string{
	"ONCE.OPEN tag partition",
	"ONCE.WRITE/ONCE.MAIL/ONCE.PEEK tag partition 2/3 numbering commands",
	"ONCE.READ tag partition 2/3 commands",
	"ONCE.ACROSS tag partition 2/3 numbering 0/1/2 commands",
	"ONCE.ACROSS tag partition 2/3 0 0 0 0 commands",
	"ONCE.WATCHFROM tag partition n key, ONCE.ACROSS tag partition 2 numbering 1 3 WATCH receipt key 1 MULTI 2 INCR key 1 EXEC",
	"ONCE.WATCH tag partition n key, ONCE.WRITE tag partition 2 numbering 1 MULTI 2 INCR key 2 EXEC n, ONCE.UNWATCH tag partition n",
	"ONCE.POST tag partition 2 numbering 3 PUBLISH/SPUBLISH key value", "ONCE.POSTED tag partition receipt",
	"ONCE.READ tag partition 2 5 COUNTED partition receipt PUBLISH key",
	"ONCE.WRITE tag partition 2 numbering", "ONCE.SKIP tag partition id n n",
	"ONCE.WAIT tag partition n kind key", "ONCE.WAIT tag partition n kind key $/+/>G/0-1",
	"ONCE.LOAD n n n", "ONCE.BEAT n", "ONCE.LOAN tag partition value", "ONCE.STAMPED tag partition 2 numbering value 3 PUBLISH key value",

	"HELLO 3, LISTEN.AS n", "HELLO 3, LISTEN.TO CHANNEL/PATTERN/SHARD key n, LISTEN.FROM partition n n 0/1",
	"LISTEN.FROM partition n n 0/1 0 n n COPIES PASS n n TRACKS", "LISTEN.TO CHANNEL key n LEFT/CAME n n", "LISTEN.AGAIN partition n n",
	"LISTEN.OFF/LISTEN.UNUSED partition", "LISTEN.TOLD partition N0:7000", "CLUSTER ACTIVES n",

	"BATON ADMIN look", "BATON GATEWAY {}/value", "BATON CONFINE rights", "BATON PAUSE 1 n", "BATON RESUME 1", "BATON SWEEP partition DBSIZE/RANDOMKEY/FLUSHALL",
	"BATON SWEEP partition SCAN/KEYS 0", "BATON BACKUP partition START n, BATON BACKUP partition NEXT, BATON BACKUP partition NEXT MANY",
	"BATON BACKUP partition MARK 1", "BATON BACKUP partition SINCE n n n 1000", "BATON BACKUP partition TIES n n", "BATON BACKUP partition RELEASE N",
	"BATON BACKUP partition HOLD N n n n", "BATON LOAD partition START/PART/NEXT value", "BATON LOAD partition END", "BATON LOAD partition APPEND n n n value",
	"BATON LOAD partition HELD n n n",

	"CHANGES.OPEN partition START/NOW/SNAPSHOT, CHANGES.READ BLOCK n, CHANGES.READ",
	"CHANGES.OPEN partition START/SNAPSHOT PACKED PREFIX {A}, CHANGES.READ BYTES 100", "CHANGES.CLOSE/CHANGES.LOG partition", "CHANGES.INFO",
	"CHANGES.BIND partition N, CHANGES.CLAIM partition N, CHANGES.COMMIT partition N n n n", "CHANGES.FORGET/CHANGES.POSITION partition N",
	"CHANGES.MEMBERS N n 1000",
}

var (
	mobScripts = []string{
		"return redis.call('PUBLISH', 'news', 1)", "return redis.call('INCR', KEYS[1])", "return redis.pcall('GET', '{a}card')",
		"for _, k in ipairs(KEYS) do redis.call('SET', k, 1) redis.call('PUBLISH', k, 1) end", "for i = 1, 20000 do end return redis.call('TIME')",
		"return string.rep('v', 100000)",
	}
	oddWords  = []string{"", "0", "-1", "1", "7", "8", "127", "128", "16384", "4294967296", "9223372036854775807", "9223372036854775808", "x", "1-1", "EXEC", "MULTI"}
	badFrames = []string{"*x\r\n", "*1\r\n:1\r\n", "*1\r\n$1\r\nabc\r\n", "GET \"a\r\n", "*1\r\n$-5\r\n", "POST / HTTP/1.1\r\n", "QUIT\r\n"}
	everySpec = command.All()
	oversized = sync.OnceValue(func() string { return encode("SET", "a", strings.Repeat(canary, resp.MaxValueBytes/len(canary)+1)) })
)

// heckler makes up one connection's requests.
type heckler struct {
	*rand.Rand
	keyed     *commandtest.Generator
	tag       string // of most of its keys
	partition int    // of those
	id        string // from its last ONCE.OPEN
	numbers   int
	phrases   []string
}

func newHeckler(r *rand.Rand) *heckler {
	h := &heckler{Rand: r, id: "1"}
	h.tag = h.pick("a", "b", "c")
	h.keyed, h.partition = commandtest.NewGenerator(r.Uint64(), h.tag), resp.Slot([]byte(h.tag))*partitions/partmap.Slots
	return h
}

// learn picks a few phrases, so that the connection repeats those, and gets further with them.
func (h *heckler) learn(atNode bool) {
	for range 2 + h.IntN(8) {
		from := phrases
		if atNode && h.oneIn(2) || h.oneIn(30) {
			from = nodePhrases
		}
		h.phrases = append(h.phrases, h.pick(from...))
	}
}

func (h *heckler) pick(from ...string) string { return from[h.IntN(len(from))] }

func (h *heckler) oneIn(n int) bool { return h.IntN(n) == 0 }

// pipeline returns whole requests, unless one has bad framing.
func (h *heckler) pipeline() (text string) {
	for range 1 + h.IntN(6) {
		switch h.IntN(200) {
		case 0:
			text += h.pick(badFrames...)
		case 1:
			text += "SET a " + strings.Repeat("v", 70<<10) + " ECHO canary\r\n"
		case 2:
			if h.oneIn(150) {
				text += oversized()
			}
		default:
			for _, words := range h.requests(h.pick(h.phrases...)) {
				text += h.frame(h.spoil(words))
			}
		}
	}
	return text
}

// unfinished returns the start of a request, which may be past a limit.
func (h *heckler) unfinished() string {
	if h.oneIn(2) {
		return h.pick("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$99999999\r\n", "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$9999999\r\n") + strings.Repeat(canary, h.IntN(5000))
	}
	text := h.frame(h.requests("any")[0])
	return text[:h.IntN(len(text))]
}

func (h *heckler) frame(words []string) string {
	if !h.oneIn(10) {
		return encode(words...)
	}
	line := ""
	for _, word := range words {
		line += strconv.Quote(word) + " "
	}
	return line + "\r\n"
}

func (h *heckler) spoil(words []string) []string {
	switch i := h.IntN(len(words)); h.IntN(20) {
	case 0, 1:
		words[i] = h.pick(oddWords...)
	case 2:
		return slices.Insert(words, i+1, h.pick(oddWords...))
	case 3:
		return words[:i+1]
	}
	return words
}

func (h *heckler) requests(phrase string) (all [][]string) {
	for request := range strings.SplitSeq(phrase, ",") {
		var words []string
		for choices := range strings.FieldsSeq(request) {
			words = append(words, h.word(h.pick(strings.Split(choices, "/")...))...)
		}
		all = append(all, words)
	}
	return all
}

func (h *heckler) word(word string) []string {
	switch word {
	case "any":
		if spec := everySpec[h.IntN(len(everySpec))]; h.oneIn(2) && spec.Name != "client|kill" {
			return h.keyed.Of(spec)
		}
		fallthrough
	case "keyed":
		return h.keyed.Next()
	case "commands":
		var words []string
		phrase := h.pick("any", "keyed", "MGET/DEL key key", "EVAL script 2 key key", "FLUSHALL/DBSIZE", "MULTI, any, SET key value, EXEC", "BRIEF, keyed")
		for _, request := range h.requests(phrase) {
			words = append(append(words, strconv.Itoa(len(request))), request...)
		}
		return words
	case "numbering":
		h.numbers++
		return []string{h.id, strconv.Itoa(h.numbers), strconv.Itoa(max(h.numbers-h.IntN(4), 1))}
	case "user":
		name := h.pick("root", "root", "shop", "shop", "carts", "guest")
		return []string{name, name + "-password"}
	case "rights":
		return strings.Fields(h.pick("read", "data", "data prefix={a}", "all"))
	case "key":
		word = "{" + h.pick(h.tag, h.tag, "a", "b", "c") + "}" + h.pick("s1", "l1", "card")
	case "value":
		word = strings.Repeat(canary, []int{0, 1, 1, 1, 1, 1, 10, 10, 100, 3000}[h.IntN(10)])
	case "partition":
		word = h.pick(strconv.Itoa(h.partition), strconv.Itoa(h.partition), strconv.Itoa(h.partition), strconv.Itoa(h.IntN(partitions+3)))
	case "script":
		word = h.pick(mobScripts...)
	case "hash":
		word = script.Hash([]byte(h.pick(mobScripts...)))
	case "id":
		word = h.id
	case "tag", "n":
		word = strconv.Itoa(h.IntN(5))
	case "receipt":
		word = fmt.Sprint(1+h.IntN(3), "-", h.IntN(50))
	case "kind":
		word = h.pick("list", "zset", "stream")
	case "look":
		word = fmt.Sprintf(`{"op":%q,"partition":%d}`, h.pick("status", "node", "log", "past"), h.IntN(200)-1)
	case "GATEWAY", "LEVEL":
		word = map[string]string{"GATEWAY": "gateway", "LEVEL": "level-5"}[word]
	}
	return []string{word}
}
