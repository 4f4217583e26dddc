package client

import (
	"time"

	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// How reads and writes of one client stay in order on a partition.
//
// A read may have to be sent again, and would then see any later write that had gone ahead. So a write waits until its
// client's reads of that partition are answered, and the client's later commands wait with it.
//
// That is slow on a hot key. A node answers a partition's requests in order, so a read behind a write waits for that
// write's sync, and the next write waits for the read: one write for each sync. So once a client has been held up on a
// partition, the reads that follow its own writes there are numbered, as writes are. The node logs their replies, so a
// second sending gets the first reply, and nothing need wait for them. A read is numbered only if none without a number
// is ahead of it, since that one could be sent again and see a later state.
//
// A long pipeline must not wait like that at all, whatever its reads and partitions: some clients give the whole of it
// one timeout, and then send it again. So once one has been held up for long, any of its reads may be numbered, as far
// as to log their replies costs less than the wait: each write pays for so many bytes of them. A reply that
// turns out too long is not logged, and the node runs none of the writes behind it until the gateway has that reply.
//
// Nor may a write wait while the backlog of a failover is being cleared. Its read takes one pass through that backlog,
// and the write would then take another, behind requests that came long after it. So the reads are sent again, numbered.
//
// So they are in a crowd, whose round trips are long. But a numbered read fails wherever writes do, as on a full disk, so
// there the partition must just have saved one (journal/early-reads.md).

const (
	// maxHotReplyBytes keeps a client whose replies are large from having them logged on a hot key.
	maxHotReplyBytes = 4 << 10
	// creditBytes is how much of their replies a write pays for. They count as at least RequestBytes each.
	creditBytes = once.MaxPeekBytes / 2
	// longPipelineTime is how long a client's input must have been waiting for its pipeline to count as long.
	longPipelineTime = 50 * time.Millisecond
)

// hotSpot is the partition on which a client's write last had to wait.
type hotSpot struct {
	queue   *queue.Queue
	write   *queue.Request // the client's last there, until it is answered
	awaited *queue.Request // the read that its next write waits for, if that is to one queue
	// long is the pipelineSince of the last long pipeline in which one had to.
	long   host.Instant
	credit int // what is left of the last write's creditBytes
	// crossed is the pipelineSince of the last pipeline that has had a crossing which could have been spread (spread.go).
	crossed host.Instant
	// resumed is when a pipeline last went on after a blocking pop, and began is that one's pipelineSince.
	resumed, began host.Instant
	proven         proven // bundle.go
}

// pipelineSince is backlogSince, but a blocking pop does not restart it, as it does not restart the client's own timeout.
func (c *client) pipelineSince() host.Instant {
	if c.backlogSince == c.hot.resumed {
		return c.hot.began
	}
	return c.backlogSince
}

// restartBacklog gives the commands behind a blocking pop their whole timeout.
func (c *client) restartBacklog() {
	began := c.pipelineSince()
	if c.backlogSince = 0; began != 0 && c.Socket.Buffered() > 0 {
		c.hot.began, c.hot.resumed, c.backlogSince = began, c.worker.Now, c.worker.Now
	}
}

// awaitsReads reports whether a write to a queue must wait, and if so holds the client's input.
func (c *client) awaitsReads(q *queue.Queue) bool {
	read := c.readAhead(q)
	hurries := read != nil && (c.account.ClearsBacklog() || c.hurriesInCrowd(q))
	if (hurries || len(c.guess.parked) > 0) && c.awaitsGuess() {
		return true
	}
	if hurries && c.numberReads(q) {
		if read = nil; c.hot.write == nil {
			c.hot.queue = q // so that its next reads there need not be sent twice
		}
	}
	c.hot.awaited = read
	if !c.holdFor(read) {
		return false
	}
	if c.hot.write == nil {
		c.hot.queue = q
	}
	return true
}

func (c *client) hurriesInCrowd(q *queue.Queue) bool {
	return c.worker.Beat() > 0 && c.replyBytes <= maxHotReplyBytes && q.SavedLately()
}

// numberReads queues all the client's reads in a queue afresh, with numbers, if one write can pay for that. It reports
// whether it has. None of its writes is behind them, so they keep their order.
func (c *client) numberReads(q *queue.Queue) bool {
	if c.closeRightGuess(); c.guess.open || c.gathers > 0 || q.Late || q.DiskFull {
		return false
	}
	var reads []*queue.Request
	for r := c.head; r != nil; r = r.Next {
		if r.Queue != q || r.Verb == once.Write {
			continue
		}
		if reads = append(reads, r); r.Verb != once.Read || r.Watches != nil || r.Slow || len(reads)*q.Account.Turns.Weigh(r.Kind, 0) > creditBytes {
			return false
		}
	}
	for _, r := range reads {
		q.Withdraw(r)
		r.Verb, r.OnlyReads, c.reads = once.Write, true, c.reads-1
		q.Load(r, r.Weight)
		q.Add(r)
	}
	return true
}

// holdFor is called for each write, with a read that it must wait for or nil, and reports whether there is one.
func (c *client) holdFor(read *queue.Request) bool {
	if c.hot.credit = creditBytes; read != nil && c.worker.Now.Sub(c.pipelineSince()) >= longPipelineTime {
		c.hot.long = c.pipelineSince()
	}
	return c.WaitFor(read)
}

// paysForRead reports whether the next read may be numbered, and if so charges for it. hot says that it is one on a hot key.
func (c *client) paysForRead(hot bool) bool {
	bytes := max(c.replyBytes, admit.RequestBytes)
	if !hot && !c.inLongPipeline() || bytes > c.hot.credit {
		return false
	}
	c.hot.credit -= bytes
	return true
}

func (c *client) inLongPipeline() bool { return c.hot.long != 0 && c.hot.long == c.pipelineSince() }

// mayNumberRead reports whether the next read, in a slot, is likely to be numbered. It must then not start on a guess.
func (c *client) mayNumberRead(slot int) bool {
	return c.hot.write != nil && c.hot.queue == c.account.QueueFor(slot) || c.inLongPipeline()
}

// partitionFilter is a set of partitions that may seem to have more than it has.
type partitionFilter [4]uint64

func (f *partitionFilter) add(p int)          { f[p/64%len(f)] |= 1 << (p % 64) }
func (f *partitionFilter) mayHave(p int) bool { return f[p/64%len(f)]&(1<<(p%64)) != 0 }

// readAhead returns one of the client's unanswered reads in a queue, or nil.
func (c *client) readAhead(q *queue.Queue) *queue.Request {
	if c.gathers > 0 {
		return c.lastRead(q)
	}
	if c.reads == 0 || q.Reads == 0 || !c.readsOn.mayHave(q.Partition) {
		return nil
	}
	// Either list would tell, and either may be long, so they are searched side by side.
	for queued, own := q.Tail, c.head; queued != nil && own != nil; queued, own = queued.Before, own.Next {
		if queued.Client == c && queued.Verb != once.Write {
			return queued
		}
		if own.Queue == q && own.Verb != once.Write {
			return own
		}
	}
	return nil
}

// lastRead returns the client's last unanswered read that may be of a queue, or of any if that is nil.
func (c *client) lastRead(q *queue.Queue) (last *queue.Request) {
	for r := c.head; r != nil && c.reads > 0; r = r.Next {
		if !r.Done && r.Verb != once.Write && (q == nil || r.Queue == q || r.Gather != nil) {
			last = r
		}
	}
	return last
}

// mindHotSpot is called for each request before it is queued, and numbers a read as described above, or adds it to an open guess.
func (c *client) mindHotSpot(r *queue.Request, q *queue.Queue) {
	hot := q == c.hot.queue && r.OneValue && c.hot.write != nil && c.replyBytes <= maxHotReplyBytes
	switch {
	case r.Verb == once.Write && q == c.hot.queue:
		c.hot.write = r
	case r.Verb == once.Read && c.guess.open:
		r.Guess = c.guess.id
	case r.Verb == once.Read && c.paysForRead(hot) && c.readAhead(q) == nil:
		r.Verb, r.OnlyReads = once.Write, true
	}
}
