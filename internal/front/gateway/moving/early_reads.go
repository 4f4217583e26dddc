package moving

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/trail"
)

// ForgetEarlyReads takes out the replies that could be older than that of a command before them, which is to run again.
// It comes once the outcomes of the writes are known.
//
// A read of several slots is logged only once it has all its parts, and the reads behind it may be answered meanwhile.
// No write starts then. So those behind the last write that has run can run again too, and none has been sent.
// The reads before that write must not, and need not: it was then a crossing, for which those on its partitions wait.
func ForgetEarlyReads(r *trail.Remains) {
	var parser resp.Parser
	var early []uint64
	var behindParts, inMulti, writes bool
	for at, left := uint64(0), len(r.Replies)+len(r.Mailed); left > 0; {
		args, size, _ := parser.Parse(r.Input[at:])
		if size == 0 {
			return
		}
		place := at
		reply, answered := r.Replies[place]
		_, mailed := r.Mailed[place]
		if at += uint64(size); answered || mailed {
			left--
		}
		if len(args) == 0 {
			continue
		}
		spec, _ := command.Lookup(args)
		if spec == nil {
			continue
		}
		writes = writes && inMulti || spec.Write || spec.Publishes()
		inMulti = spec.Name == "multi" || inMulti && spec.Name != "exec" && spec.Name != "discard"
		switch {
		case inMulti:
		case mailed || answered && writes && !changedNothing(reply):
			early = nil
		case !answered:
			behindParts = behindParts || !spec.Write && spec.Stride() > 0 && len(args) > 2
		case behindParts && !writes:
			early = append(early, place)
		}
	}
	for _, place := range early {
		delete(r.Replies, place)
	}
}

// changedNothing knows the errors that a write can get without waiting for the reads before it.
func changedNothing(reply []byte) bool {
	return slices.ContainsFunc([]string{"-UNAVAILABLE", "-EXECABORT", "-NOSCRIPT"}, func(code string) bool { return bytes.HasPrefix(reply, []byte(code)) })
}
