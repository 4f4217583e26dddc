package check

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"
)

// Kind says what an event records.
type Kind string

// The kinds.
const (
	// KindClock states a source's Uncertainty. Each has one.
	KindClock Kind = "clock"
	// KindCall is one command, or one MULTI…EXEC, and what came back.
	KindCall Kind = "call"
	// KindWatch lists the cluster's Nodes, and states that the record holds
	// every fault from Sent on. P5 is checked only from then.
	KindWatch Kind = "watch"
	// KindFault says that Nodes were not running, or not connected, from Sent
	// to Got. A Got of zero means that the fault never ended. One that spares them may be on a Link.
	KindFault Kind = "fault"
	// KindPlacement says that from Sent on, Nodes hold the copies of Partitions, and Node is their active. With no
	// Partitions, it lists the cluster's nodes. In a record that has none, any node may hold anything.
	KindPlacement Kind = "placement"
	// KindReturn says that Partitions, whose copies had all restarted, were given an active at Got.
	KindReturn Kind = "return"
	// KindGateway says that Node is a gateway, which holds a command for Timeout at most.
	KindGateway Kind = "gateway"
	// KindRelease says that Node, which is not running at Sent, runs the release in Note from then on. No Note means this one.
	KindRelease Kind = "release"
	// KindCalm says that from Sent to Got, faults came one at a time to a healthy cluster. Each was
	// either much shorter than the gateways' timeout, or the failure of one node that the cluster could spare.
	KindCalm Kind = "calm"
	// KindStall says that from Sent to Got, the machine that runs the gateways and their clients was too busy to run a thread.
	KindStall Kind = "stall"
	// KindWatchTrims states that the record holds every Trim. Without it any stream may be told "trimmed".
	KindWatchTrims Kind = "watch-trims"
	// KindTrim is a Trim that took effect between Sent and Got.
	KindTrim Kind = "trim"
	// KindLoss is a disaster at Sent, and a restore or a forced recovery that was over by Got. It may have taken any
	// earlier write of Partitions, or of all if it lists none.
	KindLoss Kind = "loss"
	// KindPublish is a call that publishes its Mark on the channel in Note.
	KindPublish Kind = "publish"
	// KindSubscription is one that was asked for at Sent, and confirmed at Got. Its Reply lists the channel and payload of
	// each message. Its end was asked for at Left, if at all, and came at Ended.
	KindSubscription Kind = "subscription"
	// KindReceipts has a Reply that lists the marks of the publishing transactions that were saved. Their keys had expired by Got.
	// Their messages had to be published by then too.
	KindReceipts Kind = "receipts"
	// KindCache says that Database evicts. Its calls are a SET of each key, and GETs.
	KindCache Kind = "cache"
	// KindCached is a GET with tracking, which is in the record as a call too. Its client kept the reply until Ended.
	KindCached Kind = "cached"
	// KindStuck says that a healed cluster did not do what Note says.
	KindStuck Kind = "stuck"
	// KindFinished says that a workload read back its keys and drained its streams.
	KindFinished Kind = "finished"
)

// The Notes of the faults that some rules know.
const (
	Down     = "down"
	FullDisk = "fault: full disk"
	SlowDisk = "fault: slow disk"
)

// Event is one line of a record. Times are nanoseconds on the source's clock.
// A connection's calls stand in the order sent; other order does not matter, so
// records merge by concatenation.
type Event struct {
	Kind   Kind   `json:"kind"`
	Source string `json:"source"` // the recording process
	Sent   int64  `json:"sent"`
	Got    int64  `json:"got,omitempty"`
	Left   int64  `json:"left,omitempty"`
	Ended  int64  `json:"ended,omitempty"`

	Who      string     `json:"who,omitempty"`
	Conn     int        `json:"conn,omitempty"` // unique within the source
	Node     string     `json:"node,omitempty"` // the client address that the node advertises
	Commands [][]string `json:"commands,omitempty"`
	// Reply answers the last command. It is nil, a string, an int64, an Error or a []any of these.
	Reply any `json:"reply,omitempty"`
	// Broken says why no reply came.
	Broken string `json:"broken,omitempty"`
	// Mark is text in angle brackets that this call, and no other, may write.
	Mark string `json:"mark,omitempty"`
	// Idle says that the caller let the reply wait, so Got does not time the node.
	Idle bool `json:"idle,omitempty"`

	// Atomic says that a bare command across slots must be, since the format level and its pipeline allow it.
	Atomic bool `json:"atomic,omitempty"`
	// Unbundled says that a bare command cannot have led a bundle, since the format level was below 5 until its reply.
	Unbundled bool `json:"unbundled,omitempty"`

	// Draining says that a fault is a gateway's orderly stop.
	Draining bool `json:"draining,omitempty"`

	// Uncertainty bounds the distance between the source's clock and true time.
	Uncertainty time.Duration `json:"uncertainty,omitempty"`
	Timeout     time.Duration `json:"timeout,omitempty"`
	Nodes       []string      `json:"nodes,omitempty"`
	Link        []string      `json:"link,omitempty"` // a gateway and a node
	Database    int           `json:"database,omitempty"`
	Partitions  []int         `json:"partitions,omitempty"`
	Note        string        `json:"note,omitempty"`
	Trim        *Trim         `json:"trim,omitempty"`
}

// Error is an error reply.
type Error struct {
	Text string `json:"error"`
}

// Recorder collects one process's events. It is safe for concurrent use.
type Recorder struct {
	source string
	now    func() int64

	mu     sync.Mutex
	events []Event
	out    *eventWriter // or nil
	conns  int
}

// NewRecorder starts a record. Its clock, now, gives positive nanoseconds and never jumps.
func NewRecorder(source string, uncertainty time.Duration, now func() int64) *Recorder {
	r := &Recorder{source: source, now: now}
	r.Add(Event{Kind: KindClock, Sent: now(), Uncertainty: uncertainty})
	return r
}

// Source names the recording process.
func (r *Recorder) Source() string { return r.source }

// Now reads the record's clock.
func (r *Recorder) Now() int64 { return r.now() }

// NewConn numbers a connection.
func (r *Recorder) NewConn() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.conns++
	return r.conns
}

// Add appends an event.
func (r *Recorder) Add(e Event) {
	e.Source = r.source
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.out != nil {
		r.out.write(e)
	} else {
		r.events = append(r.events, e)
	}
}

// Divert sends later events to w, so that a long record takes no memory. Finish adds the earlier
// ones, and the spans, whose ends were not known when they began.
func (r *Recorder) Divert(w io.Writer) (finish func() error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out = newEventWriter(w)
	return func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.out.finish(r.events)
	}
}

// Watch promises that every later fault of these nodes will be recorded.
func (r *Recorder) Watch(nodes ...string) {
	r.Add(Event{Kind: KindWatch, Sent: r.now(), Nodes: nodes})
}

// WatchTrims promises that the record will hold every time that a copy has given up history.
func (r *Recorder) WatchTrims() { r.Add(Event{Kind: KindWatchTrims, Sent: r.now()}) }

// Fault records that nodes or gateways are about to stop, pause or lose a link, and returns
// the function to call once they run and are connected again.
func (r *Recorder) Fault(what string, nodes ...string) (end func()) {
	return r.begin(Event{Kind: KindFault, Sent: r.now(), Nodes: nodes, Note: what})
}

// LinkFault is Fault for the way between a gateway and a node, which both stay well.
func (r *Recorder) LinkFault(what, gateway, node string) (end func()) {
	return r.begin(Event{Kind: KindFault, Sent: r.now(), Link: []string{gateway, node}, Note: what})
}

// Drain is Fault for a gateway that is told to stop.
func (r *Recorder) Drain(what, gateway string) (end func()) {
	return r.begin(Event{Kind: KindFault, Sent: r.now(), Nodes: []string{gateway}, Note: what, Draining: true})
}

// Calm records that the faults are such as a gateway must hide, until end is called.
func (r *Recorder) Calm() (end func()) { return r.begin(Event{Kind: KindCalm, Sent: r.now()}) }

func (r *Recorder) begin(e Event) (end func()) {
	e.Source = r.source
	r.mu.Lock()
	defer r.mu.Unlock()
	i := len(r.events)
	r.events = append(r.events, e)
	return func() {
		now := r.now()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.events[i].Got = now
	}
}

// Loss records that a restore or a forced recovery has just taken effect, after a disaster at some time.
func (r *Recorder) Loss(what string, since int64, partitions ...int) {
	r.Add(Event{Kind: KindLoss, Sent: since, Got: r.now(), Partitions: partitions, Note: what})
}

// Stuck records that a healed cluster failed to make progress.
func (r *Recorder) Stuck(what string) {
	r.Add(Event{Kind: KindStuck, Sent: r.now(), Note: what})
}

// Events returns the record so far, but for what was diverted.
func (r *Recorder) Events() []Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.events)
}

// Write writes events as JSON lines.
func Write(w io.Writer, events []Event) error { return newEventWriter(w).finish(events) }

type eventWriter struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
	err     error // the first
}

func newEventWriter(w io.Writer) *eventWriter {
	buffer := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	return &eventWriter{buffer: buffer, encoder: encoder}
}

func (w *eventWriter) write(e Event) {
	if w.err == nil {
		w.err = w.encoder.Encode(e)
	}
}

func (w *eventWriter) finish(last []Event) error {
	for _, e := range last {
		w.write(e)
	}
	return cmp.Or(w.err, w.buffer.Flush())
}

// Read undoes Write. It ends after the first error.
func Read(r io.Reader) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		decoder := json.NewDecoder(r)
		decoder.UseNumber()
		decoder.DisallowUnknownFields()
		for n := 1; ; n++ {
			var e Event
			err := decoder.Decode(&e)
			if errors.Is(err, io.EOF) {
				return
			}
			if err == nil {
				e.Reply, err = replyFromJSON(e.Reply)
			}
			if err != nil {
				err = fmt.Errorf("event %d: %w", n, err)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}

func replyFromJSON(v any) (_ any, err error) {
	switch v := v.(type) {
	case nil, string:
		return v, nil
	case json.Number:
		return v.Int64()
	case []any:
		for i := 0; i < len(v) && err == nil; i++ {
			v[i], err = replyFromJSON(v[i])
		}
		return v, err
	case map[string]any:
		if text, ok := v["error"].(string); ok {
			return Error{text}, nil
		}
	}
	return nil, fmt.Errorf("%v is not a reply", v)
}
