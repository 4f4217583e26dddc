package gateway_test

// These tests are of requests that wait for a node's allowance.

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

// newTightWorld has nodes with 512 KiB for small replies, and room for one large reply at a time.
func newTightWorld(t *testing.T) *world {
	w := newWorld(t, gateway.Config{})
	w.allowanceBytes, w.ShortIO = 4<<20, 0
	w.restartAll()
	w.settle()
	return w
}

func TestHomesLeaveTheirLendersTheMemoryForReplies(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{"read": "MGET KEYS", "write": "MULTI;INCR views;MGET KEYS;EXEC"} {
		t.Run(name, func(t *testing.T) {
			w, keys := newTightWorld(t), ""
			for i := range 12 {
				keys += fmt.Sprint(" k", i)
				w.dial().says(fmt.Sprint("SETRANGE k", i, " 49999 x"), ":50000")
			}
			commands := strings.Split(strings.Replace(request, "KEYS", keys, 1), ";")
			var crowd []*conn
			for range 8 {
				crowd = append(crowd, w.dial().send(commands...))
			}
			for _, c := range crowd {
				for range commands[1:] {
					c.expect("+…")
				}
				c.expect("*[…")
			}
		})
	}
}
