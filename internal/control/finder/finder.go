// Package finder lets nodes find each other when their addresses change, and keeps two copies of one
// folder from both running.
//
// A node's identity is in its folder. A folder that starts at a new address may have been moved, or copied while the
// original still runs, and nothing in it tells which. So a running original wins. The new process calls its old
// address, and has every node that it can reach call it too. If anything answers there under its id, it stops. Once a
// majority of the voters, itself included, has found nothing, it makes a peer.Claim to the new address.
//
// None of that needs the map to change, so it works when all nodes have moved at once. Whoever is asked
// passes on the addresses of the nodes that it has met, so one live address leads to the rest.
//
// The original may have been only paused or cut off. So safety rests on the order of claims, and not on those calls. A
// node that knows of a claim does three things, and package testing/votemodel shows that each is needed:
//
//   - It takes nothing more from a process at an earlier address.
//   - It tells a peer of the claim before it says anything else.
//   - It saves the claim before it helps the new process to vote.
//
// The new process is then just a node that has restarted on a disk that may be old, which the rules allow for. The
// replaced one soon has no controller, asks around as any such node does, learns of the claim, and stops. A
// replaced majority keeps its controller. It asks whoever refuses it, and believes one who is in a later line of maps.
// Such a majority can make claims of its own, so the claims of each line outnumber those of the last: see Reclaim.
//
// A node that is replaced at its own address, as under a host name, meets no claim. But a peer that two of its processes
// dial in turn tells them so. Each has that peer call the address, and the one that does not answer there stops.
// Peers may disagree on where a name leads, so that each process is told of the other. So one stops only if it has
// answered no call since it asked, and then answers none. For both to stop, each would have to have asked after the other.
package finder

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const (
	// lookTime is how long a node that starts at its usual address waits to hear of a claim against it.
	lookTime = 100 * time.Millisecond
	// askInterval is the least time between two questions to one address.
	askInterval = 250 * time.Millisecond
	// wordTime is how long another node's finding that the old address is vacant stays valid.
	wordTime = 3 * time.Second
	// A node without a controller asks around after firstSearch, and then less and less often, down to once in
	// slowestSearch.
	firstSearch, slowestSearch = 500 * time.Millisecond, 2 * time.Second
)

// ErrDuplicate stops a process whose node runs, or has since run, at another address.
var ErrDuplicate = errors.New("two processes have run from copies of one folder")

// Config is what a finder needs of its node. The functions but Save may be called by any thread.
type Config struct {
	Endpoint *peer.Endpoint // it is Held, so that it talks only to finders, until the node is sure of its address
	Loop     *loop.Loop
	// Home is the node's address according to its folder, unless the book has a claim.
	Home    string
	Claimed uint64              // the serial of the last claim that was made from its folder
	Map     func() *partmap.Map // may be just a directory
	Seeds   func() []string
	// Save puts a claim on the node's disk and then calls saved, both on the loop.
	Save func(c peer.Claim, saved func())
	// Led reports whether the node knows of a controller.
	Led  func() bool
	Fail func(error)
	Log  *slog.Logger
}

// Finder belongs to its loop. Its exported methods may be called by any thread.
type Finder struct {
	Config
	host host.Host
	self partmap.NodeID
	task *loop.Task

	startedAt host.Instant
	started   host.Signal // nil once Start has been told to return
	startErr  error
	stopped   bool
	sure      bool // of its address
	claiming  bool // its claim is on the way to the disk
	loaded    bool
	mapless   bool // it has loaded, and its folder had no map
	problem   atomic.Pointer[string]
	answers   atomic.Int64 // to other processes' calls; negative once it has given way to a twin

	voters int    // the fewest in any map that it has heard of, since its own may be old
	line   uint64 // and the latest line
	places []*place
	met    atomic.Pointer[[]peer.Identity] // the nodes that have asked or answered, newest last

	lostAt, searchAt host.Instant
}

// New returns a finder that answers others. Call Start next.
func New(cfg Config) *Finder {
	f := &Finder{Config: cfg, host: cfg.Endpoint.Host, self: cfg.Endpoint.Member.Node, voters: len(cfg.Map().Voters())}
	f.task = cfg.Loop.NewTask(f.run)
	f.met.Store(new([]peer.Identity))
	return f
}

// Start waits for a first look at the node's last address, and fails if the node runs there.
func (f *Finder) Start() error {
	started := f.host.NewSignal()
	f.Loop.Do(func() {
		f.startedAt, f.started = f.host.Now(), started
		f.run()
	})
	started.Wait(host.Forever)
	return f.startErr
}

// Release lets the endpoint talk to the cluster, as soon as the node is sure of its address.
func (f *Finder) Release(hasMap bool) {
	f.Loop.Do(func() {
		f.loaded, f.mapless = true, !hasMap
		f.run()
	})
}

// Post tells the finder that the book has changed.
func (f *Finder) Post() { f.task.Post() }

// Disowned tells it that this process may have been replaced, going by the node at addr. Another that advertises the
// same address has made no claim, so that node is also asked who answers there.
func (f *Finder) Disowned(addr string) {
	f.Loop.Do(func() {
		if f.sure && !f.stopped {
			f.ask([]string{addr}, f.Endpoint.PeerAddr, f.host.Now())
		}
	})
}

// Reclaim is told each map. Once a voter is up in a recovered line, it claims its address anew under the line's number,
// which is above all claims of earlier lines. That needs no witnesses or saving, since a move in this line goes higher still.
func (f *Finder) Reclaim(m *partmap.Map) {
	e := f.Endpoint
	if m.Line != 0 && !m.AwaitsRecovery() && m.Live(e.Member) && m.Node(f.self).Voter && !e.Book.Replaced(&e.Identity) {
		e.Book.Learn(peer.Claim{Node: f.self, Serial: m.Line, Addr: e.PeerAddr})
	}
}

// Problem says what a node at a new address is waiting for, if anything.
func (f *Finder) Problem() string {
	if p := f.problem.Load(); p != nil {
		return *p
	}
	return ""
}

// lastAddr is where the node last ran, as far as is known.
func (f *Finder) lastAddr() string { return f.Endpoint.Book.Addr(f.self, f.Home) }

func (f *Finder) run() {
	if f.startedAt == 0 || f.stopped || f.claiming {
		return
	}
	switch now, last := f.host.Now(), f.lastAddr(); {
	case last != f.Endpoint.PeerAddr && f.sure:
		f.stop(fmt.Errorf("%w: the other has taken this node's place, at %s; if it is gone for good, start this one again", ErrDuplicate, last))
	case last != f.Endpoint.PeerAddr:
		f.move(last, now)
	case !f.sure:
		f.look(now)
	default:
		f.search(now)
	}
	if f.sure && f.loaded && !f.stopped {
		f.Endpoint.Held.Store(false)
	}
}

func (f *Finder) stop(err error) {
	f.stopped = true
	if f.Endpoint.Held.Store(true); f.started == nil {
		f.Fail(err)
		return
	}
	f.startErr = err
	f.endStart()
}

func (f *Finder) endStart() {
	if started := f.started; started != nil {
		f.started = nil
		started.Notify()
	}
}

func (f *Finder) becomeSure() {
	f.sure = true
	f.problem.Store(nil)
	f.endStart()
	f.task.Post()
}

// look is what a node does that starts at its usual address. It asks a few others, since a copy of its folder may have
// claimed another address meanwhile, or may advertise the same one.
func (f *Finder) look(now host.Instant) {
	const few = 3
	if len(f.places) == 0 {
		f.ask(append([]string{f.Endpoint.PeerAddr, f.pick(f.Seeds())}, sample(f.voterAddrs(), few, f.host.Random)...), "", now)
	}
	own := f.place(f.Endpoint.PeerAddr)
	told := slices.ContainsFunc(f.places, func(p *place) bool { return p.node != 0 && p.node != f.self })
	waiting := own.asking || !told && slices.ContainsFunc(f.places, func(p *place) bool { return p.asking })
	if until := f.startedAt.Add(lookTime); waiting && now < until {
		f.task.RunBy(until)
	} else {
		f.becomeSure()
	}
}

// move claims this process's address, once enough nodes have found the last one vacant.
func (f *Finder) move(last string, now host.Instant) {
	witnesses, lacking := f.witnesses(last, now)
	tried := f.place(last).endedAt != 0
	if tried {
		f.endStart()
	}
	if lacking > 0 || !tried {
		f.explainWait(last, max(lacking, 1))
		f.ask(slices.Concat([]string{last}, f.Seeds(), f.voterAddrs(), f.addrs()), last, now)
		f.task.RunBy(now.Add(askInterval))
		return
	}
	// Save the claim before telling anyone. Otherwise, after a crash, the node could take its own claim for another
	// process's.
	claim := peer.Claim{Node: f.self, Serial: max(f.Endpoint.Book.Latest(f.self).Serial, f.line) + 1, Addr: f.Endpoint.PeerAddr}
	f.claiming = true
	f.problem.Store(new("it has a new address, and is saving that"))
	f.Save(claim, func() {
		f.Log.Info("this node has a new address", "old", last, "new", claim.Addr)
		f.claiming = false
		f.Endpoint.Book.Learn(claim)
		f.becomeSure()
		for _, p := range witnesses { // they may know no other way to this node
			f.start(p, "", f.host.Now())
		}
	})
}

func (f *Finder) explainWait(last string, lacking int) {
	if !f.replaced() || !f.loaded {
		f.problem.Store(new(fmt.Sprintf("it has a new address, and waits until %d more of the nodes have found nothing at its old one, %s", lacking, last)))
		return
	}
	problem := fmt.Sprintf("another node has had its place since a recovery, at %s, and too few nodes can confirm that it is gone: "+
		"if it is gone for good, stop this one, remove its raft file and start it again", last)
	if problem != f.Problem() { // only its own status shows that
		f.Log.Warn("this node waits, since " + problem)
	}
	f.problem.Store(&problem)
}

// precedesClaim reports whether a line is earlier than that of this node's latest claim.
func (f *Finder) precedesClaim(line uint64) bool {
	const mostMoves = 1 << 16 // in one line
	return line+mostMoves <= f.Endpoint.Book.Latest(f.self).Serial
}

// replaced reports that a successor made this node's latest claim: it is from a later line than the node's map, and not
// from its folder. A node with no map does not count as replaced, since it votes only as one that has lost its disk.
func (f *Finder) replaced() bool {
	return f.precedesClaim(f.Map().Line) && f.Endpoint.Book.Latest(f.self).Serial != f.Claimed && !f.mapless
}

// witnesses returns the nodes that have found the last address vacant, and how many more must.
// Replaced nodes may be a majority, so for one of them only the nodes of its successor's line count.
func (f *Finder) witnesses(last string, now host.Instant) (found []*place, lacking int) {
	replaced := f.replaced()
	for _, p := range f.places {
		if replaced && f.precedesClaim(p.line) {
			continue
		}
		if p.foundVacant(last, now) && !slices.ContainsFunc(found, func(w *place) bool { return w.node == p.node }) {
			found = append(found, p)
		}
	}
	lacking = f.voters/2 + 1 - len(found)
	if self := f.Map().Node(f.self); self != nil && self.Voter && !replaced {
		lacking--
	}
	return found, lacking
}

// search asks around while there is no controller, in case the others have moved or this process has been replaced.
func (f *Finder) search(now host.Instant) {
	switch {
	case f.Led():
		f.lostAt, f.searchAt = 0, now.Add(firstSearch)
	case f.lostAt == 0:
		f.lostAt, f.searchAt = now, now.Add(firstSearch+f.spread())
	case now >= f.searchAt:
		f.ask([]string{f.pick(f.Seeds()), f.pick(f.voterAddrs()), f.pick(f.addrs())}, "", now)
		f.searchAt = now.Add(min(max(now.Sub(f.lostAt)/8, askInterval), slowestSearch) + f.spread())
	}
	f.task.RunBy(min(f.searchAt, now.Add(slowestSearch)))
}

// spread is a further wait between searches, which grows with the cluster. All nodes lose the controller together, and
// each question takes a new connection. So a large cluster asks its seeds no more often than a small one.
func (f *Finder) spread() time.Duration {
	mean := timing.BySize(firstSearch, len(f.Map().Nodes)) - firstSearch
	if mean == 0 {
		return 0
	}
	return time.Duration(f.host.Random() % uint64(2*mean))
}

// pick returns one of the addresses at random, or "".
func (f *Finder) pick(addrs []string) string {
	if len(addrs) == 0 {
		return ""
	}
	return addrs[f.host.Random()%uint64(len(addrs))]
}

// sample returns n different ones of the addresses, or all if there are no more. It reorders them.
func sample(addrs []string, n int, random func() uint64) []string {
	n = min(n, len(addrs))
	for i := range n {
		j := i + int(random()%uint64(len(addrs)-i))
		addrs[i], addrs[j] = addrs[j], addrs[i]
	}
	return addrs[:n]
}

// voterAddrs returns the last known addresses of the other voters. Any thread may call it.
func (f *Finder) voterAddrs() (addrs []string) {
	for _, n := range f.Map().Nodes {
		if n.Voter && n.ID != f.self {
			addrs = append(addrs, f.Endpoint.Book.Addr(n.ID, n.PeerAddr))
		}
	}
	return addrs
}
