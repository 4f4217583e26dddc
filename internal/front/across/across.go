// Package across runs transactions whose keys are in several partitions.
//
// One partition, the home, borrows the keys of the others, its lenders, and runs the whole transaction as one numbered
// write. That write's record is the decision, so nothing is ever prepared at the home, and its own keys are never
// locked. The hottest key should therefore be there.
//
//  1. Lend. The home's active begins an attempt, in memory only, and asks each lender. A lender logs a loan, which locks
//     its keys, and answers once that is saved. Commands on its keys alone are tried there: run and undone, so that only
//     their replies and changes travel. It sends the values of the keys that other commands need.
//  2. Commit. With every answer, the home runs the job. One record has its own changes, the reply, and a debt: the
//     lenders' changes.
//  3. Return. Once that is saved, each lender is sent its share, and logs it in the record that ends the loan.
//  4. Settle. When all of those are saved, the client is answered. A later record lets the home forget the debt.
//
// Loans and debts are in the logs, so they outlive any failure, and a role change waits for nothing. It at most drops
// the attempts. A new active sends its debts again. A lender never ends a loan by itself, but asks the home about one that
// is old. The loan is void if the home has neither its attempt nor a debt for it. Such an absence is reported only by an
// active whose epoch is at least the one in question, once all of its log is saved. No clock decides anything.
//
// A transaction that holds loans may wait only for a younger one. If it meets an older one, it gives its loans back, and
// waits with none. It keeps its age, so it gets through in the end.
//
//	home.go            steps 1 and 2 at the home, with plan.go, pieces.go, decision.go and order.go
//	lender.go          steps 1 and 3 at a lender, and the home's answer to its question
//	clerk.go           steps 3 and 4 at the home, and those questions
//	reads.go           what takes the place of all four if it only reads
//	glimpse.go         a short way for small reads, with sighting.go
//	turns.go           how those that want the same keys take turns
//	sharing.go         how those of one home share their loans instead
//	message.go         what nodes say to each other; calls.go and wire.go carry it
//	delays.go          what becomes of one that meets a long script
//	rounds.go          how their jobs share a worker's time
//	runner.go          runs one of those operations
//
// Package ledger has the state, and journal/transactions.md the designs that lost.
package across

import (
	"sync/atomic"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Office is one worker's part in transactions. Each has its own connections to the other nodes, so no message changes
// threads. Only its worker may use it, but for MapChanged and the counts.
type Office struct {
	env    *exec.Env
	worker *exec.Worker
	lead   *AgeLead
	idle   []*runner

	wires     map[partmap.NodeID]*wire
	resting   map[*loop.Task]uint64               // those in a rest, and the order in which they began it
	looks     map[lookName]*looking               // that await their confirmation
	sightings map[lookName]*sighting              // that await their recheck
	backAt    map[record.PartitionID]host.Instant // when each lender last handed a petition back
	lastTag   uint64
	news      *loop.Task
	clerk     clerk
	rounds    rounds

	// These count the attempts that have ended. One that meets a failover counts as dropped, whatever became of it.
	Committed, Dropped atomic.Uint64
}

// NewOffice returns a worker's.
func NewOffice(env *exec.Env, w *exec.Worker, lead *AgeLead) *Office {
	o := &Office{env: env, worker: w, lead: lead, wires: map[partmap.NodeID]*wire{}, resting: map[*loop.Task]uint64{}, looks: map[lookName]*looking{}}
	o.backAt, o.sightings = map[record.PartitionID]host.Instant{}, map[lookName]*sighting{}
	o.news = w.NewTask(o.followMap)
	o.rounds.task = w.NewTask(o.rounds.beginTurn)
	o.clerk.init(o)
	return o
}

// Desks returns the list on which copies are to offer their desks. A node uses that of one office.
func (o *Office) Desks() *partition.Ready[*partition.Copy] { return o.clerk.offers }

// MapChanged may be called on any thread.
func (o *Office) MapChanged() { o.news.Post() }

// Answerer takes the one answer to a request. The bytes are good only during the call.
type Answerer func(once.Status, []byte)

// Request is a transaction as it comes to its home. All of its memory must be its own.
type Request struct {
	Copy    *partition.Copy
	Job     exec.Job // a numbered write
	Watches []Watch
	Client  *command.Client
	Proto   int
	once.Past
	// Wanted reports whether anybody still waits for the answer.
	Wanted func() bool
	Answer Answerer
	// Running, if set, is called now and then while its script is on another thread.
	Running func()
}

// Watch is a key that must not have changed since a place in its partition's log.
type Watch struct {
	Key   []byte
	Since partition.Receipt
}

func (o *Office) partitionOf(slot int) record.PartitionID {
	return o.env.Keeper().Env.Settings.PartitionOf(slot)
}
