package client

import (
	"testing"
	"time"

	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/testing/simhost"
)

func TestACommandThatLinesUpAfterATimeoutKeepsItsDeadline(t *testing.T) {
	world := simhost.NewWorld(1)
	defer world.Close()
	g := NewHall(base.NewProcess(world.NewMachine("gateway").Boot(), base.Config{Timeout: time.Second}, false), new(script.Cache), 1)
	w, err := newWorker(g)
	if err != nil {
		t.Fatal(err)
	}
	c := newClient(w, newPlainPort(g), 1, "client")
	c.Advance(conn.Closing) // so that nothing looks at its input, since it has no socket
	w.Now = w.Now.Add(time.Minute)
	c.hold()

	// The command before it times out, and one more is refused at once. This one then finds its window full.
	w.Now = w.Now.Add(time.Second)
	c.timedOutAt = w.Now
	c.endWait()
	c.fixDue()
	c.hold()
	due := c.due()
	if w.Now = w.Now.Add(time.Second); c.due() != due {
		t.Errorf("a second in line has put its deadline off by %v", c.due().Sub(due))
	}
}
