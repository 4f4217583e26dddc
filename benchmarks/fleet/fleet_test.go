package fleet

import (
	"net"
	"testing"
)

func TestACounterTellsLossesFromDoubleCounts(t *testing.T) {
	for name, c := range map[string]struct {
		before               counter
		value, lost, doubled int64
		after                counter
	}{
		"the next":                  {counter{5, 0}, 6, 0, 0, counter{6, 0}},
		"two were lost":             {counter{5, 0}, 4, 2, 0, counter{4, 0}},
		"applied twice":             {counter{5, 0}, 7, 0, 1, counter{7, 0}},
		"a failed one was applied":  {counter{5, 1}, 7, 0, 0, counter{7, 0}},
		"a failed one may yet be":   {counter{5, 1}, 6, 0, 0, counter{6, 1}},
		"a failed one counts twice": {counter{5, 1}, 8, 0, 1, counter{8, 0}},
	} {
		if lost, doubled := c.before.judge(c.value, 1); lost != c.lost || doubled != c.doubled || c.before != c.after {
			t.Errorf("%s: lost %d, doubled %d, and left %v", name, lost, doubled, c.before)
		}
	}
}

func TestARelayConfirmsOnlyWhatItsCopiesHave(t *testing.T) {
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		return l
	}
	start := func(copies ...string) string {
		l, dir, ended := listen(), t.TempDir(), make(chan error)
		go func() { ended <- serveRelay(t.Context(), l, dir, copies) }()
		t.Cleanup(func() {
			if err := <-ended; err != nil {
				t.Error(err)
			}
		})
		return l.Addr().String()
	}
	write := func(copies ...string) error {
		return relayProbe("", []string{start(copies...)}, lead).send(t.Context())
	}
	if err := write(start(), start()); err != nil {
		t.Error(err)
	}
	broken := listen()
	defer broken.Close()
	go func() {
		if conn, err := broken.Accept(); err == nil {
			_ = conn.Close()
		}
	}()
	if write(start(), broken.Addr().String()) == nil {
		t.Error("a write was confirmed without its third copy")
	}
}
