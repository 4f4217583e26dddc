package gateway_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

// assortedCommands have replies that depend on nothing but the commands before them. K stands for a key, and V for a value.
// Each line is sent whole. No lifetime ends within a pipeline, or outlasts the pause that follows, unless it is an hour.
var assortedCommands = strings.Split(`GET K
GET K
GET K
HGETALL K
HGETALL K
HKEYS K
HVALS K
HGET K f
SET K V
SET K V EX 3600
SET K V NX PX 900
SET K V GET
SET K V EX soon
GET K K
INCR K
APPEND K V
GETDEL K
DEL K
DEL K K
MGET K K
PEXPIRE K 900
HSET K f V g V
HSET K V V
HPEXPIRE K 900 FIELDS 1 f
RPUSH K V V
LPOP K
LRANGE K 0 -1
ZADD K 1 V
ZRANGE K 0 -1 WITHSCORES
EXISTS K
MULTI; HSET K f V; SET K V; EXEC
MULTI; GET K; HGETALL K; EXEC
MULTI; INCR K; LRANGE K 0 -1; PING; EXEC
MULTI; INCR K; NOSUCH; EXEC
MULTI; INCR K; PUBLISH news V; EXEC
MULTI; EVAL return(redis.call('APPEND',KEYS[1],'x')) 1 K; GET K; EXEC
WATCH K; MULTI; INCR K; EXEC
EVAL redis.call('SET',KEYS[1],ARGV[1])return(redis.call('GET',KEYS[2])) 2 K K V
EVAL redis.call('INCR',KEYS[1])error('half~way') 1 K
EVAL redis.call('APPEND',KEYS[1],'x')for~i=1,1e4~do~end~return(1) 1 K
EVAL redis.call('APPEND',KEYS[1],'x')return(redis.call('PUBLISH','news','x')) 1 K
EVAL_RO return(redis.call('STRLEN',KEYS[1])) 1 K
EVAL_RO return(redis.call('DEL',KEYS[1])) 1 K
EVALSHA 0000000000000000000000000000000000000000 1 K`, "\n")

// transcript sends pipelines of those, on keys that start with a prefix, and returns each command with its reply.
func (c *conn) transcript(prefix string, seed uint64) (lines []string) {
	const pipelines, length = 12, 100
	random := rand.New(rand.NewPCG(seed, 0))
	values := []string{"1", "7", "word", "word", strings.Repeat("v", 300), strings.Repeat("v", 9000), strings.Repeat("v", 20_000)}
	for range pipelines {
		var commands []string
		for range length {
			words := strings.Split(assortedCommands[random.IntN(len(assortedCommands))], " ")
			for i, word := range words {
				switch strings.TrimSuffix(word, ";") {
				case "K":
					words[i] = prefix + string(rune('a'+random.IntN(8))) + word[1:]
				case "V":
					words[i] = values[random.IntN(1+random.IntN(len(values)))] + word[1:]
				}
			}
			commands = append(commands, strings.Split(strings.Join(words, " "), "; ")...)
		}
		c.send(commands...)
		for _, command := range commands {
			lines = append(lines, strings.ReplaceAll(command, prefix, "")+" → "+c.next().String())
		}
		c.w.pass(1000 * ms)
	}
	return lines
}

func wantSameTranscripts(t *testing.T, got, want []string) {
	t.Helper()
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("command %d:\n%.300s, but the other time\n%.300s", i, got[i], want[i])
		}
	}
}

func TestAGatewayAndANodeGiveTheSameReplies(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	wantSameTranscripts(t, w.dial().transcript("{a}1", 1), w.dialFrom(w.clients, w.active("a").Name()+":7000").transcript("{a}2", 1))
}
