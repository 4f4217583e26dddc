package session

import (
	"testing"
	"time"

	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/host"
)

func TestAReplyWaitsForItsOwnPipelineAndNoLaterWrite(t *testing.T) {
	const start = host.Instant(time.Second)
	for name, c := range map[string]struct {
		second, now time.Duration // when the second write ran, and when the first is saved
		corked      bool
	}{
		"sent together":              {0, time.Millisecond, true},
		"sent later":                 {900 * time.Microsecond, time.Millisecond, false},
		"together, but long unsaved": {0, conn.CorkTime, false},
	} {
		s := &session{}
		for _, at := range []host.Instant{start, start.Add(c.second)} {
			s.Request.Now, s.Held = at, append(s.Held, exec.HeldReply{Start: len(s.Out.Buf), Since: at})
			s.Out.OK()
			s.noteUnsent()
		}
		s.Head++
		if s.noteUnsent(); s.corked(start.Add(c.now)) != c.corked {
			t.Errorf("%s: corked is %t", name, !c.corked)
		}
	}
}
