//go:build interop

package interop

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/interop/drivers"
)

// A client that gives up on a waiting pop may do so just as it is served, and so lose the element.
func TestRecommendedSettingsLetAPopWait(t *testing.T) {
	const pastEveryTimeout = 4 * time.Second
	c, names := wire.New(t), append([]string{"redis-py"}, drivers.Tuned...)
	node := c.Dial("jobs")
	clients := map[string]drivers.Client{}
	var workers sync.WaitGroup
	for _, name := range names {
		client, key := connect(t, name, drivers.Options{Addrs: c.Addrs(), Cluster: true, Recommended: true}), "{jobs}"+name
		clients[name] = client
		workers.Go(func() {
			got, err := client.Do(t.Context(), drivers.Request{Kind: drivers.Command, Name: "BLPOP", Keys: []string{key}, Args: []string{"0"}})
			if err != nil || !slices.Contains(got, "job") && !strings.Contains(fmt.Sprint(got), "element:job") {
				t.Errorf("%s got %q, %v", name, got, err)
			}
		})
	}
	says := func(text string) bool { return strings.Contains(node.Call("INFO", "everything").Text, text) }
	for began := time.Now(); !says(fmt.Sprintf("blocked_clients:%d\r", len(names))) && time.Since(began) < patience; {
		time.Sleep(10 * time.Millisecond)
	}
	busy := drivers.Request{Kind: drivers.Command, Name: "COMPUTE", Keys: []string{"none"}, Args: []string{"2000"}}
	if _, err := clients["node-redis"].Do(t.Context(), busy); err != nil {
		t.Error(err)
	}
	if time.Sleep(pastEveryTimeout); !says(fmt.Sprintf("cmdstat_blpop:calls=%d,", len(names))) {
		t.Error("a client has sent its pop again")
	}
	for _, name := range names {
		node.Want(":1", "RPUSH", "{jobs}"+name, "job")
	}
	workers.Wait()
}

func TestRedisPysSettingsKeepAPipelinesOrderAndAQuietSubscriber(t *testing.T) {
	c := wire.New(t)
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		for _, check := range []string{"order", "quiet", "refresh", "bounded"} {
			out, err := exec.CommandContext(t.Context(), python, "-B", drivers.Path("python", "settings.py"), check, c.Addrs()[0]).CombinedOutput()
			if err != nil {
				t.Errorf("%s, %s: %v\n%s", python, check, err, out)
			}
		}
	}
}
