package session

import (
	"slices"
	"strings"

	"example.com/baton/internal/front/command"
)

// confine returns the filter for a stream whose consumer asked for these prefixes. With none it gets all that its user may see.
func (s *session) confine(w *words, prefixes [][]byte) [][]byte {
	if len(prefixes) == 0 {
		return s.client.Limits.Prefixes()
	}
	if slices.ContainsFunc(prefixes, func(prefix []byte) bool { return !s.client.MaySee(prefix) }) {
		w.fail(command.ErrTextNoKey + " with such a prefix")
	}
	return prefixes
}

// consumerName reads the name of a consumer. A limited user has names of its own, since
// whoever can claim a name can depose its processes and move it past changes that it never got.
func (s *session) consumerName(w *words) string {
	name := w.name()
	if user := s.client.Labels().User; s.client.Limits != nil && name != user && !strings.HasPrefix(name, user+":") {
		w.fail("NOPERM User " + user + " is limited, so its consumers must be named " + user + " or start with " + user + ":")
	}
	return name
}
