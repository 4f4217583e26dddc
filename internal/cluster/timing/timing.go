// Package timing holds every duration of the control plane, and checks how they relate.
//
// None is needed for a right answer. They decide only how soon a failure is mended, and how often a live node is taken for failed.
package timing

import (
	"errors"
	"fmt"
	"reflect"
	"time"
)

// Config is a node's durations. It does not change while the node runs.
type Config struct {
	// Heartbeats.
	Beat      time.Duration // between heartbeats, while a node or one of its peers is busy
	RestBeat  time.Duration // and at rest
	RestAfter time.Duration // with nothing to do, before a node is at rest
	RestRound time.Duration // between whole rounds of ticks at rest
	FlowRound time.Duration // and between the actives' ticks while writes flow freely
	Doze      time.Duration // in which a resting node gathers its peers' heartbeats

	// Lease is the shortest lease that an active asks for, with read-leases. It is long enough that a busy machine's
	// ordinary jitter does not make reads wait.
	Lease time.Duration

	// Suspicion. See package detect.
	Timeout       time.Duration // the least that a peer may keep something waiting; measured delays raise it
	SteadyTimeout time.Duration // takes its place under a steady load that meets no delays
	MostSlack     time.Duration // by which they may raise it; the rest of a failover needs two thirds of a gateway's timeout
	Late          time.Duration // that a peer whose pulse answers may do no work
	LateAtWork    time.Duration // that it may send no heartbeat, while it does acknowledge writes
	Silence       time.Duration // the least that a peer may be silent while nothing waits for it
	Doubt         time.Duration // the same, for a node that hears none of its peers
	Jitter        time.Duration // stalls up to this long are no sign of overload
	StallHalfLife time.Duration // after which a measured delay counts for half
	CongestedTrip time.Duration // several round trips in a row that are this slow show a queue
	FirstContact  time.Duration // extra for a new peer, which has to connect
	SlowDelay     time.Duration // a peer's heartbeats and syncs may always take this long
	StrikeGap     time.Duration // between two signs that a peer is slow, for both to count
	StrikeMemory  time.Duration // for which they count
	HungSync      time.Duration // after which a node is not ready

	// Connections between agents.
	Redial         time.Duration // of silence, before a peer is dialled afresh
	IdleConnection time.Duration // before one that is unused is closed
	Resend         time.Duration // before a change of the map that was not confirmed counts as lost
	Call           time.Duration // for the answer to a request

	// Elections.
	Election      time.Duration // that the leader of a small group may be silent while nothing waits for it; it beats six times in that
	Stagger       time.Duration // the most between one voter's candidacy and the next
	Candidacy     time.Duration // that one election may take
	Canvass       time.Duration // between a restarted voter's requests for reports
	LeaderReport  time.Duration // that it waits for the leader's, once it has enough others
	ElectionStall time.Duration // of failed elections, before it collects reports again

	// The controller.
	Report       time.Duration    // between a node's reports, when nothing changes
	Unreported   time.Duration    // before a node that nobody accuses is taken for failed
	Return       time.Duration    // that a node which was cut off may take to reach its peers again
	Probation    time.Duration    // within which a second failure is a strike
	Shun         [4]time.Duration // that a node which has failed or been slow is held back, by its strikes
	Wave         time.Duration    // between commands that start fills
	Review       time.Duration    // between decisions, when there is no news
	RebuildAfter time.Duration    // that a node may be down before its copies are placed elsewhere
	SilentVoter  time.Duration    // that a voter may be down and silent before it is taken for dead

	// The steady clock.
	ClockStep time.Duration // wall clocks that are further off than this were set, and have not drifted
	ClockSave time.Duration // the most between two saves of the time, while a key has a deadline
	ClockWait time.Duration // for a third wall clock, before it starts from fewer

	// The watchdog.
	Look  time.Duration // between its looks at the loops
	Stuck time.Duration // that a loop may spend on one task
}

// longestLate is two thirds of a gateway's usual timeout.
const longestLate = 1200 * time.Millisecond

// New returns the durations for a node's two settings. Neither changes anything that its peers expect
// of it, such as how often it sends heartbeats, so nodes need not agree on them.
func New(failureTimeout, rebuildAfter time.Duration) *Config {
	const ms, s = time.Millisecond, time.Second
	timeout := max(failureTimeout, 50*ms)
	silence := timeout + 250*ms
	return &Config{
		Beat: 37500 * time.Microsecond, RestBeat: 65625 * time.Microsecond, RestAfter: s, RestRound: 500 * ms, FlowRound: 100 * ms, Doze: 4 * ms, Lease: 16 * ms,
		Timeout: timeout, SteadyTimeout: failureTimeout, MostSlack: 550 * ms, Doubt: silence + 900*ms, Silence: silence, Jitter: 10 * ms, StallHalfLife: 3 * s, CongestedTrip: 30 * ms, FirstContact: s,
		Late: longestLate, LateAtWork: 2 * s,
		SlowDelay: timeout, StrikeGap: 150 * ms, StrikeMemory: 1200 * ms, HungSync: s,
		Redial: max(1500*ms, silence), IdleConnection: max(5*s, silence), Resend: s, Call: 3 * s,
		Election: 300 * ms, Stagger: 30 * ms, Candidacy: 750 * ms, Canvass: 50 * ms, LeaderReport: 200 * ms, ElectionStall: 2 * s,
		Report: s, Unreported: max(3*s, silence), Return: 2 * s, Probation: 10 * s, Shun: [...]time.Duration{0, 2 * s, 8 * s, 30 * s},
		Wave: 100 * ms, Review: 250 * ms, RebuildAfter: rebuildAfter, SilentVoter: 60 * s,
		ClockStep: s, ClockSave: 250 * ms, ClockWait: s, Look: 250 * ms, Stuck: 2 * s,
	}
}

// Check reports each duration that is not positive, and each pair that is the wrong way round.
func (c *Config) Check() error {
	var wrong []error
	for field, value := range reflect.ValueOf(*c).Fields() {
		if d, ok := value.Interface().(time.Duration); ok && d <= 0 {
			wrong = append(wrong, fmt.Errorf("%s is %v, but must be positive", field.Name, d))
		}
	}
	for _, r := range []struct {
		short, long time.Duration
		rule, why   string
	}{
		{c.Beat, c.RestBeat, "Beat <= RestBeat", "resting would cost more than working"},
		{c.FlowRound, c.RestRound, "FlowRound <= RestRound", "resting would cost more than working"},
		{8 * c.Doze, c.RestBeat, "8 Doze <= RestBeat", "dozing would make heartbeats late"},
		{4 * c.RestBeat, c.Silence, "4 RestBeat <= Silence", "one late heartbeat would raise suspicion"},
		{c.Silence, c.Redial, "Silence <= Redial", "a peer in good standing would lose its connections"},
		{c.Redial, c.IdleConnection, "Redial <= IdleConnection", "a connection in use would be closed"},
		{4 * c.Stagger, c.Election, "4 Stagger <= Election", "taking turns would outlast the timeout"},
		{c.Stagger, c.Candidacy, "Stagger <= Candidacy", "a candidate would give up within its turn"},
		{2 * c.Canvass, c.LeaderReport, "2 Canvass <= LeaderReport", "one lost request would depose the leader"},
		{c.Candidacy, c.ElectionStall, "Candidacy <= ElectionStall", "one election would count as a stall"},
		{3 * c.Report, c.Unreported, "3 Report <= Unreported", "one lost report would fail a node"},
		{c.Silence, c.Unreported, "Silence <= Unreported", "reports, which go with heartbeats, would come too late"},
		{c.SteadyTimeout, c.Timeout, "SteadyTimeout <= Timeout", "a steady load would make a node more patient"},
		{c.Timeout, c.Silence, "Timeout <= Silence", "waiting for a peer would make a node more patient"},
		{c.Late, longestLate, "Late <= 1.2 s", "gateways would give up on a hung node before it was failed over"},
		{c.Late, c.LateAtWork, "Late <= LateAtWork", "work would count against a late peer"},
		{c.LateAtWork + c.Report, c.Unreported, "LateAtWork + Report <= Unreported", "the controller would give up on a late node before its peers"},
		{2 * c.Beat, c.StrikeGap, "2 Beat <= StrikeGap", "one stall would earn two strikes"},
		{4 * c.StrikeGap, c.StrikeMemory, "4 StrikeGap <= StrikeMemory", "no peer could be found slow"},
		{c.Review, c.Report, "Review <= Report", "a slow node would be let back in between two decisions"},
		{4 * c.Look, c.Stuck, "4 Look <= Stuck", "the watchdog would judge by too few looks"},
	} {
		if r.short > r.long {
			wrong = append(wrong, fmt.Errorf("%s does not hold (%v and %v), so %s", r.rule, r.short, r.long, r.why))
		}
	}
	return errors.Join(wrong...)
}
