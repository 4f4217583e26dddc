//go:build interop

package interop

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/rueidis"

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
		for _, check := range []string{"order", "quiet", "refresh", "bounded", "outlasting"} {
			out, err := exec.CommandContext(t.Context(), python, "-B", drivers.Path("python", "settings.py"), check, c.Addrs()[0]).CombinedOutput()
			if err != nil {
				t.Errorf("%s, %s: %v\n%s", python, check, err, out)
			}
		}
	}
}

// converse runs a Python program, and takes a step for each line that it prints. It gets a line back after each.
func converse(t *testing.T, python string, args []string, steps ...func()) {
	t.Helper()
	var failure strings.Builder
	cmd := exec.CommandContext(t.Context(), python, append([]string{"-B"}, args...)...)
	cmd.Stderr = &failure
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	for lines := bufio.NewScanner(out); len(steps) > 0 && lines.Scan(); steps = steps[1:] {
		steps[0]()
		_, _ = fmt.Fprintln(in) // Wait tells if it has ended
	}
	if err := cmd.Wait(); err != nil || len(steps) > 0 {
		t.Errorf("%q, with %d steps left: %v\n%s", args, len(steps), err, &failure)
	}
}

func TestRedisPysSettingsRunNoTransactionWithoutItsWatch(t *testing.T) {
	c := wire.New(t)
	converse(t, "python3", []string{drivers.Path("python", "settings.py"), "watched", c.Addrs()[0]}, func() {
		c.Move("seat", c.Partition("seat").Replicas[0])
	})
}

// Its cluster client would, which is why the manual sends it here.
func TestOldRedisPyCrossesNoRepliesThroughAGateway(t *testing.T) {
	c := wire.New(t)
	g, err := c.StartGateway(t.Context())
	must(t, err)
	converse(t, "/usr/bin/python3", []string{drivers.Path("python", "threads.py"), g.Addr},
		c.Active("thread0").Kill, g.Kill, func() { must(t, g.Restart(t.Context())) })
}

func TestRueidisSettingsKeepASlowSubscriberAndTellOfAGap(t *testing.T) {
	const pastEveryTimeout, messages = 5 * time.Second, 100
	c := wire.New(t)
	client, err := drivers.RecommendedRueidis(c.Addrs(), true)
	must(t, err)
	defer client.Close()
	ctx, heard, subscribed := patiently(t), make(chan string), make(chan struct{}, 2)
	hook := rueidis.WithOnSubscriptionHook(ctx, func(rueidis.PubSubSubscription) { subscribed <- struct{}{} })
	ended := make(chan error, 1)
	go func() {
		ended <- client.Receive(hook, client.B().Subscribe().Channel("news").Build(), func(m rueidis.PubSubMessage) {
			select {
			case heard <- m.Message:
			case <-ctx.Done():
			}
		})
	}()
	receive(ctx, t, subscribed)
	publisher := c.Dial("news")
	for i := range messages {
		publisher.Call("PUBLISH", "news", strconv.Itoa(i))
		time.Sleep(pastEveryTimeout / messages)
	}
	for i := range messages {
		if got := receive(ctx, t, heard); got != strconv.Itoa(i) {
			t.Fatalf("message %d is %s", i, got)
		}
	}
	for _, n := range c.Nodes() {
		n.Kill()
	}
	if err := receive(ctx, t, ended); err == nil || ctx.Err() != nil {
		t.Errorf("after a lost connection, Receive returned %v", err)
	}
}

func receive[T any](ctx context.Context, t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-ctx.Done():
		t.Fatal("nothing more came")
	}
	return value
}
