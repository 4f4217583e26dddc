// Package admit decides when a gateway has room for a command: its windows, its lines and its overloads.
//
// It deals only in weights and times. A command that has not started is never in doubt, and what was charged is released once.
package admit

import (
	"slices"

	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Clients share a worker's time, and the windows of its queues and links (window.go). A command starts only if both
// have room, and nobody else is waiting for that. Otherwise it stays in its client's input, and the client waits in
// line for a turn (line.go). A command that has not begun cannot be in doubt, and costs nothing if its client leaves.
//
// A worker's room is what it may start in one round. It reads and writes each link once a round, so if it took all the
// input of a thousand pipelines, it would start far more than it could finish.

const (
	// A round may start roundWeight for each linksPerRound links, since it writes to them all, up to mostRounds times that.
	roundWeight, linksPerRound, mostRounds = 128 << 10, 8, 16
	// A turn is short enough for everybody in line to have one in two periods, but no longer than turnWeight. On the
	// worker it is long enough to be worth its system calls.
	turnWeight, leastWorkerTurn = 32 << 10, 8 << 10
	// LoneWeight is the most for a client's only command, which needs no turn. A round reads few enough sockets to bound those.
	LoneWeight = 2 << 10
	// RefusalWeight is what a refusal takes of a round.
	RefusalWeight = 24
	// RefusalReads is in how many reads a turn refuses what it finds.
	RefusalReads = 8
)

// Turns is one worker's lines, and what it knows of the load.
type Turns struct {
	*base.Thread
	Overload   overload
	Sharing    sharing
	ReplySizes replySizes

	Line      Line
	Opened    []*Window // that have clients in line, and may have room
	Task      *loop.Task
	RoundLeft int
	Waiting   int // clients in any of its lines
	tickets   uint64

	// The turn that is under way, if client is not nil.
	Client *Waiter
	From   *Line
	Left   int
	Spent  bool // the last command was refused, since nothing is left
}

// Start readies t, which must not be copied afterwards.
func (t *Turns) Start(on *base.Thread) {
	t.Thread, t.RoundLeft = on, roundWeight
	t.Task = on.NewTask(func() {}) // which only brings a round about
}

// TurnIn returns the weight of a turn in a line.
func (t *Turns) TurnIn(l *Line) int {
	least := 1
	if l == &t.Line {
		least = leastWorkerTurn
	}
	round := 2 * t.Lately(l)
	if l == &t.Line && t.Refuses() { // what is served has waited once round the line
		round = t.Lately(l) * 5 / 4
	}
	return min(max(round/(l.Waiting+1), least), turnWeight)
}

// ServeLines ends a round's starting of commands. The windows' lines have a round's room of their own, so that neither
// they nor the worker's can starve the other.
func (t *Turns) ServeLines() {
	round := roundWeight * min(max(int(t.LinksUp.Load())/(t.Config.Workers*linksPerRound), 1), mostRounds)
	owed := max(round/2-t.RoundLeft, 0) // or lone commands could starve the line
	for t.RoundLeft += owed; t.Line.Waiting > 0 && t.RoundLeft > 0; {
		t.giveTurn(&t.Line)
	}
	t.Line.Done.Add(max(round+owed-t.RoundLeft, 0), t.Now, t.Period())
	served := 0
	for t.RoundLeft = round; served < len(t.Opened) && t.RoundLeft > 0; served++ {
		win := t.Opened[served]
		if win.opened = win.Waiting > 0 && t.HasRoomIn(win); win.opened {
			t.Opened = append(t.Opened, win)
			t.giveTurn(&win.Line)
		}
	}
	t.Opened, t.RoundLeft = slices.Delete(t.Opened, 0, served), round
}

func (t *Turns) giveTurn(l *Line) {
	t.From, t.Left = l, t.TurnIn(l)
	c := t.next(l)
	own := l == &t.Line
	if own && c.rest.until != 0 {
		t.Left = c.rest.weight
	} else if own && t.Refuses() {
		c.rest.until = t.Now.Add(t.Period())
	}
	t.Client = c
	c.TakeTurn()
	if t.Client = nil; own {
		c.rest.weight = t.Left
	}
}

// rest is what a client has left of a turn in its worker's line, while commands are being refused. Most turns are cut
// short, as by a write that must wait a moment for a read. If the client then went to the back, what it is served would
// have waited several times round the line.
type rest struct {
	weight int
	until  host.Instant // or 0 if it has none
}

// resumes is given a client that joins its worker's line, and reports whether that is to go on with its turn.
func (t *Turns) resumes(c *Waiter) bool {
	if t.Client == c || t.Now >= c.rest.until || c.rest.weight <= 0 && !c.Arrears.Refusing {
		c.rest.until = 0
	}
	return c.rest.until != 0
}
