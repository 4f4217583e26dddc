package tagged

import (
	"math"
	"unsafe"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
)

// FirstCommand returns the one inside a tagged request, if there is one, the partition that the request names, and
// its id or 0.
func FirstCommand(spec *command.Spec, args [][]byte) (_ *command.Spec, _ [][]byte, partition int, id record.RequestID) {
	verb, isTagged := VerbOf(spec)
	if !isTagged || verb != once.Read && verb != once.Peek && verb.Plain() != once.Write {
		return nil, nil, 0, 0
	}
	inner, rest, ok := once.CutCommand(args[min(len(args), verb.HeaderArgs()):])
	if len(rest) > 0 { // it is MULTI
		inner, _, ok = once.CutCommand(rest)
	}
	if !ok {
		return nil, nil, 0, 0
	}
	spec, _ = command.Lookup(inner)
	p, _ := once.Number(args[2])
	if verb != once.Read {
		n, _ := once.Number(args[4])
		id = record.RequestID(n)
	}
	return spec, inner, int(min(p, math.MaxInt32)), id
}

// Prefetch says that a request for a partition is coming.
func (ln *Link) Prefetch(p record.PartitionID) {
	if ln != nil {
		prefetch.Write(ln.tracks.find(p), int(unsafe.Sizeof(track{})))
	}
}
