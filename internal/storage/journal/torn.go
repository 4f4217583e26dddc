package journal

import (
	"bytes"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/frame"
)

// sectorBytes is the least that any disk writes whole or not at all.
const sectorBytes = 512

// damageIn returns the doubt that a bad last batch casts, which is none if a crash could have torn it.
func damageIn(b []byte) Doubt {
	if seed, _, items, ok := parseHeader(b); ok && cannotBeTorn(b) {
		return doubtItems(items, seed)
	} else if ok || len(b) < batchHeaderBytes {
		return Doubt{}
	}
	// If an item starts in the first sector, all of the header lies there, and no crash can leave that half written.
	seed, rest := le.Uint32(b[contentsOffset-4:]), b[batchHeaderBytes:]
	if at := findItem(rest, seed); at < len(rest) && batchHeaderBytes+at <= sectorBytes {
		listed := listingBytes * int(le.Uint32(b[contentsOffset+8:])) // the damage may reach into the first items
		return doubtItems(rest[min(at, listed):], seed)
	}
	return Doubt{}
}

// unclaimed returns the next batch's bytes if only its salt or position is damaged, as its header's checksum shows.
func (r *reader) unclaimed() ([]byte, error) {
	block, err := r.read(r.next, host.BlockBytes)
	if err != nil {
		return nil, err
	}
	mended := bytes.Clone(block)
	le.PutUint64(mended, r.salt)
	le.PutUint64(mended[8:], uint64(r.next))
	_, length, fits := r.claim(mended)
	if _, _, _, whole := parseHeader(mended); !whole || !fits {
		return nil, nil
	}
	return r.read(r.next, length)
}

// cannotBeTorn reports whether a batch has a bad item that lies wholly in sectors which were written. A sector was, if
// it holds the batch's checksum or that of a whole item, since those are valid for no other write.
func cannotBeTorn(b []byte) bool {
	const leastItemBytes = itemChecksumBytes + frame.EntryHeaderBytes
	seed, _, items, ok := parseHeader(b)
	if !ok {
		return false
	}
	sector := func(offset int) int { return offset / sectorBytes }
	at, written := len(b)-len(items), 0
	for at < len(b) {
		_, size := parseItem(b[at:], seed)
		if size == 0 {
			break
		}
		if sector(at) == sector(at+itemChecksumBytes-1) {
			written = sector(at)
		}
		at += size
	}
	if at+leastItemBytes > len(b) || sector(at) != written {
		return false
	}
	_, size := frame.Measure(b[at+itemChecksumBytes:])
	end := min(at+max(itemChecksumBytes+size, leastItemBytes), len(b))
	if sector(end-1) == written {
		return true
	}
	_, next := parseItem(b[end:], seed)
	return next > 0 && sector(end+itemChecksumBytes-1) == written+1
}
