package check

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

// ownership is the model of one named consumer in one partition.
type ownership struct {
	token int64 // noOwner, unknownOwner or the owner's
	at    Position
	// hidden says that a claim in doubt made the owner, and no reply has shown
	// that yet. Another claim now would make that one pointless, so none is tried.
	hidden bool
	reset  reset
}

// reset says whether the sink was told to drop the partition since the last commit that counted.
type reset uint8

const (
	noReset reset = iota
	// maybeReset follows an OPEN whose reply does not show whether it starts with a snapshot.
	maybeReset
	surelyReset
)

const (
	noOwner      = -1
	unknownOwner = -2
)

// claimOp is a CLAIM, a COMMIT, or an OPEN with OWNER.
type claimOp struct {
	name             string
	token            int64
	at               Position
	inDoubt, deposed bool
	reset            reset // of an OPEN

	// Of a claim: it said rewound, a loss may have taken the name's position, and the tokens whose OPENs failed. Those
	// may have stored a reset first.
	rewound, afterLoss bool
	failedOpens        map[int64]bool
}

func (o ownership) claim(op claimOp) (next []ownership) {
	if op.failedOpens[o.token] {
		o.reset = max(o.reset, maybeReset)
	}
	if op.inDoubt {
		return []ownership{{unknownOwner, o.at, true, o.reset}}
	}
	if o.reset != noReset && op.rewound && op.at.Seq == 0 {
		next = append(next, ownership{op.token, op.at, false, surelyReset})
	}
	if o.reset != surelyReset && op.at == o.at && (!op.rewound || op.afterLoss && o.at == Position{}) {
		next = append(next, ownership{op.token, o.at, false, noReset})
	}
	return next
}

func (o ownership) step(op claimOp) []ownership {
	switch {
	case op.name == "CHANGES.CLAIM":
		if !o.hidden {
			return o.claim(op)
		}
	case op.deposed:
		if op.token != o.token {
			return []ownership{{o.token, o.at, false, o.reset}}
		}
	case op.token == o.token && op.name == "CHANGES.COMMIT":
		// A position from before the snapshot leaves the reset in place.
		return []ownership{{o.token, op.at, false, min(o.reset, maybeReset)}}
	case op.token == o.token:
		o.reset = max(o.reset, op.reset)
		return []ownership{o}
	}
	return nil
}

// mayReset reports whether an OPEN could have had a reason to start with a snapshot.
func (k *checker) mayReset(p *partition, c *call) bool {
	trimmed := func(t *call) bool {
		return t.gaveUp(p.id, 0, c.got) || c.Fate == doubtful && t.Trim.Partition == p.id
	}
	return parseOpen(c.args()).from == "SNAPSHOT" || !k.trimsKnown || len(p.losses) > 0 || slices.ContainsFunc(k.trims, trimmed)
}

// resetBy tells from an OPEN's reply whether its stream starts with a snapshot.
func (k *checker) resetBy(p *partition, c *call) reset {
	r := parseOpen(c.args())
	opened, err := ParseInfo(c.Reply, OpenFields...)
	switch {
	case err != nil || r.from == "NOW" || opened.Seq > 0:
		return noReset
	case r.from == "SNAPSHOT" || r.at.Seq > 0:
		return surelyReset
	case k.mayReset(p, c):
		return maybeReset
	}
	return noReset
}

func (k *checker) checkNamed(p *partition, name string) {
	calls := p.named[name]
	if k.mayHaveLost(p, calls) {
		k.report.Skipped++
		return
	}
	s := search[ownership, claimOp]{
		start: ownership{token: noOwner}, step: ownership.step, equal: func(a, b ownership) bool { return a == b },
	}
	claims, failedOpens := map[int64]*call{}, map[int64]bool{}
	for _, c := range calls {
		args := c.args()
		op := claimOp{name: args[0], inDoubt: c.Fate == doubtful, deposed: Code(c.Reply) == "DEPOSED", failedOpens: failedOpens}
		if op.name == "CHANGES.OPEN" && !op.deposed && c.Fate != answered {
			if k.mayReset(p, c) {
				failedOpens[number(parseOpen(args).token)] = true
			}
			continue
		}
		if c.Fate == refused && !op.deposed {
			continue
		}
		switch {
		case op.name == "CHANGES.OPEN":
			op.token, op.reset = number(parseOpen(args).token), k.resetBy(p, c)
		case op.name == "CHANGES.COMMIT":
			op.token, op.at = number(args[3]), Position{args[4], number(args[5])}
		case !op.inDoubt:
			info, ok := k.parseInfo(c, ClaimFields)
			if !ok {
				return
			}
			if claims[info.Token] != nil {
				k.violate(RuleFencing, "partition %d: a claim repeats a token", p.id).by(claims[info.Token], c)
			}
			op.token, op.at, claims[info.Token] = info.Token, info.Position, c
			op.rewound, op.afterLoss = info.Rewound != 0, len(p.losses) > 0
		}
		if op.inDoubt {
			s.add(op, c, forever)
		} else {
			s.add(op, c, c.got)
		}
	}
	switch s.run(k.Timeout) {
	case porcupine.Ok:
	case porcupine.Unknown:
		k.violate(RuleTimeout, "partition %d: no verdict on consumer %q within %v", p.id, name, k.Timeout)
	default:
		order, state, stuck := s.explain(k.Timeout)
		k.violate(RuleFencing, "partition %d: consumer %q has token %d and position %v, so the last of these calls does not fit",
			p.id, name, state.token, state.at).by(append(order[max(0, len(order)-3):], stuck)...)
	}
}
