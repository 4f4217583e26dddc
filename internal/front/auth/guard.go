package auth

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/platform/rank"
)

const (
	// FreeGuesses is how many wrong passwords a source may try at once.
	FreeGuesses = 20
	// GuessInterval is how long it then takes to earn each further one.
	GuessInterval = time.Second
	// guardedSources is the size of each of the two generations in which sources are remembered.
	guardedSources = 8192
	// longBytes is the length of a random key, as `openssl rand -hex 16` makes it, and keySymbols how many of its digits differ at least.
	longBytes, keySymbols = 32, 8
)

// Guard slows the guessing of passwords. The zero value is ready, and safe for concurrent use.
//
// Delaying a refusal would not do: a guesser opens more connections, or takes silence for
// a no. So a source that has used up its guesses has no password looked at, right or wrong.
// A source is one user name at one address, so it cannot lock others out. A wrong password
// that it tried lately is no new guess, so neither can a client with an outdated one.
//
// A random key cannot be guessed at any rate, so one is always looked at, and never counts as a guess. Only hexadecimal
// text is taken for one, since no rule tells other keys from phrases. Those long passwords have guesses apart from the
// short ones, so that neither a dictionary nor a typing user locks them out.
//
// Memory is bounded, so sources are forgotten in time. Each user has a record of its own, and
// all names that are no user's share one. So only guesses at the same user, from thousands of
// other addresses that each have guesses of their own, can push a source out.
type Guard struct {
	mu        rank.Mutex[rank.Leaf]
	users     map[string]*guessers
	strangers guessers // are slowed too, or the limit would show who exists
}

// guessers remembers sources for two generations.
type guessers struct{ newer, older map[digest]guesser }

type digest [16]byte

func digestOf(text string) digest {
	sum := sha256.Sum256([]byte(text))
	return digest(sum[:])
}

type guesser struct {
	paidUntil time.Duration // when it will have all its guesses back
	wrong     []digest      // its last FreeGuesses
}

// Check authenticates a client, unless it has guessed too often. now is the reading of a clock that does not jump.
//
// from is the client's host:port. Whoever passes logins on for others, as a gateway does, must give each client's
// own address and never its own. Any other text, such as a socket's user id, is a place of its own too.
func (g *Guard) Check(users Users, from, user, password string, now time.Duration) (grant Grant, slowed bool) {
	source, guess := digestOf(fmt.Sprint(len(password) >= longBytes, " ", network(from), " ", user)), digestOf(password)
	if users.Authenticate(user, password) != 0 {
		grant = users.GrantOf(user)
	}
	if isKey(password) {
		return grant, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	record := g.recordOf(users, user)
	s, known := record.newer[source]
	if !known {
		s, known = record.older[source]
	}
	switch {
	case slices.Contains(s.wrong, guess):
		return grant, false // it may have become right, for a client that had the new password before this node
	case known && s.paidUntil-now > (FreeGuesses-1)*GuessInterval:
		return Grant{}, true
	case grant.Rights != 0:
		return grant, false
	}
	if record.newer == nil || len(record.newer) >= guardedSources {
		record.newer, record.older = map[digest]guesser{}, record.newer
	}
	record.newer[source] = guesser{max(s.paidUntil, now) + GuessInterval, append([]digest{guess}, s.wrong[:min(len(s.wrong), FreeGuesses-1)]...)}
	return Grant{}, false
}

// isKey allows dashes, as in a UUID. A number of that length, or a word of a to f, is no key.
func isKey(password string) bool {
	digits := []byte(strings.ToLower(strings.ReplaceAll(password, "-", "")))
	if len(digits) < longBytes || len(bytes.Trim(digits, "0123456789abcdef")) > 0 {
		return false
	}
	slices.Sort(digits)
	return digits[0] <= '9' && digits[len(digits)-1] >= 'a' && len(slices.Compact(digits)) >= keySymbols
}

func (g *Guard) recordOf(users Users, name string) *guessers {
	if users.GrantOf(name).Rights == 0 {
		return &g.strangers
	}
	if g.users == nil {
		g.users = map[string]*guessers{}
	}
	if g.users[name] == nil {
		g.users[name] = new(guessers)
	}
	return g.users[name]
}

// network returns what one machine controls of an address: with IPv6, that is a whole /64.
func network(from string) string {
	addr, err := netip.ParseAddrPort(from)
	if err != nil {
		return from
	}
	ip := addr.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64))
	return prefix.String()
}
