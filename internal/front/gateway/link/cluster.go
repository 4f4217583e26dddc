package link

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// refusalTime is how long a refused address counts against readiness. With no client, nothing would look at it again.
const refusalTime = 5 * time.Second

// Cluster says which cluster is the gateway's, and where its nodes are. All workers share it.
type Cluster struct {
	wanted string // Config.Cluster

	mu  rank.Mutex[rank.Leaf]
	pin *public.Pin
	// refused has the addresses that last led to another cluster.
	refused map[string]refusal
	// dialTimes has how long the last dial of each address took, unless it failed.
	dialTimes map[string]time.Duration
}

type refusal struct {
	why error
	at  host.Instant
}

// Start takes the seeds, Config.Peers and Config.Cluster.
func (o *Cluster) Start(seeds, peers []string, wanted string) {
	o.wanted = wanted
	o.pin, o.refused = public.NewPin(seeds...), map[string]refusal{}
	o.dialTimes = map[string]time.Duration{}
	o.pin.SetPeers(peers...)
}

func (o *Cluster) with(use func(*public.Pin)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	use(o.pin)
}

// ID is empty until the cluster is known.
func (o *Cluster) ID() (id string) {
	o.with(func(p *public.Pin) { id = p.Identity().Cluster })
	return id
}

// Addrs returns the seeds, and the addresses of the latest map.
func (o *Cluster) Addrs() (addrs []string) {
	o.with(func(p *public.Pin) { addrs = p.Addrs() })
	return addrs
}

func (o *Cluster) noteDial(addr string, took time.Duration, err error) {
	o.with(func(*public.Pin) {
		if o.dialTimes[addr] = took; err != nil {
			delete(o.dialTimes, addr)
		}
	})
}

// DialTime returns the median of the nodes', which one lost packet does not move, or 0 if none has been reached.
func (o *Cluster) DialTime() time.Duration {
	var times []time.Duration
	o.with(func(p *public.Pin) {
		for addr, took := range o.dialTimes {
			if p.Knows(addr) {
				times = append(times, took)
			}
		}
	})
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[(len(times)-1)/2]
}

func (o *Cluster) knows(addr string) (known bool) {
	o.with(func(p *public.Pin) { known = p.Knows(addr) })
	return known
}

// wants reports whether the gateway may begin with a cluster.
func (o *Cluster) wants(id public.Identity) bool {
	return o.wanted == "" || o.wanted == id.Cluster || o.wanted == id.History
}

// admit also reports whether the gateway has gone over to a restore or a standby.
func (o *Cluster) admit(addr string, id public.Identity, now host.Instant) (restored bool, err error) {
	o.with(func(p *public.Pin) {
		before := p.Identity()
		if before.Cluster == "" && !o.wants(id) {
			p.Missed(addr) // so that it has no say among the seeds
			err = &public.WrongClusterError{Addr: addr, Got: id, Want: public.Identity{Cluster: o.wanted}}
		} else {
			err = p.Admit(addr, id, time.Unix(0, 0).Add(now.Sub(0)))
		}
		restored = before.Cluster != "" && before.Cluster != p.Identity().Cluster
		if delete(o.refused, addr); otherCluster(err) {
			o.refused[addr] = refusal{err, now}
		}
	})
	return restored, err
}

// RefusalOf returns why an address has lately been refused, or nil.
func (o *Cluster) RefusalOf(addr string, now host.Instant) (why error) {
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
func (l *Link) identify(reply []byte) error {
	a := l.Nodes
	id := parseIdentity(reply)
	if id.Cluster == "" {
		return errors.New("the node does not say which cluster it is in")
	}
	restored, err := a.board.Cluster.admit(l.Addr, id, a.Now)
	if isRestore(err) {
		a.Probe()
	}
	switch {
	case errors.Is(err, public.ErrUndecided):
		l.refollowAt, a.Trouble = a.Now.Add(undecidedTime), err
		return nil
	case errors.Is(err, public.ErrNotPrimary) && l.seed:
		if l.refollowAt, l.redial = a.Now.Add(public.PeerEvery), 0; !a.FollowsMap() {
			a.Trouble = err
		}
		return nil
	case err != nil:
		return err
	case restored && id.Pair != "":
		a.Config.Log.Warn("going over to the standby, which has been promoted", "cluster", id.Cluster)
		a.board.Worker.FollowRestore()
	case restored:
		a.Config.Log.Warn("going over to a restore, which has replaced the cluster", "cluster", id.Cluster)
		a.board.Worker.FollowRestore()
	}
	a.Enter(id.Cluster)
	l.Identified, l.knowsBrief = true, bytes.Contains(reply, []byte("\r\nbrief\r\n"))
	l.KnowsNoTouch = bytes.Contains(reply, []byte("\r\nnotouch\r\n"))
	l.Command("CLIENT", "SETINFO", "LIB-VER", once.LevelLabel(format.Latest))
	l.Confine()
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
		case "pair":
			id.Pair = string(value.Text)
		case "reign":
			id.Reign, _ = resp.ParseInt(value.Text)
		case "mode":
			id.Idle = string(value.Text) != "primary"
		}
	}
	return id
}

// Enter drops the links and the map's version that the account has from any other cluster.
func (a *Nodes) Enter(cluster string) {
	if a.ClusterID == cluster {
		return
	}
	a.ClusterID, a.version = cluster, 0
	for _, l := range slices.Clone(a.Links) {
		if l.Identified {
			l.fail(errors.New("a restore or a standby has replaced the node's cluster"))
		}
		l.Hurry()
	}
}

// shareNodes tells the other accounts where the actives are.
func (a *Nodes) shareNodes() {
	var addrs []string
	for _, l := range a.Links {
		if l.Partitions > 0 {
			addrs = append(addrs, l.Addr)
		}
	}
	a.board.Cluster.with(func(p *public.Pin) {
		if p.Identity().Cluster == a.ClusterID {
			p.SetNodes(addrs)
			maps.DeleteFunc(a.board.Cluster.refused, func(addr string, _ refusal) bool { return !p.Knows(addr) })
		}
	})
	if keeper := a.Config.Keeper; keeper != nil {
		var b moving.Briefing
		a.board.Cluster.Name(&b)
		keeper.KeepBriefing(&b)
	}
}

// seek dials every address that any account knows, if this one follows no map. Its own may all have been retired.
func (a *Nodes) seek() {
	if a.FollowsMap() {
		return
	}
	for _, addr := range a.board.Cluster.Addrs() {
		if l := a.LinkTo(addr); l.Socket == nil {
			l.task.Post()
		}
	}
}

// FollowsMap reports whether any link brings news of the map.
func (a *Nodes) FollowsMap() bool {
	return slices.ContainsFunc(a.Links, func(l *Link) bool { return l.version != 0 })
}

// Probe has every node that is linked show that it is alive, or lose its link. An idle link can die unnoticed, and
// would then bring no news of a failover.
func (a *Nodes) Probe() {
	if a.Now.Sub(a.probedAt) < pingTime {
		return
	}
	a.probedAt = a.Now
	for _, l := range a.Links {
		if l.Identified {
			if l.Command("PING"); l.QuietSince == 0 {
				l.QuietSince = a.Now
			}
		}
	}
}

// DoubtMap is called when an active refuses a request or cannot be reached. If that lasts, the map may be wrong for good:
// a forced recovery can use versions again, and pushes list only what has changed. So it is read afresh.
func (a *Nodes) DoubtMap() {
	if a.Probe(); a.Now.Sub(a.doubtedAt) > doubtTime {
		a.doubtsSince = a.Now
	}
	if a.doubtedAt = a.Now; a.Now.Sub(a.doubtsSince) < doubtTime {
		return
	}
	a.doubtsSince = a.Now
	current := slices.DeleteFunc(slices.Clone(a.Links), func(l *Link) bool { return l.version == 0 || l.version < a.version })
	if len(current) > 0 {
		current[a.Host.Random()%uint64(len(current))].follow()
	}
}

// Name puts the cluster and its addresses in a briefing.
func (o *Cluster) Name(b *moving.Briefing) {
	o.with(func(p *public.Pin) {
		id := p.Identity()
		b.Cluster, b.History, b.Pair, b.Reign, b.Nodes = id.Cluster, id.History, id.Pair, id.Reign, p.Addrs()
	})
}

// Reaches fails unless it has the map of a cluster.
func (a *Nodes) Reaches(cluster string) error {
	switch {
	case a.Actives == nil:
		return fmt.Errorf("cannot reach the nodes: %w", cmp.Or(a.Trouble, errors.New("none has answered")))
	case a.ClusterID != cluster:
		return wrongCluster(a.ClusterID, cluster)
	}
	return nil
}

func wrongCluster(found, served string) error {
	return fmt.Errorf("the nodes are of cluster %s, but the running gateway serves %s", found, served)
}

// Inherit keeps a successor to its predecessor's cluster, also if it has had no login with which to ask the nodes.
func (o *Cluster) Inherit(b *moving.Briefing) (err error) {
	o.with(func(p *public.Pin) {
		switch own := p.Identity(); {
		case b.Cluster == "":
		case own.Cluster == "" && !o.wants(public.Identity{Cluster: b.Cluster, History: b.History}):
			err = wrongCluster(o.wanted, b.Cluster)
		case own.Cluster == "":
			p.Choose(public.Identity{Cluster: b.Cluster, History: b.History, Pair: b.Pair, Reign: b.Reign})
			p.SetNodes(b.Nodes)
		case own.Cluster != b.Cluster && (b.History == "" || own.History != b.History): // a restore may replace a cluster that is gone
			err = wrongCluster(own.Cluster, b.Cluster)
		}
	})
	return err
}
