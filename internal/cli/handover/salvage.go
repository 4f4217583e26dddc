package handover

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/system"
)

// Nodes says how to reach the cluster.
type Nodes struct {
	Addrs []string
	TLS   *tls.Config
}

// orphan is a connection of a gateway that has crashed.
type orphan struct {
	socket system.Descriptor
	moved  *gateway.Moved
}

// Salvage gives g the connections of a predecessor that has crashed, if there was one. It closes those whose trails are
// broken, and those with a write whose outcome it has not learned when ctx ends.
func (k *Keeper) Salvage(ctx context.Context, g *gateway.Gateway, nodes Nodes) (kept, closed int, err error) {
	defer k.left.Close()
	file, crashed := k.left.held[trailsName]
	if !crashed {
		return 0, 0, nil
	}
	trails, unmap, err := openTrails(file.socket)
	if err != nil {
		return 0, len(k.left.held) - 1, err
	}
	defer unmap()
	for _, source := range trails.Scripts() {
		if s, err := g.Scripts().Load(source); err == nil {
			k.KeepScript(s.SHA1, source)
		}
	}
	var orphans []orphan
	var lastID uint64
	for name, held := range k.left.held {
		slot, notSlot := strconv.Atoi(string(name))
		read, written, gone := held.socket.Progress()
		if notSlot != nil || gone != nil {
			continue
		}
		m := &gateway.Moved{Remains: trails.Remains(slot, read, written)}
		if m.Remains == nil {
			continue
		}
		if err := decoder.Unmarshal(m.Remains.State, m); err != nil {
			return 0, len(k.left.held) - 1, err
		}
		m.Input, m.Owed, lastID = m.Remains.Input, true, max(lastID, m.Client.ID)
		orphans = append(orphans, orphan{held.socket, m})
	}
	err = g.Prepare(&gateway.Briefing{LastID: lastID})
	settle(ctx, seriesOf(orphans), nodes)
	for _, o := range orphans {
		if len(o.moved.Remains.Unanswered) > 0 {
			continue
		}
		if conn, err := o.socket.Conn(); err == nil {
			g.Adopt(conn, o.moved)
			kept++
		}
	}
	return kept, len(k.left.held) - 1 - kept, err
}

// series is the unanswered writes under one id. Each number from its floor on is sent again with no commands. That gets
// the reply of one that ran, and makes sure that any other never will, so that it can be run afresh.
type series struct {
	route
	partition, id, floor, last uint64
	across                     bool
	writes                     map[uint64]write // by number
}

// route has no address until a node has named the partition's active.
type route struct{ addr, user, password string }

type write struct {
	orphan
	command uint64
}

func seriesOf(orphans []orphan) (all []*series) {
	byID := map[[2]uint64]*series{}
	for _, o := range orphans {
		for command, n := range o.moved.Remains.Unanswered {
			s := byID[[2]uint64{n.Partition, n.ID}]
			if s == nil {
				s = &series{route: route{"", o.moved.Client.User, o.moved.Client.Password}, partition: n.Partition, id: n.ID, across: n.Across, writes: map[uint64]write{}}
				byID[[2]uint64{n.Partition, n.ID}], all = s, append(all, s)
			}
			s.floor, s.last, s.writes[n.Number] = max(s.floor, n.Floor), max(s.last, n.Number), write{o, command}
		}
	}
	return all
}

// quickest returns the first node to answer, even with a refusal, or "" if none does.
func (n Nodes) quickest(ctx context.Context) string {
	answered := make(chan string, len(n.Addrs))
	for _, addr := range n.Addrs {
		go func() {
			conn, err := client.Dial(ctx, addr, client.Login{TLS: n.TLS})
			if err == nil {
				defer conn.Close()
				_, err = conn.Call(ctx, "PING")
			}
			if err == nil || client.Message(err) != "" {
				answered <- addr
			}
		}()
	}
	select {
	case addr := <-answered:
		return addr
	case <-ctx.Done():
		return ""
	}
}

func settle(ctx context.Context, open []*series, nodes Nodes) {
	const attemptTime = 500 * time.Millisecond
	var mu sync.Mutex // a connection may have writes on several nodes
	for pause := time.Duration(0); len(open) > 0 && ctx.Err() == nil; pause += time.Millisecond {
		time.Sleep(pause)
		attempt, cancel := context.WithTimeout(ctx, attemptTime)
		byRoute, guide := map[route][]*series{}, nodes.quickest(attempt)
		for _, s := range open {
			s.addr = cmp.Or(s.addr, guide)
			byRoute[s.route] = append(byRoute[s.route], s)
			s.addr = ""
		}
		var asking sync.WaitGroup
		for r, some := range byRoute {
			asking.Go(func() {
				ask(attempt, r, nodes.TLS, some, func(s *series, number uint64, status, reply string) {
					mu.Lock()
					defer mu.Unlock()
					s.take(number, status, reply)
				})
			})
		}
		asking.Wait()
		cancel()
		open = slices.DeleteFunc(open, func(s *series) bool { return len(s.writes) == 0 })
	}
}

func (s *series) take(number uint64, status, reply string) {
	w, wanted := s.writes[number]
	switch words := strings.Fields(reply[:min(len(reply), 512)]); {
	case !wanted:
	case status == "retry":
		if len(words) == 3 && words[0] == "MOVED" {
			s.addr = words[2]
		}
	case status == "done":
		w.moved.Remains.Replies[w.command] = []byte(reply)
		fallthrough
	case status == "skipped", status == "rehome":
		delete(w.moved.Remains.Unanswered, w.command)
		fallthrough
	default:
		delete(s.writes, number)
	}
}

// ask gives up at any error, since whatever is left unanswered is asked again.
func ask(ctx context.Context, r route, config *tls.Config, some []*series, take func(s *series, number uint64, status, reply string)) {
	login := client.Login{TLS: config}
	if r.password != "" {
		login.User, login.Password = r.user, r.password
	}
	conn, err := client.Dial(ctx, r.addr, login)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	type sending struct {
		*series
		number uint64
	}
	var sent []sending // by tag
	var requests []byte
	for _, s := range some {
		for number := s.floor; number <= s.last; number++ {
			words := strings.Fields(fmt.Sprint("ONCE.WRITE ", len(sent), s.partition, 2, s.id, number, s.floor))
			if s.across {
				words = append(words, "0")
				words[0] = "ONCE.ACROSS"
			}
			requests = client.AppendCommand(requests, words...)
			sent = append(sent, sending{s, number})
		}
	}
	go conn.Write(requests) //nolint:errcheck // a read meets the same error
	replies := client.NewReader(conn, r.addr)
	for range sent {
		answer, _ := replies.Value().([]any)
		if replies.Err() != nil || len(answer) != 3 {
			return
		}
		to := sent[answer[0].(int64)]
		take(to.series, to.number, answer[1].(string), answer[2].(string))
	}
}
