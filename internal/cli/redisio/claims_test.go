package redisio

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/baton/client"
)

// A mockNode is a node of a cluster. Its view has "id epoch slots" for each node, its own first, and is empty while it is silent.
type mockNode struct {
	addr string
	view atomic.Pointer[[]string]
}

func startMockCluster(t *testing.T, ids ...string) map[string]*mockNode {
	nodes, ports := map[string]*mockNode{}, map[string]net.Listener{}
	for _, id := range ids {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { port.Close() })
		nodes[id], ports[id] = &mockNode{addr: port.Addr().String()}, port
	}
	serve := func(id string, conn net.Conn) {
		defer conn.Close()
		for in := client.NewReader(conn, ""); ; {
			request := in.Value()
			view := *nodes[id].view.Load()
			if in.Err() != nil || len(view) == 0 {
				return
			}
			reply := "master_replid:1\r\nrole:master\r\ncluster_enabled:1\r\nrun_id:" + id
			if Item(request, 1) == "NODES" {
				reply = ""
				for i, line := range view {
					words := strings.Fields(line)
					reply += fmt.Sprintln(words[0], nodes[words[0]].addr+"@1", []string{"myself", "master"}[min(i, 1)], "- 0 0", words[1], "connected", strings.Join(words[2:], " "))
				}
			}
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(reply), reply)
		}
	}
	for id, port := range ports {
		go func() {
			for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
				go serve(id, conn)
			}
		}()
	}
	return nodes
}

func TestASurveyTakesNoDeposedPrimaryWhileItsSuccessorIsSilent(t *testing.T) {
	const old, heir, other = "old 1 0-99", "heir 3 0-99", "other 2 100-16383"
	type step struct {
		old, heir, other []string
		serving          string // slot 0
	}
	cutOff, unaware, aware := []string{old, "heir 1", other}, []string{other, old, "heir 1"}, []string{other, "old 1", heir}
	promoted := []string{heir, "old 1", other}
	for name, steps := range map[string][]step{
		"a silent replica is no successor": {{cutOff, nil, unaware, "old"}},
		"another shard tells of it":        {{cutOff, nil, aware, ""}, {cutOff, promoted, aware, "heir"}},
		"it is remembered":                 {{cutOff, promoted, unaware, "heir"}, {cutOff, nil, unaware, ""}, {cutOff, nil, nil, ""}},
		"its own word counts":              {{cutOff, []string{"heir 1", old, other}, aware, "old"}, {cutOff, nil, unaware, "old"}},
		"the old one wins again":           {{cutOff, promoted, aware, "heir"}, {[]string{"old 4 0-99", "heir 3", other}, nil, aware, "old"}},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startMockCluster(t, "old", "heir", "other")
			redis := New([]string{nodes["old"].addr}, client.Login{}, Swap{})
			for i, s := range steps {
				nodes["old"].view.Store(&s.old)
				nodes["heir"].view.Store(&s.heir)
				nodes["other"].view.Store(&s.other)
				found, err := redis.Survey(t.Context())
				serving := ""
				if p := found.Serving(0); p != nil {
					serving = p.RunID
				}
				if serving != s.serving || (err == nil) != (serving != "") {
					t.Errorf("survey %d found %q, and not %q: %v", i, serving, s.serving, err)
				}
			}
		})
	}
}
