package session

import (
	"unsafe"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/replica/partition"
)

// Requests are parsed a group at a time, before any of them runs, so that their cache misses can overlap.

// replyBytes is a guess at the size of a reply.
const replyBytes = 256

// request has been parsed, and is still in the input.
type request struct {
	args [][]byte
	size int
	spec *command.Spec // nil if there are no arguments, or they are no command's
	// The look-ahead sets these, if it finds a key and a copy.
	errand partition.Errand
	slot   int // of the first key
}

// group is the requests at the start of a session's input. It lasts until the socket is next read.
type group struct {
	requests []request
	taken    int
}

func (g *group) empty() bool { return g.taken == len(g.requests) }

func (g *group) drop() {
	clear(g.requests)
	g.requests, g.taken = g.requests[:0], 0
}

func (g *group) add(args [][]byte, size int) {
	g.requests = append(g.requests, request{})
	r := &g.requests[len(g.requests)-1]
	r.args, r.size = args, size
	if len(args) > 0 {
		r.spec, _ = command.Lookup(args)
	}
}

func (g *group) next() *request { return &g.requests[g.taken] }

func (g *group) take() *request {
	g.taken++
	return &g.requests[g.taken-1]
}

// parseGroup replaces the group by the first whole request in the input, and up to so many in all if those are small.
// No operation may be under way, since its arguments would be overwritten.
func (s *session) parseGroup(most int) error {
	s.group.drop()
	s.LimitRequests(s.Client.Rights)
	if s.Client.Rights == 0 || s.link != nil { // whose reader takes what follows
		most = 1
	}
	in := s.Socket.Input()
	args, size, err := s.Parser.Parse(in)
	for in = in[:min(len(in), max(size, exec.SmallBytes))]; size > 0; args, size = s.Parser.ParseNext(in) {
		s.group.add(args, size)
		if in = in[size:]; len(s.group.requests) == most {
			break
		}
	}
	return err
}

// lookahead asks for the memory that some groups will need. It only guesses: each request is checked when its turn comes.
type lookahead struct {
	errands []*partition.Errand
}

// add notes a session's group.
func (la *lookahead) add(s *session) {
	k, requests := s.Env.Keeper(), s.group.requests
	if k == nil || s.Client.Rights == 0 {
		return
	}
	prefetch.WriteAt(prefetch.End(s.Out.Buf), min(len(requests)*replyBytes, cap(s.Out.Buf)-len(s.Out.Buf)))
	prefetch.WriteAt(prefetch.End(s.Held), min(len(requests), cap(s.Held)-len(s.Held))*int(unsafe.Sizeof(exec.HeldReply{})))
	first := partmap.FirstSlot(s.Client.Database())
	for i := range requests {
		r := &requests[i]
		e := &r.errand
		if e.Key = r.spec.FirstKey(r.args); e.Key == nil {
			continue
		}
		r.slot = first + resp.Slot(e.Key)
		if e.Copy, _ = k.Copies.Find(k.Env.Settings.PartitionOf(r.slot)); e.Copy == nil {
			continue
		}
		if e.Glances = r.spec.Glances(); r.spec.Write {
			e.Bytes = r.size
		}
		e.Prefetch()
		la.errands = append(la.errands, e)
	}
}

// prepare asks for the memory of all that has been added.
func (la *lookahead) prepare() {
	partition.LookAhead(la.errands)
	clear(la.errands)
	la.errands = la.errands[:0]
}
