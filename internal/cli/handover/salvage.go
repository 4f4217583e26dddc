package handover

import (
	"cmp"
	"context"
	"crypto/tls"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/system"
)

// Nodes says how to reach the cluster.
type Nodes struct {
	Addrs []string
	TLS   *tls.Config
}

// outageTime is how long a connection that pops waits for its partitions. Even a full node keeps its replies so long.
const outageTime = 10 * time.Minute

// orphan is a connection of a gateway that has crashed.
type orphan struct {
	socket system.Descriptor
	moved  *moving.Moved
}

// Salvage gives g the connections of a predecessor that has crashed, if there was one. It closes those whose trails are
// broken, and those with a write whose outcome it has not learned when ctx ends. One that pops is left waiting for that instead.
func (k *Keeper) Salvage(ctx context.Context, g *gateway.Gateway, nodes Nodes) (kept, waiting, closed int, err error) {
	defer k.left.Close()
	file, crashed := k.left.held[trailsName]
	if !crashed {
		return 0, 0, 0, nil
	}
	trails, unmap, err := openTrails(file.socket)
	if err != nil {
		return 0, 0, len(k.left.held) - 1, err
	}
	defer unmap()
	var compiling sync.WaitGroup // beside the questions to the nodes, whose time is short
	defer compiling.Wait()
	compiling.Go(func() {
		for _, left := range trails.LeftScripts() {
			g.Scripts().Restore(script.Owner(left.Owner), left.Lasting, left.Source)
		}
	})
	var orphans []orphan
	var lastID uint64
	for name, held := range k.left.held {
		slot, notSlot := strconv.Atoi(string(name))
		read, written, gone := held.socket.Progress()
		if notSlot != nil || gone != nil {
			continue
		}
		m := &moving.Moved{Remains: trails.Remains(slot, read, written)}
		if m.Remains == nil {
			continue
		}
		if err := decoder.Unmarshal(m.Remains.State, m); err != nil {
			return 0, 0, len(k.left.held) - 1, err
		}
		m.Input, m.Owed, lastID = m.Remains.Input, true, max(lastID, m.Client.ID)
		orphans = append(orphans, orphan{held.socket, m})
	}
	err = g.Prepare(&moving.Briefing{LastID: lastID})
	known := k.Briefing().Nodes // the seeds may all have been retired
	nodes.Addrs = slices.Concat(nodes.Addrs, known[:min(len(known), 8)])
	later, waits := settleSome(ctx, seriesOf(orphans), nodes)
	compiling.Wait()
	var late []orphan
	for _, o := range orphans {
		if !waits[o.moved.Remains] {
			if adopted := o.joinIfSettled(g); adopted {
				kept++
			}
		} else if socket, err := o.socket.Duplicate(); err == nil {
			late = append(late, orphan{socket, o.moved})
		}
	}
	go awaitOutage(g, late, later, nodes)
	return kept, len(late), len(k.left.held) - 1 - kept - len(late), err
}

// joinIfSettled leaves out a client that has gone, since nobody would get what its commands pop.
func (o orphan) joinIfSettled(g *gateway.Gateway) (adopted bool) {
	_, _, gone := o.socket.Progress()
	if gone != nil || len(o.moved.Remains.Unanswered) > 0 {
		return false
	}
	conn, err := o.socket.Conn()
	if err == nil {
		g.Adopt(conn, o.moved)
	}
	return err == nil
}

// awaitOutage gives g some orphans once their writes are settled. It closes their descriptors.
func awaitOutage(g *gateway.Gateway, late []orphan, writes []*series, nodes Nodes) {
	ctx, cancel := context.WithTimeout(context.Background(), outageTime)
	defer cancel()
	settle(ctx, writes, nodes)
	for _, o := range late {
		o.joinIfSettled(g)
		o.socket.Close()
	}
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

func settle(ctx context.Context, all []*series, nodes Nodes) {
	inquire(ctx, all, nodes)
	for _, s := range all {
		s.conclude()
	}
}

// settleSome is settle for all but the writes that putOff returns.
func settleSome(ctx context.Context, all []*series, nodes Nodes) (later []*series, waiting map[*trail.Remains]bool) {
	inquire(ctx, all, nodes)
	later, waiting = putOff(all)
	for _, s := range all {
		s.conclude()
	}
	return later, waiting
}

func inquire(ctx context.Context, all []*series, nodes Nodes) {
	const attemptTime = 500 * time.Millisecond
	open := slices.DeleteFunc(slices.Clone(all), (*series).settled)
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
			asking.Go(func() { ask(attempt, r, nodes.TLS, some) })
		}
		asking.Wait()
		cancel()
		open = slices.DeleteFunc(open, (*series).settled)
	}
}

// ask gives up at any error, since whatever is left unanswered is asked again.
func ask(ctx context.Context, r route, config *tls.Config, some []*series) {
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
	replies := client.NewReader(conn, r.addr)
	for len(some) > 0 {
		var sent []question // by tag
		var requests []byte
		for _, s := range some {
			for _, q := range s.questions() {
				words := []string{q.verb, strconv.Itoa(len(sent))}
				for _, n := range q.args {
					words = append(words, strconv.FormatUint(n, 10))
				}
				sent, requests = append(sent, q), client.AppendCommand(requests, words...)
			}
		}
		go conn.Write(requests) //nolint:errcheck // a read meets the same error
		answers := make([]answer, len(sent))
		for range sent {
			if tagged, _ := replies.Value().([]any); replies.Err() != nil {
				return
			} else if len(tagged) == 3 {
				answers[tagged[0].(int64)] = answer{tagged[1].(string), tagged[2].(string)}
			}
		}
		for tag, q := range sent {
			q.take(answers[tag])
		}
		some = slices.DeleteFunc(some, func(s *series) bool { return s.refused || s.settled() })
	}
}
