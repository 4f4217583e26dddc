// Package auth knows the users and what each may do.
package auth

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
)

// Rights is a set of things that a user may do.
type Rights uint8

// The rights.
const (
	Read    Rights = 1 << iota // read keys
	write                      // which nobody has without Read, since a write's reply shows data too
	Streams                    // follow changes
	Admin                      // operate the cluster

	Data = Read | write
	All  = Data | Streams | Admin
)

// Grant is what a user may do, and to which keys.
type Grant struct {
	Rights Rights  // 0 until a client authenticates
	Limits *Limits // nil for none
}

// Covers reports whether g allows all that other does.
func (g Grant) Covers(other Grant) bool {
	return other.Rights&^g.Rights == 0 && g.Limits.covers(other.Limits)
}

// Limits confines a user to some keys and databases. It never changes, and its methods accept nil, which allows all.
type Limits struct {
	prefixes  [][]byte // none for every key
	databases uint16   // a bit for each; none for every database
}

// The bounds on prefixes are those of a stream's filter, which they become.
const maxPrefixes, maxPrefixBytes, databases = 64, 1 << 10, 16

// Prefixes returns those of the keys that are allowed, or nothing if all are. Do not change them.
func (l *Limits) Prefixes() [][]byte {
	if l == nil {
		return nil
	}
	return l.prefixes
}

// AllowsKey reports whether a key is allowed, and so every key that starts with it.
func (l *Limits) AllowsKey(key []byte) bool {
	return len(l.Prefixes()) == 0 || slices.ContainsFunc(l.prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// AllowsDatabase reports whether a database is allowed.
func (l *Limits) AllowsDatabase(number int) bool {
	return l == nil || l.databases == 0 || l.databases>>number&1 != 0
}

// AllowsAllOf reports whether every key of a database is allowed, so that its user may know how many there are.
func (l *Limits) AllowsAllOf(database int) bool {
	return l.AllowsDatabase(database) && len(l.Prefixes()) == 0
}

func (l *Limits) covers(other *Limits) bool {
	for number := range databases {
		if other.AllowsDatabase(number) && !l.AllowsDatabase(number) {
			return false
		}
	}
	if len(other.Prefixes()) == 0 {
		return len(l.Prefixes()) == 0
	}
	return !slices.ContainsFunc(other.prefixes, func(prefix []byte) bool { return !l.AllowsKey(prefix) })
}

// ParseGrant reads a user's rights, joined by commas, and its limits.
func ParseGrant(rights string, limits []string) (g Grant, err error) {
	for name := range strings.SplitSeq(rights, ",") {
		right, ok := rightNames[name]
		if !ok {
			return Grant{}, errors.New("the rights must be read, data, streams, admin or all, joined by commas")
		}
		g.Rights |= right
	}
	if g.Limits, err = parseLimits(limits); err != nil {
		return Grant{}, err
	}
	if g.Limits != nil && g.Rights&Admin != 0 {
		return Grant{}, errors.New("a user with the admin right can have no limits, since a backup shows every key")
	}
	return g, nil
}

// parseLimits reads the words after a user's password.
func parseLimits(words []string) (*Limits, error) {
	if len(words) == 0 {
		return nil, nil
	}
	l := new(Limits)
	for _, word := range words {
		switch name, value, _ := strings.Cut(word, "="); {
		case name == "databases":
			for digits := range strings.SplitSeq(value, ",") {
				number, err := strconv.ParseUint(digits, 10, 8)
				if err != nil || number >= databases {
					return nil, errors.New("databases= takes numbers from 0 to 15, joined by commas")
				}
				l.databases |= 1 << number
			}
		case name != "prefix":
			return nil, errors.New("want three words (name, rights, password), and after them only prefix= and databases=")
		case value == "" || len(value) > maxPrefixBytes || len(l.prefixes) == maxPrefixes:
			return nil, errors.New("a user has at most 64 prefixes, each of 1 to 1,024 bytes")
		case strings.HasSuffix(value, "*"):
			return nil, errors.New("a prefix is no pattern, so it needs no * at its end")
		default:
			l.prefixes = append(l.prefixes, []byte(value))
		}
	}
	return l, nil
}
