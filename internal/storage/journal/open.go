package journal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

const (
	readAheadBytes = 1 << 20
	// searchBytes is how far past a bad batch Open looks for a good one: more than any batch's length.
	searchBytes = 2*batchLimitBytes + record.MaxBytes
)

// Create makes an empty journal, in place of any other.
func Create(h host.Host, size int64) (*Journal, error) {
	const temp = fileName + ".tmp"
	disk := h.Disk()
	file, err := disk.Open(temp, host.Direct)
	if err != nil {
		return nil, err
	}
	a := anchor{salt: h.Random() | 1, ringBytes: int64(host.RoundUp(int(size)))}
	j := newJournal(h, file, a)
	if err = file.Allocate(ringOffset + a.ringBytes); err == nil {
		err = j.Release(0)
	}
	if err == nil {
		err = disk.Rename(temp, fileName)
	}
	if err == nil {
		err = disk.Sync()
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("create %s: %w", fileName, err)
	}
	return j, nil
}

// Open returns the journal and its entries since the last Release. It fails with
// fs.ErrNotExist if there is none. If it fails with blockfile.ErrCorrupt, synced
// entries are lost, and it still returns those before the damage.
func Open(h host.Host) (*Journal, []Entry, error) {
	probe, err := h.Disk().Open(fileName, host.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	} else if err == nil {
		_ = probe.Close()
	}
	file, err := h.Disk().Open(fileName, host.Direct)
	if err != nil {
		return nil, nil, err
	}
	j, entries, err := replay(h, file)
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: it ends early", blockfile.ErrCorrupt)
	}
	if err != nil {
		_ = file.Close()
		return nil, entries, fmt.Errorf("read %s: %w", fileName, err)
	}
	return j, entries, nil
}

func replay(h host.Host, file host.File) (*Journal, []Entry, error) {
	// What a killed process wrote may not be durable yet, and will now be counted as such.
	if err := file.Sync(); err != nil {
		return nil, nil, err
	}
	a, slot, err := readAnchor(file)
	if err != nil {
		return nil, nil, err
	}
	j, r := newJournal(h, file, a), ringReader{file: file, anchor: a}
	j.nextSlot = 1 - slot
	var entries []Entry
	for p := a.start; ; {
		batch, length, err := r.batch(p)
		if err != nil {
			return nil, entries, err
		}
		if batch == nil {
			j.end.Store(int64(p))
			return j, entries, r.checkTorn(p, length)
		}
		if entries, err = appendEntries(entries, batch[batchHeaderBytes:]); err != nil {
			return nil, entries, fmt.Errorf("%w: %w", blockfile.ErrCorrupt, err)
		}
		p += Position(host.RoundUp(length))
	}
}

func readAnchor(file host.File) (a anchor, slot int, err error) {
	b := host.AlignedBuffer(ringOffset)[:ringOffset]
	if _, err := file.ReadAt(b, 0); err != nil {
		return a, 0, err
	}
	a, err = parseAnchor(b)
	other, otherErr := parseAnchor(b[host.BlockBytes:])
	if errors.Is(err, blockfile.ErrCorrupt) || err == nil && otherErr == nil && other.start > a.start {
		return other, 1, otherErr
	}
	return a, 0, err
}

type ringReader struct {
	anchor
	file host.File
	at   Position
	buf  []byte // never reused, since entries point into it
}

func (r *ringReader) read(p Position, n int) ([]byte, error) {
	if p < r.at || int(p-r.at)+n > len(r.buf) {
		size := host.RoundUp(max(n, min(readAheadBytes, int(r.ringBytes))))
		r.at, r.buf = p, host.AlignedBuffer(size)[:size]
		if err := r.transfer(r.file.ReadAt, r.buf, p); err != nil {
			return nil, err
		}
	}
	return r.buf[p-r.at:][:n], nil
}

// batch returns the batch at p, or nil and the length that it claims, if any.
func (r *ringReader) batch(p Position) (batch []byte, length int, err error) {
	block, err := r.read(p, host.BlockBytes)
	if err != nil {
		return nil, 0, err
	}
	at, length, ok := r.header(block)
	if !ok || at != p {
		return nil, 0, nil
	}
	if batch, err = r.read(p, length); err != nil || le.Uint32(batch[20:]) != batchChecksum(batch) {
		return nil, length, err
	}
	return batch, length, nil
}

// checkTorn tells a torn tail from corruption. A batch is written only once the one
// before it is synced, so any later batch proves that the bad one at end was whole.
// Damage to the very last batch looks torn; then the node has an old disk, and peers settle it.
func (r *ringReader) checkTorn(end Position, length int) error {
	limit := end + Position(min(int64(length+searchBytes), r.ringBytes))
	for p := end; p < limit; p += host.BlockBytes {
		block, err := r.read(p, host.BlockBytes)
		if err != nil {
			return err
		}
		if at, _, ok := r.header(block); ok && at > end && int64(at-p)%r.ringBytes == 0 {
			return fmt.Errorf("%w: the batch at position %d is bad, but a later one is there", blockfile.ErrCorrupt, end)
		}
	}
	return nil
}
