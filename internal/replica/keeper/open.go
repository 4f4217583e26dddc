package keeper

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/spare"
)

// Open loads every copy in the folder, or with LoadLater leaves that to Load if it finds no damage.
//
// Damage is not an error: a copy keeps what came
// before it, is marked so that no recovery trusts it, and is refilled from its peers.
func Open(cfg Config) (*Keeper, error) {
	k, found, err := survey(cfg)
	if err != nil {
		return nil, err
	}
	for _, err := range found.lost {
		k.Env.Scrubber.Found(err)
		k.Log.Error("a file is damaged, so every copy here will be checked against its peers", "error", err)
	}
	if !cfg.LoadLater || len(k.sources) == 0 || len(found.lost)+len(found.Damaged) > 0 || !k.mayCarry(found.Entries) {
		if err := k.Load(); err != nil {
			return nil, err
		}
	}
	k.marksOwed.Store(true)
	if len(k.unmarked) == 0 {
		err = k.writeMarks()
	} else {
		err = errUnmarked
	}
	if k.Journal == nil && err == nil {
		err = k.createJournal()
	} else if k.Journal != nil && errors.Is(err, syscall.ENOSPC) {
		k.Log.Warn("the disk is full, so damaged copies will be rewritten once it has room", "copies", len(k.unmarked))
		err = nil
	}
	if err != nil {
		return nil, err
	}
	cfg.Env.Journal, cfg.Env.DiskShortage = k.Journal, k.Full
	if len(found.Damaged) > 0 { // a checkpoint releases the journal's damaged part, for the same reason
		if err := k.checkpoint(); err != nil && !errors.Is(err, syscall.ENOSPC) {
			return nil, err
		}
	}
	if found.Flawed && !found.noJournal {
		k.badJournal.Store(true)
		k.Env.Scrubber.Found(blockfile.ReadError(journal.FileName, blockfile.ErrCorrupt))
	}
	cfg.Env.Scrubber.Add(k)
	return k, nil
}

// Inspect loads the copies for a tool, and mends nothing. A damaged copy has what came before the damage.
func Inspect(cfg Config) (_ *Keeper, damage []error, _ error) {
	k, found, err := survey(cfg)
	if err != nil {
		return nil, nil, err
	}
	damage = found.lost
	for _, s := range k.sources {
		c, err := k.read(s)
		if errors.Is(err, blockfile.ErrCorrupt) {
			damage = append(damage, fmt.Errorf("partition %d: %w", c.ID(), err))
		} else if err != nil {
			return nil, nil, err
		}
		s.copy.Adopt(c, k.Host.Now())
	}
	return k, damage, nil
}

// findings is the state of the files that all copies share.
type findings struct {
	journal.Found
	lost      []error // damage that may have hit any copy
	noJournal bool
}

// survey finds what the folder has of each copy.
func survey(cfg Config) (_ *Keeper, f findings, _ error) {
	if cfg.Pool == nil {
		pool, err := spare.Open(cfg.Host)
		if err != nil {
			return nil, f, err
		}
		cfg.Pool, cfg.Host = pool, pool.Host()
	}
	h := cfg.Host
	cfg.Env.Host = h
	k := &Keeper{Config: cfg, disk: h.Disk(), checkpointer: h.NewSignal(), upkeep: h.NewSignal()}
	k.Copies = partition.NewTable(cfg.Env, h.Now())
	shelf, inventory, err := history.OpenShelf(k.disk, cfg.Env.Owner())
	if err != nil {
		return nil, f, err
	}
	if err := k.Pool.Damage(); err != nil {
		inventory.Corrupt = append(inventory.Corrupt, err)
	}
	k.findSpare()
	k.Shelf, shelf.Span = shelf, k.segmentSpan
	k.awaitsListeners = shelf.Bytes() > 0
	k.Journal, f.Found, err = journal.Open(h, cfg.Env.Owner())
	f.lost = inventory.Corrupt
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case errors.Is(err, blockfile.ErrCorrupt), missing && shelf.Bytes()+int64(len(inventory.Snapshots)) > 0:
		f.lost, f.noJournal = append(f.lost, err), true
	case err != nil && !missing:
		return nil, f, err
	}
	if f.Torn {
		k.Log.Warn("the journal's last batch is incomplete, and was dropped: a crash tore its write, or the disk has changed it")
	}
	if err := errors.Join(k.loadBounds(), k.findSources(&inventory, &f.Found, f.noJournal)); err != nil {
		return nil, f, err
	}
	return k, f, nil
}

// createJournal comes after the marks, which hold what was salvaged of a damaged journal. So it may take that one's room.
func (k *Keeper) createJournal() (err error) {
	if k.Journal, err = journal.Create(k.Host, k.Env.Owner(), k.JournalBytes); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	k.dropSpare()
	if err := k.disk.Remove(journal.FileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	k.Journal, err = journal.Create(k.Host, k.Env.Owner(), k.JournalBytes)
	return err
}
