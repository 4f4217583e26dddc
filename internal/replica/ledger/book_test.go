package ledger

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"example.com/baton/internal/storage/record"
)

// replay is the reference: the ledger of a log's first records.
func replay(log []record.Record, through record.Index) (l record.Ledger) {
	for i, r := range log[:through] {
		l.Advance(record.Index(i+1), r)
	}
	return l
}

func randomTie(random *rand.Rand, open record.Ledger) record.Tie {
	attempt := record.Attempt{ID: random.Uint64()}
	share := func() record.Share {
		return record.Share{Lender: record.PartitionID(random.IntN(5)), Epoch: record.Epoch(random.IntN(3)), Loan: record.Index(random.IntN(100)), Changes: []byte("changes")}
	}
	switch n := random.IntN(4); {
	case n == 0 && len(open.Loans) > 0:
		return (&record.Return{Loan: open.Loans[random.IntN(len(open.Loans))].Index}).Tie()
	case n == 1 && len(open.Debts) > 0:
		return record.Settlement([]record.Index{open.Debts[random.IntN(len(open.Debts))].Index})
	case n == 2:
		return (&record.Debt{Attempt: attempt, Shares: []record.Share{share(), share()}}).Tie()
	}
	return (&record.Loan{Attempt: attempt, Keys: [][]byte{[]byte("key")}}).Tie()
}

func TestABookFollowsItsLogThroughCutsAndSnapshots(t *testing.T) {
	for seed := range uint64(15) {
		random, b := rand.New(rand.NewPCG(seed, 0)), Book{Memory: new(atomic.Int64)}
		var log []record.Record
		var saved record.Index
		for step := range 200 {
			inTail := saved + record.Index(random.IntN(len(log)-int(saved)+1))
			switch random.IntN(12) {
			case 0:
				log = log[:inTail]
				b.Cut(inTail)
			case 1, 2:
				saved = inTail
				b.Save(saved)
			case 3:
				log, saved = log[:inTail], inTail
				b.Reset(b.At(saved))
			default:
				r := record.Finish(randomTie(random, replay(log, record.Index(len(log)))).Append(record.Start(nil)), record.KindChanges, 0, 0)
				r.MarkTie()
				log = append(log, r)
				b.Note(record.Index(len(log)), r)
			}
			for i := saved; i <= record.Index(len(log)); i++ {
				if got, want := fmt.Sprint(b.At(i)), fmt.Sprint(replay(log, i)); got != want {
					t.Fatalf("seed %d, step %d, record %d:\n got %s\nwant %s", seed, step, i, got, want)
				}
			}
		}
		b.Save(record.Index(len(log)))
		if open := b.At(record.Index(len(log))); len(b.loans.all) != len(open.Loans) || len(b.debts.all) != len(open.Debts) {
			t.Errorf("seed %d: it keeps what saved records have ended", seed)
		}
		if b.Reset(record.Ledger{}); b.Memory.Load() != 0 {
			t.Errorf("seed %d: an empty book counts %d bytes", seed, b.Memory.Load())
		}
	}
}
