package client

import (
	"testing"

	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/testing/simhost"
)

func TestAStoredReplyThatIsNotRESPNeverReachesAClient(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	g := NewHall(base.NewProcess(world.NewMachine("gateway").Boot(), base.Config{}, false), new(script.Cache), 1)
	w, err := newWorker(g)
	if err != nil {
		t.Fatal(err)
	}
	c, r := newClient(w, newPlainPort(g), 1, "client"), w.pool.NewRequest(once.Write)
	c.starting, _ = c.state.Lookup(execCommand)
	c.Await(r)
	c.Answer(r, []byte("@14674"))
	if got, want := string(c.out.Buf), "-"+errtext.Unreadable+"\r\n"; got != want {
		t.Errorf("the client gets %q, want %q", got, want)
	}
}
