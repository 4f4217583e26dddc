package queue

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
)

func byHash(name []byte) bool { return command.Is(name, "evalsha") || command.Is(name, "evalsha_ro") }

// spellScriptsOut turns each EVALSHA of a request into an EVAL.
func (r *Request) spellScriptsOut() {
	var buf []byte
	for args := r.Arguments(); len(args) > 0; {
		var words [][]byte
		if words, args, _ = once.CutCommand(args); byHash(words[0]) {
			command.SpellOut(words, r.Scripts[0].Source)
			r.Scripts = r.Scripts[1:]
		}
		buf = once.AppendCommand(buf, words)
	}
	r.Client.NoteGrowth(len(buf) - len(r.Buf))
	r.Buf, r.Scripts = buf, nil
}
