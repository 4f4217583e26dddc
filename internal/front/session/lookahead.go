package session

import (
	"unsafe"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/replica/partition"
)

// These are guesses: at what a command's record holds beyond its request, and at the size of its reply.
const recordOverheadBytes, replyBytes = 32, 256

// lookahead reads ahead of a worker, so that its commands' cache misses overlap. It only guesses:
// whatever it finds, each request is parsed again and checked when its turn comes.
type lookahead struct {
	parser resp.Parser
	visits []partition.Visit
	lanes  []*lane
}

// add notes the first few requests in a session's input, if they are small.
func (la *lookahead) add(s *session, requests int) {
	k, in := s.Keeper(), s.socket.Input()
	if k == nil || s.busy || s.client.Rights == 0 {
		return
	}
	in = in[:min(len(in), smallBytes)]
	prefetch.WriteAt(prefetch.End(s.out.Buf), min(requests*replyBytes, cap(s.out.Buf)-len(s.out.Buf)))
	prefetch.WriteAt(prefetch.End(s.held), min(requests, cap(s.held)-len(s.held))*int(unsafe.Sizeof(heldReply{})))
	for range requests {
		args, size, _ := la.parser.Parse(in)
		if size == 0 {
			la.parser.Reset()
			return
		}
		if in = in[size:]; len(args) < 2 {
			continue
		}
		spec, _ := command.Lookup(args)
		if spec != nil && spec.Scope == command.Session {
			spec, args = firstCommand(spec, args)
		}
		key := spec.FirstKey(args)
		if key == nil {
			continue
		}
		v := partition.Visit{Key: key}
		p := k.Env.Settings.PartitionOf(resp.Slot(key))
		if v.Copy, _ = k.Copies.Find(p); v.Copy == nil {
			continue
		}
		if spec.Write || spec.Scope == command.Script {
			v.Bytes = size + recordOverheadBytes
		}
		v.Copy.Prefetch()
		la.visits = append(la.visits, v)
		if s.link != nil {
			if l := s.link.lanes[uint32(p)]; l != nil {
				prefetch.Write(l, int(unsafe.Sizeof(*l)))
				la.lanes = append(la.lanes, l)
			}
		}
	}
}

// prepare asks for the memory of all that has been added.
func (la *lookahead) prepare() {
	partition.Prepare(la.visits)
	for _, l := range la.lanes {
		prefetch.WriteAt(prefetch.End(l.out.Buf), 1)
		prefetch.WriteAt(prefetch.End(l.held), int(unsafe.Sizeof(heldReply{})))
		prefetch.WriteAt(prefetch.End(l.steps[:0]), 1)
	}
	clear(la.visits)
	clear(la.lanes)
	la.visits, la.lanes = la.visits[:0], la.lanes[:0]
}

// firstCommand returns the one inside a tagged request, if there is one.
func firstCommand(spec *command.Spec, args [][]byte) (*command.Spec, [][]byte) {
	verb, tagged := verbOf(spec)
	if tagged && (verb == once.Read || verb == once.Write) {
		if inner, _, ok := once.CutCommand(args[min(len(args), verb.HeaderArgs()):]); ok {
			spec, _ = command.Lookup(inner)
			return spec, inner
		}
	}
	return nil, nil
}
