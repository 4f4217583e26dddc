package changestest

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"example.com/baton/changes"
)

const slotCount = 16384

// A session is one connection. The cluster's mutex guards it.
type session struct {
	*Cluster
	node    int
	authed  bool
	user    string
	closed  bool
	backlog [][]string
	streams map[int]*stream
	follows bool // the map
	told    int  // the version of it that the client knows
}

func (c *Cluster) accept(node int) {
	for n := c.nodes[node]; ; {
		conn, err := n.listener.Accept()
		if err != nil {
			return
		}
		c.update(func() {
			if n.conns[conn] = true; n.dead {
				conn.Close()
			}
		})
		if c.opts.TLS != nil {
			conn = tls.Server(conn, c.opts.TLS)
		}
		s := &session{Cluster: c, node: node, authed: c.opts.Password == "", streams: map[int]*stream{}}
		c.workers.Go(func() { s.listen(conn) })
		c.workers.Go(func() { s.serve(conn) })
	}
}

func (s *session) listen(conn net.Conn) {
	defer s.update(func() { s.closed = true })
	for in := bufio.NewReader(conn); ; {
		args, err := readCommand(in)
		if err != nil {
			return
		}
		s.update(func() { s.backlog = append(s.backlog, args) })
	}
}

func (s *session) serve(conn net.Conn) {
	defer conn.Close()
	var out []byte
	for {
		reply, open := s.next()
		if !open {
			return
		}
		out = appendReply(out[:0], reply)
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

func (s *session) next() (reply any, open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.await(func() bool { return len(s.backlog) > 0 || s.hasNews() }) {
		return nil, false
	}
	if s.hasNews() {
		return []any{"actives", s.activesSince(s.told)}, true
	}
	args := s.backlog[0]
	if strings.EqualFold(args[0], "AUTH") {
		s.user = args[1]
	}
	if s.user != "" && s.user == s.nodes[s.node].shunned {
		return nil, false
	}
	s.backlog = s.backlog[1:]
	return s.run(strings.ToUpper(args[0]), args[1:]), true
}

func (s *session) hasNews() bool {
	return s.follows && s.nodes[s.node].oldMap == nil && s.version > s.told
}

// await waits until the node is not frozen and ready is true. It returns false on a hang-up.
func (s *session) await(ready func() bool) bool {
	for !s.closed && (s.nodes[s.node].frozen || !ready()) {
		s.changed.Wait()
	}
	return !s.closed
}

func (s *session) run(command string, args []string) any {
	s.calls[command]++
	if command == "AUTH" {
		if s.authed = args[len(args)-1] == s.opts.Password; !s.authed {
			return refusal("WRONGPASS invalid username-password pair")
		}
		return "OK"
	}
	if !s.authed {
		return refusal("NOAUTH Authentication required.")
	}
	switch command {
	case "PING":
		return "PONG"
	case "CLUSTER":
		if args[0] == "IDENTITY" {
			return []any{"cluster", s.id, "history", s.history}
		}
		s.follows = args[0] == "FOLLOW"
		return s.activesSince(int(number(args[1])))
	case "CHANGES.INFO":
		return []any{"history", s.history, "partitions", len(s.partitions), "cluster", s.id}
	case "CHANGES.READ":
		events := s.read(args)
		if delay := s.nodes[s.node].readDelay; len(events) > 0 && delay > 0 {
			s.mu.Unlock()
			time.Sleep(delay)
			s.mu.Lock()
		}
		return events
	case "CHANGES.CLOSE":
		open := s.streams[int(number(args[0]))] != nil
		delete(s.streams, int(number(args[0])))
		return open
	case "CHANGES.BIND":
		return s.routed(int(number(args[0])), func(p *partition) any {
			if n := p.name(args[1]); n.position == nil && slices.Contains(args[2:], "NOW") {
				n.position = &changes.Fork{Branch: p.log[len(p.log)-1].Branch, Seq: p.saved()}
			}
			if slices.Contains(args[2:], "ASK") {
				return "NEW" // it loses no name
			}
			return "OK"
		})
	case "CHANGES.LOG":
		return s.routed(int(number(args[0])), func(p *partition) any { return []any{"saved", p.saved()} })
	case "CHANGES.MEMBERS":
		return s.routed(0, func(*partition) any { return s.announce(args[0], args[1], number(args[2])) })
	case "CHANGES.OPEN":
		if delay := s.nodes[s.node].delay; delay > 0 {
			s.mu.Unlock()
			time.Sleep(delay)
			s.mu.Lock()
		}
		return s.routed(int(number(args[0])), func(p *partition) any { return s.open(p, args) })
	case "CHANGES.CLAIM", "CHANGES.COMMIT", "CHANGES.FORGET":
		return s.routed(int(number(args[0])), func(p *partition) any { return s.control(p, command, args[1], args[2:]) })
	}
	return refusal("ERR unknown command")
}

func (s *session) routed(index int, f func(*partition) any) any {
	p := s.partitions[index]
	active := p.active
	if n := s.nodes[s.node]; n.wrongs > 0 {
		active, n.wrongs = n.wrongTo, n.wrongs-1
	}
	if active != s.node {
		return refusal(fmt.Sprintf("MOVED %d %s", index*slotCount/len(s.partitions), s.addrs[active]))
	}
	return f(p)
}

func (s *session) activesSince(since int) any {
	entries := s.nodes[s.node].oldMap
	if entries == nil {
		entries = s.entries()
	}
	version, actives := 0, []any{}
	for p, e := range entries {
		if version = max(version, e.version); e.version > since {
			actives = append(actives, []any{s.addrs[e.active], p})
		}
	}
	s.activesSent, s.told = s.activesSent+len(actives), max(since, version)
	return []any{"version", version, "partitions", len(entries), "actives", actives, "cluster", s.id, "history", s.history}
}

func (s *session) announce(name, member string, lifeMs uint64) (live []any) {
	if s.members[name] == nil {
		s.members[name] = map[string]time.Time{}
	}
	now := time.Now()
	s.members[name][member] = now.Add(time.Duration(lifeMs) * time.Millisecond)
	for _, member := range slices.Sorted(maps.Keys(s.members[name])) {
		if s.members[name][member].After(now) && !s.membersHidden {
			live = append(live, member)
		}
	}
	return live
}

func (s *session) control(p *partition, command, name string, args []string) any {
	defer s.changed.Broadcast()
	switch command {
	case "CHANGES.FORGET":
		delete(p.named, name)
	case "CHANGES.COMMIT":
		if !p.owns(name, number(args[0])) {
			return deposed
		}
		if number(args[2]) > p.saved() {
			return refusal("NOPOSITION the position is not in the partition's history")
		}
		n, initial := p.named[name], len(args) > 3
		n.position = &changes.Fork{Branch: cmp.Or(id(args[1]), p.log[0].Branch), Seq: number(args[2])}
		if !initial {
			n.delivered, n.rewound = true, false
		}
	default:
		n := p.name(name)
		if slices.Contains(args, "REWIND") && !n.rewound {
			n.rewound, n.position = true, &changes.Fork{Branch: p.log[0].Branch}
		}
		s.tokens++
		if n.token = s.tokens; n.position == nil || n.position.Branch == 0 {
			return []any{"token", n.token, "branch", nil, "seq", nil, "rewound", n.rewound, "keep", 0}
		}
		return []any{"token", n.token, "branch", n.position.Branch, "seq", n.position.Seq, "rewound", n.rewound, "keep", 0}
	}
	return "OK"
}

func (p *partition) name(name string) *named {
	if p.named[name] == nil {
		p.named[name] = &named{rewound: p.loss != 0}
	}
	return p.named[name]
}

const deposed refusal = "DEPOSED the consumer has another owner"

func (p *partition) owns(name string, token uint64) bool {
	return p.named[name] != nil && p.named[name].token == token
}
