package node

import (
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
)

// CheckFolder fails if the folder is of format 3 or earlier, and its cluster is still running like that. It writes
// nothing, so the earlier release can carry on. Call it before Start, which raises such a folder for good.
//
// Nodes that do not answer are taken for stopped. If they are running after all, the handshake keeps them apart from this one.
func CheckFolder(h host.Host, cfg Config) error {
	var id *identity
	for _, name := range identityFiles {
		file := readIdentityFile(h.Disk(), name)
		if file.err != nil { // which is for Start to report or mend
			continue
		}
		if file.stamp.Level() >= format.Oldest {
			return nil
		}
		id = file.id
	}
	if id == nil {
		return nil
	}
	outsider := &peer.Endpoint{Host: h, Secrets: cfg.Secrets}
	outsider.Book.Learn(id.Claims...)
	addrs := slices.Clone(cfg.Join)
	for _, n := range id.Directory.Nodes {
		addrs = append(addrs, outsider.Book.Addr(n.ID, n.PeerAddr))
	}
	slices.Sort(addrs)
	for _, s := range greet(outsider, slices.Compact(addrs)) {
		if err := s.checkRaised(id.Directory.Cluster); err != nil {
			return fmt.Errorf("the folder is left as it is, since a node runs at %s: %w", s.addr, err)
		}
	}
	return nil
}

// checkRaised fails if the node that answered is, or may be, a member of a cluster at level 3 or below.
func (s seed) checkRaised(cluster partmap.ID) error {
	switch {
	case s.cluster == cluster && s.level < format.Oldest:
		return format.ErrRetired
	case errors.Is(s.err, peer.ErrRefused) && !errors.Is(s.err, peer.ErrNoCluster):
		return s.err
	}
	return nil
}
