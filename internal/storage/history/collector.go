package history

import (
	"io"
	"slices"
)

// BackupBlocks returns the base as a backup holds it.
func (b *Base) BackupBlocks() [][]byte {
	kept := Base{Generation: b.Generation, Point: b.Point, TimeMs: b.TimeMs, Branches: b.Branches, Consumers: b.Consumers, Ledger: b.Ledger, Damaged: b.Damaged}
	return slices.Collect(kept.Blocks())
}

// A Collector is ReadBlocks for a caller that is handed the blocks.
type Collector struct {
	// Base has what the first block says at once, and the rest when Complete.
	Base    Base
	blocks  [][]byte
	missing int
	started bool
}

// Complete reports whether the next block, if any, holds keys.
func (c *Collector) Complete() bool { return c.started && c.missing <= 0 }

// Add takes the base's next block.
func (c *Collector) Add(block []byte) error {
	if c.started {
		c.missing -= len(block)
	} else {
		first := baseBlock{Base: &c.Base}
		if err := decode(block, &first); err != nil {
			return err
		}
		c.started, c.missing = true, first.RequesterBytes+first.PostBytes+first.LedgerBytes
		if c.Complete() {
			return nil
		}
	}
	if c.blocks = append(c.blocks, slices.Clone(block)); !c.Complete() {
		return nil
	}
	return c.Base.ReadBlocks(func() (next []byte, _ error) {
		if len(c.blocks) == 0 {
			return nil, io.EOF
		}
		next, c.blocks = c.blocks[0], c.blocks[1:]
		return next, nil
	})
}
