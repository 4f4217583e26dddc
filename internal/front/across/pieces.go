package across

// A command such as DEL or MGET treats each key by itself, so no value need travel for it. It runs as one piece in each
// partition, and the home joins their replies.

import (
	"bytes"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
)

// split is such a command.
type split struct {
	command.Pieces
	first int // its first piece's place in the plan
}

func splits(st exec.Step) bool {
	stride := st.Spec.Stride()
	return stride > 0 && (len(st.Args)-1)%stride == 0
}

func (p *plan) addPieces(st exec.Step, sites map[string]*share) {
	s := split{command.Split(st.Spec, st.Args, func(key []byte) *share { return sites[string(key)] }), len(p.steps)}
	for _, args := range s.Commands {
		p.addStep(exec.Step{Spec: st.Spec, Args: args}, sites[string(args[1])])
	}
	p.splits = append(p.splits, s)
}

// joinReplies turns the replies to the plan's steps, which w has from start, into those to a job's.
func (p *plan) joinReplies(w *resp.Writer, start int, j *exec.Job) {
	if len(p.splits) == 0 {
		return
	}
	rest, taken := bytes.Clone(w.Buf[start:]), 0
	next := func() (reply []byte) {
		reply, rest, _ = resp.CutReply(rest)
		taken++
		return reply
	}
	if w.Buf = w.Buf[:start]; j.Exec {
		_, rest, _ = resp.CutElement(rest)
		w.Array(len(j.Steps))
	}
	for _, s := range p.splits {
		for taken < s.first {
			w.Raw(next())
		}
		replies := make([][]byte, len(s.Commands))
		for i := range replies {
			replies[i] = next()
		}
		s.Join(w, replies)
	}
	w.Raw(rest)
}
