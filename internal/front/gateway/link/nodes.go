package link

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/host"
)

// Login is who a client is to the nodes.
type Login struct{ User, Password string }

// Nodes is one login's view of the cluster, on one worker. Its links are logged in as
// that user, so the nodes check each command's rights, and no login ever changes on a link.
//
// Every link follows the map, so the account learns of a failover from whichever node hears first. A link's push lists
// what has changed since that link's last version, which the account has already applied. So any push with a newer
// version than the account's brings its whole map up to date.
type Nodes struct {
	*base.Thread
	board   *Switchboard
	traffic Traffic

	Login
	Timeout   time.Duration // of its commands
	Clients   int
	JoinedAt  host.Instant // by the first of those
	Dismissed bool         // they have been, and none has come since
	Links     []*Link
	Listener  Listener // deaf until a client subscribes
	Trouble   error    // what last went wrong with one of them
	// LesserGrants has the known ones of the actives if each grants the user less than the gateway does, and is otherwise nil.
	LesserGrants  []auth.Grant
	GrantsPending bool // some are not known

	ClusterID string // whose map it has
	version   uint64
	Level     format.Level     // the cluster's; 0 until a node has given the map
	Settings  partmap.Settings // only its Partitions
	Actives   []*Link          // by partition; nil until a node has given the map

	probedAt, doubtedAt, doubtsSince host.Instant
}

// Switchboard is what the accounts of one worker share.
type Switchboard struct {
	Turns   *admit.Turns
	Cluster *Cluster
	Worker  Worker
	Touched []*Link // that have something to write, or to see to, at the end of the round
}

// Finish empties the list of the links that are touched, which may grow meanwhile.
func (b *Switchboard) Finish() {
	for i := 0; i < len(b.Touched); i++ {
		b.Touched[i].finish()
	}
	b.Touched = slices.Delete(b.Touched, 0, len(b.Touched))
}

// Start readies a, which must not be copied afterwards. It dials nothing until it is joined.
func (a *Nodes) Start(b *Switchboard, who Login, timeout time.Duration, queues Traffic) {
	*a = Nodes{Thread: b.Turns.Thread, board: b, Login: who, Timeout: timeout, traffic: queues, Listener: deaf{}}
	for _, addr := range slices.Concat(a.Config.Nodes, a.Config.Peers) {
		a.LinkTo(addr).seed = true
	}
}

// Join counts one more client. Links are dialled only while there is one.
func (a *Nodes) Join() {
	if a.Clients, a.Dismissed = a.Clients+1, false; a.Clients == 1 {
		a.JoinedAt = a.Now
		a.seek()
		for _, l := range a.Links {
			if l.Socket == nil && l.Grant != nil { // the refusal may be long past
				l.setGrant(nil)
				l.Hurry()
			} else if l.Socket == nil {
				l.task.Post()
			}
		}
	}
}

// Leave undoes Join.
func (a *Nodes) Leave() { a.Clients-- }

// Idle reports that the account has no clients, so its links need no dialling. Writes that were given up on stay
// queued, and the next client's requests go behind them.
// One that has met a restore goes on dialling, since that is followed only once it has kept answering.
func (a *Nodes) Idle() bool {
	return a.Clients == 0 && !slices.ContainsFunc(a.Links, func(l *Link) bool { return isRestore(l.trouble) })
}

// LinkTo returns the link to an address, which it makes if need be.
func (a *Nodes) LinkTo(addr string) *Link {
	if i := slices.IndexFunc(a.Links, func(l *Link) bool { return l.Addr == addr }); i >= 0 {
		return a.Links[i]
	}
	l := newLink(a, addr)
	a.Links = append(a.Links, l)
	return l
}

func (a *Nodes) forget(l *Link) {
	a.Links = slices.DeleteFunc(a.Links, func(other *Link) bool { return other == l })
}
