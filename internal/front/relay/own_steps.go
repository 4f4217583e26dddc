package relay

import (
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
)

// A transaction's commands such as CLIENT, CONFIG and SCRIPT are about its own connection or node. So they are not
// forwarded with it: a PING keeps the place of each, and they run here once the transaction has. They touch no keys, so
// it is still atomic.

var placeholder = [][]byte{[]byte("PING")}

// Stays reports whether a step is one of those.
func Stays(st exec.Step) bool { return st.Spec.Scope == command.Local && st.Spec.NoScript }

// withoutOwnSteps returns the job to forward, and the steps that stay, by their places.
func withoutOwnSteps(j *exec.Job) (_ *exec.Job, own map[int]exec.Step) {
	for i, st := range j.Steps {
		if !Stays(st) {
			continue
		}
		if own == nil {
			j, own = &exec.Job{Steps: slices.Clone(j.Steps), Slot: j.Slot, Exec: true}, map[int]exec.Step{}
		}
		ping, _ := command.Lookup(placeholder)
		own[i], j.Steps[i] = st, exec.Step{Spec: ping, Args: placeholder}
	}
	return j, own
}

// RunOwnSteps is given the request's reply, and returns it with those of its own steps in their places.
func (f *Request) RunOwnSteps(x *exec.Executor, reply []byte) []byte {
	if f.own == nil {
		return reply
	}
	all, rest, _ := resp.CutElement(reply)
	if all.Kind != '*' {
		return reply
	}
	call := x.Call
	call.Out, call.Tx = &resp.Writer{Proto: x.Out.Proto}, nil
	call.Out.Array(all.Len)
	for i := range all.Len {
		var part []byte
		part, rest, _ = resp.CutReply(rest)
		if st, stayed := f.own[i]; !stayed {
			call.Out.Raw(part)
		} else if why := x.Client.Readmit(st.Spec, st.Args); why != "" {
			call.Out.Error(why)
		} else {
			call.Args = st.Args
			st.Spec.Run(&call)
		}
	}
	return call.Out.Buf
}
