// Package check judges a record of what clients and consumers sent and got
// against Baton's promises, P1 to P10. It shares no code with the server.
//
// It works in three passes. The first follows each stream alone (stream.go).
// The second merges all streams into one history for each partition, and
// replays it (history.go). The third asks Porcupine for an order of each
// group's commands that gives both the replies and that history (linear.go).
// Calls that cross groups are then judged as wholes (crossing.go).
package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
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
	// ClockDrift is the fraction by which a gateway's clock may be slow.
	ClockDrift float64
	// HistoryAge is the nodes' limit on the age of history, if they have one.
	HistoryAge time.Duration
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

// call is a recorded call, with times that surely enclose it.
type call struct {
	*Event
	sent, got int64
	conn      connID
	outcome   outcome
	relayed   bool  // by a gateway
	crosses   bool  // it is atomic across groups
	whole     *call // the crossing that it is a part of, if any

	mayBeForwarded bool // by a node
}

type connID struct {
	source string
	number int
}

type outcome uint8

const (
	answered outcome = iota
	refused          // certainly not applied
	doubtful         // perhaps applied, now or later
)

// refusals are the errors that mean "certainly not applied".
var refusals = []string{
	"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "UNAVAILABLE", "CLUSTERDOWN_UNAVAILABLE", "LOADING", "READONLY", "MASTERDOWN", "NOREPLICAS",
	"NOSCRIPT", "OOM", "BUSY", "MISCONF", "EXECABORT", "DEPOSED",
}

func (c *call) args() []string { return c.Commands[0] }

type checker struct {
	Options
	timedKeys  map[string]bool // the hashes whose fields may have deadlines; nil if none
	report     Report
	calls      []*call
	faults     faults
	gateways   gateways
	messages   messages
	crossings  crossings
	lossEnded  int64 // when the last restore or forced recovery was over, or zero
	history    string
	count      int
	partitions map[int]*partition
	marked     map[string]*call
	trims      []*call
	trimsKnown bool
}

// partition gathers what the record says of one partition.
type partition struct {
	id         int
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

func (k *checker) partition(id int) *partition {
	if k.partitions[id] == nil {
		k.partitions[id] = &partition{id: id, groups: map[string][]*call{}, named: map[string][]*call{}}
	}
	return k.partitions[id]
}

// Check judges the events of one or more sources. It uses real threads and
// time, so call it outside the simulator.
func Check(events []Event, options Options) Report {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.ExpirySlack = cmp.Or(options.ExpirySlack, DefaultExpirySlack)
	k := &checker{Options: options, partitions: map[int]*partition{}, marked: map[string]*call{}}
	k.gateways.timeouts, k.crossings.watches = map[string]int64{}, map[connID][]watchedKey{}
	k.load(events)
	if !k.learnLayout() {
		return k.report
	}
	k.noteForwardable()
	k.checkTrims()
	k.noteTimedKeys()
	k.checkSweeps()
	k.checkMessages()
	streams := connections{}
	for _, c := range k.calls {
		switch {
		case strings.HasPrefix(c.args()[0], "CHANGES."):
			k.checkTimely(c)
			k.followCall(streams, c)
		case sweeps(c):
		case spansSlots(c):
			k.fileParts(c)
		default:
			for _, part := range k.split(c) {
				k.fileCommand(part)
			}
		}
	}
	k.checkGateways()
	for _, id := range slices.Sorted(maps.Keys(k.partitions)) {
		p := k.partitions[id]
		k.mergeHistory(p)
		k.checkWrites(p)
		k.checkOrder(p)
		k.checkLingering(p)
		for _, tag := range slices.Sorted(maps.Keys(p.groups)) {
			k.checkGroup(p, tag)
		}
		for _, name := range slices.Sorted(maps.Keys(p.named)) {
			k.checkNamed(p, name)
		}
		k.report.Waits = append(k.report.Waits, Wait{id, p.writeWaits.longest(), p.streamWaits.longest()})
	}
	k.checkCrossings()
	return k.report
}

func (k *checker) load(events []Event) {
	uncertainty := map[string]int64{}
	called, finished := map[string]bool{}, map[string]bool{}
	for _, e := range events {
		if e.Kind == KindClock {
			if _, again := uncertainty[e.Source]; again {
				k.violate(RuleRecord, "two sources are named %q", e.Source)
			}
			uncertainty[e.Source] = int64(e.Uncertainty)
		}
		if e.Kind == KindGateway {
			k.gateways.timeouts[e.Node] = int64(e.Timeout)
		}
	}
	for i := range events {
		e := &events[i]
		u, ok := uncertainty[e.Source]
		if !ok {
			k.violate(RuleRecord, "source %q does not state its clock's uncertainty", e.Source)
			uncertainty[e.Source] = 0
		}
		if len(uncertainty) == 1 {
			u = 0 // one clock agrees with itself
		}
		c := &call{Event: e, sent: e.Sent - u, got: e.Got + u, conn: connID{e.Source, e.Conn}}
		switch e.Kind {
		case KindCall:
			called[e.Source] = true
			k.loadCall(c)
		case KindPublish, KindSubscription, KindReceipts:
			k.loadMessages(c)
		case KindWatch, KindFault:
			k.faults.add(c)
		case KindWatchTrims:
			k.trimsKnown = true
		case KindTrim:
			k.loadTrim(c)
		case KindLoss:
			k.lossEnded = max(k.lossEnded, c.got)
		case KindStuck:
			k.violate(RuleProgress, "%s", e.Note)
		case KindFinished:
			finished[e.Source] = true
		case KindCalm:
			k.gateways.calms = append(k.gateways.calms, c)
		case KindStall:
			k.gateways.stalls = append(k.gateways.stalls, c)
		case KindClock, KindGateway:
		default:
			k.violate(RuleRecord, "event %d is of unknown kind %q", i+1, e.Kind)
		}
	}
	for _, source := range slices.Sorted(maps.Keys(called)) {
		if !finished[source] {
			k.violate(RuleProgress, "source %q did not finish its read-back and drain", source)
		}
	}
	k.report.Timed = len(k.faults.nodes) > 0
}

func (k *checker) loadCall(c *call) {
	if len(c.Commands) == 0 || c.Sent < 0 || c.Got < c.Sent || c.got >= forever || slices.ContainsFunc(c.Commands, func(args []string) bool { return len(args) == 0 }) {
		k.violate(RuleRecord, "a call is empty, or its times are impossible").by(c)
		return
	}
	code, refusals := Code(c.Reply), refusals
	if _, c.relayed = k.gateways.timeouts[c.Node]; c.relayed {
		refusals = gatewayRefusals
	}
	switch {
	case c.Answered() && (c.Reply != nil || len(c.Commands) == 1):
		k.report.Answered++
	case c.Answered(), c.Broken == "" && slices.Contains(refusals, code): // the first is an EXEC that WATCH stopped
		c.outcome = refused
		k.report.Refused++
	default:
		if c.Broken == "" && code != "UNKNOWN" {
			k.violate(RuleReply, "a well-formed request got an error that is neither a refusal nor UNKNOWN").by(c)
		}
		c.outcome = doubtful
		k.report.Doubtful++
	}
	k.noteMark(c)
	k.calls = append(k.calls, c)
}

func (k *checker) noteMark(c *call) {
	if other := k.marked[c.Mark]; other != nil {
		k.violate(RuleRecord, "two calls have one mark").by(other, c)
	} else if c.Mark != "" {
		k.marked[c.Mark] = c
	}
}

func (k *checker) learnLayout() bool {
	for _, c := range k.calls {
		if c.args()[0] != "CHANGES.INFO" || c.outcome != answered {
			continue
		}
		if info, ok := k.parseInfo(c, InfoFields); ok && info.Partitions > 0 && info.Partitions <= Slots {
			k.count = int(info.Partitions)
		}
	}
	if k.count == 0 {
		k.violate(RuleRecord, "no reply to CHANGES.INFO gives the number of partitions")
	}
	return k.count > 0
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

func (k *checker) fileCommand(c *call) {
	tag, writes, known := shape(c)
	if !known {
		k.violate(RuleRecord, "the model does not know this call").by(c)
		return
	}
	p := k.partition(PartitionOf(tag, k.count))
	p.calls, p.groups[tag] = append(p.calls, c), append(p.groups[tag], c)
	if writes && !c.Idle && blocksFor(c) == 0 {
		p.writeWaits.began(c.Sent)
		if c.outcome == answered {
			p.writeWaits.served(c.Got)
		}
	}
}

// afterLoss reports whether a call came after every restore and forced recovery.
func (k *checker) afterLoss(c *call) bool { return k.lossEnded == 0 || c.sent > k.lossEnded }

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
