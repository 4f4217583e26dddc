package session

import (
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/front/command"
)

// checkFilter refuses a stream that could show keys outside its user's prefixes. Narrowing it
// instead would let the consumer believe that it has every change.
func (s *session) checkFilter(w *words, prefixes [][]byte) {
	hidden := func(prefix []byte) bool { return !s.client.MaySee(prefix) }
	if len(prefixes) == 0 && hidden(nil) || slices.ContainsFunc(prefixes, hidden) {
		w.fail(fmt.Sprintf("NOPERM User %s must ask for prefixes that start with one of %q", s.client.Labels().User, s.client.Limits.Prefixes()))
	}
	if w.why == "" && !s.keepFilter(prefixes) {
		w.fail(errNoStandingRoom)
	}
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

// checkDatabase refuses a stream command on a partition whose database the user may not use.
// CHANGES.MEMBERS only borrows partition 0, whichever databases its consumer follows.
func (s *session) checkDatabase(w *words, database int) {
	if !s.client.Limits.AllowsDatabase(database) && !command.Is(s.call.Args[0], "changes.members") {
		w.fail(s.client.NoDatabase(database))
	}
}
