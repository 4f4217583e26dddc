package loop

import (
	"testing"
	"time"
)

func TestAnOwnerThatForetellsMessagesGetsNoBufferUnasked(t *testing.T) {
	const size = 1 << 20
	w, h, l := simulated(t, 1)
	port, client := must(h.Listen("m:1")), w.NewMachine("client").Boot()
	client.Go(func() {
		c := must(client.Dial("m:1", time.Second))
		must(c.Write(make([]byte, size)))
		client.Sleep(time.Second)
		must(c.Write(make([]byte, burstBytes)))
	})
	conn, taken := must(port.Accept()), false
	var s *Socket
	task := l.NewTask(func() {
		if must(s.Fill()); len(s.Input()) == size {
			s.Take(size)
			taken = true
		} else if !taken {
			s.Expect(size)
		}
	})
	l.Do(func() { s = must(task.Attach(conn)) })
	if must(0, w.Run(time.Minute)); len(s.Input()) != burstBytes || s.InputBytes() > keptReadBytes {
		t.Errorf("the start of the next message, %d bytes, takes %d", len(s.Input()), s.InputBytes())
	}
}
