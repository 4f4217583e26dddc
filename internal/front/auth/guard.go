package auth

import (
	"crypto/sha256"
	"net/netip"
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
)

// Guard slows the guessing of passwords. The zero value is ready, and safe for concurrent use.
//
// Delaying a refusal would not do: a guesser opens more connections, or takes silence for
// a no. So a source that has used up its guesses has no password looked at, right or wrong.
// A source is one user name at one address, so it cannot lock others out. A wrong password
// that it tried lately is no new guess, so neither can a client with an outdated one.
type Guard struct {
	mu           rank.Mutex[rank.Leaf]
	newer, older map[digest]guesser
}

type digest [16]byte

func digestOf(text string) digest {
	sum := sha256.Sum256([]byte(text))
	return digest(sum[:])
}

type guesser struct {
	paidUntil time.Duration // when it will have all its guesses back
	wrong     [2]digest     // its last guesses
}

// Check calls authenticate for a client at from (host:port), unless it has guessed too
// often. now is the reading of a clock that does not jump.
func (g *Guard) Check(authenticate func(user, password string) Rights, from, user, password string, now time.Duration) (rights Rights, slowed bool) {
	source, guess := digestOf(network(from)+" "+user), digestOf(password)
	rights = authenticate(user, password)
	g.mu.Lock()
	defer g.mu.Unlock()
	s, known := g.newer[source]
	if !known {
		s, known = g.older[source]
	}
	switch {
	case guess == s.wrong[0] || guess == s.wrong[1]:
		return 0, false
	case known && s.paidUntil-now > (FreeGuesses-1)*GuessInterval:
		return 0, true
	case rights != 0:
		return rights, false
	}
	if g.newer == nil || len(g.newer) >= guardedSources {
		g.newer, g.older = map[digest]guesser{}, g.newer
	}
	g.newer[source] = guesser{max(s.paidUntil, now) + GuessInterval, [2]digest{guess, s.wrong[0]}}
	return 0, false
}

// network returns what one machine controls of an address: with IPv6, that is a whole /64.
func network(from string) string {
	addr, _ := netip.ParseAddrPort(from)
	ip := addr.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64))
	return prefix.String()
}
