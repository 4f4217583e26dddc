package finder

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/host"
)

const (
	// mostPlaces and mostMet bound the addresses that a node asks, and those that it passes on.
	mostPlaces, mostMet = 384, 128
	// answerTime allows for the node that is asked to look a name up, and dial it.
	answerTime = 20 * time.Second
	// repeatTime is longer than a dial. After that, a node that waits for its address asks again beside the open
	// question, since a machine that has lost power never ends that.
	repeatTime = 3 * time.Second
)

// A connection for peer.Find carries a question and an answer, and then a verdict if the question asks for one.
type question struct {
	Claims []peer.Claim
	Check  string // the asker's last address, if it wants to leave that
}

type answer struct {
	Claims []peer.Claim
	Addrs  []string // at which nodes may be found
	Voters int
	Line   uint64 `cbor:",omitempty"` // of its map
}

// verdict says what became of a call to the asker's last address.
type verdict uint8

const (
	undecided verdict = iota // nothing answers, but the cluster still takes the node for up
	vacant
	occupied
)

// place is an address at which a node may be.
type place struct {
	addr             string
	node             partmap.NodeID // that last answered there
	line             uint64         // of that node's map
	asking           bool
	askedAt, endedAt host.Instant
	answers          int64  // the finder's, at askedAt
	vacant           string // the address that it last found vacant
	vacantAt         host.Instant
	refusal          string // the last that was logged
}

func (p *place) foundVacant(addr string, now host.Instant) bool {
	return p.vacantAt != 0 && p.vacant == addr && now.Sub(p.vacantAt) < wordTime
}

func (f *Finder) place(addr string) *place {
	if i := slices.IndexFunc(f.places, func(p *place) bool { return p.addr == addr }); i >= 0 {
		return f.places[i]
	}
	p := &place{addr: addr}
	f.places = append(f.places[max(0, len(f.places)+1-mostPlaces):], p)
	return p
}

func (f *Finder) addrs() (addrs []string) {
	for _, p := range f.places {
		if p.addr != f.Endpoint.PeerAddr {
			addrs = append(addrs, p.addr)
		}
	}
	return addrs
}

// meet notes the address of a node that runs, for this one to ask and to pass on.
func (f *Finder) meet(other peer.Identity) {
	if other.Member.Node != f.self {
		f.place(other.PeerAddr)
		met := slices.DeleteFunc(slices.Clone(*f.met.Load()), func(was peer.Identity) bool { return was.PeerAddr == other.PeerAddr })
		f.met.Store(new(append(met[max(0, len(met)+1-mostMet):], other)))
		f.task.Post()
	}
}

// ask puts a question to those of the addresses whose turn it is.
func (f *Finder) ask(addrs []string, check string, now host.Instant) {
	for _, addr := range addrs {
		if addr == "" {
			continue
		}
		p := f.place(addr)
		free := !p.asking || !f.sure && now.Sub(p.askedAt) >= repeatTime
		if free && (p.askedAt == 0 || now.Sub(p.askedAt) >= askInterval) && !p.foundVacant(check, now.Add(wordTime/2)) {
			f.start(p, check, now)
		}
	}
}

func (f *Finder) start(p *place, check string, now host.Instant) {
	p.asking, p.askedAt, p.answers = true, now, f.answers.Load()
	f.host.Go(func() {
		var v verdict
		c, a, err := f.call(p.addr, check)
		if err == nil {
			f.Loop.Do(func() { f.heardAnswer(p, c.Remote, a) })
			if check != "" {
				err = c.ReceiveValue(&v)
			}
			_ = c.Close()
		}
		f.Loop.Do(func() { f.heardVerdict(p, now, check, v, err) })
	})
}

// call exchanges claims with whichever node of the cluster is at addr. It blocks.
func (f *Finder) call(addr, check string) (*peer.Conn, *answer, error) {
	c, err := f.Endpoint.Dial(addr, 0, peer.Find)
	if err != nil {
		return nil, nil, err
	}
	var a answer
	if err = c.SendValue(question{f.Endpoint.Book.All(), check}); err == nil {
		err = c.ReceiveValue(&a)
	}
	if err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	c.SetTimeout(answerTime)
	if a.Line > f.Map().Line { // so whom this node's map takes for up counts for nothing
		f.Endpoint.Book.Learn(a.Claims...)
	} else {
		f.Endpoint.Book.Consider(a.Claims...)
	}
	return c, &a, nil
}

func (f *Finder) heardAnswer(p *place, from peer.Identity, a *answer) {
	if p.node = from.Member.Node; p.node == f.self && from.Member != f.Endpoint.Member {
		f.foundTwin(p, p.addr)
	}
	p.line = a.Line
	f.voters, f.line = min(f.voters, a.Voters), max(f.line, a.Line)
	for _, addr := range a.Addrs {
		f.place(addr)
	}
	f.meet(from)
}

func (f *Finder) heardVerdict(p *place, askedAt host.Instant, checked string, v verdict, err error) {
	p.asking, p.endedAt = p.asking && p.askedAt != askedAt, f.host.Now()
	switch {
	case v == occupied:
		f.foundTwin(p, checked)
	case v == vacant && p.node != f.self:
		p.vacant, p.vacantAt = checked, p.endedAt
	case errors.Is(err, peer.ErrRefused) && err.Error() != p.refusal && slices.Contains(f.Seeds(), p.addr):
		p.refusal = err.Error()
		f.Log.Warn("cannot ask for the other nodes", "through", p.addr, "error", err)
	}
	f.task.Post()
}

// foundTwin is told by p that another process with this node's id runs at addr. If that is the node's last known address,
// the other process was there first, and this one stops.
func (f *Finder) foundTwin(p *place, addr string) {
	switch {
	case addr != f.lastAddr() || f.stopped:
	case f.sure && !f.answers.CompareAndSwap(p.answers, math.MinInt64): // that answer may be stopping the twin
		again := askInterval + time.Duration(f.host.Random()%uint64(askInterval))
		f.Loop.NewTask(func() { f.Disowned(p.addr) }).RunBy(f.host.Now().Add(again))
	default:
		f.stop(fmt.Errorf("%w: this node is already running at %s; to add a node, start it on an empty folder under a new name", ErrDuplicate, addr))
	}
}

// Serve answers another node's question. It blocks.
func (f *Finder) Serve(c *peer.Conn) {
	defer c.Close()
	var q question
	if c.ReceiveValue(&q) != nil || c.Remote.Member != f.Endpoint.Member && f.answers.Add(1) < 0 {
		return
	}
	book := &f.Endpoint.Book
	book.Consider(q.Claims...)
	f.Loop.Do(func() { f.meet(c.Remote) })
	a := answer{Claims: book.All(), Voters: len(f.Map().Voters()), Line: f.Map().Line}
	for _, other := range *f.met.Load() {
		a.Addrs = append(a.Addrs, other.PeerAddr)
	}
	a.Addrs = append(a.Addrs, f.voterAddrs()...)
	if c.SendValue(a) == nil && q.Check != "" {
		_ = c.SendValue(f.judge(&c.Remote, q.Check))
	}
}

// Reaches reports whether a node answers, even if it is still loading or has yet to claim its address. It blocks.
func (f *Finder) Reaches(n *partmap.Node) bool {
	known := f.Endpoint.Book.Addr(n.ID, n.PeerAddr)
	latest := known
	for _, other := range *f.met.Load() {
		if other.Member.Node == n.ID {
			latest = other.PeerAddr
		}
	}
	return slices.ContainsFunc(slices.Compact([]string{latest, known}), func(addr string) bool {
		c, err := f.Endpoint.Dial(addr, 0, peer.Find)
		if err != nil {
			return false
		}
		defer c.Close()
		return c.Remote.Member.Node == n.ID
	})
}

// judge looks for another process of the asker's node at addr.
func (f *Finder) judge(asker *peer.Identity, addr string) verdict {
	if c, _, err := f.call(addr, ""); err == nil {
		if _ = c.Close(); c.Remote.Member.Node == asker.Member.Node && c.Remote.Member != asker.Member {
			return occupied
		}
	}
	if f.Endpoint.Book.Contests(peer.Claim{Node: asker.Member.Node, Addr: asker.PeerAddr}) {
		return undecided
	}
	return vacant
}
