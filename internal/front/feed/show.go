package feed

import (
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// Show returns the reply to a READ that gives just one record's changes, to a consumer that accepts every op. The simulator
// hints its checker with these.
func Show(p record.PartitionID, branch record.Branch, r record.Record) []byte {
	f := &feed{partition: p, accepts: ^record.Ops(0)}
	b := batch{out: &resp.Writer{Proto: 2}, skewMs: branch.SkewMs}
	changes, _ := f.count(r.Body(), 0)
	f.seq = r.Seq() - record.Seq(changes)
	b.out.Array(1)
	b.event(f, "changes", branch.ID, r.Seq())
	b.out.Array(changes)
	b.record(f, r, true)
	return b.out.Buf
}
