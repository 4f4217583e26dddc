package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

func TestAJobsFailureShowsNoUnsavedWrite(t *testing.T) {
	transaction := []string{"MULTI"}
	for i := range 40 {
		transaction = append(transaction, fmt.Sprint("COPY a {a}", i))
	}
	for name, commands := range map[string][]string{
		"transaction": append(transaction, "EXEC"),
		"script":      {"EVAL_RO return~#redis.call('GET',KEYS[1]):rep(2000) 1 a"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			active, dial, last := w.active("a"), w.dialer("a"), len(commands)-1
			writer := dial().says("SET a x", "+OK", "SET {a}big "+strings.Repeat("y", 1<<20), "+OK")
			c := dial().send(commands[:last]...).expect(slices.Repeat([]string{"+…"}, last)...)
			for _, m := range w.machines {
				if m != active {
					m.Process().Pause()
				}
			}
			writer.blocks("RENAME {a}big a")
			c.send(commands[last]).SetTimeout(100 * ms)
			if reply, err := c.receive(); err == nil {
				t.Fatalf("before the write was saved, the reply was %.100s", reply)
			}
			for _, m := range w.machines {
				m.Process().Resume()
			}
			c.SetTimeout(gateway.DefaultTimeout)
			c.expect("-ERR…")
		})
	}
}
