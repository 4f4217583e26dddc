package auth

import (
	"slices"
	"strconv"
	"strings"
)

// Within returns what both grants allow. That has no rights if they share no key.
func (g Grant) Within(other Grant) Grant {
	g.Rights &= other.Rights
	switch {
	case g.Limits == nil:
		return Grant{g.Rights, other.Limits}
	case other.Limits.covers(g.Limits):
		return g
	}
	both, prefixes := new(Limits), slices.Concat(g.Limits.prefixes, other.Limits.prefixes)
	for number := range databases {
		if g.Limits.AllowsDatabase(number) && other.Limits.AllowsDatabase(number) {
			both.databases |= 1 << number
		}
	}
	for _, prefix := range prefixes {
		if listed := len(both.prefixes) > 0 && both.AllowsKey(prefix); !listed && g.Limits.AllowsKey(prefix) && other.Limits.AllowsKey(prefix) {
			both.prefixes = append(both.prefixes, prefix)
		}
	}
	if both.databases == 0 || len(both.prefixes) == 0 && len(prefixes) > 0 {
		return Grant{}
	}
	return Grant{g.Rights, both}
}

// Words returns a grant as a users file gives it: the rights, and then each limit.
func (g Grant) Words() []string {
	var rights []string
	for name, right := range rightNames {
		if g.Rights&right == right {
			rights = append(rights, name)
		}
	}
	slices.Sort(rights)
	words := []string{strings.Join(rights, ",")}
	for _, prefix := range g.Limits.Prefixes() {
		words = append(words, "prefix="+string(prefix))
	}
	for number := range databases {
		if g.Limits != nil && g.Limits.databases>>number&1 != 0 {
			words = append(words, "databases="+strconv.Itoa(number))
		}
	}
	return words
}
