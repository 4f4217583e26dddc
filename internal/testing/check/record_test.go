package check_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestADivertedRecordIsWholeAndKeepsNoCall(t *testing.T) {
	const calls = 1000
	var now int64
	var file bytes.Buffer
	record := check.NewRecorder("x", 0, func() int64 { now++; return now })
	finish := record.Divert(&file)
	heal := record.Fault("kill", "a")
	for i := range calls {
		record.Add(check.Event{Kind: check.KindCall, Reply: int64(i)})
	}
	heal()
	if kept := len(record.Events()); kept != 2 {
		t.Errorf("%d events are in memory, not just the clock and the fault", kept)
	}
	if err := finish(); err != nil {
		t.Fatal(err)
	}
	events, err := readAll(&file)
	if err != nil || len(events) != calls+2 {
		t.Fatalf("read %d events: %v", len(events), err)
	}
	for i, e := range events[:calls] {
		if e.Reply != int64(i) || e.Source != "x" {
			t.Fatalf("call %d is %+v", i, e)
		}
	}
	if clock, fault := events[calls], events[calls+1]; clock.Kind != check.KindClock || fault.Source != "x" || fault.Got != now {
		t.Errorf("the record ends with %+v and %+v", clock, fault)
	}
}

func TestADivertedRecordReportsAFailedWrite(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	record := check.NewRecorder("x", 0, func() int64 { return 1 })
	finish := record.Divert(writer)
	for range 1000 {
		record.Add(check.Event{Kind: check.KindCall})
	}
	if err := finish(); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("finish gave %v", err)
	}
}
