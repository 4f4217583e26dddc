package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// bundleBytes is the size, before compression, at which a bundle is stored.
const bundleBytes = 4 << 20

// A bundle describes an object that holds pieces of many partitions, as CBOR compressed by zstd.
type bundle struct {
	Name   string
	Bytes  int64 // before compression
	SHA256 [sha256.Size]byte
}

func namesOf(bundles []bundle) (names []string) {
	for _, b := range bundles {
		names = append(names, b.Name)
	}
	return names
}

// A piece is consecutive records of one partition, byte for byte.
type piece struct {
	Partition int
	// The piece follows record After, and Run starts at First. Any between those had been trimmed, and changed no key.
	After, First record.Index
	Run          record.Run
	Branches     record.FailoverLog `cbor:",omitempty"` // if the piece starts a branch
	Consumers    []record.Consumer  `cbor:",omitempty"` // if any had been trimmed, from a little later
	Ledger       record.Ledger      `cbor:",omitzero"`  // likewise
}

// Neither can fail, with these options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil)
		return d
	})
)

// A bundler gathers pieces from many goroutines, and stores them. Its bundles have each partition's in order.
type bundler struct {
	store  objects.Store
	prefix string

	mu      sync.Mutex
	pieces  []piece
	bytes   int
	bundles []*bundle
	failure error // which has lost pieces, whether or not the add that met it is tried again
}

func (b *bundler) add(ctx context.Context, next piece) error {
	b.mu.Lock()
	b.pieces, b.bytes = append(b.pieces, next), b.bytes+len(next.Run)
	b.mu.Unlock()
	return b.flush(ctx, bundleBytes)
}

// flush stores the waiting pieces, if they have so many bytes.
func (b *bundler) flush(ctx context.Context, least int) (err error) {
	b.mu.Lock()
	if len(b.pieces) == 0 || b.bytes < least {
		b.mu.Unlock()
		return nil
	}
	pieces, stored := b.pieces, &bundle{Name: b.prefix + rand.Text()}
	b.pieces, b.bytes, b.bundles = nil, 0, append(b.bundles, stored)
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.failure = cmp.Or(b.failure, err)
	}()
	plain, err := cbor.Marshal(pieces)
	if err != nil {
		return err
	}
	packed := compressor().EncodeAll(plain, nil)
	stored.Bytes, stored.SHA256 = int64(len(plain)), sha256.Sum256(packed)
	return objects.Write(ctx, b.store, stored.Name, packed)
}

// finish stores the rest, once every add has returned.
func (b *bundler) finish(ctx context.Context) (all []bundle, err error) {
	err = cmp.Or(b.failure, b.flush(ctx, 0))
	for _, stored := range b.bundles {
		all = append(all, *stored)
	}
	return all, err
}

// discard deletes the bundles, which nothing may list.
func (b *bundler) discard(ctx context.Context) {
	var names []string
	for _, stored := range b.bundles {
		names = append(names, stored.Name)
	}
	_ = deleteAll(ctx, b.store, names) // a backup tries again at its end, and an archive prunes them
	b.pieces, b.bytes, b.bundles, b.failure = nil, 0, nil, nil
}

func (b bundle) read(ctx context.Context, store objects.Store) (pieces []piece, err error) {
	packed, err := objects.Read(ctx, store, b.Name)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(packed) != b.SHA256 {
		return nil, fmt.Errorf("%s: %w: it is not the object that its mark lists", store.Path(b.Name), blockfile.ErrCorrupt)
	}
	plain, err := decompressor().DecodeAll(packed, nil)
	if err == nil {
		err = blockfile.Decode(plain, &pieces)
	}
	return pieces, err
}

// applyTo brings a partition's state up to the end of the piece. Its snapshot may be past some or all of that.
func (c *piece) applyTo(base *history.Base, keys applier) error {
	if _, err := c.Run.Check(); err != nil {
		return err
	}
	if c.After > base.Index {
		return fmt.Errorf("records %d to %d of partition %d are missing before it", base.Index+1, c.After, c.Partition)
	}
	branches := base.Branches
	if c.Branches != nil {
		branches = c.Branches
	}
	if last := c.First - 1; last > base.Index {
		base.Index, base.Branches = last, branches[:branches.Find(last)+1]
		base.Consumers, base.Ledger = slices.Clone(c.Consumers), c.Ledger
		for i, consumer := range base.Consumers {
			if consumer.Seq > base.Seq {
				base.Consumers[i].Branch, base.Consumers[i].Seq = branches.At(last), base.Seq
			}
		}
	}
	i := c.First
	for r := range c.Run.All() {
		if i > base.Index {
			if err := advance(base, keys, i, r, branches); err != nil {
				return err
			}
		}
		i++
	}
	return nil
}
