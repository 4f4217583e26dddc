package across

import (
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A message is the parts of a ONCE.LOAN, joined: its kind, and then uvarints and elements. Any may be lost, delayed or
// repeated. The answer is Done, with the bytes described here, or else Retry.

type kind uint8

const (
	ping       kind = iota // answered at once, with nothing
	lend                   // a petition, answered with a grant
	give                   // | epoch of the loan | a tie that Returns | changes | the home's latest TIME | an order, if the loan is shared |, answered with nothing once the loan is over
	inquire                // | attempt | lender | loan |, answered with needed or void
	relay                  // another message, which the node is to pass on to the partition's active
	look                   // a petition of a read, answered with a grant that has no loan. Older nodes call it malformed.
	confirm                // | attempt | the home's latest TIME |, answered with a grant that has only a ruling
	lendRoom               // | the memory that it wants | a petition |. Older nodes call it malformed.
	hold                   // a look that also holds its keys. Older nodes call this and the rest malformed.
	stake                  // | attempt | age | use | keys |, answered with nothing once it is the transaction's turn, or else with notYet
	unstake                // | age |, answered with nothing
	asUser                 // | user | its password's digest | the rights that it needs | a message with a petition |, answered as that is. Older nodes call it malformed.
	lendShared             // | the memory that it wants | sharedBytes | contended | a petition |. It needs format level 5, as the rest do.
	sight                  // a petition of a glimpse, for keys in any of the node's partitions. Answered as a look is.
	recheck                // | attempt | whether the home still wants an answer |, answered with a grant that has only a ruling, and as its bytes how many slots have changed
)

const notYet = "not yet"

// The answers to an inquiry.
const needed, void = "needed", "void"

// petition asks a lender for a loan.
type petition struct {
	attempt record.Attempt
	age     uint64
	// alone says that the attempt holds no other loan, nor asks for any meanwhile. So it may wait for anything.
	alone bool
	// mayRehome says that large values should stay where they are.
	mayRehome bool
	proto     int
	// sharedBytes is how large the values may be for the loan to be shared, and 0 if it must not be (sharing.go).
	sharedBytes int
	// contended says that it has met another transaction.
	contended bool
	claim
}

// claim is what a transaction wants of one partition.
type claim struct {
	keys    [][]byte // that its commands use; each once
	watches []Watch
	class   admit.Class
	tried   []exec.Step // the commands that run there
	// travelling is the keys that none of those uses, whose values the home needs.
	travelling [][]byte
	wants      int64 // the memory that those may gain (room.go)
}

func (c *claim) byValue() bool { return len(c.travelling) > 0 }

// untried returns the keys that no tried command uses.
func (c *claim) untried() [][]byte {
	if len(c.tried) == 0 {
		return c.keys
	}
	used := map[string]bool{}
	for _, st := range c.tried {
		for key := range st.Spec.Keys(st.Args) {
			used[string(key)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(c.keys), func(key []byte) bool { return used[string(key)] })
}

func number(yes bool) uint64 {
	if yes {
		return 1
	}
	return 0
}

func appendList(b []byte, list [][]byte) []byte {
	b = record.AppendNumbers(b, uint64(len(list)))
	for _, e := range list {
		b = record.AppendElement(b, e)
	}
	return b
}

func readList(f *record.Fields) (list [][]byte) {
	for n := f.Number(); n > 0 && f.Err == nil; n-- {
		list = append(list, f.Element())
	}
	return list
}

func (p *petition) encode(k kind) []byte {
	b := append(make([]byte, 0, 256), byte(k))
	if k == lendRoom || k == lendShared {
		b = record.AppendNumbers(b, uint64(p.wants))
	}
	if k == lendShared {
		b = record.AppendNumbers(b, uint64(p.sharedBytes), number(p.contended))
	}
	b = p.attempt.Append(b)
	b = record.AppendNumbers(b, p.age, number(p.alone), number(p.mayRehome), uint64(p.proto), uint64(p.class), number(p.byValue()))
	b = record.AppendNumbers(appendList(b, p.keys), uint64(len(p.watches)))
	for _, w := range p.watches {
		b = record.AppendNumbers(record.AppendElement(b, w.Key), uint64(w.Since.Epoch), uint64(w.Since.Index))
	}
	for _, st := range p.tried {
		b = appendList(b, st.Args)
	}
	return b
}

func (p *petition) decode(k kind, f *record.Fields) (ok bool) {
	if k == lendRoom || k == lendShared {
		p.wants = int64(f.Number())
	}
	if k == lendShared {
		p.sharedBytes, p.contended = int(min(f.Number(), quickBytes)), f.Number() == 1
	}
	p.attempt, p.age, p.alone, p.mayRehome = f.Attempt(), f.Number(), f.Number() == 1, f.Number() == 1
	p.proto, p.class = int(f.Number()), admit.Class(f.Number())
	byValue := f.Number() == 1
	p.keys = readList(f)
	for n := f.Number(); n > 0 && f.Err == nil; n-- {
		p.watches = append(p.watches, Watch{f.Element(), partition.Receipt{Epoch: record.Epoch(f.Number()), Index: record.Index(f.Number())}})
	}
	for len(f.Rest) > 0 {
		st := exec.Step{Args: readList(f)}
		if len(st.Args) > 0 {
			st.Spec, _ = command.Lookup(st.Args)
		}
		if st.Spec == nil || st.Spec.Scope != command.Keyed {
			return false
		}
		p.tried = append(p.tried, st)
	}
	if byValue {
		p.travelling = p.untried()
	}
	return f.Err == nil && p.class <= admit.Grow && p.wants >= 0
}

// ruling is what becomes of a petition.
type ruling uint8

const (
	unanswered ruling = iota
	lent
	outranked // an older transaction has one of the keys
	changed   // a watched key has
	refused   // text is the transaction's reply
	bulky     // the values are large, so the lender would rather be the home
)

// sharesFlag is added to the ruling of a grant that shares. Its sharers then follow, after their count.
const sharesFlag = 0x40

// grant is a lender's answer.
type grant struct {
	ruling
	shares   bool           // the loan is shared, or would have been
	sharers  []record.Index // the loans that were open on its keys, in order
	loan     partition.Receipt
	recovery record.BranchID
	timeMs   int64 // the lender's, at the loan
	full     admit.Shortage
	room     int64  // the memory that its copies have left
	slot     int    // of its largest value
	bytes    int    // of all its values
	text     []byte // an error, or the tried commands' replies as an array
	changes  []byte // of the tried commands, and of the keys that were due
	values   []byte // as changes that would make them
	// These come last, since an older node neither sends nor reads them.
	lendersClock
	starts    []int // for each tried command, how many of the changes come before it
	lifetimes command.Lifetimes
}

func (g *grant) encode() []byte {
	b := make([]byte, 0, 96+len(g.text)+len(g.changes)+len(g.values))
	b = record.AppendNumbers(b, uint64(g.ruling)+sharesFlag*number(g.shares))
	if g.shares {
		b = record.AppendNumbers(b, uint64(len(g.sharers)))
		for _, loan := range g.sharers {
			b = record.AppendNumbers(b, uint64(loan))
		}
	}
	b = record.AppendNumbers(b, uint64(g.loan.Epoch), uint64(g.loan.Index), uint64(g.timeMs), uint64(g.full), uint64(g.room))
	b = record.AppendNumbers(b, uint64(g.slot), uint64(g.bytes), uint64(g.recovery))
	b = record.AppendElement(record.AppendElement(record.AppendElement(b, g.text), g.changes), g.values)
	b = record.AppendNumbers(g.append(b), uint64(len(g.starts)))
	for _, start := range g.starts {
		b = record.AppendNumbers(b, uint64(start))
	}
	return g.lifetimes.Append(b)
}

func (g *grant) decode(b []byte) (ok bool) {
	f := record.Fields{Rest: b}
	if g.ruling = ruling(f.Number()); g.ruling >= sharesFlag {
		g.ruling, g.shares = g.ruling-sharesFlag, true
		for n := f.Number(); n > 0 && f.Err == nil; n-- {
			g.sharers = append(g.sharers, record.Index(f.Number()))
		}
	}
	g.loan = partition.Receipt{Epoch: record.Epoch(f.Number()), Index: record.Index(f.Number())}
	g.timeMs, g.full, g.room = int64(f.Number()), admit.Shortage(f.Number()), int64(f.Number())
	g.slot, g.bytes, g.recovery = int(f.Number()), int(f.Number()), record.BranchID(f.Number())
	g.text, g.changes, g.values = f.Element(), f.Element(), f.Element()
	g.lendersClock = lendersClock{arrivedMs: g.timeMs}
	if len(f.Rest) > 0 {
		g.lendersClock = readLendersClock(&f)
		for n := f.Number(); n > 0 && f.Err == nil; n-- {
			g.starts = append(g.starts, int(f.Number()))
		}
		g.lifetimes.Read(&f)
	}
	return f.Err == nil
}

func encodeReturn(epoch record.Epoch, r *record.Return, changes []byte, toldUs int64) []byte {
	b := record.AppendNumbers(append(make([]byte, 0, 96+len(changes)), byte(give)), uint64(epoch))
	return record.AppendNumbers(record.AppendElement(record.AppendElement(b, r.Tie()), changes), uint64(toldUs))
}

// order is a shared loan's place among the returns.
type order struct {
	after     record.LoanName
	recovered bool // the home has had a forced recovery since the commit
}

func (o order) append(b []byte) []byte {
	return record.AppendNumbers(o.after.Append(b), number(o.recovered))
}

func readOrder(f *record.Fields) order {
	if len(f.Rest) == 0 {
		return order{}
	}
	return order{f.LoanName(), f.Number() == 1}
}

func encodeConfirmation(a record.Attempt, toldUs int64) []byte {
	return record.AppendNumbers(a.Append([]byte{byte(confirm)}), uint64(toldUs))
}

func encodeRecheck(a record.Attempt, wanted bool) []byte {
	return record.AppendNumbers(a.Append([]byte{byte(recheck)}), number(wanted))
}

func encodeStake(s *ledger.Stake) []byte {
	return appendList(record.AppendNumbers(s.Attempt.Append([]byte{byte(stake)}), s.Age, uint64(s.Use)), s.Keys)
}

func decodeStake(f *record.Fields) *ledger.Stake {
	return &ledger.Stake{Attempt: f.Attempt(), Age: f.Number(), Use: ledger.Use(f.Number()), Keys: readList(f)}
}

func encodeInquiry(lender record.PartitionID, l *record.Loan) []byte {
	return record.AppendNumbers(l.Attempt.Append([]byte{byte(inquire)}), uint64(lender), uint64(l.Index))
}
