package session

import (
	"unsafe"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// These are guesses: at what a command's record holds beyond its request, and at the size of its reply.
const recordOverheadBytes, replyBytes = 32, 256

// lookahead reads ahead of a worker, so that its commands' cache misses overlap. It only guesses:
// whatever it finds, each request is parsed again and checked when its turn comes.
type lookahead struct {
	parser resp.Parser
	visits []partition.Visit
	tracks []*track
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
		first := partmap.FirstSlot(s.client.Database())
		if spec != nil && spec.Scope == command.Session {
			spec, args, first = firstCommand(&k.Env.Settings, spec, args)
		}
		key := spec.FirstKey(args)
		if key == nil {
			continue
		}
		v := partition.Visit{Key: key}
		p := k.Env.Settings.PartitionOf(first + resp.Slot(key))
		if v.Copy, _ = k.Copies.Find(p); v.Copy == nil {
			continue
		}
		if spec.Write || spec.Scope == command.Script {
			v.Bytes = size + recordOverheadBytes
		}
		v.Copy.Prefetch()
		la.visits = append(la.visits, v)
		if s.link != nil {
			if tr := s.link.tracks[uint32(p)]; tr != nil {
				prefetch.Write(tr, int(unsafe.Sizeof(*tr)))
				la.tracks = append(la.tracks, tr)
			}
		}
	}
}

// prepare asks for the memory of all that has been added.
func (la *lookahead) prepare() {
	partition.Prepare(la.visits)
	for _, tr := range la.tracks {
		prefetch.WriteAt(prefetch.End(tr.out.Buf), 1)
		prefetch.WriteAt(prefetch.End(tr.held), int(unsafe.Sizeof(heldReply{})))
		prefetch.WriteAt(prefetch.End(tr.steps[:0]), 1)
	}
	clear(la.visits)
	clear(la.tracks)
	la.visits, la.tracks = la.visits[:0], la.tracks[:0]
}

// firstCommand returns the one inside a tagged request, if there is one, and the first slot of its database.
func firstCommand(settings *partmap.Settings, spec *command.Spec, args [][]byte) (_ *command.Spec, _ [][]byte, firstSlot int) {
	verb, tagged := verbOf(spec)
	if tagged && (verb == once.Read || verb == once.Write) {
		if inner, _, ok := once.CutCommand(args[min(len(args), verb.HeaderArgs()):]); ok {
			spec, _ = command.Lookup(inner)
			p, _ := once.Number(args[2])
			return spec, inner, partmap.FirstSlot(min(settings.DatabaseOf(record.PartitionID(p)), partmap.Databases-1))
		}
	}
	return nil, nil, 0
}
