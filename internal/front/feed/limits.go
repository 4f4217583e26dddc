package feed

import (
	"strings"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
)

// checkFilter refuses a stream that could show keys outside its user's prefixes. Narrowing it
// instead would let the consumer believe that it has every change.
func (s *Streams) checkFilter(w *exec.Words, prefixes [][]byte) {
	if why := command.FilterRefusal(s.x.Client.Labels().User, s.x.Client.Limits, prefixes); why != "" {
		w.Fail(why)
	}
	if w.Why == "" && !s.keepFilter(prefixes) {
		w.Fail(exec.ErrNoStandingRoom)
	}
}

// consumerName reads the name of a consumer. A limited user has names of its own, since
// whoever can claim a name can depose its processes and move it past changes that it never got.
func (s *Streams) consumerName(w *exec.Words) string {
	name := readName(w)
	if user := s.x.Client.Labels().User; s.x.Client.Limits != nil && name != user && !strings.HasPrefix(name, user+":") {
		w.Fail("NOPERM User " + user + " is limited, so its consumers must be named " + user + " or start with " + user + ":")
	}
	return name
}
