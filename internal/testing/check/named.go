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
}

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
}

func (o ownership) step(op claimOp) []ownership {
	switch {
	case op.name == "CHANGES.CLAIM" && !o.hidden && op.inDoubt:
		return []ownership{{unknownOwner, o.at, true}}
	case op.name == "CHANGES.CLAIM":
		if !o.hidden && op.at == o.at {
			return []ownership{{op.token, o.at, false}}
		}
	case op.deposed:
		if op.token != o.token {
			return []ownership{{o.token, o.at, false}}
		}
	case op.token == o.token && op.name == "CHANGES.COMMIT":
		return []ownership{{o.token, op.at, false}}
	case op.token == o.token:
		return []ownership{o}
	}
	return nil
}

func (k *checker) checkNamed(p *partition, name string) {
	calls := p.named[name]
	if slices.ContainsFunc(calls, func(c *call) bool { return !k.afterLoss(c) }) {
		k.report.Skipped++
		return
	}
	s := search[ownership, claimOp]{
		start: ownership{token: noOwner}, step: ownership.step, equal: func(a, b ownership) bool { return a == b },
	}
	claims := map[int64]*call{}
	for _, c := range calls {
		args := c.args()
		op := claimOp{name: args[0], inDoubt: c.outcome == doubtful, deposed: Code(c.Reply) == "DEPOSED"}
		if c.outcome == refused && !op.deposed || op.inDoubt && op.name == "CHANGES.OPEN" {
			continue
		}
		switch {
		case op.name == "CHANGES.OPEN":
			op.token = number(parseOpen(args).token)
		case op.name == "CHANGES.COMMIT":
			op.token, op.at = number(args[3]), Position{args[4], number(args[5])}
		case !op.inDoubt:
			info, ok := k.parseInfo(c, ClaimFields)
			if !ok {
				return
			}
			if claims[info.Token] != nil || info.Rewound != 0 && k.lossEnded == 0 {
				k.violate(RuleFencing, "partition %d: a claim repeats a token, or is rewound without a loss", p.id).by(claims[info.Token], c)
			}
			op.token, op.at, claims[info.Token] = info.Token, info.Position, c
		}
		s.add(op, c, op.inDoubt)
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
