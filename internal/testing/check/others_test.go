package check_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

const crowdsValue = "somebody else's value"

// crowd writes pairs of keys that are not the workload's.
func (f *fake) crowd(ctx context.Context) {
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(2 * time.Millisecond)
		tag := fmt.Sprintf("{crowd%d}", i%50)
		commands := [][]string{{"SET", "r:" + tag, crowdsValue}, {"SET", "x:" + tag, crowdsValue}}
		f.locked(func() { f.execute(f.partitionOf(commands[0]), commands) })
	}
}

func TestARecordLeavesOutOtherPeoplesKeys(t *testing.T) {
	events := scenario{crowded: true}.record(t, 1)
	var file bytes.Buffer
	if err := check.Write(&file, events); err != nil {
		t.Fatal(err)
	}
	if bytes.Contains(file.Bytes(), []byte(crowdsValue)) || !bytes.Contains(file.Bytes(), []byte(`"others"`)) {
		t.Error("the record has the crowd's values, or no trace of its changes")
	}
	if report := check.Check(events, check.Options{}); !report.OK() || report.Gaps > 0 {
		t.Errorf("got:\n%v", report)
	}
}
