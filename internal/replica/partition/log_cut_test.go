package partition

import (
	"bytes"
	"testing"

	"example.com/baton/internal/platform/poison"
	"example.com/baton/internal/storage/record"
)

// The journal and checkpoints hold slices of the log without its lock, even of records that are then cut.
func TestRecordsThatAreCutDoNotChangeUnderAReader(t *testing.T) {
	l := log{memory: new(tails)}
	add := func(body string) {
		l.append(record.Finish(append(record.Start(nil), body...), record.KindChanges, l.last.Seq+1, 0))
	}
	add("kept")
	add("abandoned")
	held := l.read(2, 2, record.MaxBytes).Run
	before := bytes.Clone(held)
	l.cut(1)
	add("different")
	if !bytes.Equal(held, before) {
		t.Errorf("a reader's record changed from %q to %q", before, held)
	}
}

// Test builds overwrite a chunk that is reused.
func TestAChunkIsReusedOnlyOnceStreamsAreDoneWithIt(t *testing.T) {
	for _, repaid := range []bool{false, true} {
		l := log{memory: new(tails)}
		l.append(record.Finish(append(record.Start(nil), "a change"...), record.KindChanges, 1, 0))
		l.saved, l.flushed = 1, 1
		e, lent := l.lend(1, 1, record.MaxBytes)
		before := bytes.Clone(e.Run)
		if repaid {
			l.takeBack(&lent)
		}
		l.evict(1)
		l.takeBack(&lent)
		if reused := !bytes.Equal(e.Run, before); reused != (repaid && poison.Enabled) {
			t.Errorf("repaid: %v, reused: %v", repaid, reused)
		}
	}
}
