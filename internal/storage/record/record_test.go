package record

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// cell is one record of a naive log.
type cell struct {
	branch BranchID
	seq    Seq
}

func describe(log []cell) (f FailoverLog, last Point) {
	for i, c := range log {
		if i == 0 || c.branch != log[i-1].branch {
			f = append(f, Branch{ID: c.branch, Index: Index(i + 1), Seq: c.seq})
		}
		last = Point{Index(i + 1), c.seq}
	}
	return f, last
}

// family returns logs of which each continues some part of an earlier one in a new branch.
func family(dice *rand.Rand) [][]cell {
	logs := [][]cell{nil}
	for epoch := range Epoch(8) {
		parent := logs[dice.IntN(len(logs))]
		log := slices.Clone(parent[:len(parent)-dice.IntN(min(len(parent), 6)+1)])
		_, last := describe(log)
		next := cell{NewBranchID(epoch+1, dice.Uint32()), last.Seq}
		for range 1 + dice.IntN(5) {
			log = append(log, next)
			next.seq += Seq(dice.IntN(3)) // control records use none, and transactions several
		}
		logs = append(logs, log)
	}
	return logs
}

func TestAgreeFindsTheLongestCommonPrefix(t *testing.T) {
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 0))
		logs := family(dice)
		for _, a := range logs {
			for _, b := range logs {
				b = b[:dice.IntN(len(b)+1)]
				n := 0
				for n < min(len(a), len(b)) && a[n] == b[n] {
					n++
				}
				common, want := describe(a[:n])
				aLog, aLast := describe(a)
				bLog, bLast := describe(b)
				if branch, got := Agree(aLog, aLast, bLog, bLast); got != want || branch != common.At(want.Index) {
					t.Fatalf("%v and %v agree to %v in %v, not %v", a, b, want, branch, got)
				}
				// Pruning changes no answer that lies at or after the trim point.
				floor := Seq(dice.IntN(int(aLast.Seq) + 1))
				if _, got := Agree(aLog.Prune(floor), aLast, bLog, bLast); got != want && (want.Seq >= floor || got != Point{}) {
					t.Fatalf("%v, pruned at %d, and %v agree to %v, not %v", a, floor, b, want, got)
				}
			}
			f, _ := describe(a)
			for i, c := range a {
				if got := f.At(Index(i + 1)); got != c.branch {
					t.Fatalf("record %d of %v is said to be in %v", i+1, a, got)
				}
			}
		}
	}
}

func FuzzRun(f *testing.F) {
	change := Change{Op: Put, Type: String, Key: []byte("k"), Value: []byte("v")}
	f.Add(slices.Concat[[]byte](Branch{ID: 7, Seq: 3, Lossy: true}.Record(1), Finish(change.Append(Start(nil)), KindChanges, 4, 2), Consumer{Name: "n", Owner: 1}.Record(4, 3)))
	f.Fuzz(func(t *testing.T, b []byte) {
		count, err := Run(b).Check()
		if err != nil {
			return
		}
		var again []byte
		for r := range Run(b).All() {
			switch again = append(again, r...); r.Kind() {
			case KindBranch:
				if branch := r.Branch(1); branch.Record(r.TimeMs()).Branch(1) != branch {
					t.Errorf("%+v does not survive", branch)
				}
			case KindConsumer:
				if !bytes.Equal(r.Consumer().Record(r.Seq(), r.TimeMs()), r) {
					t.Errorf("%+v does not survive", r.Consumer())
				}
			}
		}
		if halves := slices.Concat(Run(b).Slice(0, count/2), Run(b).Slice(count/2, count)); !bytes.Equal(again, b) || !bytes.Equal(halves, b) {
			t.Errorf("%x came back as %x and %x", b, again, halves)
		}
	})
}

func FuzzChange(f *testing.F) {
	f.Add((&Change{Op: Expire, Type: Hash, Key: []byte("k"), Deadline: 1 << 41, Value: AppendMember(nil, Member{Name: []byte("n")})}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var c, again Change
		rest, err := c.Cut(b)
		if err != nil {
			return
		}
		if tail, err := again.Cut(append(c.Append(nil), rest...)); err != nil || !reflect.DeepEqual(c, again) || !bytes.Equal(tail, rest) || c.Op.String() == "" || c.Type.String() == "" {
			t.Errorf("%+v came back as %+v: %v", c, again, err)
		}
	})
}

func FuzzMemberAndSplice(f *testing.F) {
	f.Add(AppendMember(nil, Member{Name: []byte("n"), Value: []byte("v")}))
	f.Add(AppendMember(nil, Member{Name: []byte("n"), Removed: true}))
	f.Add(AppendSplice(nil, 1<<63, 300))
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, _, err := CutMember(b); err == nil {
			if again, rest, err := CutMember(AppendMember(nil, m)); err != nil || len(rest) > 0 || !reflect.DeepEqual(m, again) {
				t.Errorf("%+v came back as %+v: %v", m, again, err)
			}
		}
		if start, count, _, err := CutSplice(b); err == nil {
			if s, c, rest, err := CutSplice(AppendSplice(nil, start, count)); err != nil || len(rest) > 0 || s != start || c != count {
				t.Errorf("the splice of %d at %d came back as %d at %d: %v", count, start, c, s, err)
			}
		}
	})
}

func FuzzBranchID(f *testing.F) {
	f.Add(NewBranchID(3, 0xfeed).String())
	f.Fuzz(func(t *testing.T, s string) {
		if id, err := ParseBranchID(s); err == nil {
			if again, err := ParseBranchID(id.String()); err != nil || again != id {
				t.Errorf("%v came back as %v: %v", id, again, err)
			}
		}
	})
}
