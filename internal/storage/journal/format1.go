package journal

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// In format 1 an anchor names no owner, and one checksum covers a whole batch:
//
//	batch: | salt: 8 | position: 8 | length: 4 | checksum: 4 | entry… | zeros |
//	entry: | length: 4 | partition: 2 | generation: 4 | first: 8 | previous: 8 | saved: 8 | records |
const (
	format1AnchorBytes      = 40
	format1BatchHeaderBytes = 24
	format1EntryHeaderBytes = 34
)

func (r *reader) takeFormat1(b []byte) bool {
	if b == nil || le.Uint32(b[20:]) != batchChecksum(b) {
		return false
	}
	entries := r.Entries
	for b = b[format1BatchHeaderBytes:]; len(b) > 0; {
		if len(b) < format1EntryHeaderBytes || int(le.Uint32(b)) > len(b)-format1EntryHeaderBytes {
			return false
		}
		end := format1EntryHeaderBytes + int(le.Uint32(b))
		e := frame.Entry{
			Partition: record.PartitionID(le.Uint16(b[4:])), Generation: le.Uint32(b[6:]),
			First: record.Index(le.Uint64(b[10:])), Previous: record.BranchID(le.Uint64(b[18:])),
			Saved: record.Index(le.Uint64(b[26:])), Run: b[format1EntryHeaderBytes:end],
		}
		if _, err := e.Run.Check(); err != nil {
			return false
		}
		entries, b = append(entries, e), b[end:]
	}
	r.Entries = entries
	return true
}

// upgrade writes the entries of a format 1 journal to a new one, which then takes its place in one step.
func upgrade(h host.Host, owner blockfile.Owner, ringBytes int64, entries []frame.Entry) (*Journal, error) {
	needed := int64(batchLimitBytes) // entries have grown, so a ring that was nearly full must too
	for i := range entries {
		needed += int64(listingBytes + itemChecksumBytes + frame.EntryHeaderBytes + len(entries[i].Run))
	}
	return create(h, owner, max(ringBytes, needed+needed/64), func(j *Journal) error {
		for len(entries) > 0 {
			for j.startBatch(); len(entries) > 0 && len(j.batch.bytes) < batchLimitBytes; entries = entries[1:] {
				j.batch.add(entries[0].AppendHeader(nil), entries[0].Run)
			}
			if err := j.write(); err != nil {
				return err
			}
		}
		return nil
	})
}
