package gateway

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// refusalTime is how long a refused address counts against readiness. With no client, nothing would look at it again.
const refusalTime = 5 * time.Second

// ownCluster says which cluster is the gateway's, and where its nodes are. All workers share it.
type ownCluster struct {
	wanted string // Config.Cluster

	mu  rank.Mutex[rank.Leaf]
	pin *public.Pin
	// refused has the addresses that last led to another cluster.
	refused map[string]refusal
}

type refusal struct {
	why error
	at  host.Instant
}

func (o *ownCluster) start(seeds []string) {
	o.pin, o.refused = public.NewPin(seeds...), map[string]refusal{}
}

func (o *ownCluster) with(use func(*public.Pin)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	use(o.pin)
}

func (o *ownCluster) id() (id string) {
	o.with(func(p *public.Pin) { id = p.Identity().Cluster })
	return id
}

func (o *ownCluster) addrs() (addrs []string) {
	o.with(func(p *public.Pin) { addrs = p.Addrs() })
	return addrs
}

func (o *ownCluster) knows(addr string) (known bool) {
	o.with(func(p *public.Pin) { known = p.Knows(addr) })
	return known
}

// wants reports whether the gateway may begin with a cluster.
func (o *ownCluster) wants(id public.Identity) bool {
	return o.wanted == "" || o.wanted == id.Cluster || o.wanted == id.History
}

// admit also reports whether the gateway has gone over to a restore.
func (o *ownCluster) admit(addr string, id public.Identity, now host.Instant) (restored bool, err error) {
	o.with(func(p *public.Pin) {
		before := p.Identity()
		if before.Cluster == "" && !o.wants(id) {
			p.Missed(addr) // so that it has no say among the seeds
			err = &public.WrongClusterError{Addr: addr, Got: id, Want: public.Identity{Cluster: o.wanted}}
		} else {
			err = p.Admit(addr, id, time.Unix(0, 0).Add(now.Sub(0)))
		}
		restored = before.Cluster != "" && before != p.Identity()
		if delete(o.refused, addr); otherCluster(err) {
			o.refused[addr] = refusal{err, now}
		}
	})
	return restored, err
}

// refusalOf returns why an address has lately been refused, or nil.
func (o *ownCluster) refusalOf(addr string, now host.Instant) (why error) {
	o.with(func(*public.Pin) {
		if r := o.refused[addr]; now.Sub(r.at) < refusalTime {
			why = r.why
		}
	})
	return why
}

func otherCluster(err error) bool {
	return errors.As(err, new(*public.WrongClusterError)) || errors.As(err, new(public.MixedSeedsError))
}

func isRestore(err error) bool {
	wrong, ok := errors.AsType[*public.WrongClusterError](err)
	return ok && wrong.Restore()
}

// identify takes the reply of CLUSTER IDENTITY. A link is used for nothing until that has been admitted.
func (l *link) identify(reply []byte) error {
	a := l.account
	id := parseIdentity(reply)
	if id.Cluster == "" {
		return errors.New("the node does not say which cluster it is in")
	}
	restored, err := a.cluster.admit(l.addr, id, a.now)
	if isRestore(err) {
		a.probe()
	}
	switch {
	case errors.Is(err, public.ErrUndecided):
		l.refollowAt, a.trouble = a.now.Add(undecidedTime), err
		return nil
	case err != nil:
		return err
	case restored:
		a.cfg.Log.Warn("going over to a restore, which has replaced the cluster", "cluster", id.Cluster)
		for _, w := range a.workers {
			w.Do(w.leaveFormerCluster)
		}
	}
	a.enter(id.Cluster)
	l.identified, l.knowsBrief = true, bytes.Contains(reply, []byte("\r\nbrief\r\n"))
	l.command("CLIENT", "SETINFO", "LIB-VER", once.LevelLabel(format.Latest))
	l.confine()
	l.follow()
	return nil
}

func parseIdentity(reply []byte) (id public.Identity) {
	head, rest, _ := resp.CutElement(reply)
	for range head.Len / 2 {
		var name, value resp.Element
		name, rest, _ = resp.CutElement(rest)
		switch value, rest, _ = resp.CutElement(rest); string(name.Text) {
		case "cluster":
			id.Cluster = string(value.Text)
		case "history":
			id.History = string(value.Text)
		}
	}
	return id
}

// leaveFormerCluster closes the links to nodes that only seemed dead, and might yet take writes.
func (w *worker) leaveFormerCluster() {
	for _, a := range w.accountsInOrder() {
		a.enter(w.cluster.id())
	}
	for _, c := range w.roster.All() {
		if c.worker == w && c.consumer != nil && c.busy { // its next call joins the new cluster
			c.consumer.Interrupt()
		}
	}
}

// enter drops the links and the map's version that the account has from any other cluster.
func (a *account) enter(cluster string) {
	if a.clusterID == cluster {
		return
	}
	a.clusterID, a.version = cluster, 0
	for _, l := range slices.Clone(a.links) {
		if l.identified {
			l.fail(errors.New("a restore has replaced the node's cluster"))
		}
		l.hurry()
	}
}

// shareNodes tells the other accounts where the actives are.
func (a *account) shareNodes() {
	var addrs []string
	for _, l := range a.links {
		if l.partitions > 0 {
			addrs = append(addrs, l.addr)
		}
	}
	a.cluster.with(func(p *public.Pin) {
		if p.Identity().Cluster == a.clusterID {
			p.SetNodes(addrs)
			maps.DeleteFunc(a.cluster.refused, func(addr string, _ refusal) bool { return !p.Knows(addr) })
		}
	})
	if keeper := a.cfg.Keeper; keeper != nil {
		var b Briefing
		a.cluster.with(b.nameCluster)
		keeper.KeepBriefing(&b)
	}
}

// seek dials every address that any account knows, if this one follows no map. Its own may all have been retired.
func (a *account) seek() {
	if a.followsMap() {
		return
	}
	for _, addr := range a.cluster.addrs() {
		if l := a.linkTo(addr); l.socket == nil {
			l.task.Post()
		}
	}
}

func (a *account) followsMap() bool {
	return slices.ContainsFunc(a.links, func(l *link) bool { return l.version != 0 })
}

// probe has every node that is linked show that it is alive, or lose its link. An idle link can die unnoticed, and
// would then bring no news of a failover.
func (a *account) probe() {
	if a.now.Sub(a.probedAt) < pingTime {
		return
	}
	a.probedAt = a.now
	for _, l := range a.links {
		if l.identified {
			if l.command("PING"); l.quietSince == 0 {
				l.quietSince = a.now
			}
		}
	}
}

// doubtMap is called when an active refuses a request or cannot be reached. If that lasts, the map may be wrong for good:
// a forced recovery can use versions again, and pushes list only what has changed. So it is read afresh.
func (a *account) doubtMap() {
	if a.probe(); a.now.Sub(a.doubtedAt) > doubtTime {
		a.doubtsSince = a.now
	}
	if a.doubtedAt = a.now; a.now.Sub(a.doubtsSince) < doubtTime {
		return
	}
	a.doubtsSince = a.now
	current := slices.DeleteFunc(slices.Clone(a.links), func(l *link) bool { return l.version == 0 || l.version < a.version })
	if len(current) > 0 {
		current[a.host.Random()%uint64(len(current))].follow()
	}
}
