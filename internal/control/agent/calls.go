package agent

import (
	"errors"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/controller"
)

// Request is a call from one node to another. One of Join, Admin, Census and Totals is set, or else only Scope.
type Request struct {
	ID       uint64
	Removals int              `cbor:",omitempty"` // with a Join
	Join     *partmap.Node    `cbor:",omitempty"`
	Admin    *admin.Request   `cbor:",omitempty"`
	Census   *Question        `cbor:",omitempty"`
	Totals   *admin.Totals    `cbor:",omitempty"`
	Scope    Scope            `cbor:",omitempty"`
	Nodes    []partmap.NodeID `cbor:",omitempty"` // with the scope Named; with Totals, the voters that are asked
	Floors   *floorsQuestion  `cbor:",omitempty"` // with Totals, from format level 5 on
}

// Response answers a Request.
type Response struct {
	ID uint64
	controller.Result
	Censuses []*Census
	Totals   *admin.Totals   `cbor:",omitempty"`
	Floors   []partmap.Floor `cbor:",omitempty"`
	MapIndex uint64          // of a map in which the request has taken effect
	Refusal  string
	Retry    bool
}

// Err returns the refusal, if there is one.
func (r *Response) Err() error {
	switch {
	case r.Retry:
		return admin.ErrRetry
	case r.Refusal != "":
		return errors.New(r.Refusal)
	}
	return nil
}

type calls struct {
	round    round
	lastCall uint64
	pending  map[uint64]func(*Response)
}

// Call sends a request to a node, which may be this one, and waits for the response.
func (a *Agent) Call(to partmap.NodeID, q Request) *Response {
	timeout := a.Timing.Call
	if q.Census != nil || q.Scope != 0 {
		timeout = 2*censusTime(a.Map.Load()) + time.Duration(len(a.Map.Load().Nodes))*time.Millisecond
	}
	if to == 0 {
		return &Response{Retry: true}
	}
	done, responses := a.host.NewSignal(), make(chan *Response, 1)
	a.Loop.Do(func() {
		a.call(to, q, timeout, func(r *Response) {
			responses <- r
			done.Notify()
		})
	})
	if !done.Wait(2 * timeout) {
		return &Response{Retry: true}
	}
	return <-responses
}

func (a *Agent) call(to partmap.NodeID, q Request, timeout time.Duration, done func(*Response)) {
	if a.lastCall == 0 {
		a.lastCall = uint64(a.self.Boot) // so that an answer to an earlier boot matches nothing
	}
	a.lastCall++
	q.ID = a.lastCall
	timer := a.Loop.NewTask(func() { a.heardResponse(&Response{ID: q.ID, Retry: true}) })
	timer.RunBy(a.host.Now().Add(timeout))
	a.pending[q.ID] = func(r *Response) {
		timer.StopTimer()
		done(r)
	}
	a.send(to, &message{Request: &q})
}

func (a *Agent) heardResponse(r *Response) {
	if done := a.pending[r.ID]; done != nil {
		delete(a.pending, r.ID)
		done(r)
	}
}

func (a *Agent) serve(from partmap.NodeID, q *Request) {
	respond := func(r *Response) {
		r.ID = q.ID
		a.send(from, &message{Response: r})
	}
	switch {
	case q.Totals != nil:
		a.serveTotals(q, respond)
	case q.Census != nil:
		respond(&Response{Censuses: []*Census{a.Node.Census(*q.Census)}})
	case q.Scope != 0:
		a.takeCensus(q, respond)
	case q.Join == nil && q.Admin == nil:
		respond(&Response{Refusal: "this node knows no such request"})
	default:
		a.driver.submit(q, respond)
		a.task.Post()
	}
}
