package session

import (
	"fmt"
	"strings"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
)

// dialect is a client library that answers some refusal by sending a whole pipeline again, which repeats the writes that
// have run, or by resending out of order. So it is told the same thing in other words.
type dialect uint8

const (
	unheard dialect = iota
	plain
	// goRedis resends a node's share if the first reply is TRYAGAIN or CLUSTERDOWN (refusals.go).
	goRedis
	// redisPy resends every node's share if any reply is CLUSTERDOWN, which in Redis means that no node has run its own.
	redisPy
	// ioRedis repeats nothing, but after TRYAGAIN or CLUSTERDOWN it sends each command by way of a random node, which
	// loses their order. It follows ASK in order. It does so without a pause, so the node makes one.
	ioRedis
)

// askPause is that pause, and is as long as the one that ioredis makes after TRYAGAIN.
const askPause = 100 * time.Millisecond

// guessDialect knows go-redis with DisableIdentity by its first command. Other nameless libraries look like each other, and
// the words that spare one mislead another (journal/bugs/guessed-libraries-misled-others.md).
func guessDialect(name []byte, inline bool) dialect {
	if string(name) == "hello" && !inline {
		return goRedis
	}
	return plain
}

func (s *session) dialect() dialect {
	switch name := s.client.Labels().LibName; {
	case name == "":
		return s.guessed
	case strings.HasPrefix(name, "go-redis"):
		return goRedis
	case strings.HasPrefix(name, "redis-py"):
		return redisPy
	case strings.HasPrefix(name, "ioredis"):
		return ioRedis
	}
	return plain
}

// mayBeIORedis allows for version 6 with no name, which begins as go-redis does.
func (s *session) mayBeIORedis() bool {
	return s.dialect() == ioRedis || s.guessed == goRedis && s.client.Labels().LibName == ""
}

func (s *session) isNodeRedis() bool {
	return strings.HasPrefix(s.client.Labels().LibName, "node-redis")
}

// reword returns the text of a refusal that names no other node.
func (s *session) reword(text string, slot int) string {
	here := func(code string) string {
		return fmt.Sprintf("%s %d %s", code, partmap.HashSlot(slot), command.Endpoint(s.cfg.Addr))
	}
	why, down := strings.CutPrefix(text, "CLUSTERDOWN ")
	switch d := s.dialect(); {
	case d == goRedis && s.keyedFirst:
		return here("ASK")
	case s.multi.open && d != goRedis:
		return text // a transaction is resent alone and whole, but hardly at all after the other words
	case d == ioRedis && text == errNoMap && s.refusedAll == "" && s.noInput():
		return text // a lone command has no order to keep, and CLUSTERDOWN has the client look for a new map
	case d == ioRedis && text != errChanging && text != errUnchecked: // which are a sweep's, and not resent
		slot = s.firstSlot // it resends a pipeline only if all its errors are equal
		return here("ASK")
	case d != redisPy || !down:
		return text
	case text == errNoMap: // it looks for a new map after MOVED, and not after TRYAGAIN
		return here("MOVED")
	}
	return "TRYAGAIN " + why
}
