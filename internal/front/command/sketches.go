package command

import (
	"example.com/baton/internal/front/sketch"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// A HyperLogLog is a string, as in Redis, so nothing but these commands knows of it. See journal/hyperloglog.md.

// maxPatchBytes bounds what a PFADD logs as patches. Each repeats the key, so beyond it the whole string is cheaper.
const maxPatchBytes, patchBytes = sketch.DenseBytes / 4, 32

func sketchCommands() group {
	return group{"hyperloglog", "HyperLogLogs", []*Spec{
		grows("PFADD key [element ...]", -2, pfAdd, "Adds elements, and says whether the estimate may have changed.").sized(wholeKey),
		reads("PFCOUNT key [key ...]", -2, pfCount, "Estimates the distinct elements of a union.").keysAt(1, -1, 1).sized(bySketches),
		grows("PFMERGE destination [source ...]", -2, pfMerge, "Adds the sources' elements to the destination.").keysAt(1, -1, 1).sized(bySketches),
	}}
}

// bySketches counts the pass over a union's registers too.
func bySketches(c *Call) int { return wholeKeys(c) + sketch.DenseBytes/bytesPerMember }

// sketch returns nil for a missing key.
func (c *Call) sketch(key []byte) (sketch.Sketch, bool) {
	v, ok := c.lookup(key, record.String)
	if !ok || !v.Exists() {
		return nil, ok
	}
	s, err := sketch.Parse(v.Bytes())
	if err != nil {
		return nil, c.fail(err.Error())
	}
	return s, true
}

// merge reads each key once, so that a request that repeats one costs no more than the data.
func (c *Call) merge(u *sketch.Union, keys [][]byte) bool {
	seen := map[string]bool{}
	for _, key := range keys {
		s, ok := c.sketch(key)
		if !ok {
			return false
		}
		if s == nil || seen[string(key)] {
			continue
		}
		seen[string(key)] = true
		if err := u.Merge(s); err != nil {
			return c.fail(err.Error())
		}
	}
	return true
}

// storeSketch logs the whole string, until a large Tx has spent more on that than the dense form takes. From then on it
// keeps the key in that form, and logs the bytes that change.
func (c *Call) storeSketch(s sketch.Sketch) {
	key := c.Args[1]
	if c.Tx.Rewrites(key)*len(s) >= sketch.DenseBytes {
		var u sketch.Union
		if u.Merge(s) == nil {
			s = u.Dense()
		}
		if c.patchDifferences(key, s) {
			return
		}
	}
	c.Tx.SetString(key, s, c.Tx.Get(key).Deadline())
	c.Tx.Rewrote(key)
}

// patchDifferences makes a key hold a dense sketch, and reports true, if that logs less than to put it.
func (c *Call) patchDifferences(key []byte, s sketch.Sketch) bool {
	old := c.Tx.Get(key).Bytes()
	if len(old) != len(s) {
		return false
	}
	var offsets []int
	for i := range s {
		if s[i] != old[i] {
			offsets = append(offsets, i)
		}
	}
	if offsets == nil { // a PFMERGE is a change all the same
		offsets = []int{0}
	}
	if len(offsets)*(len(key)+patchBytes) > len(key)+len(s) {
		return false
	}
	for _, i := range offsets {
		_, err := c.Tx.Overwrite(key, i, s[i:i+1], store.LongBitmapBytes)
		must(err)
	}
	return true
}

func pfAdd(c *Call) {
	key, elements := c.Args[1], c.Args[2:]
	s, ok := c.sketch(key)
	switch {
	case !ok:
	case s != nil && s.Dense() && len(elements)*(len(key)+patchBytes) <= maxPatchBytes:
		c.Out.Flag(c.patchSketch(key, elements))
	case s != nil && !s.Dense() && len(elements) == 1:
		c.spliceSketch(s, elements[0])
	default:
		c.rewriteSketch(elements, s == nil)
	}
}

func (c *Call) patchSketch(key []byte, elements [][]byte) (changed bool) {
	for _, element := range elements {
		for _, p := range sketch.Sketch(c.Tx.Get(key).Bytes()).Patches(element) {
			_, err := c.Tx.Overwrite(key, p.Offset, p.Bytes, store.LongBitmapBytes)
			must(err)
			changed = true
		}
	}
	return changed
}

func (c *Call) spliceSketch(s sketch.Sketch, element []byte) {
	changed, err := s.Splice(element)
	if err != nil {
		c.fail(err.Error())
		return
	}
	if changed != nil {
		c.storeSketch(changed)
	}
	c.Out.Flag(changed != nil)
}

func (c *Call) rewriteSketch(elements [][]byte, missing bool) {
	var u sketch.Union
	if !c.merge(&u, c.Args[1:2]) {
		return
	}
	changed := missing
	for _, element := range elements {
		raised := u.Add(element)
		changed = changed || raised
	}
	if changed {
		c.storeSketch(u.Sketch())
	}
	c.Out.Flag(changed)
}

func pfCount(c *Call) {
	if len(c.Args) > 2 {
		c.countUnion()
		return
	}
	s, ok := c.sketch(c.Args[1])
	if !ok {
		return
	}
	if s == nil {
		c.count(0)
	} else if n, err := s.Count(); err != nil {
		c.fail(err.Error())
	} else {
		c.Out.Int(n)
	}
}

func (c *Call) countUnion() {
	var u sketch.Union
	if c.merge(&u, c.Args[1:]) {
		c.Out.Int(u.Count())
	}
}

func pfMerge(c *Call) {
	var u sketch.Union
	if c.merge(&u, c.Args[1:]) {
		c.storeSketch(u.Sketch())
		c.Out.OK()
	}
}
