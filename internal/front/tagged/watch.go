package tagged

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// watchNames lists a track's watches and waits, in the same order in every run.
func (tr *track) watchNames() []uint64 { return slices.Sorted(maps.Keys(tr.watches)) }

// namedWatch is one ONCE.WATCH, or one ONCE.WAIT, whose name is its tag.
type namedWatch struct {
	keys               []partition.Watch
	waiter             *linkWaiter
	slot, count, bytes int
}

// admitWatch frees a name, and checks that the link may watch some keys under it. If not, it writes an error.
func (tr *track) admitWatch(name uint64, keys [][]byte) (w namedWatch, ok bool) {
	ln := tr.link
	tr.unwatch(name)
	w, args := namedWatch{count: len(keys), bytes: exec.ArgBytes(keys)}, append([][]byte{[]byte("watch")}, keys...)
	spec, _ := command.Lookup(args)
	why := tr.admit(spec, args)
	if why == "" {
		w.slot, why = tr.slotOf(spec, args, -1)
	}
	if why == "" && (ln.watchedKeys+len(keys) > once.MaxWatches || ln.watchBytes+w.bytes > record.MaxBytes) {
		why = "ERR a link watches at most 131,072 keys and 32 MiB"
	}
	if why == "" && !tr.link.conn.MayKeep(w.bytes+exec.WatchedKeyBytes*w.count) {
		why = exec.ErrNoStandingRoom
	}
	if why != "" {
		tr.Out.Error(why)
	}
	return w, why == ""
}

func (tr *track) watch(keys [][]byte) (done bool) {
	w, ok := tr.admitWatch(tr.header.Name, keys)
	if !ok {
		return true
	}
	var v partition.Verdict
	if w.keys, v = tr.WatchKeys(tr.copy, w.slot, keys); v.Outcome != partition.Go {
		return tr.turnAway(v)
	}
	if tr.keepWatch(tr.header.Name, w); tr.sentAs == once.WatchFrom {
		tr.Out.Simple(string(w.keys[len(w.keys)-1].Since().Format())) // which is after any expiry that this has logged
	}
	return true
}

func (tr *track) keepWatch(name uint64, w namedWatch) {
	ln := tr.link
	if tr.watches == nil {
		tr.watches = map[uint64]namedWatch{}
	}
	tr.watches[name], ln.watchedKeys, ln.watchBytes = w, ln.watchedKeys+w.count, ln.watchBytes+w.bytes
}

func (tr *track) unwatch(name uint64) {
	ln, w := tr.link, tr.watches[name]
	for _, key := range w.keys {
		key.Close()
	}
	w.waiter.end()
	ln.watchedKeys, ln.watchBytes = ln.watchedKeys-w.count, ln.watchBytes-w.bytes
	delete(tr.watches, name)
}
