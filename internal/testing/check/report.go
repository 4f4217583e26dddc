package check

import (
	"fmt"
	"strings"
	"time"
)

// Rule names one thing that is checked, after the promise that it serves.
type Rule string

// The rules.
const (
	RuleStreamed     Rule = "P1 streamed"      // a group's stream is exactly the effect of its applied calls
	RuleSaved        Rule = "P1 saved"         // a new stream knows of every change acknowledged or delivered
	RuleRollback     Rule = "P1 rollback"      // saved changes leave history only by a restore or a forced recovery
	RuleTrim         Rule = "P1 trim"          // history is given up only for a stated cause that held, and only then is a stream told so
	RuleSequence     Rule = "P2 sequence"      // a stream has no gap, duplicate or reordering
	RuleAgreement    Rule = "P2 agreement"     // all consumers get the same change at each sequence
	RuleTransaction  Rule = "P2 transaction"   // a transaction is delivered whole
	RuleReplay       Rule = "P2 replay"        // each change fits the state before it
	RuleSnapshot     Rule = "P2 snapshot"      // a snapshot is marked, and is the exact state at its sequence
	RuleEnd          Rule = "P3 end"           // a stream ends once, with a reason, and nothing follows
	RuleBranch       Rule = "P3 branch"        // nothing comes from a later epoch or an abandoned branch
	RuleLingering    Rule = "P3 lingering"     // a stream does not outlive its epoch or its owner
	RuleOneActive    Rule = "P4 one active"    // one node serves each epoch, and epochs only rise
	RuleTimely       Rule = "P5 timely"        // a well node answers a stream request within 5 s
	RuleProgress     Rule = "P5 progress"      // a healed cluster serves writes, reads and streams
	RuleLinearizable Rule = "P6 linearizable"  // some order of a group's calls gives their replies
	RulePipeline     Rule = "P6 pipeline"      // a connection's calls on a partition take effect in order
	RuleExpiry       Rule = "P6 expiry"        // no key expires early
	RuleFencing      Rule = "P6 fencing"       // only a named consumer's owner moves its position
	RuleRefused      Rule = "P7 refused"       // a refused call has no effect
	RuleOnce         Rule = "P8 once"          // a write through a gateway takes effect at most once
	RuleDoubt        Rule = "P8 doubt"         // one that is answered UNKNOWN does so before its connection's later calls, or never
	RuleAnswered     Rule = "P8 answered"      // a gateway hides a short fault, and never gives up before its timeout
	RuleCause        Rule = "P8 cause"         // it answers UNKNOWN only for an outage that long, a loss or history-age
	RulePrompt       Rule = "P8 prompt"        // a gateway answers by its timeout
	RuleScan         Rule = "P8 scan"          // a sweep of the cluster misses no key, and invents none
	RuleMessageHeard Rule = "P9 heard"         // a subscriber misses no message or expiry, and a gateway keeps it through a failover
	RuleMessageOnce  Rule = "P9 once"          // it hears none twice
	RuleMessageOrder Rule = "P9 order"         // a channel's messages come in one order, which is that of their publishing
	RuleMessageSaved Rule = "P9 saved"         // no message of a refused or undone command is heard
	RuleWhole        Rule = "P10 whole"        // a transaction across slots takes effect in all of them or in none
	RuleSerial       Rule = "P10 serial"       // one order of all calls, on all keys, gives their replies and streams
	RuleParts        Rule = "P10 parts"        // streams name its parts, and all its partitions
	RuleStale        Rule = "stale cache"      // a value that a client keeps is invalidated in time
	RuleEvicted      Rule = "eviction"         // an evicted key stays away, and a cache leaves the other databases room
	RuleReply        Rule = "malformed reply"  // replies have their documented form
	RuleRecord       Rule = "malformed record" // the record can be judged
	RuleTimeout      Rule = "checker timeout"  // a search that does not end proves nothing
)

// examplesPerRule keeps a report readable: one fault often breaks a rule many times.
const examplesPerRule = 3

// Violation is a broken rule, with the few events that prove it.
type Violation struct {
	Rule     Rule
	What     string
	Evidence []*Event
}

func (v *Violation) by(calls ...*call) {
	for _, c := range calls {
		if c != nil && (len(v.Evidence) == 0 || v.Evidence[len(v.Evidence)-1] != c.Event) {
			v.Evidence = append(v.Evidence, c.Event)
		}
	}
}

func (v *Violation) String() string {
	s := fmt.Sprintf("%s: %s", v.Rule, v.What)
	for _, e := range v.Evidence {
		s += "\n    " + e.String()
	}
	return s
}

// Outcome renders a call's reply, or why it had none.
func (e *Event) Outcome() string {
	if e.Broken != "" {
		return fmt.Sprintf("no reply: %q", e.Broken)
	}
	return show(e.Reply)
}

// String renders a call on one line, with times in seconds.
func (e *Event) String() string {
	return fmt.Sprintf("%.6f +%.6f %q #%d to %q: %q → %s",
		float64(e.Sent)/1e9, float64(e.Got-e.Sent)/1e9, e.Source+"/"+e.Who, e.Conn, e.Node, e.Commands, e.Outcome())
}

// Wait is how long a partition kept callers waiting at worst: from a write until
// any write was next acknowledged, and from a stream's loss or a request for one
// until any stream next opened or delivered. The callers' own pauses are included.
type Wait struct {
	Partition     int
	Write, Stream time.Duration
}

// Report is the outcome of a check.
type Report struct {
	Violations []*Violation // the first few of each rule
	Counts     map[Rule]int // of all violations
	Waits      []Wait

	// What was checked.
	Answered, Refused, Doubtful                int // calls
	Relayed, Calm, Sweeps                      int // calls through a gateway, those of them that had to succeed, and whole sweeps
	Unknown                                    int // answers of gateways, each of which needs a cause
	Outwaited                                  int // transactions that were refused in a calm, and that a fault and their rivals excuse
	Cached, Evicted                            int // values that clients kept, and keys that were seen to be evicted
	Flushes                                    int
	Crossings                                  int // atomic calls across slots
	Groups, Streams, Ends, Rollbacks, Branches int
	Changes, Expiries, Snapshots               int
	Subscriptions, Dropped, Heard              int
	Hinted                                     int // groups whose order was found by Options.Hint

	// What could not be.
	Timed   bool // false if the record does not list the faults, which the 5 s limits need
	Gaps    int  // stretches of history that no consumer saw, because they were trimmed
	Skipped int  // groups and named consumers that a restore or forced recovery may have changed
}

// OK reports whether every rule held.
func (r Report) OK() bool { return len(r.Violations) == 0 }

func (r Report) String() string {
	var b strings.Builder
	total := 0
	for _, v := range r.Violations {
		fmt.Fprintln(&b, v)
	}
	for _, n := range r.Counts {
		total += n
	}
	fmt.Fprintf(&b, "calls: %d answered, %d refused, %d in doubt, on %d groups\n", r.Answered, r.Refused, r.Doubtful, r.Groups)
	if r.Relayed > 0 {
		fmt.Fprintf(&b, "gateways: %d calls, %d of them while faults had to be hidden, %d answered UNKNOWN, and %d whole sweeps\n", r.Relayed, r.Calm, r.Unknown, r.Sweeps)
	}
	if r.Crossings > 0 {
		fmt.Fprintf(&b, "transactions across slots: %d, of which %d ran out of time between a hidden fault and their rivals\n", r.Crossings, r.Outwaited)
	}
	if r.Flushes > 0 {
		fmt.Fprintf(&b, "flushes: %d\n", r.Flushes)
	}
	if r.Cached+r.Evicted > 0 {
		fmt.Fprintf(&b, "caches: %d values kept by clients, and %d keys seen to be evicted\n", r.Cached, r.Evicted)
	}
	if r.Subscriptions > 0 {
		fmt.Fprintf(&b, "messages: %d heard by %d subscriptions, of which %d were cut short\n", r.Heard, r.Subscriptions, r.Dropped)
	}
	fmt.Fprintf(&b, "streams: %d opened, %d ended, %d rolled back, %d snapshots compared\n", r.Streams, r.Ends, r.Rollbacks, r.Snapshots)
	fmt.Fprintf(&b, "history: %d changes, %d of them expiries, in %d branches, with %d trimmed gaps\n", r.Changes, r.Expiries, r.Branches, r.Gaps)
	var write, stream Wait
	for _, w := range r.Waits {
		if w.Write >= write.Write {
			write = w
		}
		if w.Stream >= stream.Stream {
			stream = w
		}
	}
	fmt.Fprintf(&b, "longest wait: %v for a write (partition %d), %v for a stream (partition %d)\n",
		write.Write.Round(time.Millisecond), write.Partition, stream.Stream.Round(time.Millisecond), stream.Partition)
	if !r.Timed {
		b.WriteString("not checked: the 5 s limits, because the record does not list the faults\n")
	}
	if r.Skipped > 0 {
		fmt.Fprintf(&b, "not checked: %d groups and named consumers in use before a restore or forced recovery\n", r.Skipped)
	}
	if r.OK() {
		return b.String() + "ok"
	}
	return b.String() + fmt.Sprintf("FAILED: %d violations", total)
}
