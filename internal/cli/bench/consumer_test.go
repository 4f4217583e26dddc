package bench

import (
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
)

// BenchmarkCheckChange times what a consumer does with one change, among a million keys.
func BenchmarkCheckChange(t *testing.B) {
	b := &Bench{Config: Defaults(), checker: check.New(load.Now, 1), partitions: 1}
	s, choose, random := b.addSessions(b.Keys), zipf(b.Keys, b.Skew), b.newCaller().random
	c, batch := b.newConsumer(), make([]changes.Change, 100_000)
	t.ResetTimer()
	for seq := 0; seq < t.N; seq += len(batch) {
		t.StopTimer()
		b.checker.Advance(load.Now())
		for j := range batch {
			i := choose(random)
			v := s.registers[i].BeginWrite(b.checker, check.Rules{Changes: 1}, load.Now())
			s.registers[i].EndWrite(s.rules, v, check.Applied, load.Now())
			value, _, _ := resp.CutElement(s.appendValue(nil, i, v, 0))
			batch[j] = changes.Change{Seq: uint64(seq + j + 1), Key: s.name(nil, i), Value: value.Text, DeadlineMs: 1, Last: true}
		}
		t.StartTimer()
		c.receive([]changes.Event{{Changes: batch[:min(len(batch), t.N-seq)]}})
	}
	if found := b.Violations(); len(found) > 0 {
		t.Fatal(found)
	}
}
