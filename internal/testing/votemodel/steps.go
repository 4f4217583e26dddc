package main

import "fmt"

// step names one change of state.
type step struct {
	kind     kind
	who      uint8
	argument uint8
}

type kind uint8

const (
	campaigns kind = iota
	votesFor
	asksTwice
	wins
	expires
	appends
	copiesLog
	commits
	restarts
	restartsOld
	forgetsClaim
	isCloned
	asks
	asksAgain
	concludes
	changesVote
	applies
	restartPair
)

func (s step) String() string {
	format := [...]string{
		campaigns: "%[1]d campaigns", votesFor: "%d votes for %d", wins: "%[1]d wins",
		asksTwice: "%[1]d asks for its votes again", expires: "the candidacy of %[1]d expires",
		appends: "%[1]d appends an entry", copiesLog: "%d takes entries from the leader of term %d", commits: "%d commits entry %d",
		restarts: "%[1]d restarts", restartsOld: "%d restarts on a disk from term %d", forgetsClaim: "%[1]d restarts before it has saved the claim",
		isCloned: "%d starts as a clone of 0, from term %d", asks: "%d gets a report from %d",
		asksAgain: "%[1]d asks the reporters to move to the next term", concludes: "%[1]d has enough reports",
		changesVote: "%d appends a change of whether %d votes", applies: "%d applies entry %d",
		restartPair: "%d and %d restart on old disks",
	}[s.kind]
	return fmt.Sprintf(format, s.who, s.argument)
}

// expansion lists the states that follow one.
type expansion struct {
	bounds
	from *state
	// emit is given each next state, and the promise that it breaks, if any.
	emit func(next *state, by step, broken string)
	next state
}

func (e *expansion) processes() int {
	if e.from.cloned {
		return e.voters + 1
	}
	return e.voters
}

// id returns the voter that a process runs as.
func (e *expansion) id(i int) int { return i % e.voters }

// begin starts a step of process i, on a fresh copy of the state.
func (e *expansion) begin(i int) *process {
	e.next = *e.from
	return &e.next.processes[i]
}

func (e *expansion) end(k kind, who, argument int, broken string) {
	e.emit(&e.next, step{k, uint8(who), uint8(argument)}, broken)
}

func (e *expansion) expand() {
	for i := range e.processes() {
		e.elect(i)
		e.replicate(i)
		e.applyChanges(i)
		e.crash(i)
		e.rejoin(i)
	}
}

// carry reports whether process to takes a message from process from, and tells it of the claim.
func (e *expansion) carry(from, to int) bool {
	sender, receiver := &e.next.processes[from], &e.next.processes[to]
	if e.without != fence && (from == 0 && receiver.knowsClaim || to == 0 && sender.knowsClaim) {
		return false
	}
	if sender.knowsClaim && !receiver.knowsClaim && (e.without != gossip || from == e.voters) {
		if receiver.knowsClaim = true; e.without != endCandidacy {
			receiver.withdraw()
		}
	}
	return true
}

func (e *expansion) elect(i int) {
	p := &e.from.processes[i]
	if !p.abstains && !p.leads && int(p.term) < e.terms && !p.log.last().behind(p.floor) && e.votersOf(p).has(e.id(i)) {
		c := e.begin(i)
		c.enter(p.term + 1)
		c.voted, c.votes = true, set(0).with(e.id(i))
		e.end(campaigns, i, 0, "")
	}
	if p.votes == 0 {
		return
	}
	for j := range e.processes() {
		c, v := e.begin(i), &e.next.processes[j]
		if e.id(j) == e.id(i) || !e.asked(p).has(e.id(j)) || v.abstains || v.term > c.term || c.log.last().behind(v.floor) || !e.carry(i, j) {
			continue
		}
		if v.enter(c.term); (!v.voted || c.backers.has(j)) && !c.log.last().behind(v.log.last()) {
			if v.voted = true; e.carry(j, i) && c.votes != 0 {
				c.votes, c.backers = c.votes.with(e.id(j)), c.backers.with(j)
			}
		}
		e.end(votesFor, j, i, "")
	}
	e.begin(i).withdraw()
	e.end(expires, i, 0, "")
	switch c := e.begin(i); {
	case !e.isMajority(p, p.votes):
	case !c.confirms && e.without != secondRound:
		c.confirms, c.votes = true, set(0).with(e.id(i))
		e.end(asksTwice, i, 0, "")
	default:
		c.withdraw()
		c.leads, e.next.led[c.term], e.next.logs[c.term] = true, true, c.log
		e.end(wins, i, 0, e.checkWinner(c))
	}
}

func (e *expansion) checkWinner(c *process) string {
	if e.from.led[c.term] {
		return "a term has two leaders"
	}
	for i, term := range e.from.committedIn {
		if term != 0 && term < c.term && c.log[i] != e.from.committed[i] {
			return "a leader lacks a committed entry"
		}
	}
	return ""
}

func (e *expansion) replicate(i int) {
	p := &e.from.processes[i]
	for term := max(p.term, 1); int(term) <= e.terms && !p.abstains && !p.leads; term++ {
		for length := uint8(0); e.from.led[term] && length <= e.from.logs[term].last().index; length++ {
			e.copyLog(i, term, length)
		}
	}
	if !p.leads {
		return
	}
	last := p.log.last().index
	if int(last) < e.entries {
		e.appendEntry(i)
		e.end(appends, i, 0, "")
		e.proposeChanges(i)
	}
	for index := uint8(1); index <= last; index++ {
		holders := set(0).with(e.id(i))
		for id, match := range p.match {
			if match >= index {
				holders = holders.with(id)
			}
		}
		if e.isMajority(p, holders) && p.log[index-1] == p.term {
			e.begin(i)
			e.end(commits, i, int(index), e.commit(p, index))
		}
	}
}

func (e *expansion) appendEntry(i int) {
	l := e.begin(i)
	l.log[l.log.last().index] = l.term
	e.next.logs[l.term] = l.log
}

// copyLog gives process i the start of a leader's log. That leader may have gone since it sent it.
func (e *expansion) copyLog(i int, term, length uint8) {
	f, sent, broken := e.begin(i), e.from.logs[term].prefix(length), ""
	if !e.votersAfter(sent, length).has(e.id(i)) { // a voter is never sent its own removal
		return
	}
	var leader *process
	for j := range e.processes() {
		if l := &e.next.processes[j]; l.leads && l.term == term {
			if leader = l; e.id(j) == e.id(i) || !e.carry(j, i) || !e.carry(i, j) {
				return
			}
		}
	}
	if leader != nil && !f.log.extends(leader.log.prefix(leader.match[e.id(i)])) {
		broken = "a leader counts entries that a voter has forgotten"
	}
	if f.enter(term); !f.log.extends(sent) {
		if !sent.extends(f.log.prefix(f.applied)) {
			return // what it has applied is committed
		}
		f.log, f.applied = sent, max(f.applied, e.knownApplied(sent))
	}
	f.withdraw()
	if leader != nil && e.asked(leader).has(e.id(i)) {
		leader.match[e.id(i)] = max(leader.match[e.id(i)], length)
		f.bad = f.bad && f.log != leader.log
	}
	e.end(copiesLog, i, int(term), broken)
}

func (e *expansion) commit(leader *process, index uint8) (broken string) {
	s := &e.next
	for i := range index {
		if s.committedIn[i] == 0 {
			s.committed[i], s.committedIn[i] = leader.log[i], leader.term
		} else if s.committed[i] != leader.log[i] {
			return "two entries are committed at one index"
		}
	}
	return ""
}

func (e *expansion) crash(i int) {
	p, bad := &e.from.processes[i], 0
	for j, other := range e.from.processes {
		if replaced := j == 0 && e.from.cloned; (other.bad || replaced) && e.id(j) != e.id(i) { // while that runs, it is an old disk
			bad++
		}
	}
	restart := func(k kind, as int, d disk, old, knowsClaim bool) {
		*e.begin(as) = process{disk: d, bad: p.bad || old, abstains: true, knowsClaim: knowsClaim, savedClaim: knowsClaim}
		for j := 0; old && j < mostProcesses; j++ {
			e.next.processes[j].backers &^= set(0).with(as)
		}
		if k == isCloned {
			e.next.cloned = true
		} else {
			e.next.restarts++
		}
		e.end(k, as, int(d.term), "")
	}
	if e.clone && i == 0 && !e.from.cloned && bad < e.badDisks {
		e.oldDisks(p, func(d disk) { restart(isCloned, e.voters, d, true, true) })
	}
	if int(e.from.restarts) == e.restarts || e.from.cloned && i == 0 {
		return
	}
	restart(restarts, i, p.disk, false, p.knowsClaim)
	if p.knowsClaim && !p.savedClaim {
		restart(forgetsClaim, i, p.disk, false, false)
	}
	if bad < e.badDisks {
		e.oldDisks(p, func(d disk) { restart(restartsOld, i, d, true, i == e.voters) })
	}
	if e.pairs {
		e.crashOthers(i)
	}
}

// crashOthers restarts the other two of three voters on old disks, if this one has all that they forget.
func (e *expansion) crashOthers(spared int) {
	i, j := (spared+1)%3, (spared+2)%3
	s, p, q := &e.from.processes[spared], &e.from.processes[i], &e.from.processes[j]
	if s.bad || s.term < max(p.term, q.term) || !s.log.extends(p.log) || !s.log.extends(q.log) {
		return
	}
	e.oldDisks(p, func(first disk) {
		e.oldDisks(q, func(second disk) {
			e.begin(spared).backers = 0
			e.next.processes[i] = process{disk: first, bad: true, abstains: true}
			e.next.processes[j] = process{disk: second, bad: true, abstains: true}
			e.next.restarts++
			e.end(restartPair, i, j, "")
		})
	})
}

// oldDisks yields every disk that a process can have had, with its vote forgotten, and some that it has not had.
func (e *expansion) oldDisks(p *process, yield func(disk)) {
	for term := range p.term + 1 {
		yield(disk{term: term})
		for _, l := range e.from.logs[:term+1] {
			for length := range l.last().index {
				yield(disk{term: term, log: l.prefix(length + 1), applied: e.knownApplied(l.prefix(length + 1))})
			}
		}
	}
}

// rejoin is the rule. A voter whose log is behind its floor may take that afresh, as when elections stall.
func (e *expansion) rejoin(i int) {
	p := &e.from.processes[i]
	if !p.mayHaveForgotten() {
		return
	}
	for j := range e.processes() {
		if e.id(j) != e.id(i) && !p.canvass.from.has(e.id(j)) {
			e.report(i, j)
		}
	}
	if !e.hasReports(i) {
		return
	}
	r, c := e.begin(i), p.canvass
	term := max(c.term, p.term)
	if p.abstains && c.moveTo == 0 && (c.vouched == 0 || c.vouched != term) && e.without != nextTerm {
		if r.canvass = (canvass{moveTo: term + 1}); int(term) < e.terms {
			e.end(asksAgain, i, 0, "")
		}
		return
	}
	if r.abstains, r.canvass = false, (canvass{}); e.without != floor {
		r.floor = c.best
	}
	if p.abstains && e.without != spentVote {
		r.enter(term)
		r.voted = true
	}
	e.end(concludes, i, 0, "")
}

func (e *expansion) report(i, j int) {
	asker, reporter := e.begin(i), &e.next.processes[j]
	if !e.carry(i, j) || !e.carry(j, i) {
		return
	}
	reporter.savedClaim = reporter.savedClaim || i == e.voters && e.without != saveClaim
	c := &asker.canvass
	if c.moveTo > reporter.term {
		reporter.enter(c.moveTo)
		reporter.voted = true
	}
	c.from, c.term = c.from.with(e.id(j)), max(c.term, reporter.term)
	e.show(c, reporter)
	if e.changes && !reporter.mayHaveForgotten() {
		c.sound = c.sound.with(e.id(j))
	}
	if c.best.behind(reporter.log.last()) {
		c.best = reporter.log.last()
	}
	last, match := asker.log.last(), reporter.match[e.id(i)]
	if reporter.leads && (match == 0 || last.term == reporter.term && last.index >= match || e.without == vouchCheck) {
		c.vouched = max(c.vouched, reporter.term)
	}
	e.end(asks, i, j, "")
}
