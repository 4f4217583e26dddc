package multi

import "slices"

// A WATCH that fails is kept as one whose keys have changed, so its transaction gets null. A client that sends the two
// in one pipeline would otherwise have the transaction run unwatched. It is forgotten once the client is sure to know.

// Watch is what a builder knows of one WATCH command.
type Watch struct {
	Slot        int // or -1 if it was refused at once
	Keys, Bytes int
	// Confirmed says that it was answered OK, and Ended that its keys are not being watched any more.
	Confirmed, Ended bool
	// relied says that a read has succeeded since it failed. A client that has missed the error may act on that value.
	relied bool
}

// Watcher is a Watch, which it embeds, with whatever watches the keys.
type Watcher interface {
	State() *Watch
	// Release stops the watching. It may be called again.
	Release()
}

// State implements Watcher.
func (w *Watch) State() *Watch { return w }

func (w *Watch) forgettable() bool { return !w.Confirmed && !w.relied }

// End makes a watch one whose keys have changed.
func End(w Watcher) {
	w.State().Ended = true
	w.Release()
}

// Watching reports whether EXEC depends on a watch.
func (b *Builder[W]) Watching() bool { return len(b.watches) > 0 }

// Watches returns them all, oldest first.
func (b *Builder[W]) Watches() []W { return b.watches }

// Watched returns the sums of their Keys and Bytes.
func (b *Builder[W]) Watched() (keys, bytes int) { return b.watchedKeys, b.watchBytes }

// AddWatch makes EXEC depend on w.
func (b *Builder[W]) AddWatch(w W) {
	b.watches = append(b.watches, w)
	b.watchedKeys += w.State().Keys
	b.watchBytes += w.State().Bytes
	b.name(w.State().Slot)
}

// RefuseWatch makes a blank watcher stand for a WATCH that was refused at once. One will do for many.
func (b *Builder[W]) RefuseWatch(blank W) {
	if !slices.ContainsFunc(b.watches, func(w W) bool { return w.State().Keys == 0 }) {
		*blank.State() = Watch{Slot: -1, Ended: true}
		b.AddWatch(blank)
	}
}

// TakeWatches gives the watches to the caller, who must end them.
func (b *Builder[W]) TakeWatches() []W {
	watches := b.watches
	b.watches = nil
	return watches
}

// BreakWatches makes EXEC find that a watched key has changed.
func (b *Builder[W]) BreakWatches() {
	for _, w := range b.watches {
		End(w)
	}
}

// NoteRead is called for each command on keys that succeeds. A write counts, since its reply can tell a value too.
func (b *Builder[W]) NoteRead() {
	for _, w := range b.watches {
		w.State().relied = w.State().Ended
	}
}

// ForgetFailedWatches is called when the client has been given every reply, and has sent nothing more. So what it sends
// next is taken as sent in the knowledge of which WATCH failed.
func (b *Builder[W]) ForgetFailedWatches() {
	forgettable := func(w W) bool { return w.State().forgettable() }
	if b.Open() || !slices.ContainsFunc(b.watches, forgettable) {
		return
	}
	kept := slices.DeleteFunc(b.watches, forgettable)
	*b = Builder[W]{}
	for _, w := range kept {
		b.AddWatch(w)
	}
}
