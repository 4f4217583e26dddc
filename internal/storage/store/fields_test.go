package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/storage/record"
)

var seatMap = []byte("seats")

// holdSeats gives the fields 0, 1… of a hash the deadline 100, and mirrors that in a replica.
func holdSeats(t testing.TB, seats int, value string) (active, replica *Store) {
	a := newTestArena(t)
	active, replica = newTestStore(t, a, 1), newTestStore(t, a, 2)
	tx := active.Begin(1, nil)
	ed, err := tx.Edit(seatMap, record.Hash)
	must(t, err)
	for i := range seats {
		ed.Set(fmt.Append(nil, i), []byte(value))
		ed.SetDeadline(fmt.Append(nil, i), 100)
	}
	ed.Done()
	mirror(t, tx, replica)
	return active, replica
}

// mirror commits a Tx, applies its changes to a replica, and returns them.
func mirror(t testing.TB, tx *Tx, replica *Store) []record.Change {
	changes, _ := tx.Changes()
	tx.Commit(1)
	tx.store.Release(1)
	must(t, replica.Apply(changes))
	return cutChanges(t, changes)
}

func expiredFields(changes []record.Change) (fields []string) {
	for _, c := range changes {
		if c.Op != record.ExpireFields {
			continue
		}
		for m := range record.Members(c.Value) {
			fields = append(fields, string(m.Name))
		}
	}
	return fields
}

func TestACommandOnNamedFieldsExpiresOnlyThose(t *testing.T) {
	active, replica := holdSeats(t, 20_000, "ada")
	tx := active.Begin(100, nil)
	v, err := tx.GetFields(seatMap, [][]byte{[]byte("7"), []byte("8"), []byte("7")}, 2)
	must(t, err)
	if _, shown := v.Get([]byte("7")); shown || tx.KeepOnlyExpiries() {
		t.Fatal("the field was shown, or the command has to run again")
	}
	ed, err := tx.EditFields(seatMap, [][]byte{[]byte("9")}, 1)
	must(t, err)
	if !ed.Set([]byte("9"), []byte("ada")) {
		t.Error("a field that was due counted as there")
	}
	ed.Done()
	if got := expiredFields(mirror(t, tx, replica)); !slices.Equal(got, []string{"7", "9"}) {
		t.Errorf("%.20v expired", got)
	}
	requireHolds(t, "replica", replica, readStore(t, active))
}

func TestAFieldThatFellDueOnLoanIsGoneAsSoonAsItsHashIsBack(t *testing.T) {
	for now := int64(100); now < 100+2*heldRecheckMs; now++ {
		for name, shows := range map[string]func(*Tx) bool{
			"Get": func(tx *Tx) bool { return tx.Get(seatMap).Exists() },
			"GetFields": func(tx *Tx) bool {
				v, _ := tx.GetFields(seatMap, [][]byte{[]byte("0")}, 1)
				return v.Exists()
			},
		} {
			active, replica := holdSeats(t, 1, "ada")
			tx := active.Begin(100, nil)
			tx.Held = Held{string(seatMap): 1}
			tx.ExpireDue(10)
			if changes := mirror(t, tx, replica); len(changes) > 0 {
				t.Fatal("it expired while it was on loan")
			}
			if tx = active.Begin(now, nil); shows(tx) {
				t.Errorf("%s shows it at %d", name, now)
			}
			tx.Abort()
		}
	}
}

func TestACommandRunsAgainUntilItHasSeenNoDueField(t *testing.T) {
	const seats = 50_000
	for _, long := range []bool{false, true} {
		active, replica := holdSeats(t, seats, "ada")
		var expired []string
		var last []record.Change
		for again := true; again; {
			tx := active.Begin(100, nil)
			patience := quickPatience
			if long {
				tx.TakeTime()
				patience = longPatience
			}
			tx.SetString([]byte("count"), fmt.Append(nil, tx.Get(seatMap).Len()), 0)
			again = tx.KeepOnlyExpiries()
			last = mirror(t, tx, replica)
			fields := expiredFields(last)
			if expired = append(expired, fields...); len(fields) > patience || len(fields) == 0 || again && len(last) > 1 {
				t.Fatalf("one run expired %d fields, in %d changes", len(fields), len(last))
			}
		}
		if slices.Sort(expired); len(expired) != seats || len(slices.Compact(expired)) != seats || last[1].Op != record.Delete {
			t.Errorf("%d fields expired, and then came a %v", len(expired), last[1].Op)
		}
		for _, s := range []*Store{active, replica} {
			requireHolds(t, "afterwards", s, model{"count": {typ: record.String, text: "0"}})
		}
	}
}

func TestLongValuesExpireInBoundedRecords(t *testing.T) {
	for _, bytes := range []int{record.MaxExpireValueBytes, record.MaxExpireValueBytes + 1} {
		active, replica := holdSeats(t, 40, strings.Repeat("x", bytes))
		for more := true; more; {
			tx := active.Begin(100, nil)
			more = tx.ExpireDue(1024)
			for _, c := range mirror(t, tx, replica) {
				for m := range record.Members(c.Value) {
					if m.Removed != (bytes > record.MaxExpireValueBytes) || len(c.Value) > 1<<20 {
						t.Fatalf("a value of %d bytes expired with %d, among %d", bytes, len(m.Value), len(c.Value))
					}
				}
			}
		}
		requireHolds(t, "replica", replica, model{})
	}
}

func TestAHashWhoseFieldsAreAllDueHasGone(t *testing.T) {
	active, _ := holdSeats(t, 3, "ada")
	tx := active.Begin(99, nil)
	if tx.SetDeadline(seatMap, 500); len(scanKeys(tx, 10)) != 1 {
		t.Fatal("it went early")
	}
	tx.Commit(2)
	tx = active.Begin(100, nil)
	if _, found := tx.RandomKey(0); found || len(scanKeys(tx, 10)) > 0 {
		t.Error("a scan shows it")
	}
	ed, err := tx.EditFields(seatMap, [][]byte{[]byte("new")}, 1)
	must(t, err)
	ed.Set([]byte("new"), nil)
	if ed.Done(); tx.Get(seatMap).Deadline() != 0 {
		t.Error("a new hash has the old one's deadline")
	}
}

func TestDeadlinesThatDoNotFitTheirHashAreRefused(t *testing.T) {
	_, replica := holdSeats(t, 2, "ada")
	before, good := readStore(t, replica), record.AppendFieldDeadline(nil, []byte("0"), 200)
	for name, c := range map[string]record.Change{
		"no key":    {Key: []byte("other"), Value: good},
		"no field":  {Key: seatMap, Value: record.AppendFieldDeadline(slices.Clip(good), []byte("2"), 200)},
		"negative":  {Key: seatMap, Value: record.AppendFieldDeadline(slices.Clip(good), []byte("1"), -1)},
		"cut short": {Key: seatMap, Value: good[:len(good)-1]},
	} {
		if c.Op, c.Type = record.TouchFields, record.Hash; replica.Apply(c.Append(nil)) == nil {
			t.Errorf("%s: it was applied", name)
		}
		requireHolds(t, name, replica, before)
	}
}

func TestPeekCountsNoDueFieldAndWaitsForNone(t *testing.T) {
	for _, kept := range []int{0, 3} {
		active, replica := holdSeats(t, 20_000, "ada")
		tx := active.Begin(1, nil)
		ed, err := tx.Edit(seatMap, record.Hash)
		must(t, err)
		for i := range kept {
			ed.SetDeadline(fmt.Append(nil, i), int64(i*101)) // 0 is none
		}
		ed.Done()
		mirror(t, tx, replica)

		tx = active.Begin(100, nil)
		if v, length := tx.Peek(seatMap); length != kept || v.Exists() != (kept > 0) || tx.KeepOnlyExpiries() {
			t.Errorf("it counts %d of %d fields, or has to run again", length, kept)
		}
		if len(expiredFields(mirror(t, tx, replica))) == 0 {
			t.Error("nothing was logged, so a new active with an earlier clock could show the fields again")
		}

		tx = active.Begin(100, nil)
		tx.Get(seatMap)
		if tx.Peek(seatMap); !tx.KeepOnlyExpiries() {
			t.Error("a Peek let an earlier Get show due fields")
		}
		mirror(t, tx, replica)
	}
}

func BenchmarkExpireMillionsOfFields(b *testing.B) {
	const fields = 2_000_000
	var logging, applying time.Duration
	for b.Loop() {
		active, replica := holdSeats(b, fields, "1")
		for active.Len() > 0 {
			began, tx := time.Now(), active.Begin(100, nil)
			tx.TakeTime()
			tx.Get(seatMap)
			changes, _ := tx.Changes()
			tx.Commit(1)
			active.Release(1)
			logged := time.Now()
			must(b, replica.Apply(changes))
			logging, applying = logging+logged.Sub(began), applying+time.Since(logged)
		}
	}
	b.ReportMetric(float64(logging)/float64(b.N*fields), "ns/field-active")
	b.ReportMetric(float64(applying)/float64(b.N*fields), "ns/field-replica")
}
