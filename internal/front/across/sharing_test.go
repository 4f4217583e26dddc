package across

import (
	"log/slog"
	"testing"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func TestAReturnThatDoesNotFitEndsItsLoanOnlyAfterARecovery(t *testing.T) {
	arena := store.NewArena()
	defer arena.Close()
	changes := (&record.Change{Op: record.Put, Type: record.String, Key: []byte("fits")}).Append(nil)
	changes = (&record.Change{Op: record.Touch, Key: []byte("lost"), Deadline: 9}).Append(changes)
	for _, recovered := range []bool{false, true} {
		r := &runner{copy: new(partition.Copy)}
		r.Env = &exec.Env{Log: slog.New(slog.DiscardHandler)}
		k, tx := taking{service: service{runner: r}, changes: changes, order: order{recovered: recovered}}, store.New(arena, 1).Begin(1, nil)
		if err := k.enact(tx); (err == nil) != recovered {
			t.Errorf("recovered %t: got %v", recovered, err)
		}
		if recovered && (tx.LoggedBytes() > 0 || tx.Len() > 0) {
			t.Error("some of its changes were made")
		}
	}
}
