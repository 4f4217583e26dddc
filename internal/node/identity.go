package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
)

// An identity file is a block file with one identity, as CBOR. It is the one file that peers
// cannot refill, so it is kept twice. The first is written first, and so is never the older.
var identityFiles = [...]string{"identity", "identity-twin"}

const identityFormat blockfile.Format = "batonnod"

// identity is a node's place in its cluster, and enough of the map to find the others.
type identity struct {
	Node      partmap.NodeID
	Directory *partmap.Map
	Lease     time.Duration // the longest that the node may have granted
}

// changeLease records a new length of lease before the node grants any. A restarted copy outwaits
// only a lease of today's length, so the node first outwaits any longer one.
func (n *Node) changeLease(id *identity) error {
	if id.Lease == n.cfg.lease() {
		return nil
	}
	if id.Lease > n.cfg.lease() {
		n.cfg.Log.Info("the failure timeout is lower, so waiting for earlier leases to end", "lease", id.Lease)
		n.host.Sleep(partition.Outwait(id.Lease))
	}
	id.Lease = n.cfg.lease()
	return writeIdentity(n.host.Disk(), id)
}

// readIdentity returns nil for a new folder. It mends a file that is damaged or missing from the other.
func readIdentity(disk host.Disk, log *slog.Logger) (id *identity, err error) {
	var damage []error
	for _, name := range identityFiles {
		found, err := readIdentityFile(disk, name)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, blockfile.ErrCorrupt) {
			damage = append(damage, err)
		} else if err != nil {
			return nil, err
		}
		id = cmp.Or(id, found)
	}
	switch err = errors.Join(damage...); {
	case err == nil:
	case id != nil:
		log.Warn("restoring an identity file from its twin", "error", err)
		if err := writeIdentity(disk, id); err != nil {
			log.Warn("cannot restore an identity file", "error", err)
		}
	case errors.Is(err, blockfile.ErrCorrupt) || hasJournal(disk):
		return nil, fmt.Errorf("%w; which cluster the data belongs to is unknown, so move the folder aside and let the node join again", err)
	}
	return id, nil
}

func hasJournal(disk host.Disk) bool {
	journal, err := disk.Open("journal", host.ReadOnly)
	if err == nil {
		_ = journal.Close()
	}
	return err == nil
}

func readIdentityFile(disk host.Disk, name string) (*identity, error) {
	var id identity
	f, err := blockfile.Open(disk, name, identityFormat)
	if err == nil {
		err = errors.Join(f.Value(&id), f.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return &id, nil
}

func writeIdentity(disk host.Disk, id *identity) error {
	for _, name := range identityFiles {
		w := blockfile.Create(disk, name, identityFormat)
		w.Value(id)
		w.End()
		if err := w.Commit(name, 0); err != nil {
			return err
		}
	}
	return nil
}
