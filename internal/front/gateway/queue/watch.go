package queue

import (
	"bytes"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/multi"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// Watch is the keys that a WATCH command has in one slot, as a node keeps them on a link.
//
// Its name on the node is the tag of its last sending. If all sendings shared a name, an earlier one could reach the
// node late, after the keys had been read and changed, and make them look unchanged. EXEC waits for the WATCH's answer,
// as any write waits for reads, so it knows the final name.
type Watch struct {
	multi.Watch
	Encoded []byte // as RESP strings

	link      *link.Link
	partition int
	// Name is 0, which no node knows, while there is no sending or if the watch has failed or ended.
	Name uint64
	// MayCross says that a crossing may come to depend on it. That goes by another link, so it needs since, the node's
	// word for when the watch began.
	MayCross bool
	Since    string
}

// SetWatch makes it the request that begins a watch.
func (r *Request) SetWatch(w *Watch) {
	r.Buf, r.Args, r.Watches = append(r.Buf[:0], w.Encoded...), w.Keys, []*Watch{w}
}

func (w *Watch) sent(q *Queue, tag uint64) {
	w.Release()
	w.link, w.partition, w.Name = q.Link, q.Partition, tag
}

// confirm turns the node's answer into the client's reply.
func (w *Watch) confirm(answer []byte) (reply []byte) {
	if w.Confirmed = !bytes.HasPrefix(answer, []byte("-")); !w.Confirmed {
		return answer
	}
	since, _, _ := resp.CutElement(answer)
	w.Since = string(since.Text)
	return []byte("+OK\r\n")
}

// Release implements multi.Watcher.
func (w *Watch) Release() {
	if w.Name != 0 {
		w.link.Unwatch(w.partition, w.Name)
		w.Name = 0
	}
}

// SettleWatches ends those that a finished request leaves no use for.
func (r *Request) SettleWatches() {
	for _, w := range r.Watches {
		if r.Verb != once.Watch || !w.Confirmed || w.Ended {
			multi.End(w)
		}
	}
}
