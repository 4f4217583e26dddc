package backup

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// parts counts, by key, the changes that it is given. Each part of a transaction changes the key that names it.
type parts map[string]int

func (parts) Accept() {}

func (n parts) Apply(changes []byte) error {
	return eachChange(changes, func(c *record.Change, _ []byte) { n[string(c.Key)]++ })
}

func (l *testLog) tie(timeMs int64, tie record.Tie, change []byte) record.Index {
	if change != nil {
		l.seq++
	}
	r := record.Finish(tie.Append(append(record.Start(nil), change...)), record.KindChanges, l.seq, timeMs)
	r.MarkTie()
	l.records = append(l.records, r)
	return record.Index(len(l.records))
}

// tiedLogs runs transactions of three parts each, in a random order of steps, on partitions whose clocks differ.
func tiedLogs(random *rand.Rand, stepMs, skewSteps int64) (logs []*testLog, endMs int64) {
	const partitions, transactions = 4, 12
	var skews []int64
	for range partitions {
		logs, skews = append(logs, new(testLog).branch(100, record.Branch{})), append(skews, random.Int64N(skewSteps)*stepMs)
	}
	nowMs := int64(100)
	log := func(p record.PartitionID, tie record.Tie, change []byte) record.Index {
		return logs[p].tie(nowMs+skews[p], tie, change)
	}
	var all [][]func()
	for id := range transactions {
		order, change := random.Perm(partitions), (&record.Change{Op: record.Put, Type: record.String, Key: []byte{byte(id)}}).Append(nil)
		d := &record.Debt{Attempt: record.Attempt{Home: record.PartitionID(order[0]), ID: uint64(id)}, Shares: make([]record.Share, 2)}
		lend := func(i int) func() {
			return func() {
				p := record.PartitionID(order[1+i])
				d.Shares[i] = record.Share{Lender: p, Loan: log(p, (&record.Loan{Attempt: d.Attempt}).Tie(), nil), Changes: change}
			}
		}
		repay := func(i int) func() {
			return func() {
				log(d.Shares[i].Lender, (&record.Return{Attempt: d.Attempt, Loan: d.Shares[i].Loan, Commit: d.Index}).Tie(), change)
			}
		}
		all = append(all, []func(){lend(0), lend(1), func() { d.Index = log(d.Attempt.Home, d.Tie(), change) }, repay(0), repay(1),
			func() { log(d.Attempt.Home, record.Settlement([]record.Index{d.Index}), nil) }})
	}
	for ; len(all) > 0; nowMs += stepMs {
		i := random.IntN(min(len(all), 4))
		all[i][0]()
		all[i] = all[i][1:]
		all = slices.DeleteFunc(all, func(steps []func()) bool { return len(steps) == 0 })
	}
	return logs, nowMs
}

// restoreAt replays the logs, and pays the debts as the restored cluster would.
func restoreAt(t *testing.T, logs []*testLog, atMs int64, stops map[int]record.Index) (whole bool, tails map[int]*tail) {
	seen, tails := parts{}, map[int]*tail{}
	var debts []record.Debt
	for p, l := range logs {
		r := newReplay(history.Base{Point: record.Point{Index: 1}, TimeMs: 100, Branches: l.branches}, seen, Moment{Ms: atMs}, stops[p])
		r.last = stops[p]
		if _, err := r.add(&history.Sequel{Branches: l.branches, Saved: record.Index(len(l.records)), First: 2, Run: record.Run(slices.Concat(l.records[1:]...))}); err != nil {
			t.Fatal(err)
		}
		tails[p], debts = r.tail, append(debts, r.base.Ledger.Debts...)
	}
	for _, d := range debts {
		for _, share := range d.Shares {
			if slices.ContainsFunc(tails[int(share.Lender)].loans, func(l record.Loan) bool { return l.Index == share.Loan }) {
				_ = seen.Apply(share.Changes)
			}
		}
	}
	return !slices.ContainsFunc(slices.Collect(maps.Values(seen)), func(n int) bool { return n != 3 }), tails
}

func TestAMomentStepsBackToWholeTransactions(t *testing.T) {
	for _, c := range []struct {
		stepMs    int64
		mayRefuse bool
	}{{1, false}, {2_000, false}, {20_000, true}} { // the last has clocks that differ by more than the margin
		var mended, refused int
		for seed := range uint64(500) {
			random := rand.New(rand.NewPCG(seed, 0))
			logs, endMs := tiedLogs(random, c.stepMs, 12)
			atMs := 100 + random.Int64N(endMs)
			wasWhole, tails := restoreAt(t, logs, atMs, nil)
			stops, err := stepBack(tails)
			if errors.Is(err, errNotClosed) && c.mayRefuse {
				refused++
				continue
			}
			whole, tails := restoreAt(t, logs, atMs, stops)
			if err := cmp.Or(err, checkPlaces(tails, stops)); err != nil || !whole {
				t.Fatalf("steps of %d ms, seed %d: a transaction is torn, with error %v", c.stepMs, seed, err)
			}
			if !wasWhole {
				mended++
			}
		}
		if mended == 0 || c.mayRefuse && refused == 0 {
			t.Errorf("steps of %d ms: %d were mended and %d refused, which shows too little", c.stepMs, mended, refused)
		}
	}
}

// trimmedAt is the sequel of a log that has lost its records before one, and has a snapshot from just before that.
func (l *testLog) trimmedAt(first record.Index) *history.Sequel {
	s := &history.Sequel{Branches: l.branches, Saved: record.Index(len(l.records)), First: first, LedgerAt: first - 1, Run: record.Run(slices.Concat(l.records[first-1:]...))}
	for i, r := range l.records[:first-1] {
		s.Ledger.Advance(record.Index(i+1), r)
	}
	return s
}

func TestATrimNearAMomentHidesNoPartOfATransaction(t *testing.T) {
	change, attempt := (&record.Change{Op: record.Put, Type: record.String, Key: []byte("seat")}).Append(nil), record.Attempt{Home: 0, ID: 1}
	// The home changes no key in the transaction, so all its records of that can be trimmed. Its later write is at 150.
	home, quick, slow := new(testLog).branch(100, record.Branch{}), new(testLog).branch(100, record.Branch{}), new(testLog).branch(100, record.Branch{})
	debt := record.Debt{Attempt: attempt}
	for p, l := range []*testLog{quick, slow} {
		debt.Shares = append(debt.Shares, record.Share{Lender: record.PartitionID(p + 1), Loan: l.tie(110, (&record.Loan{Attempt: attempt}).Tie(), nil), Changes: change})
	}
	debt.Index = home.tie(120, debt.Tie(), nil)
	home.tie(140, record.Settlement([]record.Index{debt.Index}), nil)
	home.write(150)
	back := (&record.Return{Attempt: attempt, Loan: 2, Commit: debt.Index}).Tie()
	quick.tie(130, back, change)
	slow.write(180).tie(200, back, change) // its clock is ahead
	for _, c := range []struct {
		first   record.Index
		atMs    int64
		refused bool
	}{{2, 160, false}, {4, 160, true}, {4, 145, true}, {4, 125, false}, {4, 200, false}} {
		tails := map[int]*tail{}
		reach := func(stops map[int]record.Index) {
			for p, s := range []*history.Sequel{home.trimmedAt(c.first), quick.trimmedAt(2), slow.trimmedAt(2)} {
				r := newReplay(history.Base{Point: record.Point{Index: 1}, TimeMs: 100, Branches: s.Branches}, parts{}, Moment{Ms: c.atMs}, stops[p])
				r.last, tails[p] = stops[p], r.tail
				for rest, done := s.Run, false; !done; s.First, rest = s.First+1, rest[len(s.Run):] { // a record at a time
					var err error
					s.Run = rest.Slice(0, 1)
					if done, err = r.add(s); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
		reach(nil)
		stops, err := stepBack(tails)
		if err == nil {
			reach(stops)
			err = checkPlaces(tails, stops)
		}
		if (err != nil) != c.refused {
			t.Errorf("with the records from %d, at %d: %v", c.first, c.atMs, err)
		}
	}
}

func TestABaseKeepsItsLedgerInABackup(t *testing.T) {
	base := history.Base{Point: record.Point{Index: 9}, Requesters: make([]record.Requester, 1)}
	base.Ledger.Debts = []record.Debt{{Index: 7, Shares: []record.Share{{Changes: make([]byte, 3*history.SnapshotBlockBytes)}}}}
	var c history.Collector
	for _, block := range base.BackupBlocks() {
		if c.Complete() {
			t.Fatal("a block of the base would be taken for keys")
		}
		if err := c.Add(block); err != nil {
			t.Fatal(err)
		}
	}
	if got := c.Base; !c.Complete() || got.Requesters != nil || len(got.Ledger.Debts[0].Shares[0].Changes) != 3*history.SnapshotBlockBytes {
		t.Error("it came back changed")
	}
}

func TestAPieceReplacesTheLedgerWhereRecordsWereTrimmed(t *testing.T) {
	l, loan := new(testLog).branch(100, record.Branch{}), (&record.Loan{}).Tie()
	end := func(i record.Index) { l.tie(100, (&record.Return{Loan: i}).Tie(), nil) }
	before := l.tie(100, loan, nil)
	base := history.Base{Point: record.Point{Index: before}, Branches: l.branches, Ledger: l.trimmedAt(before + 1).Ledger}
	end(before)
	open, ended := l.tie(100, loan, nil), l.tie(100, loan, nil)
	end(ended)
	s := l.trimmedAt(ended + 1)
	next := piece{After: before, First: s.First, Run: s.Run, Ledger: s.Ledger}
	if err := next.applyTo(&base, parts{}); err != nil || len(base.Ledger.Loans) != 1 || base.Ledger.Loans[0].Index != open {
		t.Errorf("the loans are %+v, and not only that of record %d: %v", base.Ledger.Loans, open, err)
	}
}
