package partition

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

// A copy's log is compared with a slice, through appends, cuts, checkpoints that straddle
// cuts, and trims. Reads of any size must give the same records.
func TestLogAgreesWithASlice(t *testing.T) {
	for seed := range uint64(60) {
		dice, world := rand.New(rand.NewPCG(seed, 0)), simhost.NewWorld(seed)
		disk := world.NewMachine("m").Boot().Disk()
		shelf, _, _ := history.OpenShelf(disk, blockfile.Owner{})
		c := &Copy{entry: noEntry, env: &Env{}, log: log.Log{Memory: new(log.Tails)}}
		l, epoch := &c.log, record.Epoch(0)
		var model []record.Record
		var held, heldCopy []byte // a reader's slice must never change
		var finish func()
		add := func(r record.Record) { l.Append(r); model = append(model, r) }
		branch := func() { epoch++; add(record.Branch{ID: record.NewBranchID(epoch, 0), Seq: l.Last.Seq}.Record(0)) }
		between := func(low, high record.Index) record.Index { return low + record.Index(dice.Uint64N(uint64(high-low+1))) }
		for branch(); len(model) < 120; {
			switch dice.IntN(12) {
			case 0:
				keep := between(max(l.Saved, 1), l.Last.Index)
				if keep < l.Last.Index {
					l.Cut(keep)
				}
				model = model[:keep]
				branch()
			case 1, 2:
				l.Saved = between(l.Saved, l.Last.Index)
				c.keys.Wrote(&log.Log{Last: record.Point{Index: l.Saved}}, false) // the bodies are no changes
			case 3, 4:
				if finish != nil {
					finish()
					finish = nil
				} else if drafts, flush := c.StartFlush(nil, Always); len(drafts) > 0 {
					_, pieces, _ := shelf.Write(drafts)
					finish = func() { flush.Finish(pieces) }
				}
			case 5:
				if len(l.Pieces) > 0 && l.Pieces[0].Last <= l.Saved && dice.IntN(3) == 0 {
					c.files.Base.Index = l.Saved
					c.Trim(l.Pieces[0].Segment, upkeep.Free)
				}
			default:
				body := bytes.Repeat([]byte{byte(dice.Uint32())}, 1<<dice.IntN(12))
				if dice.IntN(200) == 0 {
					body = bytes.Repeat(body[:1], log.MaxChunkBytes)
				}
				add(record.Finish(append(record.Start(nil), body...), record.KindChanges, l.Last.Seq+1+record.Seq(dice.IntN(3)), 0))
			}
			if !bytes.Equal(held, heldCopy) {
				t.Fatalf("seed %d: records changed under a reader", seed)
			}

			floor, maxBytes := l.Floor(), 1<<dice.IntN(16)
			var got, want []byte
			for next := floor.Index + 1; next <= l.Last.Index; {
				e := l.Read(next, l.Last.Index, maxBytes)
				if err := e.Load(disk, nil); err != nil || e.First != next || e.LastBranch() != l.Branches.At(e.Last) || e.Branch == 0 {
					t.Fatalf("seed %d: reading from %d gave %d to %d of branch %v: %v", seed, next, e.First, e.Last, e.Branch, err)
				}
				for i := e.First; i <= e.Last; i++ {
					if l.Branches.At(i) != e.Branch && model[i-1].Kind() != record.KindBranch {
						t.Fatalf("seed %d: change %d is not of its extent's branch", seed, i)
					}
				}
				got, next, held = append(got, e.Run...), e.Last+1, e.Run
			}
			for _, r := range model[floor.Index:] {
				want = append(want, r...)
			}
			if heldCopy = bytes.Clone(held); !bytes.Equal(got, want) || floor.Index > 0 && floor.Seq != model[floor.Index-1].Seq() {
				t.Fatalf("seed %d: the log after %+v differs from the slice", seed, floor)
			}
			for seq := floor.Seq; seq <= l.SavedPoint().Seq; seq++ {
				if i, _ := l.Seek(seq); i <= floor.Index || i > l.Saved+1 || i > 1 && model[i-2].Seq() > seq {
					t.Fatalf("seed %d: seeking past change %d gave record %d", seed, seq, i)
				}
			}
		}
		if l.Reset(&history.Base{}); l.Memory.Load() != 0 {
			t.Fatalf("seed %d: %d bytes are still charged", seed, l.Memory.Load())
		}
		world.Close()
	}
}

func FuzzMessage(f *testing.F) {
	f.Add((&Message{Kind: Append, Partition: 3, Epoch: 2, Index: 7, Saved: 5, Body: record.Branch{ID: 1}.Record(9)}).Append(nil))
	f.Add((&Message{Kind: Position, Body: appendBranches(nil, record.FailoverLog{{ID: 1, Index: 1}, {ID: 2, Index: 9}})}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var m Message
		rest, err := m.Cut(b)
		if err != nil {
			return
		}
		if again := append(m.Append(nil), rest...); !bytes.Equal(again, b) {
			t.Errorf("%x came back as %x", b, again)
		}
		branches := decodeBranches(m.Body)
		if again := decodeBranches(appendBranches(nil, branches)); !reflect.DeepEqual(again, branches) {
			t.Errorf("the branches in %x do not survive", m.Body)
		}
	})
}

func TestALargeRecordIsCopiedBeforeTheLockAndNotUnderIt(t *testing.T) {
	l := log.Log{Memory: new(log.Tails)}
	received := record.Run(record.Finish(append(record.Start(nil), make([]byte, log.MaxChunkBytes)...), record.KindChanges, 1, 0))
	kept := log.Keepable(received)
	l.Append(record.Record(kept))
	if logged := l.Read(1, 1, 1).Run; !bytes.Equal(logged, received) || &logged[0] != &kept[0] || &kept[0] == &received[0] {
		t.Error("the log should hold the bytes that keepable made, and not the link's or a further copy")
	}
}
