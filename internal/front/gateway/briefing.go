package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/host"
)

const (
	// idGap is more connections than a gateway takes between briefing its successor and giving up its ports.
	idGap = 1_000_000
	// prepareTime is how long a successor tries to reach the nodes, and warmTime how long it then keeps unused links.
	prepareTime, warmTime = 5 * time.Second, time.Minute
)

// Briefing lets a successor get ready for a gateway's connections, so that their first commands there are no slower
// than any others. Its fields keep their names from one release to the next.
type Briefing struct {
	Cluster string   // its id, unless no node has ever answered
	History string   `json:",omitempty"`
	Nodes   []string `json:",omitempty"` // the addresses that it is known by
	Logins  []BriefedLogin
	LastID  uint64 // of a connection
}

// BriefedLogin is one that has links.
type BriefedLogin struct {
	User, Password string
	Written        []int // the partitions that it has lately written to
}

// onEachWorker runs f on the workers, one after another.
func (g *Gateway) onEachWorker(f func(*worker)) {
	done := g.host.NewSignal()
	for _, w := range g.workers {
		w.Do(func() {
			f(w)
			done.Notify()
		})
		done.Wait(host.Forever)
	}
}

// Briefing describes the gateway to a successor.
func (g *Gateway) Briefing() *Briefing {
	b := &Briefing{LastID: g.accepted.Load()}
	g.onEachWorker(func(w *worker) {
		for _, a := range w.accountsInOrder() {
			if a.followsMap() && (a.clients > 0 || !a.dismissed) {
				b.Logins = append(b.Logins, BriefedLogin{a.user, a.password, a.written()})
			}
		}
	})
	g.cluster.with(b.nameCluster)
	return b
}

func (b *Briefing) nameCluster(p *public.Pin) {
	b.Cluster, b.History, b.Nodes = p.Identity().Cluster, p.Identity().History, p.Addrs()
}

func (a *account) written() (partitions []int) {
	for p := range a.queues {
		if q := &a.queues[p]; q.id != 0 && a.now.Sub(q.numberedAt) < idleIDTime {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// Scripts returns those that the gateway knows.
func (g *Gateway) Scripts() *script.Cache { return g.scripts }

// Prepare opens the links and ids that a predecessor has. It fails if this gateway cannot reach that one's cluster.
func (g *Gateway) Prepare(b *Briefing) error {
	g.accepted.Store(b.LastID + idGap)
	logins := slices.DeleteFunc(slices.Clone(b.Logins), func(l BriefedLogin) bool { return g.cfg.Users().Authenticate(l.User, l.Password) == 0 })
	// await asks each account of theirs until none has an objection, and returns the last.
	await := func(limit time.Duration, objection func(*account, BriefedLogin) error) (err error) {
		for until := g.host.Now().Add(limit); ; g.host.Sleep(time.Millisecond) {
			err = nil
			g.onEachWorker(func(w *worker) {
				for _, l := range logins {
					err = cmp.Or(objection(w.account(g.loginOf(l.User, l.Password)), l), err)
				}
			})
			if err == nil || g.host.Now() >= until {
				return err
			}
		}
	}
	g.onEachWorker(func(w *worker) {
		for _, l := range logins {
			a := w.account(g.loginOf(l.User, l.Password))
			a.join()
			w.NewTask(a.leave).RunBy(w.now.Add(warmTime))
		}
	})
	if err := await(prepareTime, func(a *account, _ BriefedLogin) error { return a.reaches(b.Cluster) }); err != nil {
		return err
	}
	if err := g.cluster.inherit(b); err != nil {
		return err
	}
	// A partition that is out is no reason to leave the clients where they are.
	_ = await(g.cfg.Timeout, func(a *account, l BriefedLogin) error { return a.openIDs(l.Written) })
	return nil
}

// loginOf leaves the password out if the nodes need none.
func (g *Gateway) loginOf(user, password string) login {
	if g.cfg.Users().Open() {
		password = ""
	}
	return login{user, password}
}

func (a *account) reaches(cluster string) error {
	switch {
	case a.queues == nil:
		return fmt.Errorf("cannot reach the nodes: %w", cmp.Or(a.trouble, errors.New("none has answered")))
	case a.clusterID != cluster:
		return wrongCluster(a.clusterID, cluster)
	}
	return nil
}

func wrongCluster(found, served string) error {
	return fmt.Errorf("the nodes are of cluster %s, but the running gateway serves %s", found, served)
}

// inherit keeps a successor to its predecessor's cluster, also if it has had no login with which to ask the nodes.
func (o *ownCluster) inherit(b *Briefing) (err error) {
	o.with(func(p *public.Pin) {
		switch own := p.Identity(); {
		case b.Cluster == "":
		case own.Cluster == "" && !o.wants(public.Identity{Cluster: b.Cluster, History: b.History}):
			err = wrongCluster(o.wanted, b.Cluster)
		case own.Cluster == "":
			p.Choose(public.Identity{Cluster: b.Cluster, History: b.History})
			p.SetNodes(b.Nodes)
		case own.Cluster != b.Cluster && (b.History == "" || own.History != b.History): // a restore may replace a cluster that is gone
			err = wrongCluster(own.Cluster, b.Cluster)
		}
	})
	return err
}

var errUnopened = errors.New("a partition has given no id yet")

// openIDs asks for a few more, since each is a write that the nodes must fit in beside their load.
func (a *account) openIDs(partitions []int) (err error) {
	const atOnce = 8
	asked := 0
	for _, p := range partitions {
		q := &a.queues[p]
		if q.id != 0 {
			continue
		}
		if err = errUnopened; !q.opening && asked < atOnce {
			q.opening, asked = true, asked+1
			q.add(a.newRequest(once.Open))
		}
	}
	return err
}
