package feed

import (
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/storage/history"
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

// consumerName reads the name of a consumer.
func (s *Streams) consumerName(w *exec.Words) string {
	name := readName(w)
	if why := command.NameRefusal(s.service.users(), s.x.Client.Labels().User, s.x.Client.Limits, name); why != "" {
		w.Fail(why)
	} else if history.IsArchiveName(name) && s.x.Client.Rights&auth.Admin == 0 { // to move or forget it would cost a standby its mark
		w.Fail("NOPERM User " + s.x.Client.Labels().User + " lacks the admin right, which the name of an archive or a standby needs")
	}
	return name
}
