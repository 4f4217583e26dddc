package main

import "cmp"

// With bounds.changes, a leader of three voters may take another's vote away, and a leader of two may give it back.
// As in control/consensus/voters.go, a process goes by the changes that it has applied.

func (e *expansion) everyone() set { return 1<<e.voters - 1 }

// changeAt returns the voter that an entry adds or removes, if any.
func (e *expansion) changeAt(l log, index uint8) set { return e.from.changes[l[index-1]][index-1] }

// votersAfter returns the voters once so many entries are applied.
func (e *expansion) votersAfter(l log, length uint8) set {
	voters := e.everyone()
	for index := uint8(1); index <= length; index++ {
		voters ^= e.changeAt(l, index)
	}
	return voters
}

func (e *expansion) votersOf(p *process) set { return e.votersAfter(p.log, p.applied) }

// lastChange returns the index of the last change among so many entries, or 0.
func (e *expansion) lastChange(l log, length uint8) uint8 {
	for length > 0 && e.changeAt(l, length) == 0 {
		length--
	}
	return length
}

// knownApplied returns the change that comes with a log: a leader applies each before it appends the next.
func (e *expansion) knownApplied(l log) uint8 {
	return e.lastChange(l, max(e.lastChange(l, l.last().index), 1)-1)
}

// asked returns those whom a process asks for votes and acknowledgements.
func (e *expansion) asked(p *process) set {
	return e.votersOf(p) & e.votersAfter(p.log, p.log.last().index)
}

func (e *expansion) isMajority(of *process, s set) bool {
	voters := e.votersOf(of)
	return 2*(s&voters).size() > voters.size()
}

// proposeChanges is for a leader with room in its log. It must have applied all of that, and have committed an entry of
// its own. The first leader is spared that entry, since there is no earlier term to guard against.
func (e *expansion) proposeChanges(i int) {
	p := &e.from.processes[i]
	last, voters := p.log.last(), e.votersOf(p)
	if !e.changes || p.term != max(last.term, 1) || !e.from.committed.extends(p.log) || p.applied != e.lastChange(p.log, last.index) {
		return
	}
	for j := range e.voters {
		if j != i && (voters == e.everyone() || !voters.has(j)) {
			e.appendEntry(i)
			e.next.changes[p.term][last.index] = set(0).with(j)
			e.end(changesVote, i, j, "")
		}
	}
}

// applyChanges lets a process hear of any committed change. If its log lacks that, it takes it from another node's map.
func (e *expansion) applyChanges(i int) {
	committed := e.from.committed
	for index := e.from.processes[i].applied + 1; index <= committed.last().index; index++ {
		if e.changeAt(committed, index) == 0 {
			continue
		}
		p, taken := e.begin(i), committed.prefix(index)
		if !p.log.extends(taken) {
			p.log = taken
			p.standDown()
		}
		if term := taken.last().term; term > p.term {
			p.enter(term)
			p.voted = true
		}
		p.applied = index
		for j := range e.voters {
			if !e.votersOf(p).has(j) {
				p.match[j] = 0
			}
		}
		e.end(applies, i, int(index), "")
	}
}

// show notes the voters of a process's map and of its log, as its report does.
func (e *expansion) show(c *canvass, p *process) {
	for _, index := range []uint8{p.applied, e.lastChange(p.log, p.log.last().index)} {
		if index > 0 {
			c.shown[index-1] |= cmp.Or(e.everyone()&^e.votersAfter(p.log, index), e.everyone()) // three need what all pairs do
		}
	}
}

// hasReports reports whether a restarted process has enough from its own voters, and from each later set that it knows of.
func (e *expansion) hasReports(i int) bool {
	p := &e.from.processes[i]
	c := p.canvass
	e.show(&c, p)
	enough := func(voters set) bool {
		others := voters &^ set(0).with(e.id(i))
		needed := min(voters.size()-voters.size()/2, others.size())
		if e.without == lastReport {
			needed--
		}
		return (c.from & others).size() >= needed
	}
	var lacked set
	for _, later := range c.shown[p.applied:] {
		lacked |= later
	}
	for j := range e.voters {
		switch content := enough(e.everyone() &^ set(0).with(j)); {
		case !lacked.has(j):
		case content && e.without == committedChange:
			return true
		case !content && e.without != laterVoters:
			return false
		}
	}
	last := e.votersOf(p)
	for _, later := range c.shown[p.applied:] {
		if later != 0 {
			last = cmp.Or(e.everyone()&^later, e.everyone())
		}
	}
	spared := c.sound&last != 0 || e.without == soundReporter
	return enough(e.votersOf(p)) && (last == e.everyone() || spared || enough(e.everyone()))
}
