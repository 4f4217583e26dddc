// Package check judges a record of what clients and consumers sent and got
// against Baton's promises, P1 to P10. It shares no code with the server.
//
// It sorts the calls by partition (sort.go), and holds one partition at a time.
// There it works in three passes. The first follows each stream alone (stream.go).
// The second merges all streams into one history for each partition, and
// replays it (history.go). The third looks for an order of each group's commands
// that gives both the replies and that history (linear.go): first by a scout, then with Porcupine.
// Calls that cross groups are then judged as wholes (crossing.go).
package check

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"os"
	"slices"
	"time"
)

// Options tune a check. The zero value is ready for use.
type Options struct {
	// Timeout bounds each search for an order. Running out is a violation.
	Timeout time.Duration
	// ExpirySlack is how much sooner than its deadline a key may expire, since the
	// nodes' clocks differ from each other and from the record's.
	ExpirySlack time.Duration
	// Shortening is the share of its lifetime by which a key may expire sooner still.
	Shortening float64
	// Revived lists the abandoned changes that forced recoveries brought back. They may be of refused writes.
	Revived []Revival
	// Skew gives the correction of the clocks, in milliseconds, by which a branch's times are told. Nil is none.
	Skew func(partition int, branch string) int64
	// ClockDrift is the fraction by which a gateway's clock may be slow or fast.
	ClockDrift float64
	// HistoryAge is the nodes' limit on the age of history, if they have one.
	HistoryAge time.Duration
	// SlowestWrite is how long the machines can keep a write waiting with no fault. A timeout within that needs no outage.
	SlowestWrite time.Duration
	// Aftermath is how long a partition may take to serve once its faults are over. The default is P5's limit.
	Aftermath time.Duration
	// Hint yields a partition's transactions after a sequence, which help to find an order where no consumer saw them
	// (hints.go). It is not trusted, and may be nil.
	Hint func(partition int, after int64) iter.Seq[[]Change]
}

// Revival is the end of an old copy's log, which a later active had abandoned. When a forced recovery has only that copy,
// nothing is left to tell those changes from saved ones.
type Revival struct {
	Partition      int
	After, Through int64 // sequences
}

// Defaults for Options.
const (
	DefaultTimeout     = 30 * time.Second
	DefaultExpirySlack = 250 * time.Millisecond
)

// forever is later than every time in a record, with room to add to it.
const forever = math.MaxInt64 / 2

type checker struct {
	Options
	report  Report
	shelves shelves
	recalls map[int][]*Event // evidence that is yet to be filled in, by serial

	// These stay in memory for the whole check.
	margins    map[string]int64 // by source
	timedKeys  map[string]bool  // the hashes whose fields may have deadlines; nil if none
	faults     faults
	layout     layout
	losses     []*call
	gateways   gateways
	sweeps     sweepFacts
	caches     caches
	crossings  crossings
	senders    map[connID]*sender
	opened     map[connID]map[int]bool // the partitions for which each connection has asked
	cutShort   bool                    // it has only the record up to a disaster
	history    string
	count      int
	partitions map[int]bool
	marked     map[string]markWriter
	trims      []*call
	trimsKnown bool

	// These are here only while they are judged.
	messages messages
	calls    []*call // those that name a key of the partition, undivided
}

// partition gathers what the record says of one partition.
type partition struct {
	id         int
	losses     spans
	calls      []*call
	groups     map[string][]*call
	views      []view
	streams    []*stream
	deliveries []delivery
	snapshots  []*snapshot
	named      map[string][]*call
	history
	writeWaits, streamWaits waits
}

// Check judges the events of one or more sources. It uses real threads and
// time, so call it outside the simulator.
func Check(events []Event, options Options) Report {
	k := newChecker(options, memoryShelves{})
	var s survey
	for i := range events {
		k.read(&s, &events[i])
	}
	return k.judge(&s)
}

// Spooled is Check for a record that need not fit in memory. It reads the events once, and keeps them in scratch,
// an empty file that grows to somewhat more than the record's size.
func Spooled(events iter.Seq2[Event, error], scratch *os.File, options Options) (Report, error) {
	disk := &spool{file: scratch, shelves: map[shelf]*spooledShelf{}}
	k := newChecker(options, disk)
	var s survey
	for e, err := range events {
		if err = cmp.Or(err, disk.err); err != nil {
			return Report{}, err
		}
		k.read(&s, &e)
	}
	report := k.judge(&s)
	if disk.err != nil {
		return Report{}, disk.err
	}
	return report, nil
}

func newChecker(options Options, store shelves) *checker {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.ExpirySlack = cmp.Or(options.ExpirySlack, DefaultExpirySlack)
	options.Aftermath = cmp.Or(options.Aftermath, time.Duration(limit))
	return &checker{
		Options: options, shelves: store, recalls: map[int][]*Event{}, margins: map[string]int64{},
		senders: map[connID]*sender{}, opened: map[connID]map[int]bool{}, partitions: map[int]bool{}, marked: map[string]markWriter{},
		layout:   layout{placements: map[int][]*call{}, outages: map[route]spans{}, ties: map[int][]tie{}},
		caches:   caches{reads: map[string][]*call{}},
		gateways: newGateways(), crossings: newCrossings(),
		sweeps: sweepFacts{named: map[string]int64{}, counted: map[string]*call{}},
	}
}

func (k *checker) judge(s *survey) Report {
	if !k.learnSetting(s) {
		return k.report
	}
	k.openInquests(s.doubts)
	for c := range k.shelves.all(shelf{topic: ofRecord}) {
		k.sort(c)
	}
	k.checkCauses()
	k.checkFailures()
	k.checkLines()
	k.checkTrims()
	k.checkSweeps()
	k.checkMessages()
	k.checkCaches()
	for c := range k.shelves.all(shelf{topic: ofGateways}) {
		k.checkRelayed(c)
	}
	for _, id := range slices.Sorted(maps.Keys(k.partitions)) {
		k.checkPartition(id)
	}
	k.checkUnserved()
	k.checkCrossings()
	k.fillInEvidence()
	for _, loss := range k.losses {
		if !k.cutShort {
			k.checkBefore(loss, s)
		}
	}
	return k.report
}

func (k *checker) checkPartition(id int) {
	p := &partition{id: id, losses: k.lossesOf(id), groups: map[string][]*call{}, named: map[string][]*call{}}
	streams := connections{}
	for c := range k.shelves.all(shelf{topic: ofPartition, partition: id}) {
		if isStreamCall(c) {
			k.followCall(streams, p, c)
			continue
		}
		if c.Role != portion {
			k.calls = append(k.calls, c)
		}
		if c.Role != divided {
			p.file(c)
		}
	}
	for _, c := range k.calls {
		if c.Relayed && blocksFor(c) > 0 {
			k.checkRelayed(c)
		}
	}
	k.calls = nil
	k.mergeHistory(p)
	k.checkWrites(p)
	k.checkOrder(p)
	k.checkLingering(p)
	for _, tag := range slices.Sorted(maps.Keys(p.groups)) {
		k.addFlushes(p, tag)
		k.checkGroup(p, tag)
	}
	for _, name := range slices.Sorted(maps.Keys(p.named)) {
		k.checkNamed(p, name)
	}
	k.noteCrossings(p)
	k.report.Waits = append(k.report.Waits, Wait{id, p.writeWaits.longest(), p.streamWaits.longest()})
}

// recall stands in evidence for a call that has left memory.
func (k *checker) recall(serial int) *call {
	e := &Event{}
	k.recalls[serial] = append(k.recalls[serial], e)
	return &call{Event: e}
}

func (k *checker) fillInEvidence() {
	if len(k.recalls) == 0 {
		return
	}
	for c := range k.shelves.all(shelf{topic: ofRecord}) {
		for _, e := range k.recalls[c.Serial] {
			*e = *c.Event
		}
	}
}

func (k *checker) parseInfo(c *call, fields []string) (Info, bool) {
	info, err := ParseInfo(c.Reply, fields...)
	if err != nil {
		k.violate(RuleReply, "%v", err).by(c)
		return info, false
	}
	if k.history = cmp.Or(k.history, info.History); info.History != "" && info.History != k.history {
		k.violate(RuleReply, "the history id changed from %s", k.history).by(c)
	}
	return info, true
}

// shape returns a call's group and whether it may write, if the model knows it.
func shape(c *call) (tag string, writes, known bool) {
	commands := c.Commands
	if n := len(commands); n > 2 && commands[0][0] == "MULTI" && commands[n-1][0] == "EXEC" {
		commands = commands[1 : n-1]
	} else if n > 1 {
		return "", false, false
	}
	for i, args := range commands {
		key, w, ok := describe(args)
		if !ok || i > 0 && Tag(key) != tag {
			return "", false, false
		}
		tag, writes = Tag(key), writes || w
	}
	return tag, writes, true
}

func (p *partition) file(c *call) {
	tag, writes, _ := shape(c)
	p.calls, p.groups[tag] = append(p.calls, c), append(p.groups[tag], c)
	if writes && !c.Idle && blocksFor(c) == 0 {
		p.writeWaits.began(c.Sent)
		if c.Fate == answered {
			p.writeWaits.served(c.Got)
		}
	}
}

func (k *checker) violate(rule Rule, format string, args ...any) *Violation {
	v := &Violation{Rule: rule, What: fmt.Sprintf(format, args...)}
	if k.report.Counts == nil {
		k.report.Counts = map[Rule]int{}
	}
	if k.report.Counts[rule]++; k.report.Counts[rule] <= examplesPerRule {
		k.report.Violations = append(k.report.Violations, v)
	}
	return v
}
