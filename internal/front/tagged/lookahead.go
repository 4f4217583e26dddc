package tagged

import (
	"math"
	"unsafe"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
)

// FirstCommand returns the one inside a tagged request, if there is one, and the partition that the request names.
func FirstCommand(spec *command.Spec, args [][]byte) (_ *command.Spec, _ [][]byte, partition int) {
	verb, isTagged := VerbOf(spec)
	if !isTagged || verb != once.Read && verb != once.Peek && verb.Plain() != once.Write {
		return nil, nil, 0
	}
	inner, rest, ok := once.CutCommand(args[min(len(args), verb.HeaderArgs()):])
	if len(rest) > 0 { // it is MULTI
		inner, _, ok = once.CutCommand(rest)
	}
	if !ok {
		return nil, nil, 0
	}
	spec, _ = command.Lookup(inner)
	p, _ := once.Number(args[2])
	return spec, inner, int(min(p, math.MaxInt32))
}

// Lookahead asks for the memory of the tracks that are about to get requests, so that their cache misses overlap.
type Lookahead struct{ tracks []*track }

// Add notes a link's track on a partition, if it has one.
func (la *Lookahead) Add(ln *Link, p record.PartitionID) {
	if ln == nil {
		return
	}
	if tr := ln.tracks[uint32(p)]; tr != nil {
		prefetch.Write(tr, int(unsafe.Sizeof(*tr)))
		la.tracks = append(la.tracks, tr)
	}
}

// Prepare asks for the buffers of the tracks that have been added.
func (la *Lookahead) Prepare() {
	for _, tr := range la.tracks {
		prefetch.WriteAt(prefetch.End(tr.Out.Buf), 1)
		prefetch.WriteAt(prefetch.End(tr.Held), int(unsafe.Sizeof(exec.HeldReply{})))
		prefetch.WriteAt(prefetch.End(tr.steps[:0]), 1)
	}
	clear(la.tracks)
	la.tracks = la.tracks[:0]
}
