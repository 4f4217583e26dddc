package ledger

// HasKeys reports whether any key is lent or held, so that commands have to mind the desk.
func (ls *Locks) HasKeys() bool { return len(ls.held) > 0 || ls.holds.count > 0 }
