package handover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/client"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/sealing"
	"example.com/baton/internal/platform/system"
)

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

// Salvage gives the gateway the connections and scripts that other gateways have left, and closes those whose trails are broken.
// It returns within half the timeout. A connection with a write whose outcome it has not learned by then waits apart,
// for the rest of its command's timeout, or for outageTime if it pops. Until one is claimed or closed the supervisor keeps it, so this
// gateway may crash too.
func (f *Family) Salvage(left Leavings, nodes Nodes) (count Salvaged, err error) {
	k, g, began := f.Keeper, f.Gateway, time.Now()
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
	last := k.Briefing()
	nodes.Cluster = client.Identity{Cluster: last.Cluster, History: last.History, Pair: last.Pair, Reign: last.Reign}
	nodes.Addrs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodes.Addrs, last.Nodes)))) // the seeds may all have been retired
	asking, open := newInquiry(nodes), seriesOf(orphans)
	// joinBy gives g the orphans that are settled by then, and those whose unsettled writes are none to wait for.
	joinBy := func(limit time.Duration, waitsFor func(*trail.Remains, trail.Number) bool) (adopted int) {
		ctx, cancel := context.WithDeadline(context.Background(), began.Add(limit))
		defer cancel()
		asking.run(ctx, open)
		var waiting map[*trail.Remains]bool
		open, waiting = concludeOrPutOff(open, waitsFor)
		compiling.Wait()
		waits := func(o orphan) bool { return waiting[o.moved.Remains] }
		for _, o := range orphans {
			o.moved.Unheard = time.Since(began)
		}
		adopted = k.join(g, slices.DeleteFunc(slices.Clone(orphans), waits))
		orphans = slices.DeleteFunc(orphans, func(o orphan) bool { return !waits(o) })
		return adopted
	}
	dues := duesOf(orphans, began, &g.Config)
	inTime := func(r *trail.Remains, n trail.Number) bool { return n.Pops || time.Since(began) < dues.after[r] }
	limit := min(dues.next(math.MinInt64), g.Config.Timeout/2)
	count.Kept = joinBy(limit, inTime)
	count.Waiting, count.Closed = len(orphans), count.Closed-count.Kept-len(orphans)
	seats := heldSeats{family: f}
	seats.set(len(orphans))
	go func() {
		for limit < g.Config.Timeout {
			limit = dues.next(limit)
			joinBy(limit, inTime)
			seats.set(len(orphans))
		}
		joinBy(outageTime, func(*trail.Remains, trail.Number) bool { return false })
		seats.set(0)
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

// join gives g some orphans.
func (k *Keeper) join(g *gateway.Gateway, orphans []orphan) (adopted int) {
	var claiming errgroup.Group
	var count atomic.Int64
	claiming.SetLimit(mostClaims)
	for _, o := range orphans {
		claiming.Go(func() error {
			if joined := k.joinOne(g, o); joined {
				count.Add(1)
			}
			return nil
		})
	}
	_ = claiming.Wait() // none fails
	return int(count.Load())
}

// joinOne starts nothing for a client that has shut its side, since it may have gone, or that has a write in doubt. That
// one is answered, since a stock client would send it again if it were only closed.
func (k *Keeper) joinOne(g *gateway.Gateway, o orphan) (adopted bool) {
	_, _, shut, gone := o.socket.Progress()
	r := o.moved.Remains
	r.Unsettled = r.Unsettled || shut || len(r.Unanswered) > 0
	for command := range r.Unanswered {
		r.Replies[command] = []byte("-" + errtext.Unknown + "\r\n")
	}
	clear(r.Unanswered)
	moving.ForgetEarlyReads(r)
	switch {
	case gone != nil:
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
