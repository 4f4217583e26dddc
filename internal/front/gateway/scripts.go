package gateway

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script"
)

// A gateway keeps the scripts that its clients load or run, in the same kind of cache as a node's.
// It sends only a script's hash, and the source if the node turns out not to have it.

const (
	errNoScript = "NOSCRIPT No matching script. Please use EVAL."
	// quickSourceBytes is the longest script that a worker compiles itself.
	quickSourceBytes = 2 << 10
)

// addUnknownScript holds the place of a transaction's command whose script is unknown, since its other commands still run.
func (r *request) addUnknownScript(place int) {
	r.addCommand([][]byte{[]byte("PING")})
	r.unknownScripts = append(r.unknownScripts, place)
}

// withNoScripts returns EXEC's reply with the error for each such command.
func withNoScripts(reply []byte, places []int) []byte {
	list, rest, _ := resp.CutElement(reply)
	if list.Kind != '*' || list.Len <= 0 {
		return reply
	}
	var w resp.Writer
	w.Array(list.Len)
	for i := range list.Len {
		var element []byte
		if element, rest, _ = resp.CutReply(rest); len(places) > 0 && places[0] == i {
			w.Error(errNoScript)
			places = places[1:]
		} else {
			w.Raw(element)
		}
	}
	return w.Buf
}

func byHash(name []byte) bool { return command.Is(name, "evalsha") || command.Is(name, "evalsha_ro") }

// compiles sees that the source in a command, if it has one, gets into the cache. It reports whether the command must wait for that.
func (c *client) compiles(st *step) (waits bool) {
	w := c.worker
	var source []byte
	var scripts script.View
	switch st.spec.Name {
	case "eval", "eval_ro":
		source, scripts = st.args[1], c.state.Scripts(w.scripts)
	case "script|load":
		source, scripts = st.args[2], c.state.LoadedScripts(w.scripts)
	default:
		return false
	}
	if c.compiled || c.state.Rights&st.spec.Rights == 0 || scripts.FindSource(source) != nil {
		return false
	}
	if len(source) <= quickSourceBytes {
		_, _ = scripts.Load(source) // the command itself gives the error
		return false
	}
	if c.busy = true; w.compiler.busy {
		w.compiler.line = append(w.compiler.line, c)
		return true
	}
	w.compiler.busy, source = true, append([]byte(nil), source...)
	w.host.Go(func() {
		_, err := scripts.Load(source)
		w.Do(func() {
			c.compiled, c.compileErr = true, err
			w.compiler.finish(c)
		})
	})
	return true
}

// compiler has a worker compile one long script at a time, since each takes a hundred times its size in memory.
type compiler struct {
	busy bool
	line []*client
}

// finish lets a client go on. If its next script is long too, it joins the end of the line.
func (k *compiler) finish(done *client) {
	done.busy = false
	done.run()
	for k.busy = false; !k.busy && len(k.line) > 0; {
		c := k.line[0]
		k.line[0], k.line, c.busy = nil, k.line[1:], false
		c.run()
	}
}

// noteScript keeps the source that a command names by its hash with the request, and reports false if it is unknown.
func (c *client) noteScript(r *request, st *step) (known bool) {
	if !byHash(st.args[0]) {
		return true
	}
	s := c.state.Scripts(c.worker.scripts).Find(st.args[1])
	if s != nil {
		r.scripts = append(r.scripts, s)
	}
	return s != nil
}

// spellScriptsOut turns each EVALSHA of a request into an EVAL.
func (r *request) spellScriptsOut() {
	args := make([][]byte, r.args)
	for i, rest := 0, r.buf; i < len(args); i++ {
		var e resp.Element
		e, rest, _ = resp.CutElement(rest)
		args[i] = e.Text
	}
	var buf []byte
	for len(args) > 0 {
		var words [][]byte
		if words, args, _ = once.CutCommand(args); byHash(words[0]) {
			name := "EVAL" + string(words[0][len("EVALSHA"):])
			words[0], words[1], r.scripts = []byte(name), r.scripts[0].Source, r.scripts[1:]
		}
		buf = once.AppendCommand(buf, words)
	}
	r.client.heldBytes += len(buf) - len(r.buf)
	r.buf, r.scripts = buf, nil
}
