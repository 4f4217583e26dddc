package spread

import (
	"bytes"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// Split sends each piece of a command of so many bytes to its slot. Numbered says that it is a read which writes may follow.
func (c Command) Split(pieces command.Pieces, textBytes int, numbered bool) {
	g := c.newGather(c.Spec.Write, fullWidth, &joiner{Pieces: pieces, replies: make([][]byte, len(pieces.Commands))})
	if numbered {
		g.whole.Verb, g.whole.OnlyReads = once.Write, true
	}
	for _, args := range pieces.Commands {
		slot := resp.Slot(args[1])
		r := g.addPart(c.Account.QueueFor(slot), args)
		r.Kind = admit.KindOf(slot, c.Spec.Write)
		r.Weight = c.Account.Turns.Weigh(r.Kind, len(r.Buf))
	}
	g.textBytes = textBytes
	g.start()
}

// joiner merges the replies to a command's pieces.
type joiner struct {
	command.Pieces
	replies [][]byte
	tooLong bool
}

func (j *joiner) add(g *gather, part int, reply []byte) bool {
	if j.tooLong = j.tooLong || !g.hold(len(reply)); !j.tooLong {
		j.replies[part] = bytes.Clone(reply)
	}
	return !j.tooLong
}

func (j *joiner) finish(w *resp.Writer) {
	if j.tooLong {
		w.Error(errReplyTooLong)
	} else {
		j.Join(w, j.replies)
	}
}

// Watch sends each of the watches of one WATCH to its slot.
func (c Command) Watch(watches []*queue.Watch) {
	g := c.newGather(false, fullWidth, allOK{})
	g.whole.Verb, g.whole.Watches = once.Watch, watches
	for _, w := range watches {
		r := g.addPart(c.Account.QueueFor(w.Slot), nil)
		c.Client.NoteGrowth(len(w.Encoded) - len(r.Buf))
		r.SetWatch(w)
	}
	g.start()
}
