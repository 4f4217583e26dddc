package client

import (
	"slices"
	"sync/atomic"

	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/loop"
)

// In a handover an application's connections are in two processes, or more, which must still act as one server. So while
// a gateway has relatives, two kinds of command wait for a survey of them that began after the command came: a read, which
// must follow their subscriptions too (unconfirmed.go), and one that names a script which this gateway lacks.

// survey is one call of Relatives.Survey, which a worker's clients share.
type survey struct {
	scripts, done bool
	waiting       []*loop.Task
	subscribers   map[[2]string][]uint64 // that are pending, by user and name
}

// surveyor has a worker make one at a time.
type surveyor struct {
	busy bool
	next *survey // or nil
}

// surveyed is a client's last survey, and the offset in its input up to which commands need no other.
type surveyed struct {
	*survey
	to int64
}

// AddRelative is that of the gateway.
func (g *Hall) AddRelative() (remove func()) {
	g.relatives.Add(1)
	return func() { g.relatives.Add(-1) }
}

// Pending is that of the gateway.
func (g *Hall) Pending() []pubsub.Pending {
	var left atomic.Int32
	left.Store(int32(len(g.Workers)))
	polled := g.Host.NewSignal()
	g.afterArrivals(func() {
		if left.Add(-1) == 0 {
			polled.Notify()
		}
	})
	polled.Wait(g.Config.Timeout) // a worker may hang
	return g.unconfirmed.All()
}

// awaitsRelativesSubscriptions is mustWait for a read of keys, while the gateway has relatives.
func (c *client) awaitsRelativesSubscriptions(st *step) bool {
	if c.awaitsSurvey(st, false) {
		return true
	}
	for key := range st.spec.Keys(st.args) {
		subscribers := c.surveyed.subscribers[[2]string{c.state.Labels().User, string(key)}]
		if slices.ContainsFunc(subscribers, func(id uint64) bool { return id != c.state.ID }) && c.waitsInTime() {
			c.surveyed.to = 0
			return true
		}
	}
	return false
}

// awaitsRelativesScripts is mustWait for a command that brings no script, while the gateway has relatives.
func (c *client) awaitsRelativesScripts(st *step) bool {
	var hashes [][]byte
	if st.spec.ByHash() {
		hashes = st.args[1:2]
	} else if st.spec.Name == "script|exists" {
		hashes = st.args[2:]
	}
	scripts := c.state.Scripts(c.worker.Hall.Scripts)
	return slices.ContainsFunc(hashes, func(hash []byte) bool { return scripts.Find(hash) == nil }) && c.awaitsSurvey(st, true)
}

func (c *client) awaitsSurvey(st *step, scripts bool) bool {
	if at := c.Socket.Offset(); at+int64(len(st.text)) > c.surveyed.to || scripts && !c.surveyed.scripts {
		c.surveyed = surveyed{c.worker.joinSurvey(c.task, scripts), at + int64(c.Socket.Buffered())}
	}
	return !c.surveyed.done
}

// joinSurvey returns one that had not begun, and that posts a task at its end.
func (w *Worker) joinSurvey(task *loop.Task, scripts bool) *survey {
	if w.surveyor.next == nil {
		w.surveyor.next = &survey{subscribers: map[[2]string][]uint64{}}
	}
	s := w.surveyor.next
	s.scripts, s.waiting = s.scripts || scripts, append(s.waiting, task)
	w.startSurvey()
	return s
}

func (w *Worker) startSurvey() {
	s := w.surveyor.next
	if s == nil || w.surveyor.busy {
		return
	}
	w.surveyor = surveyor{busy: true}
	w.Host.Go(func() {
		pending := w.Config.Relatives.Survey(s.scripts)
		w.Do(func() {
			for _, p := range pending {
				name := [2]string{p.User, p.Name}
				s.subscribers[name] = append(s.subscribers[name], p.Client)
			}
			for _, task := range s.waiting {
				task.Post()
			}
			s.done, s.waiting = true, nil
			w.surveyor.busy = false
			w.startSurvey()
		})
	})
}
