package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
)

// journal/bugs/exec-got-null-for-a-change-before-its-watch.md
func TestAWatchCountsNoChangeThatItsClientHasSeen(t *testing.T) {
	t.Parallel()
	for name, direct := range map[string]bool{"through a gateway": false, "on a node": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			seats := w.keyApartFrom("version")
			writer, reader, watcher := w.dial(), w.dial(), w.dial()
			if direct {
				watcher = w.dialer(seats)()
			}
			for range 50 { // which makes its partition the home
				writer.says("MSET version 0 {version}x 0", "+OK").says("EXISTS version x", ":1")
			}
			w.Slow(w.active("version"), w.active(seats), 40*ms, 0)
			writer.send("MSET version 7 " + seats + " 7")
			for reader.send("GET version").next().Text != "7" {
				w.pass(ms)
			}
			watcher.says("WATCH "+seats, "+OK", "GET "+seats, `$"7"`, "MULTI", "+OK", "SET "+seats+" sold", "+QUEUED", "EXEC", "*[+OK]")
			writer.expect("+OK")
		})
	}
}
