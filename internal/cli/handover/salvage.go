package handover

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/client"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/sealing"
	"example.com/baton/internal/platform/system"
)

// Nodes says how to reach the cluster.
type Nodes struct {
	Addrs []string
	TLS   *tls.Config
}

// outageTime is how long a connection that pops waits for its partitions. Even a full node keeps its replies so long.
const outageTime = 10 * time.Minute

// mostClaims is how many are on their way to the supervisor at once.
const mostClaims = 64

// orphan is a connection of a gateway that has crashed.
type orphan struct {
	name   Role
	socket system.Descriptor
	moved  *moving.Moved
}

// Salvaged counts the connections of gateways that have crashed.
type Salvaged struct{ Kept, Waiting, Closed int }

func (l Leavings) byAge() []string { return slices.Sorted(maps.Keys(l)) }

// Salvage gives g the connections and scripts that other gateways have left. It closes those whose trails are broken,
// and those with a write whose outcome it has not learned when ctx ends. One that pops is left waiting for that instead.
// Until a connection is claimed or closed the supervisor keeps it, so g may crash too.
func (k *Keeper) Salvage(ctx context.Context, g *gateway.Gateway, left Leavings, nodes Nodes) (count Salvaged, err error) {
	var orphans []orphan
	var scripts []trail.Script
	var lastID uint64
	for _, folder := range left.byAge() {
		count.Closed += max(len(left[folder].held)-1, 0)
		theirs, theirScripts, unreadable := k.read(folder, left[folder])
		orphans, scripts, err = append(orphans, theirs...), append(scripts, theirScripts...), errors.Join(err, unreadable)
	}
	var compiling sync.WaitGroup // beside the questions to the nodes, whose time is short
	compiling.Go(func() {
		for _, s := range scripts {
			key := scriptKey(script.Hash(s.Source), &message{Owner: script.Owner(s.Owner), Evaled: !s.Lasting})
			if _, had := k.exchanged.Load(key); !had { // or it would undo a flush here
				g.Scripts().Restore(script.Owner(s.Owner), s.Lasting, s.Source)
			}
		}
	})
	for _, o := range orphans {
		lastID = max(lastID, o.moved.Client.ID)
	}
	if len(left) > 0 {
		g.NumberAfter(lastID)
	}
	known := k.Briefing().Nodes // the seeds may all have been retired
	nodes.Addrs = slices.Concat(nodes.Addrs, known[:min(len(known), 8)])
	later, waits := settleSome(ctx, seriesOf(orphans), nodes)
	compiling.Wait()
	late := slices.DeleteFunc(slices.Clone(orphans), func(o orphan) bool { return !waits[o.moved.Remains] })
	count.Kept = k.join(g, slices.DeleteFunc(orphans, func(o orphan) bool { return waits[o.moved.Remains] }))
	count.Waiting, count.Closed = len(late), count.Closed-count.Kept-len(late)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), outageTime)
		defer cancel()
		settle(ctx, later, nodes)
		k.join(g, late)
		for folder := range left {
			k.release(Role(folder + trailsName))
		}
	}()
	return count, err
}

// read takes the connections that can be kept out of a store, and closes the rest.
func (k *Keeper) read(folder string, store *Ports) (orphans []orphan, scripts []trail.Script, err error) {
	memory := Role(folder + trailsName)
	defer func() {
		store.drop(memory)
		for name, held := range store.held {
			go k.part(name, held.socket)
		}
	}()
	if !store.Has(memory) { // another gateway has seen to them all
		return nil, nil, nil
	}
	file := sharedFile(store.held[memory].socket)
	trails, err := trail.Open(file)
	if err != nil {
		return nil, nil, err
	}
	defer trails.Unmap()
	for name, held := range store.held {
		m := movedFrom(trails, file, strings.TrimPrefix(string(name), folder), held.socket)
		if m == nil {
			continue
		}
		if err := decoder.Unmarshal(m.Remains.State, m); err != nil {
			return orphans, nil, err
		}
		m.Input, m.Owed = m.Remains.Input, true
		orphans = append(orphans, orphan{name, held.socket, m})
		delete(store.held, name)
	}
	return orphans, trails.LeftScripts(), nil
}

// movedFrom returns what is left of a connection, but for its state, or nil if it cannot be kept.
func movedFrom(trails *trail.Memory, file sharedFile, name string, socket system.Descriptor) *moving.Moved {
	var slot, serial int
	var offset uint64
	m := new(moving.Moved)
	read, written, _, err := socket.Progress()
	if err != nil {
		return nil
	}
	if _, err = fmt.Sscanf(name, sealedName, &slot, &serial, &offset); err == nil {
		shared, err := file.Map(offset, sealing.MemoryBytes)
		if err != nil {
			return nil
		}
		defer file.Unmap(shared)
		if m.Stream, err = sealing.Resume(shared, read, written); err != nil {
			return nil
		}
		read, written = m.Stream.Counts()
	} else if _, err = fmt.Sscanf(name, connectionName, &slot, &serial); err != nil {
		return nil
	}
	if m.Remains = trails.Remains(slot, read, written); m.Remains == nil {
		return nil
	}
	return m
}

// join gives g the orphans whose writes are settled, and closes the rest.
func (k *Keeper) join(g *gateway.Gateway, orphans []orphan) (adopted int) {
	var claiming errgroup.Group
	var count atomic.Int64
	claiming.SetLimit(mostClaims)
	for _, o := range orphans {
		claiming.Go(func() error {
			if joined := k.joinIfSettled(g, o); joined {
				count.Add(1)
			}
			return nil
		})
	}
	_ = claiming.Wait() // none fails
	return int(count.Load())
}

// joinIfSettled starts nothing for a client that has shut its side, since it may have gone.
func (k *Keeper) joinIfSettled(g *gateway.Gateway, o orphan) (adopted bool) {
	_, _, shut, gone := o.socket.Progress()
	o.moved.Remains.Unsettled = o.moved.Remains.Unsettled || shut
	switch {
	case gone != nil || len(o.moved.Remains.Unanswered) > 0:
		go k.part(o.name, o.socket)
	case k.claim(o.name, o.socket, o.moved):
		return adopt(g, o.moved, o.socket)
	default:
		k.release(o.name)
		o.socket.Close()
	}
	return false
}

// part closes a connection that cannot be kept, once its client has what it has been sent, which may be an element. It
// first claims it, since another gateway may be serving it by now.
func (k *Keeper) part(name Role, socket system.Descriptor) {
	defer socket.Close()
	if granted, _ := k.ask(&message{Claim: &claim{Name: name}}, none); granted {
		socket.Part(outageTime)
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
