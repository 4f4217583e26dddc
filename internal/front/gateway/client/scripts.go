package client

import (
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/loop"
)

// A gateway keeps the scripts that its clients load or run, in the same kind of cache as a node's.
// It sends only a script's hash, and the source if the node turns out not to have it.

// quickSourceBytes is the longest script that a worker compiles itself.
const quickSourceBytes = 2 << 10

// compiles sees that the source in a command, if it has one, gets into the cache. It reports whether the command must wait for that.
func (c *client) compiles(st *step) (waits bool) {
	w := c.worker
	source := st.spec.Source(st.args)
	if source == nil {
		return w.Hall.relatives.Load() > 0 && c.awaitsRelativesScripts(st)
	}
	scripts := c.state.Scripts(w.Hall.Scripts)
	if st.spec.Scope != command.Script {
		scripts = c.state.LoadedScripts(w.Hall.Scripts)
	}
	if c.compiled || c.state.Rights&st.spec.Rights == 0 || scripts.FindSource(source) != nil {
		return false
	}
	if len(source) <= quickSourceBytes {
		_, _ = scripts.Load(source) // the command itself gives the error
		st.mayPublish = st.spec.MayPublish(st.args, w.Hall.Scripts)
		return false
	}
	if c.busy = true; w.compiler.busy {
		w.compiler.line = append(w.compiler.line, c)
		return true
	}
	w.compiler.busy, source = true, append([]byte(nil), source...)
	w.compiler.start(w, len(source), func() {
		_, err := scripts.Load(source)
		w.Do(func() {
			c.compiled, c.compileErr = true, err
			w.compiler.finish(c)
		})
	})
	return true
}

// compileFactor is how many times its size in memory a script takes to compile.
const compileFactor = 128

// compiler has a worker compile one long script at a time, and take turns with the others for the memory.
type compiler struct {
	busy bool
	line []*client

	task        *loop.Task
	claim       allowance.Claim
	sourceBytes int
	next        func() // that waits for the claim, or nil
}

// start runs a compilation on another thread, once there is room.
func (k *compiler) start(w *Worker, sourceBytes int, compile func()) {
	if k.task == nil {
		k.task = w.NewTask(func() {
			if k.next != nil && k.claim.Ask(compileFactor*k.sourceBytes) {
				w.Host.Go(k.next)
				k.next = nil
			}
		})
		k.claim = w.Hall.uploads.Claim(allowance.Replies, k.task)
	}
	k.sourceBytes, k.next = sourceBytes, compile
	k.task.Post()
}

// finish lets a client go on. If its next script is long too, it joins the end of the line.
func (k *compiler) finish(done *client) {
	k.claim.Release()
	done.busy = false
	done.run()
	for k.busy = false; !k.busy && len(k.line) > 0; {
		c := k.line[0]
		k.line[0], k.line, c.busy = nil, k.line[1:], false
		c.run()
	}
}

// noteScript keeps the source that a command names by its hash with the request, and reports false if it is unknown.
func (c *client) noteScript(r *queue.Request, st *step) (known bool) {
	if !st.spec.ByHash() {
		return true
	}
	s := c.state.Scripts(c.worker.Hall.Scripts).Find(st.args[1])
	if s != nil {
		r.Scripts = append(r.Scripts, s)
	}
	return s != nil
}

// lacksScripts reports whether a script that a request names has been flushed or dropped since it was noted.
func (c *client) lacksScripts(r *queue.Request) bool {
	scripts := c.state.Scripts(c.worker.Hall.Scripts)
	return slices.ContainsFunc(r.Scripts, func(s *script.Script) bool { return !scripts.Knows(s) })
}
