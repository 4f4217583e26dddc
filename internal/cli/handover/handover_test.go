package handover

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/system"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// predecessor starts a gateway whose node never answers, and has it hand over to whoever speaks on the wire.
func predecessor(t *testing.T) (addr string, successor *wire, outcome <-chan error) {
	t.Chdir(t.TempDir())
	node, ports, ended := must(net.Listen("tcp", "127.0.0.1:0")), new(Ports), make(chan error, 1)
	must(0, ports.Open(Plain, "127.0.0.1:0"))
	must(0, ports.Open(Successors, "socket"))
	plain, successors := system.Port{}.On(must(ports.Listen(Plain))), must(ports.Listen(Successors))
	g := must(gateway.Start(new(system.Host), gateway.Config{Nodes: []string{node.Addr().String()}}, plain, nil))
	successor = &wire{UnixConn: must(net.DialUnix("unix", nil, &net.UnixAddr{Name: "socket"}))}
	t.Cleanup(func() {
		g.Stop()
		ports.Close()
		_, _, _ = node.Close(), successors.Close(), successor.Close()
	})
	go func() {
		s, err := (&Family{Gateway: g}).Brief(must(successors.Accept()), ports)
		if err == nil {
			err = s.HandOver(nil)
		}
		ended <- err
	}()
	return plain.Addr().String(), successor, ended
}

// await skips to a message of some kind.
func await(w *wire, wanted func(*message) bool) *message {
	for {
		m, socket, err := w.receive()
		if must(0, err); socket != none {
			socket.Close()
		}
		if wanted(m) {
			return m
		}
	}
}

func TestConnectionsComeBackFromASuccessorThatFails(t *testing.T) {
	for _, failure := range []string{"dies", "hangs"} {
		t.Run(failure, func(t *testing.T) {
			addr, successor, outcome := predecessor(t)
			var clients []*bufio.ReadWriter
			everyoneSays := func(command, want string) {
				for i, c := range clients {
					_, _ = c.WriteString(strings.ReplaceAll(command, "#", fmt.Sprintf("%02d", i)))
					must(0, c.Flush())
					want := strings.ReplaceAll(want, "#", fmt.Sprintf("%02d", i))
					if got, err := c.Peek(len(want)); string(got) != want {
						t.Fatalf("client %d got %q and %v, want %q", i, got, err, want)
					}
					must(c.Discard(len(want)))
				}
			}
			for range 4 * maxInTransit {
				conn := must(net.Dial("tcp", addr))
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(time.Minute))
				clients = append(clients, bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn)))
			}
			everyoneSays("CLIENT SETNAME c#\r\nCLIENT GET", "+OK\r\n")

			must(0, successor.say(&message{Hello: &hello{Oldest: 1, Latest: 1}}))
			await(successor, func(m *message) bool { return m.Briefing != nil })
			must(0, successor.say(&message{Ready: &ready{Plaintext: true}}))
			await(successor, func(m *message) bool { return m.Connection != nil })
			if failure == "dies" {
				_ = successor.Close()
			}
			if <-outcome == nil {
				t.Fatal("the gateway has retired")
			}
			everyoneSays("NAME\r\n", "$3\r\nc#\r\n")
			if failure == "hangs" {
				if successor.say(&message{Taken: true}) == nil {
					t.Error("the successor can still take a connection")
				}
				await(successor, func(m *message) bool { return m.Refusal != "" })
			}
		})
	}
}

func TestGatewaysAgreeOnAVersionOrRefuse(t *testing.T) {
	_, later, _ := predecessor(t)
	must(0, later.say(&message{Hello: &hello{Oldest: oldestVersion, Latest: latestVersion + 1}}))
	if m, _, err := later.receive(); err != nil || m.Version != latestVersion {
		t.Errorf("got %+v and %v", m, err)
	}
	_, distant, outcome := predecessor(t)
	must(0, distant.say(&message{Hello: &hello{Oldest: latestVersion + 1, Latest: latestVersion + 1}}))
	if m, _, err := distant.receive(); err != nil || !strings.Contains(m.Refusal, "stop the first") || <-outcome == nil {
		t.Errorf("got %+v and %v", m, err)
	}
}

// CBOR names fields as JSON does. One that was renamed would be dropped between two releases without a word.
func TestEveryFieldOfVersion1IsStillRead(t *testing.T) {
	sample := must(os.ReadFile("testdata/version1.json"))
	var m message
	var want, got any
	must(0, json.Unmarshal(sample, &m))
	must(0, json.Unmarshal(sample, &want))
	must(0, json.Unmarshal(must(json.Marshal(m)), &got))
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}
