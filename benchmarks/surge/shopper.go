package surge

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
)

// holdScript holds a seat, and returns a token that rises with each hold of its event.
const holdScript = `if redis.call('HEXISTS', KEYS[1], 'token') == 1 then return 0 end
local token = redis.call('INCR', KEYS[2])
redis.call('HSET', KEYS[1], 'shopper', ARGV[1], 'token', token)
redis.call('PEXPIRE', KEYS[1], 200)
return token`

var (
	holdHash = fmt.Sprintf("%x", sha1.Sum([]byte(holdScript)))
	padding  = bytes.Repeat([]byte("v"), 250)
)

type verb uint8

const (
	get verb = iota
	set
	incr
	hold
	getPage
)

// A mix picks the next command.
type mix func() verb

func browsing() verb {
	switch n := rand.IntN(100); {
	case n < 70:
		return get
	case n < 92:
		return set
	}
	return incr
}

func holding() verb { return hold }

type command struct {
	due    time.Duration
	number int64 // which a SET writes, or the least edition of the page
	verb   verb
	key    uint8
}

type outcome uint8

const (
	served outcome = iota
	refused
	inDoubt
	outcomes
)

const (
	sessions = 16
	// A shopper's last two keys are its counter and its event's tokens.
	counter, tokens = sessions, sessions + 1
)

// shopper is one connection's commands. It has keys of its own, so it knows what each answer must be.
type shopper struct {
	name    string
	page    *page
	written int64
	// Each key holds a number from least to most. They differ only after a write in doubt.
	least, most [tokens + 1]int64
}

func (s *shopper) append(b []byte, v verb, due time.Duration) ([]byte, command) {
	s.written++
	c := command{due: due, number: s.written, verb: v, key: uint8(min(rand.IntN(sessions), rand.IntN(sessions)))}
	var room [300]byte
	word := func(prefix string, n int64) []byte {
		return strconv.AppendInt(append(append(room[:0], prefix...), s.name...), n, 10)
	}
	switch v {
	case get:
		b = load.AppendWord(load.AppendWord(load.AppendHeader(b, 2), "GET"), word("", int64(c.key)))
	case set:
		b = load.AppendWord(load.AppendWord(load.AppendHeader(b, 3), "SET"), word("", int64(c.key)))
		b = load.AppendWord(b, strconv.AppendInt(append(room[:0], padding...), c.number, 10))
	case incr:
		b, c.key = load.AppendWord(load.AppendWord(load.AppendHeader(b, 2), "INCR"), word("", counter)), counter
	case getPage:
		b, c.number = load.AppendWord(load.AppendWord(load.AppendHeader(b, 2), "GET"), pageKey), s.page.stored.Load()
	case hold:
		b = load.AppendWord(load.AppendWord(load.AppendWord(load.AppendHeader(b, 6), "EVALSHA"), holdHash), "2")
		b = load.AppendWord(load.AppendWord(b, word("{gala}", c.number)), "{gala}tokens")
		b, c.key = load.AppendWord(b, s.name), tokens
	}
	return b, c
}

// judge is given the replies in the order of their commands.
func (s *shopper) judge(c command, reply resp.Element) (outcome, error) {
	least, most := &s.least[c.key], &s.most[c.key]
	switch {
	case reply.Kind != '-':
	case bytes.HasPrefix(reply.Text, []byte("UNAVAILABLE")):
		return refused, nil
	case bytes.HasPrefix(reply.Text, []byte("UNKNOWN")) && c.verb != get && c.verb != getPage:
		if *most++; c.verb == set {
			*most = c.number
		}
		return inDoubt, nil
	}
	if c.verb == getPage {
		return served, s.page.check(reply.Text, c.number)
	}
	var n int64
	right := false
	switch c.verb {
	case get:
		digits, padded := bytes.CutPrefix(reply.Text, padding)
		if padded {
			n, _ = strconv.ParseInt(string(digits), 10, 64)
		}
		right = (padded || reply.Kind == '_') && *least <= n && n <= *most
	case set:
		n, right = c.number, string(reply.Text) == "OK"
	case incr, hold:
		n, _ = strconv.ParseInt(string(reply.Text), 10, 64)
		right = *least < n && (c.verb == hold || n <= *most+1)
	}
	if !right {
		return served, fmt.Errorf("key %d of shopper %s held %d to %d, and %+v got %c%.80s", c.key, s.name, *least, *most, c, reply.Kind, reply.Text)
	}
	*least, *most = n, n
	return served, nil
}
