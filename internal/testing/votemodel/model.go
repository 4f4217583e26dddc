// Package main searches every schedule of a small model of voting after a restart, which is rule 10
// of the architecture and control/consensus/rejoin.go:
//
//	go run ./internal/testing/votemodel --voters 3 --terms 3 --entries 2 --restarts 2
//
// The model is Raft, in which a message and its answer are one step. Delay is still
// covered: a candidate or leader acts on the answers in a later step, and any entries that a leader
// ever had may reach any node at any time. A lost message is a step not taken.
package main

import "math/bits"

const (
	mostVoters, mostTerms, mostEntries = 5, 4, 3
	// The process after the voters is a copy of voter 0's folder, started at another address while the original runs.
	mostProcesses = mostVoters + 1
)

// bounds say which schedules are searched.
type bounds struct {
	voters, terms, entries int
	restarts               int
	badDisks               int  // at a time
	clone                  bool // voter 0 may be cloned, once
	changes                bool // one of three voters may lose its vote, and get it back
	pairs                  bool // two of three may restart on old disks together, while the third is current
	without                part
}

// part is a piece of the rule. Leaving one out must break a promise, or the piece or the search is of no use.
type part string

const (
	lastReport   part = "last-report"   // a restarted voter needs N − majority + 1 reports, and not one fewer
	floor        part = "floor"         // it supports no log behind the best reported
	spentVote    part = "spent-vote"    // it counts as having voted in the highest term reported
	nextTerm     part = "next-term"     // unless the leader vouches for it, the reporters move to the next term
	vouchCheck   part = "vouch-check"   // a leader vouches only for a log as long as it remembers
	secondRound  part = "second-round"  // a candidate counts only votes that it asked for after it had a majority
	fence        part = "fence"         // a node that knows of a claim takes nothing from the replaced process
	gossip       part = "gossip"        // a node tells of a claim before it says anything else
	saveClaim    part = "save-claim"    // a voter has the claim on its disk before it reports to the claimant
	endCandidacy part = "end-candidacy" // a candidate that learns of a claim drops its votes

	laterVoters     part = "later-voters"     // it also needs the reports of each later set of voters that one shows
	committedChange part = "committed-change" // it does without a leaving voter's report only once the change is committed
	soundReporter   part = "sound-reporter"   // and only if the other voter knows its log to be whole
)

// log holds the term of each entry, and then zeros.
type log [mostEntries]uint8

type position struct{ term, index uint8 }

func (a position) behind(b position) bool {
	return a.term < b.term || a.term == b.term && a.index < b.index
}

func (l log) last() (p position) {
	for i, term := range l {
		if term != 0 {
			p = position{term, uint8(i + 1)}
		}
	}
	return p
}

func (l log) prefix(length uint8) (p log) {
	copy(p[:length], l[:])
	return p
}

func (l log) extends(other log) bool { return l.prefix(other.last().index) == other }

// set is a set of voters.
type set uint8

func (s set) has(id int) bool { return s&(1<<id) != 0 }
func (s set) with(id int) set { return s | 1<<id }
func (s set) size() int       { return bits.OnesCount8(uint8(s)) }

// disk is what survives a restart, unless it is bad.
type disk struct {
	term    uint8
	voted   bool // for whom is in that candidate's backers
	log     log
	applied uint8 // the index of the last change of voters that it goes by
}

type process struct {
	disk
	bad   bool // its disk has gone back in time, and no leader has brought it level yet
	votes set  // a candidate's, in this round
	// backers are the processes that have voted for it and remember that. confirms says that this is its second round.
	backers  set
	confirms bool
	leads    bool
	match    [mostVoters]uint8 // a leader's: how much each voter has acknowledged

	abstains bool
	floor    position
	canvass  canvass

	knowsClaim, savedClaim bool // the clone's
}

// canvass sums up the reports of one round.
type canvass struct {
	from, sound           set
	moveTo, term, vouched uint8 // vouched is the term of the leader that did
	best                  position
	shown                 [mostEntries]set // by index, the pairs of voters that reports have shown, each by the voter that it lacks
}

type state struct {
	processes [mostProcesses]process
	restarts  uint8
	cloned    bool

	// These record the past, for the checks and for messages that come late.
	led         [mostTerms + 1]bool
	logs        [mostTerms + 1]log              // of each term's leader
	changes     [mostTerms + 1][mostEntries]set // the voter that each of their entries adds or removes
	committed   log
	committedIn [mostEntries]uint8
}

func (p *process) mayHaveForgotten() bool { return p.abstains || p.log.last().behind(p.floor) }

// enter moves a process to a term, if that is later than its own.
func (p *process) enter(term uint8) {
	if term > p.term {
		p.term, p.voted = term, false
		p.standDown()
	}
}

func (p *process) standDown() {
	p.withdraw()
	p.leads, p.match = false, [mostVoters]uint8{}
}

func (p *process) withdraw() { p.votes, p.backers, p.confirms = 0, 0, false }
