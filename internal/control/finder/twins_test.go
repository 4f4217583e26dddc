package finder

import (
	"log/slog"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/testing/simhost"
)

const sharedAddr = "shared:1"

// resolver has its own idea of where sharedAddr leads.
type resolver struct {
	host.Host
	leadsTo string
}

func (r resolver) Dial(addr string, timeout time.Duration) (host.Conn, error) {
	if addr == sharedAddr {
		addr = r.leadsTo
	}
	return r.Host.Dial(addr, timeout)
}

// runFinder's finder is called even once it has stopped, as in a process that is slow to exit.
func runFinder(t *testing.T, w *simhost.World, id partmap.NodeID, addr, advertised, leadsTo string) (f *Finder) {
	h, m := resolver{w.NewMachine(addr[:len(addr)-2]).Boot(), leadsTo}, partmap.New(partmap.Settings{Partitions: 1}, partmap.Profile{}, 1)
	e := &peer.Endpoint{Host: h, Identity: peer.Identity{Cluster: 1, Member: partmap.Member{Node: id, Boot: partmap.BootID(h.Random())}, PeerAddr: advertised}}
	e.Book.Contests = func(peer.Claim) bool { return false }
	h.Go(func() {
		l, _ := loop.New(h)
		listener, _ := h.Host.(*simhost.Process).Listen(addr)
		f = New(Config{
			Endpoint: e, Loop: l, Home: advertised, Map: func() *partmap.Map { return m }, Seeds: func() []string { return nil },
			Led: func() bool { return true }, Fail: func(error) {}, Log: slog.New(slog.DiscardHandler),
		})
		h.Go(l.Run)
		h.Go(func() { _ = f.Start() })
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			h.Go(func() {
				if c, _, err := e.Accept(raw, func() {}); err == nil {
					f.Serve(c)
				}
			})
		}
	})
	if err := w.RunUntil(func() bool { return f != nil && f.sure }, time.Second); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestOneOfTwinsStopsWhereverPeersThinkTheirNameLeads(t *testing.T) {
	for seed := range uint64(40) {
		for _, leadsTo := range []string{"old:1", "new:1"} {
			w := simhost.NewWorld(seed)
			old, successor := runFinder(t, w, 1, "old:1", sharedAddr, "old:1"), runFinder(t, w, 1, "new:1", sharedAddr, "new:1")
			runFinder(t, w, 2, "a:1", "a:1", leadsTo)
			runFinder(t, w, 3, "b:1", "b:1", "new:1")
			for _, twin := range []*Finder{old, successor} {
				for _, teller := range []string{"a:1", "b:1"} {
					twin.host.Go(func() {
						twin.host.Sleep(time.Duration(w.Rand().Uint64N(1+seed)) * 100 * time.Microsecond)
						twin.Disowned(teller)
					})
				}
			}
			err := w.Run(5 * time.Second)
			if w.Close(); err != nil || old.stopped == successor.stopped || leadsTo == "new:1" && successor.stopped {
				t.Fatalf("seed %d, with a peer led to %s: the original has stopped: %v, and its successor: %v (%v)", seed, leadsTo, old.stopped, successor.stopped, err)
			}
		}
	}
}
