package consensus

import (
	"fmt"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/scrub"
)

// extent is how far the Raft file has been synced. Appends leave what it covers as it is.
type extent struct {
	rewrites int
	offset   int64
	encoder  blockfile.Encoder
}

// Scrub implements scrub.Files. A damaged file is written afresh from memory. It runs beside the
// group, so that a slow read holds up no vote.
func (g *Group) Scrub(p *scrub.Pass) {
	synced := g.file.synced.Load()
	if synced == nil {
		return // there is no file, or it is being replaced
	}
	err := g.file.check(p.Disk, synced)
	if now := g.file.synced.Load(); now == nil || now.rewrites != synced.rewrites {
		return
	}
	if p.Checked(FileName, blockfile.ReadError(FileName, err)) {
		g.file.damaged.Store(true)
		g.Wake.Post()
	}
}

// Mending implements scrub.Files.
func (g *Group) Mending() bool { return g.file.damaged.Load() }

// mend starts to write a damaged file afresh, and reports whether it has.
func (g *Group) mend() bool {
	damaged := g.file.damaged.Load()
	if damaged {
		g.write(nil, true, func() {})
	}
	return damaged
}

func (f *file) check(disk host.Disk, synced *extent) error {
	r, err := blockfile.Open(disk, FileName, label(f.owner))
	if err != nil {
		return err
	}
	defer r.Close()
	for err == nil && r.Offset < synced.offset {
		_, err = r.Next()
	}
	if err == nil && r.Encoder != synced.encoder {
		err = fmt.Errorf("%w: it is not what this node wrote", blockfile.ErrCorrupt)
	}
	return err
}
