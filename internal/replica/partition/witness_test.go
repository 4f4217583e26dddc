package partition_test

import (
	"maps"
	"slices"
	"strconv"

	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// witness is every client and consumer of a cluster. Writes set one key to 1, 2, 3…, so it can
// tell a stale read or a lost write from the numbers alone. It fails the test when it sees either.
type witness struct {
	written int                // the last value that any active ran
	escaped []int              // values that were acknowledged, read or streamed
	refused []int              // values that were reported as not applied
	history map[record.Seq]int // as streams have delivered it
}

var key = []byte("seat")

func (k *cluster) escape(value int) {
	k.Helper()
	if slices.Contains(k.refused, value) {
		k.Fatalf("write %d was reported as not applied, but has been seen", value)
	}
	if value != 0 && !slices.Contains(k.escaped, value) {
		k.escaped = append(k.escaped, value)
	}
}

// reply is a command's answer, which may still be held back.
type reply struct {
	bell
	cluster *cluster
	verdict partition.Verdict
	gate    partition.Gate
	value   int
	atLeast int // the newest value that had escaped when a read began
}

func (n *node) request(w *bell) *partition.Request {
	return &partition.Request{Now: n.cluster.now, NowMs: n.nowMs(), Waker: w}
}

func (n *node) command(writes bool) *reply {
	r := n.unstamped(writes)
	r.gate.Stamp(n.cluster.now)
	return r
}

func (n *node) unstamped(writes bool) *reply {
	k := n.cluster
	r, txn := &reply{cluster: k, atLeast: slices.Max(append(k.escaped, 0))}, new(partition.Txn)
	if r.verdict = n.Begin(txn, 0, classOf(writes), n.request(&r.bell)); r.verdict.Outcome != partition.Go {
		return r
	}
	if writes {
		k.written++
		txn.Tx.SetString(key, []byte(strconv.Itoa(k.written)), 0)
	}
	r.value, _ = strconv.Atoi(string(txn.Tx.Get(key).Bytes()))
	want(k, "commit", txn.Commit(false, &r.gate), nil)
	return r
}

func (n *node) write() *reply { return n.command(true) }
func (n *node) read() *reply  { return n.command(false) }

// outcome is what the client would be told now.
func (r *reply) outcome() partition.Outcome {
	k := r.cluster
	k.Helper()
	if r.verdict.Outcome != partition.Go {
		return r.verdict.Outcome
	}
	v := r.gate.Poll(&r.bell, k.now)
	switch {
	case v.Outcome == partition.Go && r.value < r.atLeast:
		k.Fatalf("a read returned %d after %d had been seen", r.value, r.atLeast)
	case v.Outcome == partition.Go:
		k.escape(r.value)
	case r.gate.Wrote() && v.Outcome != partition.Wait && v.Outcome != partition.Unknown:
		if k.refused = append(k.refused, r.value); slices.Contains(k.escaped, r.value) {
			k.escape(r.value)
		}
	}
	return v.Outcome
}

// save runs a write on the first node, and requires that these nodes suffice to acknowledge it.
func (k *cluster) save(nodes ...*node) {
	k.Helper()
	w := nodes[0].write()
	k.run(3, nodes...)
	want(k, "the write", w.outcome(), partition.Go)
}

// consumer reads one stream.
type consumer struct {
	*partition.Opened
	bell
	node   *node
	copy   *partition.Copy // of the boot that it opened on
	stream *partition.Stream
	ready  *partition.Ready[*partition.Stream]
	seq    record.Seq
	values []int
	ended  partition.Reason
}

// open requests a stream as a session does. It returns nil if that is turned away or has to wait.
func (n *node) open(q partition.StreamRequest) *consumer {
	k, c := n.cluster, &consumer{node: n, copy: n.Copy}
	c.ready = partition.NewReady[*partition.Stream](&c.bell)
	s, o, v, err := n.OpenStream(&q, c.ready, n.request(new(bell)))
	if want(k, "opening a stream", err, nil); v.Outcome != partition.Go {
		return nil
	}
	if o.Stamp(k.now); o.Poll(new(bell), k.now).Outcome != partition.Go {
		s.Close()
		return nil
	}
	c.stream, c.Opened, c.seq = s, o, o.Seq
	return c
}

// drain reads until the stream has ended or has no more.
func (c *consumer) drain() {
	k := c.node.cluster
	k.Helper()
	c.ready.Take(nil)
	for {
		e, _, ended := c.stream.Read(c.Next, 1<<10)
		if c.ended != "" && ended == "" {
			k.Fatalf("a stream on %s went on after it had ended with %s", c.node.name, c.ended)
		}
		if c.ended = ended; e.Empty() {
			return
		}
		want(k, "loading history", e.Load(c.node.disk(), nil), nil)
		for r := range e.Run.All() {
			if r.Kind() == record.KindChanges && r.Seq() > c.Seq {
				c.take(r)
			}
		}
		c.Next, c.Branch = e.Last+1, e.Branch
	}
}

func (c *consumer) take(r record.Record) {
	k := c.node.cluster
	var change record.Change
	must(change.Cut(r.Body()))
	value := must(strconv.Atoi(string(change.Value)))
	want(k, "the next sequence number", r.Seq(), c.seq+1)
	if k.history == nil {
		k.history = map[record.Seq]int{}
	}
	if other, ok := k.history[r.Seq()]; ok && other != value {
		k.Fatalf("change %d was streamed as both %d and %d", r.Seq(), other, value)
	}
	k.escape(value)
	k.history[r.Seq()], c.seq, c.values = value, r.Seq(), append(c.values, value)
}

// position is where the consumer would resume.
func (c *consumer) position() partition.StreamRequest {
	return partition.StreamRequest{Branch: c.Branch, Seq: c.seq}
}

// wantServing requires that n answers reads and streams, and holds all that has ever escaped.
func (n *node) wantServing() {
	k := n.cluster
	k.Helper()
	want(k, "a read on "+n.name, n.read().outcome(), partition.Go)
	c := n.open(partition.StreamRequest{})
	if c == nil {
		k.Fatalf("%s refuses streams", n.name)
	}
	c.drain()
	c.stream.Close()
	for _, value := range k.escaped {
		if !slices.Contains(c.values, value) {
			k.Fatalf("write %d was seen, but the history on %s is %v; streams once gave %v", value, n.name, c.values, slices.Sorted(maps.Values(k.history)))
		}
	}
}

// wantSilent requires that n answers no read and opens no stream.
func (n *node) wantSilent() {
	n.cluster.Helper()
	if n.read().outcome() == partition.Go || n.open(partition.StreamRequest{}) != nil {
		n.cluster.Fatalf("%s answers", n.name)
	}
}

func classOf(writes bool) admit.Class {
	if writes {
		return admit.Change
	}
	return admit.Read
}
