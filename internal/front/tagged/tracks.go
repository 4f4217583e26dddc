package tagged

import "example.com/baton/internal/storage/record"

const tracksPerPage = 64

// tracks finds a link's tracks by partition. It is in pages, so that a link with few takes little memory.
type tracks []*[tracksPerPage]*track

func (ts tracks) find(p record.PartitionID) *track {
	if page := int(p / tracksPerPage); page < len(ts) && ts[page] != nil {
		return ts[page][p%tracksPerPage]
	}
	return nil
}

func (ts *tracks) add(tr *track) {
	p := tr.copy.ID()
	page := int(p / tracksPerPage)
	if lacks := page + 1 - len(*ts); lacks > 0 {
		*ts = append(*ts, make(tracks, lacks)...)
	}
	if (*ts)[page] == nil {
		(*ts)[page] = new([tracksPerPage]*track)
	}
	(*ts)[page][p%tracksPerPage] = tr
}

func (ts tracks) all(yield func(*track) bool) {
	for _, page := range ts {
		for i := 0; page != nil && i < len(page); i++ {
			if page[i] != nil && !yield(page[i]) {
				return
			}
		}
	}
}
