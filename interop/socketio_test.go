//go:build interop

package interop

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/interop/drivers"
)

// adapters are socket.io's, each with a library. TestNoApplicationNoticesAFault puts them through failovers.
var adapters = []string{"plain node-redis", "sharded ioredis", "streams ioredis"}

func startChat(t *testing.T, adapter string, addrs ...string) shop {
	must(t, installJS())
	return startShop(t, "node", append(append([]string{drivers.Path("js", "chat.js")}, strings.Fields(adapter)...), addrs...)...)
}

// chat has one server say lines, each of which must reach a browser on the other, once and in order.
func (s shop) chat(string) work {
	get := s.newBrowser()
	return drivers.Gather(func(caller, number int) error {
		if status, body := get(fmt.Sprint("/say/", caller+number)); status != http.StatusOK {
			return fmt.Errorf("saying a line gave %d %.200q", status, body)
		}
		return nil
	})
}

func TestSocketIOWorksWithEachLibraryThroughAGatewayAndWithout(t *testing.T) {
	for _, adapter := range []string{"plain node-redis", "plain ioredis", "sharded node-redis", "sharded ioredis", "streams node-redis", "streams ioredis"} {
		t.Run(adapter, func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Partitions: 16})
			plain, _ := startGateway(t, c)
			for door, addrs := range map[string][]string{"gateway": plain.Addrs, "nodes": c.Addrs()} {
				t.Run(door, func(t *testing.T) { // which ends the servers, so that the next are alone
					s := startChat(t, adapter, addrs...)
					w := s.chat("")
					must(t, w.Mark(drivers.Lanes)(patiently(t)))
					must(t, w.Stop(patiently(t)))
					if status, body := s.newBrowser()("/browsers"); body != "1" {
						t.Errorf("asking the other server for its browsers gave %d %.200q", status, body)
					}
				})
			}
		})
	}
}
