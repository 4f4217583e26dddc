package controller

import (
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
)

// mostArchives keeps the map small, and leaves most of a partition's names to consumers.
const mostArchives = 64

// listArchive adds a name to the map's archives, or removes it.
func (d *draft) listArchive(q *admin.Request) error {
	listed := slices.Contains(d.m.Archives, q.Archive)
	switch {
	case !history.IsArchiveName(q.Archive):
		return errors.New("that is no archive's name")
	case q.DryRun, listed == (q.Op == admin.OpArchive):
	case listed:
		d.DropArchive = q.Archive
	case len(d.m.Archives) >= mostArchives:
		return fmt.Errorf("a cluster has at most %d archives: remove one with baton forget", mostArchives)
	default:
		d.AddArchive = q.Archive
	}
	return nil
}
