package journal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

func TestDamageToASmallLastBatchIsNoTornWrite(t *testing.T) {
	r := newRig(t, 1, 16*host.BlockBytes)
	r.overwrite(r.batches(100, 100)[1]+150, []byte("junk"))
	r.machine.PowerCut()
	if _, found, err := Open(r.machine.Boot(), owner); err != nil || len(found.Entries) != 1 || found.Doubted.All || !slices.Equal(found.Doubted.Partitions, []record.PartitionID{3}) {
		t.Errorf("found %d entries, and doubts partitions %v: %v", len(found.Entries), found.Doubted, err)
	}
}

func TestNoMixOfOldAndNewSectorsPassesForDamage(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	flips, told := 0, 0
	for range 20_000 {
		var old, fresh batch
		old.start(dice.Uint32())
		fresh.start(dice.Uint32())
		for i := range 1 + dice.IntN(12) { // alike but for their seeds, as the laps of a steady load may be
			entry := encode(numbered(record.Index(i), dice.IntN(1<<dice.IntN(10))))
			old.add(entry, nil)
			fresh.add(entry, nil)
		}
		whole := fresh.seal(1, 0)[:len(fresh.bytes)]
		before := [][]byte{old.seal(1, 0), make([]byte, len(whole)), bytes.Repeat([]byte{byte(dice.Uint32())}, len(whole))}[dice.IntN(3)]
		torn := bytes.Clone(whole)
		for at := 0; at < len(torn); at += sectorBytes {
			if dice.IntN(3) == 0 {
				copy(torn[at:min(at+sectorBytes, len(torn))], before[at:])
			}
		}
		if d := damageIn(torn); cannotBeTorn(torn) || d.All || len(d.Partitions) > 0 {
			t.Fatalf("a torn batch counts as damaged: %x", torn)
		}
		whole[dice.IntN(len(whole))] ^= 1 << dice.IntN(8)
		if flips++; cannotBeTorn(whole) {
			told++
		}
	}
	if t.Logf("%d of %d flipped bits were told", told, flips); told < flips/2 {
		t.Error("that is too few")
	}
}

func TestDamageToASmallLastBatchCastsDoubtOnEveryPartitionInIt(t *testing.T) {
	const seed, items = contentsOffset - 4, batchHeaderBytes + listingBytes
	for name, spoil := range map[string]func([]byte){
		"a low bit":  func(b []byte) { b[0] ^= 1 },
		"a high bit": func(b []byte) { b[0] ^= 64 },
		"four bytes": func(b []byte) { copy(b, "junk") },
	} {
		for at, length := 0, 1; at < length; at++ {
			r := newRig(t, 1, 16*host.BlockBytes)
			r.batches(1)
			offset := ringOffset + int64(r.End())
			for range 3 {
				r.add(5)
			}
			r.awaitSync()
			length = r.batch.contents.length
			// The length and the seed are needed to find any item.
			if 16-4 < at && at < 20 || seed-4 < at && at < seed+4 {
				continue
			}
			spoiled := bytes.Clone(r.batch.bytes[:length])
			spoil(spoiled[at:])
			r.overwrite(offset, spoiled)
			r.machine.PowerCut()
			_, found, err := Open(r.machine.Boot(), owner)
			d := found.Doubted
			// Only damage to the count of listings, an item's length or the epochs in it calls for doubting all.
			in := (at - items) % ((length - items) / 3)
			exact := name != "four bytes" && at != contentsOffset+8 && (in < 4 || in == 8 || in == 9 || in >= 34)
			if err != nil || d.All && exact || !d.All && !slices.Equal(d.Partitions, []record.PartitionID{3, 4, 5}) {
				t.Errorf("%s at %d of %d: the doubt is %v: %v", name, at, length, d, err)
			}
		}
	}
}
