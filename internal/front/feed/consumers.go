package feed

import (
	"strings"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// starts has the words that may follow NOW.
var starts = map[string]names.FirstStart{
	"ask": names.StartIfSure, "new": names.StartAsNew, "lost": names.StartAsLost, "used": names.StartAsUsed,
}

func (s *Streams) changesBind(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p, b := w.Number(), names.Binding{Name: s.consumerName(w)}
	var prefixes [][]byte
	var resync, withGeneration bool
	for w.More() {
		switch word := strings.ToLower(string(w.Next())); {
		case word == "resync":
			resync = true
		case word == "now":
			b.Start = names.StartOrRefuse
		case starts[word] != names.NoStart && b.Start == names.StartOrRefuse:
			b.Start = starts[word]
		case word == "prefix":
			prefixes = readPrefix(w, prefixes)
		case word == "generation":
			b.Generation = w.Number()
		case word == "after":
			b.After = w.Number()
		case word == "withgeneration":
			withGeneration = true
		default:
			w.Fail(command.ErrTextSyntax)
		}
	}
	s.checkFilter(w, prefixes)
	b.Filter = record.NewFilter(prefixes, resync)
	var bound names.Bound
	return s.gated(p, w, func(c *partition.Copy) (g partition.Gate, v partition.Verdict, err error) {
		bound, g, v, err = c.BindConsumer(b, &s.x.Request)
		return g, v, err
	}, func() {
		switch {
		case withGeneration:
			s.x.Out.Map(2)
			s.number("generation", bound.Generation)
			s.text("past", string(bound.Past))
		case b.Start == names.StartIfSure:
			s.x.Out.BulkString(string(bound.Past))
		default:
			s.x.Out.OK()
		}
	})
}

func (s *Streams) changesClaim(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p, q := w.Number(), names.ClaimRequest{Name: s.consumerName(w)}
	for w.More() {
		switch word := w.Next(); {
		case command.Is(word, "generation"):
			q.Generation = w.Number()
		case command.Is(word, "spare"):
			q.Spare = true
		case command.Is(word, "rewind"):
			q.Rewind = true
		default:
			w.Fail(command.ErrTextSyntax)
		}
	}
	var claim names.Claim
	return s.gated(p, w, func(c *partition.Copy) (g partition.Gate, v partition.Verdict, err error) {
		claim, g, v, err = c.ClaimConsumer(q, &s.x.Request)
		return g, v, err
	}, func() {
		s.x.Out.Map(5)
		s.number("token", claim.Owner)
		if claim.Branch != 0 {
			s.text("branch", claim.Branch.String())
			s.number("seq", uint64(claim.Seq))
		} else {
			for _, field := range []string{"branch", "seq"} {
				s.x.Out.BulkString(field)
				s.x.Out.Null()
			}
		}
		s.x.Out.BulkString("rewound")
		s.x.Out.Flag(claim.Rewound)
		s.number("keep", 0)
	})
}

func (s *Streams) changesCommit(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p := w.Number()
	to := record.Consumer{Name: s.consumerName(w), Owner: w.Number(), Branch: w.Branch(), Seq: record.Seq(w.Number())}
	initial := w.More()
	if initial && !command.Is(w.Next(), "initial") {
		w.Fail(command.ErrTextSyntax)
	}
	return s.gated(p, w, func(c *partition.Copy) (partition.Gate, partition.Verdict, error) {
		return c.CommitConsumer(to, initial, &s.x.Request)
	}, s.x.Out.OK)
}

func (s *Streams) changesPosition(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p, name := w.Number(), s.consumerName(w)
	var found names.Claim
	return s.gated(p, w, func(c *partition.Copy) (g partition.Gate, v partition.Verdict, err error) {
		found, g, v, err = c.ReadConsumer(name, &s.x.Request)
		return g, v, err
	}, func() {
		if found.Branch == 0 || found.Rewound {
			s.x.Out.Null()
		} else {
			s.x.Out.Int(int64(found.Seq))
		}
	})
}

func (s *Streams) changesForget(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p, name := w.Number(), s.consumerName(w)
	return s.gated(p, w, func(c *partition.Copy) (partition.Gate, partition.Verdict, error) {
		return c.ForgetConsumer(name, &s.x.Request)
	}, s.x.Out.OK)
}

func (s *Streams) changesForgetLost(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p := w.Number()
	if s.x.Client.Limits != nil {
		w.Fail("NOPERM User " + s.x.Client.Labels().User + " is limited, and the lost names may not be its own")
	}
	return s.gated(p, w, func(c *partition.Copy) (partition.Gate, partition.Verdict, error) {
		return c.ForgetLostConsumers(&s.x.Request)
	}, s.x.Out.OK)
}
