package timeline

// Progress works out how many entries a group has read, as Valkey does. Deletions can make that unknown.
type Progress struct {
	Head   Row
	First  ID // of the entries, or zero
	Length int64
}

// Progress returns the figures that the reckoning needs.
func (v View) Progress() Progress {
	p := Progress{Head: v.Head(), Length: int64(v.OfKind(Entry).Len())}
	if p.Length > 0 {
		p.First = EntryID(v.At(0).Name)
	}
	return p
}

// hasGapFrom reports whether an entry may have been deleted at or after an id.
func (p *Progress) hasGapFrom(id ID) bool {
	return p.Length > 0 && p.Head.MaxDeleted != ID{} && !p.Head.MaxDeleted.Before(id)
}

// addedThrough counts the entries that were ever added up to an id, or is None.
func (p *Progress) addedThrough(id ID) int64 {
	h := &p.Head
	switch {
	case h.Count == 0, p.Length == 0 && !h.ID.Before(id):
		return h.Count
	case id != ID{} && id.Before(h.MaxDeleted), h.ID.Before(id):
		return None
	case id == h.ID:
		return h.Count
	case h.MaxDeleted != ID{} && !h.MaxDeleted.Before(p.First), p.First.Before(id):
		return None
	case id == p.First:
		return h.Count - p.Length + 1
	}
	return h.Count - p.Length
}

// Advance moves a group on to its next entry.
func (p *Progress) Advance(group *Row, id ID) {
	if group.Count != None && !group.ID.Before(p.First) && !p.hasGapFrom(group.ID) {
		group.Count++
	} else if p.Head.Count > 0 {
		group.Count = p.addedThrough(id)
	}
	group.ID = id
}

// Lag counts the entries that a group has yet to read.
func (p *Progress) Lag(group *Row) (lag int64, known bool) {
	switch {
	case p.Head.Count == 0:
		return 0, true
	case group.Count == None || p.hasGapFrom(group.ID):
		read := p.addedThrough(group.ID)
		return p.Head.Count - read, read != None
	}
	return p.Head.Count - group.Count, true
}
