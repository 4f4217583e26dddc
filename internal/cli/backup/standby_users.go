package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

// differingUsers names those that two nodes' digests disagree on.
func differingUsers(ours, theirs map[string]string) string {
	all := slices.Concat(slices.Collect(maps.Keys(ours)), slices.Collect(maps.Keys(theirs)))
	all = slices.DeleteFunc(all, func(name string) bool { return ours[name] == theirs[name] })
	slices.Sort(all)
	return strings.Join(slices.Compact(all), ", ")
}

// checkUsers gives a lasting error if a node of the peer has other users than one of the own cluster.
func (s *shipper) checkUsers(ctx context.Context, pair string, peer *client.Client) error {
	var ours, theirs map[string]string
	q := admin.Request{Op: admin.OpUsers, Pairing: &admin.Pairing{Pair: pair}}
	if err := errors.Join(s.own.wide.Do(ctx, q, &ours), peer.Do(ctx, q, &theirs)); err != nil {
		return fmt.Errorf("compare the clusters' users: %w", err)
	}
	if names := differingUsers(ours, theirs); names != "" {
		return lasting{fmt.Errorf("the peer has other users, rights or passwords, so give it the primary's: %s", names)}
	}
	return nil
}

// tellUsers tells the standby's nodes of the primary's users, so that they can still warn once that is lost.
// Shipping goes on whatever differs, since the regions may be in the middle of a change. A silent cluster is left for it to report.
func (s *shipper) tellUsers(ctx context.Context, pair string, nodes []admin.Node) {
	var ours map[string]string
	q := admin.Request{Op: admin.OpUsers, Pairing: &admin.Pairing{Pair: pair}}
	if s.own.wide.Do(ctx, q, &ours) != nil {
		return
	}
	q.Pairing.Users = ours
	var mu sync.Mutex
	var telling sync.WaitGroup
	for _, n := range nodes {
		telling.Go(func() {
			var theirs map[string]string
			if s.peer.wide.DoAt(ctx, n, q, &theirs) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			names := differingUsers(ours, theirs)
			if names != "" && names != s.otherUsers[n.Name] {
				s.log.Warn("a node of the standby has other users, rights or passwords than the primary", "node", n.Name, "users", names)
			}
			s.otherUsers[n.Name] = names
		})
	}
	telling.Wait()
}
