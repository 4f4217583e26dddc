package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/testing/known"
)

func TestKnownIssueOneCutLinkStopsMessages(t *testing.T) {
	w, rows, _ := newSparseWorld(t)
	home, source := w.machines[rows[0].Active[1]-'0'], w.machines[rows[1].Active[1]-'0']
	c := w.dial().says(incrAndPublish("a", "b", "before"), ":2")
	w.Cut(source, home)
	w.Cut(home, source)
	w.pass(12 * time.Second)
	reply := c.send(incrAndPublish("a", "b", "across")).next().String()
	known.Issue(t, strings.HasPrefix(reply, "-UNKNOWN"), "a script got %s", reply)
}
