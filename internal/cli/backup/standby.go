package backup

// A shipper keeps a standby loaded. cluster/partmap/reign.go says what that is.
//
//	standby.go         finds what each cluster is, and creates or fences one
//	standby_marks.go   takes the primary's marks
//	standby_feed.go    ships each, and commits it
//	standby_round.go   reads the records up to a mark
//	standby_relay.go   moves records and snapshots from one cluster to the other
//	standby_layout.go  keeps the standby's copies where they fit
//	standby_users.go   compares their users
//
// It keeps nothing that the clusters do not know. So after any failure it looks at both again, and any number may run.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/control/placement"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/store"
)

const (
	// idleEvery is how often a shipper with nothing to ship looks for a change of roles.
	idleEvery    = time.Second
	compareEvery = 5 * time.Second
)

// idle is a state in which there is nothing to ship.
type idle string

func (i idle) Error() string { return string(i) }

// errChanged says that the shipper has changed the standby, and must look at it again.
var errChanged = errors.New("the standby has been changed")

// A region is the cluster at some addresses, which may be replaced by another.
type region struct {
	given *client.Client
	wide  *client.Client // also knows the nodes of the last status
}

func (r *region) look(ctx context.Context) (*admin.Status, error) {
	if r.wide != nil {
		if status, err := r.wide.Status(ctx); err == nil && len(status.Partitions) > 0 {
			return status, nil
		}
	}
	c, err := r.given.OneCluster(ctx, lookEvery)
	if err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err == nil {
		r.wide = r.given.Widened(status)
	}
	return status, err
}

type shipper struct {
	own, peer     region
	log           *slog.Logger
	marks         *marks            // nil unless the own cluster is a primary that has had a standby
	state         string            // as last logged
	otherUsers    map[string]string // likewise, by node
	layoutTrouble string            // likewise
}

// Standby keeps the peer a standby of the own cluster, for as long as that is a primary, and creates it if its nodes are
// in no cluster. Of two primaries it fences the one with the earlier reign. It returns only if ctx ends, or an operator is needed.
func Standby(ctx context.Context, own, peer *client.Client, log *slog.Logger) error {
	s := &shipper{own: region{given: own}, peer: region{given: peer}, log: log, otherUsers: map[string]string{}}
	defer s.stopMarks()
	for pause := time.Duration(0); client.Pause(ctx, pause) == nil; {
		began := time.Now()
		switch err := s.attend(ctx); {
		case ctx.Err() != nil:
		case errors.As(err, new(lasting)):
			return err
		case errors.Is(err, errChanged):
			pause = 0
		case errors.As(err, new(idle)):
			pause = idleEvery
			s.stopMarks()
			s.report(slog.LevelInfo, err.Error())
		default:
			if pause = min(2*pause+retryEvery, idleEvery); time.Since(began) > 2*idleEvery {
				pause = 0
			}
			s.report(slog.LevelWarn, "the standby is held up", "cause", err)
		}
	}
	return nil
}

// report logs a state when it begins.
func (s *shipper) report(level slog.Level, state string, details ...any) {
	if now := fmt.Sprint(state, details); now != s.state {
		s.state = now
		s.log.Log(context.Background(), level, state, details...)
	}
}

func (s *shipper) stopMarks() {
	if s.marks != nil {
		s.marks.stop()
		s.marks = nil
	}
}

// attend does what the two clusters' reigns call for, until anything changes or fails.
func (s *shipper) attend(ctx context.Context) error {
	own, err := s.own.look(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("the cluster at --addr: %w", err)
	case len(own.Partitions) == 0:
		return idle("the cluster at --addr has no partitions yet")
	case own.Part().Mode != admin.Primary:
		return idle("there is nothing to ship, since the mode of the cluster at --addr is " + string(own.Part().Mode))
	case own.Level < format.Level5:
		return lasting{fmt.Errorf("a standby needs format level %d, and the cluster at --addr is at %d: run baton upgrade", format.Level5, own.Level)}
	}
	askedAt := time.Now()
	peer, err := s.peer.look(ctx)
	if errors.As(err, new(client.Refusal)) {
		return s.create(ctx)
	} else if err != nil {
		return fmt.Errorf("the peer: %w", err)
	}
	if len(peer.Partitions) == 0 && peer.Reign == nil && peer.History == own.History { // a node that has only just joined
		return errors.New("the peer has no map yet")
	}
	if err := checkPair(own, peer); err != nil {
		return lasting{err}
	}
	switch ours, theirs := own.Part(), peer.Part(); {
	case theirs.Number > ours.Number:
		return s.fence(ctx, s.own.wide, own, theirs)
	case theirs.Mode == admin.Fenced:
		return idle("the peer is fenced: save what baton lost lists, and then start its nodes with empty folders to make it the standby")
	case theirs.Mode == admin.Primary && theirs.Number < ours.Number:
		return s.fence(ctx, s.peer.wide, peer, ours)
	case theirs.Mode == admin.Primary || theirs.Number < ours.Number:
		return lasting{fmt.Errorf("the peer, cluster %s, is no standby of this primary: %s", peer.Cluster, startAfresh)}
	case len(peer.Partitions) == 0:
		return s.create(ctx)
	case peer.Level < own.Level:
		return lasting{fmt.Errorf("the peer is at format level %d, and the primary at %d: upgrade the standby first", peer.Level, own.Level)}
	}
	if s.marks == nil || s.marks.cluster != own.Cluster {
		s.stopMarks()
		s.marks = startMarks(ctx, s.own.wide, own)
	}
	s.keepLayout(ctx, own, peer) // before a new database gets its data
	defer s.watch(ctx, own.Part().Pair, peer)()
	return s.feed(ctx, peer, askedAt)
}

// watch compares the regions' users and layouts, beside the shipping.
func (s *shipper) watch(ctx context.Context, pair string, standby *admin.Status) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for s.tellUsers(ctx, pair, standby.Nodes); client.Pause(ctx, compareEvery) == nil; s.tellUsers(ctx, pair, standby.Nodes) {
			own, ownErr := s.own.wide.Status(ctx)
			peer, err := s.peer.wide.Status(ctx)
			if err == nil && ownErr == nil && own.Part().Mode == admin.Primary && peer.Cluster == standby.Cluster && peer.Part().Number == own.Part().Number &&
				len(own.Partitions) > 0 && len(peer.Partitions) > 0 {
				s.keepLayout(ctx, own, peer)
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

const startAfresh = "to make a standby there, start its nodes with empty folders"

// checkPair fails unless two clusters have been primary and standby.
func checkPair(own, peer *admin.Status) error {
	switch {
	case peer.Cluster == own.Cluster:
		return errors.New("--addr and --peer lead to the same cluster")
	case len(peer.Partitions) > 0 && len(peer.Partitions) != len(own.Partitions):
		return fmt.Errorf("the peer is cluster %s, which has %d partitions and not %d: %s", peer.Cluster, len(peer.Partitions), len(own.Partitions), startAfresh)
	case peer.History != own.History || peer.Part().Pair != own.Part().Pair:
		return fmt.Errorf("the peer is cluster %s, which holds other data: %s", peer.Cluster, startAfresh)
	}
	return nil
}

func (s *shipper) fence(ctx context.Context, c *client.Client, former *admin.Status, later admin.Reign) error {
	s.stopMarks()
	if err := c.Do(ctx, admin.Request{Op: admin.OpFence, Pairing: &admin.Pairing{Pair: later.Pair, Number: later.Number}}, nil); err != nil {
		return fmt.Errorf("fence the former primary: %w", err)
	}
	s.log.Warn("fenced the former primary", "cluster", former.Cluster)
	return errChanged
}

// create makes a standby of the peer's nodes, or goes on with that.
func (s *shipper) create(ctx context.Context) error {
	peer := s.peer.given
	nodes, err := awaitNodes(ctx, peer)
	if err != nil {
		return fmt.Errorf("the peer: %w", err)
	}
	// Shippers may list the nodes in different orders, and must all found the cluster on the same.
	slices.SortFunc(nodes, func(a, b admin.Node) int { return strings.Compare(a.Name, b.Name) })
	addrs := make([]string, len(nodes))
	for i, n := range nodes {
		addrs[i] = n.Addr
	}
	peer = peer.At(addrs...)
	own, err := s.own.wide.StatusOfAllDatabases(ctx)
	if err != nil {
		return err
	} else if t := client.Count(own); t.Serving < t.Partitions {
		return fmt.Errorf("the standby is laid out by the sizes of all the primary's partitions: %s", client.Describe(own, nil))
	}
	init, err := standbyInit(own, nodes)
	if err == nil {
		err = checkMemory(nodes, init, mostOnStandby)
	}
	if err != nil {
		return lasting{err}
	}
	if i := slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Cluster != "" }); i >= 0 {
		begun, err := peer.At(nodes[i].Addr).Status(ctx)
		if err != nil || begun.Reign == nil || begun.Reign.Pair != own.Part().Pair || begun.Reign.Mode != admin.Loading {
			return fmt.Errorf("%s is in cluster %s already", nodes[i].Addr, nodes[i].Cluster)
		}
		peer = peer.At(slices.Concat(peer.Addrs()[i:], peer.Addrs()[:i])...)
	} else if err := s.checkUsers(ctx, own.Part().Pair, peer); err != nil {
		return err
	}
	if err := s.own.wide.Do(ctx, admin.Request{Op: admin.OpStandbyInit}, &init.Standby); err != nil {
		return err
	}
	created, err := peer.Create(ctx, init)
	if err != nil {
		return fmt.Errorf("create the standby: %w", err)
	} else if created {
		s.log.Info("created the standby", "nodes", init.Nodes, "copies", init.Copies)
	}
	return errors.Join(client.Pause(ctx, lookEvery), errChanged)
}

// mostOnStandby is what a node may hold and still take records.
func mostOnStandby(limit int64) int64 {
	return min(placement.MostRestored(limit), store.MostPastLimit(limit))
}

// standbyInit describes a standby of the primary on some nodes.
func standbyInit(own *admin.Status, nodes []admin.Node) (admin.Init, error) {
	for _, n := range nodes {
		if known := n.MaxLevel.Stated(); known < own.Level {
			return admin.Init{}, fmt.Errorf("the primary is at format level %d, and the release on %s knows only %d: upgrade that node", own.Level, n.Addr, known)
		}
	}
	if len(nodes) < own.Copies {
		return admin.Init{}, fmt.Errorf("a standby keeps %d copies, as the primary does, and --peer has %d addresses: list all its nodes", own.Copies, len(nodes))
	}
	init := admin.Init{
		Nodes: len(nodes), Partitions: len(own.Partitions), Copies: own.Copies, MinCopies: own.MinCopies, Level: own.Level,
		History: own.History, SkewMs: skewMs(own),
	}
	for _, d := range own.Databases {
		init.Databases = append(init.Databases, admin.RestoredDatabase{Number: d.Number, MemoryLimit: d.MemoryLimit, Evicts: d.Evicts})
	}
	init.Bytes = make([]int64, slices.Max(partitionsOf(own))+1)
	for _, row := range own.AllPartitions() {
		init.Bytes[row.ID] = row.MemoryBytes
	}
	return init, nil
}

func skewMs(s *admin.Status) int64 { return int64(math.Round(s.ClockSkew * 1000)) }
