package gateway

import (
	"testing"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/testing/simhost"
)

func TestAStoredReplyThatIsNotRESPNeverReachesAClient(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	g := &Gateway{host: world.NewMachine("gateway").Boot(), uploads: allowance.New(1)}
	g.cfg.fillDefaults()
	w, err := newWorker(g)
	if err != nil {
		t.Fatal(err)
	}
	c, r := newClient(w, newPlainPort(g), 1, "client"), w.newRequest(once.Write)
	c.starting, _ = c.state.Lookup(execCommand)
	c.await(r)
	c.answer(r, []byte("@14674"))
	if got, want := string(c.out.Buf), "-"+errUnreadable+"\r\n"; got != want {
		t.Errorf("the client gets %q, want %q", got, want)
	}
}
