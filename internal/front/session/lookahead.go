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
		if v.Copy, _ = k.Copies.Find(k.Env.Settings.PartitionOf(resp.Slot(key))); v.Copy == nil {
			continue
		}
		if spec.Write || spec.Scope == command.Script {
			v.Bytes = size + recordOverheadBytes
		}
		v.Copy.Prefetch()
		la.visits = append(la.visits, v)
	}
}

// prepare asks for the memory of all that has been added.
func (la *lookahead) prepare() {
	partition.Prepare(la.visits)
	clear(la.visits)
	la.visits = la.visits[:0]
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
