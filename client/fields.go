package client

// Fields is a reply that is a map, which RESP2 sends as a flat array. Its getters note the first
// field that is missing or of the wrong type, so a caller checks Err once.
type Fields struct {
	values map[string]any
	err    error
}

// FieldsOf reads a reply that Conn.Call or Reader.Value returned.
func FieldsOf(reply any) *Fields {
	f := &Fields{values: map[string]any{}}
	items, _ := reply.([]any)
	for ; len(items) >= 2; items = items[2:] {
		name, _ := items[0].(string)
		f.values[name] = items[1]
	}
	return f
}

// Err returns a *ProtocolError for the first field that failed a check.
func (f *Fields) Err() error { return f.err }

// Check notes that a field is invalid, unless ok.
func (f *Fields) Check(ok bool, name string) {
	if !ok && f.err == nil {
		f.err = malformed("field %q is missing or invalid", name)
	}
}

// Value returns a field of any type, or nil.
func (f *Fields) Value(name string) any { return f.values[name] }

// Natural returns a field that is an integer and not negative.
func (f *Fields) Natural(name string) uint64 {
	n, ok := f.values[name].(int64)
	f.Check(ok && n >= 0, name)
	return uint64(n)
}

// Rows returns a field that is an array of arrays, each of at least so many values.
func (f *Fields) Rows(name string, least int) [][]any {
	items, ok := f.values[name].([]any)
	f.Check(ok, name)
	rows := make([][]any, len(items))
	for i, item := range items {
		rows[i], _ = item.([]any)
		if f.Check(len(rows[i]) >= least, name); f.err != nil {
			return nil
		}
	}
	return rows
}
