package partition_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// seatMap logs a string, so many other records, a small change of the string and its deletion. It returns the search for that change.
func seatMap(k *cluster, between int, nodes ...*node) *partition.Recall {
	a, key := nodes[0], []byte("seats")
	write := func(change func(*store.Tx)) {
		var txn partition.Txn
		want(k, "a write", a.Begin(&txn, 0, admit.Change, a.request(new(bell))).Outcome, partition.Go)
		change(txn.Tx)
		want(k, "its commit", txn.Commit(false, new(partition.Gate)), nil)
	}
	write(func(tx *store.Tx) { tx.SetString(key, make([]byte, 20<<10), 0) })
	for i := range between {
		if write(func(tx *store.Tx) { tx.SetString([]byte("other"), nil, 0) }); i%100 == 0 {
			k.run(3, nodes...)
		}
	}
	last := a.write()
	for rounds := 0; last.outcome() == partition.Wait && rounds < 10_000; rounds++ {
		k.run(1, nodes...)
	}
	want(k, "the writes so far", last.outcome(), partition.Go)
	before := a.open(partition.StreamRequest{Origin: partition.FromNow})
	write(func(tx *store.Tx) { _, _ = tx.Overwrite(key, 5, []byte("x"), 1) })
	write(func(tx *store.Tx) { tx.Delete(key) })
	k.run(3, nodes...)
	return &partition.Recall{Keys: []string{string(key)}, Needed: 1, Index: before.Next, Disk: a.disk(), Step: func(int) {}}
}

func TestAStringIsRecalledFromItsPutWithoutTheHistoryBeforeThat(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	const oldRecords = 2000
	for i := range oldRecords {
		var txn partition.Txn
		a.Begin(&txn, 0, admit.Change, a.request(new(bell)))
		if txn.Tx.SetString([]byte("old"), nil, 0); i < oldRecords/4 {
			txn.Tx.SetString([]byte("old"), make([]byte, 1<<10), 0)
		}
		if want(t, "a commit", txn.Commit(false, new(partition.Gate)), nil); i%50 == 0 {
			k.run(3, a, b, c)
		}
	}
	q, read := seatMap(k, 2000, a, b, c), 0
	a.checkpoint()
	want(t, "taking a snapshot", a.keeper.Snapshot(a.Copy), nil)
	q.Step = func(bytes int) { read += bytes }
	values, err := a.open(partition.StreamRequest{Origin: partition.FromNow}).stream.Recall(q)
	if value := values["seats"]; err != nil || !bytes.Equal(value, make([]byte, 20<<10)) || read > 500<<10 {
		t.Errorf("got %d bytes and %v, after reading %d", len(value), err, read)
	}
}

func TestAStringIsNotForgottenWhileItsHistoryIsFetched(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	q := seatMap(k, 0, a, b, c)
	segment := a.checkpoint()
	want(t, "taking a snapshot", a.keeper.Snapshot(a.Copy), nil)
	s := a.open(partition.StreamRequest{Origin: partition.FromNow})
	for _, e := range a.ExtentsIn(nil, segment.Number) {
		a.ReadFailed(&e, blockfile.ErrCorrupt)
	}
	_, err := s.stream.Recall(q)
	want(t, "the answer", err, partition.ErrFetching)
}

func TestAStreamWaitsForNoSnapshotPastAChangeThatWasLost(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	for past, waits := range map[record.Seq]bool{1: true, 2: false} {
		want(t, "it waits", a.open(partition.StreamRequest{Past: past}).stream.AwaitsSnapshot(), waits)
	}
}

func TestManyStringsAreRecalledInAFewReadings(t *testing.T) {
	const strings, stringBytes = 100, 1 << 10
	for _, fate := range []string{"kept", "replaced", "replaced before a snapshot"} {
		k, a, b, c, _ := start(t, 3)
		q := &partition.Recall{Disk: a.disk(), Needed: strings}
		for i := range strings {
			q.Keys = append(q.Keys, fmt.Sprint("seats", i))
		}
		each := func(change func(tx *store.Tx, key []byte, i int)) {
			var txn partition.Txn
			want(k, "a write", a.Begin(&txn, 0, admit.Change, a.request(new(bell))).Outcome, partition.Go)
			for i, key := range q.Keys {
				change(txn.Tx, []byte(key), i)
			}
			want(k, "its commit", txn.Commit(false, new(partition.Gate)), nil)
			k.settle(a, b, c)
		}
		was := func(i int) []byte { return append([]byte{byte(i), 'a'}, make([]byte, stringBytes)...) }
		each(func(tx *store.Tx, key []byte, i int) {
			tx.SetString(key, append([]byte{byte(i), 0}, make([]byte, stringBytes)...), 0)
		})
		each(func(tx *store.Tx, key []byte, _ int) { _, _ = tx.Overwrite(key, 1, []byte("a"), 1) })
		seatMap(k, 2000, a, b, c) // so the puts are not recent
		q.Index = a.open(partition.StreamRequest{Origin: partition.FromNow}).Next
		each(func(tx *store.Tx, key []byte, _ int) { _, _ = tx.Overwrite(key, 1, []byte("b"), 1) })
		each(func(tx *store.Tx, key []byte, i int) {
			if fate != "kept" && i%3 != 0 {
				tx.SetString(key, nil, 0)
			}
		})
		if a.checkpoint(); fate == "replaced before a snapshot" {
			want(t, "taking a snapshot", a.keeper.Snapshot(a.Copy), nil)
		}
		read := 0
		q.Step = func(bytes int) { read += bytes }
		values, err := a.open(partition.StreamRequest{Origin: partition.FromNow}).stream.Recall(q)
		if err != nil || read > 10*strings*stringBytes {
			t.Fatalf("%s: got %v, after reading %d bytes", fate, err, read)
		}
		for i, key := range q.Keys {
			if !bytes.Equal(values[key], was(i)) {
				t.Fatalf("%s: %s is %.4q, of %d bytes", fate, key, values[key], len(values[key]))
			}
		}
	}
}

func TestAStringIsRecalledAfterAFlushAndAShorterOneOfItsName(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	q := seatMap(k, 0, a, b, c)
	q.Index = a.open(partition.StreamRequest{Origin: partition.FromNow}).Next + 1
	key, was := []byte(q.Keys[0]), bytes.Repeat([]byte("a"), 2000)
	for _, change := range []func(*store.Tx){
		func(tx *store.Tx) { tx.SetString(key, was, 0) },
		func(tx *store.Tx) { _, _ = tx.Overwrite(key, 1500, []byte("x"), 1) },
		func(tx *store.Tx) { tx.Clear() },
		func(tx *store.Tx) { tx.SetString(key, []byte("y"), 0) },
	} {
		var txn partition.Txn
		want(k, "a write", a.Begin(&txn, 0, admit.Change, a.request(new(bell))).Outcome, partition.Go)
		change(txn.Tx)
		want(k, "its commit", txn.Commit(false, new(partition.Gate)), nil)
		k.settle(a, b, c)
	}
	values, err := a.open(partition.StreamRequest{Origin: partition.FromNow}).stream.Recall(q)
	if err != nil || !bytes.Equal(values["seats"], was) {
		t.Errorf("got %.9q and %v", values["seats"], err)
	}
}

// unwoken is a host on which every wait for a signal runs out.
type unwoken struct{ host.Host }

func (h unwoken) NewSignal() host.Signal { return h }
func (unwoken) Notify()                  {}

func (h unwoken) Wait(timeout time.Duration) bool {
	h.Sleep(timeout)
	return false
}

func TestASearchDoesNotWaitLongForBusyKeys(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	q, env := seatMap(k, 0, a, b, c), a.EnvForTest()
	q.Patience, env.Host = 10*time.Millisecond, unwoken{env.Host}
	s, script, began := a.open(partition.StreamRequest{Origin: partition.FromNow}), a.Reserve(), k.now
	if values, err := s.stream.Recall(q); err != nil || len(values["seats"]) != 20<<10 || k.now.Sub(began) > 2*q.Patience {
		t.Errorf("got %d bytes and %v after %v", len(values["seats"]), err, k.now.Sub(began))
	}
	q.Keys = []string{"not in the log"}
	_, err := s.stream.Recall(q)
	want(t, "a search that needs the keys", err, partition.ErrStopped)
	script.End()
	_, err = s.stream.Recall(q)
	want(t, "the same once they are free", err, partition.ErrForgotten)
}
