package partition

import (
	"bytes"
	"sync/atomic"
	"testing"

	"example.com/baton/internal/storage/record"
)

// The journal and checkpoints hold slices of the log without its lock, even of records that are then cut.
func TestRecordsThatAreCutDoNotChangeUnderAReader(t *testing.T) {
	l := log{memory: new(atomic.Int64)}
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
