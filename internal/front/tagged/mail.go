package tagged

import (
	"bytes"
	"math"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

func parseReceipt(b []byte) (_ partition.Receipt, ok bool) {
	first, second, _ := bytes.Cut(b, []byte("-"))
	epoch, hasEpoch := once.Number(first)
	index, hasIndex := once.Number(second)
	r := partition.Receipt{Epoch: record.Epoch(epoch), Index: record.Index(index)}
	return r, hasEpoch && hasIndex && epoch <= math.MaxUint32
}

// inquiry is a ONCE.POSTED whose mail is not settled yet. Only that mail refers to it, and to one at a time.
type inquiry struct {
	track   *track
	tag     uint64
	receipt partition.Receipt
}

// inquire serves ONCE.POSTED.
func (tr *track) inquire(args [][]byte) (done bool) {
	n := &inquiry{track: tr, tag: tr.header.Tag}
	n.receipt, _ = parseReceipt(args[0])
	settled, v := tr.copy.AwaitMail(n.receipt, n, &tr.Request)
	if v.Outcome != partition.Go {
		return tr.turnAway(v)
	}
	if settled {
		n.tell(once.Called) // which passes the answers that are waiting for a sync
	}
	return true
}

// Post is called on any thread, when the mail has been posted or has stopped referring to the inquiry.
func (n *inquiry) Post() {
	n.track.link.x.Worker.Do(func() {
		if n.settled() {
			n.tell(once.Called)
		} else {
			n.tell(once.Dismissed)
		}
	})
}

// mayKnowOf reports whether the link's user may learn a message's count. Anybody can guess a receipt.
func (ln *Link) mayKnowOf(m *record.Message) bool {
	return ln.x.Client.Rights&auth.Data == auth.Data && command.AllowsMessage(ln.x.Client.Limits, m)
}

// tellCounted serves once.Counted. It needs no gate, since no later active can change what was counted.
func (tr *track) tellCounted(args [][]byte) {
	from, hasFrom := once.Number(args[0])
	receipt, hasReceipt := parseReceipt(args[1])
	m := command.MessageOf([][]byte{args[2], args[3], nil})
	switch reply := tr.Env.HomeReplies.KeptReply(record.PartitionID(from), receipt.Index, &m); {
	case !hasFrom || !hasReceipt || from > math.MaxUint16:
		tr.Out.Error(command.ErrTextSyntax)
	case reply == "" || !tr.link.mayKnowOf(&m):
		tr.Out.Null()
	default:
		tr.Out.Raw([]byte(reply))
	}
}

func (n *inquiry) counts() (allowed pubsub.Mail) {
	x := n.track.link.x
	for m := range pubsub.Mail(x.Env.Counts(n.track.copy.ID(), n.receipt)).All() {
		if n.track.link.mayKnowOf(&m) {
			allowed = allowed.With(&m)
		}
	}
	return allowed
}

func (n *inquiry) settled() bool {
	neverParks := partition.Request{Now: host.Never}
	settled, _ := n.track.copy.AwaitMail(n.receipt, nil, &neverParks)
	return settled
}

// callQueuedInquiries is for when the queue is handed back. Their transactions are saved, and cannot be refused instead.
func (tr *track) callQueuedInquiries() {
	for i := range tr.queue {
		if r := &tr.queue[i]; r.Verb == once.Posted {
			n := &inquiry{track: tr, tag: r.Tag}
			if n.receipt, _ = parseReceipt(r.args[0]); n.settled() {
				n.tell(once.Called)
			}
		}
	}
}

func (n *inquiry) tell(news once.Status) {
	if ln := n.track.link; !ln.closed {
		a := once.Answer{Tag: n.tag, Status: news}
		if news == once.Called {
			a.Bytes = n.counts()
		}
		ln.conn.Give(a)
		ln.x.Task.Post()
	}
}
