package changes

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// maxKnown bounds a position's size. A restore that goes back further costs a rollback to 0.
const maxKnown = 32

// An ID names a history or a branch. Its text is 16 hexadecimal digits.
type ID uint64

func (id ID) String() string { return string(id.appendTo(nil)) }

// AppendText implements encoding.TextAppender.
func (id ID) AppendText(b []byte) ([]byte, error) { return id.appendTo(b), nil }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return id.appendTo(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	var raw [8]byte
	if len(text) == 2*len(raw) {
		if _, err := hex.Decode(raw[:], text); err == nil {
			*id = ID(binary.BigEndian.Uint64(raw[:]))
			return nil
		}
	}
	return fmt.Errorf("%.40q is not 16 hexadecimal digits", text)
}

func (id ID) appendTo(b []byte) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], uint64(id))
	return hex.AppendEncode(b, raw[:])
}

// Positions holds a Position for each partition. It survives encoding/json.
type Positions map[int]Position

// A Position is a place to resume one partition from. Its text is one of
//
//	history/branch:seq[/known-branch:seq]...[/base:seq][/loss:branch]
//	history/snapshot
type Position struct {
	History ID
	Branch  ID
	Seq     uint64
	// NeedsSnapshot means that a snapshot is due or was cut short, so resuming starts a new one.
	NeedsSnapshot bool
	// Known is the end of the failover log, up to Branch. If Branch leaves history, it lets the
	// rollback stop short of 0. Positions share it, so do not modify it.
	Known []Fork
	// Base is the sequence of the snapshot that the sink began with, or 0. It cannot undo further than that.
	Base uint64
	// Loss names the last restore or forced recovery that the sink has been told of, unless NeedsRollback.
	Loss ID
}

// unknownLoss is the Loss of no cluster.
const unknownLoss ID = math.MaxUint64

// NeedsRollback reports whether resuming begins with a rollback, on any cluster, since nothing is known of what the sink holds after Seq.
func (p Position) NeedsRollback() bool { return p.Loss == unknownLoss }

// A Fork is an entry of a failover log: a branch, and the last change before it.
type Fork struct {
	Branch ID
	Seq    uint64
}

func (p Position) String() string {
	text, _ := p.MarshalText()
	return string(text)
}

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) {
	b := p.History.appendTo(nil)
	if p.NeedsSnapshot {
		return append(b, "/snapshot"...), nil
	}
	for _, f := range append([]Fork{{p.Branch, p.Seq}}, p.Known...) {
		b = append(f.Branch.appendTo(append(b, '/')), ':')
		b = strconv.AppendUint(b, f.Seq, 10)
	}
	if p.Base != 0 {
		b = strconv.AppendUint(append(b, "/base:"...), p.Base, 10)
	}
	if p.Loss != 0 {
		b = p.Loss.appendTo(append(b, "/loss:"...))
	}
	return b, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) error {
	parsed, err := parsePosition(string(text))
	if err != nil {
		return fmt.Errorf("position %.60q: %w", text, err)
	}
	*p = parsed
	return nil
}

func parsePosition(text string) (p Position, err error) {
	history, rest, _ := strings.Cut(text, "/")
	if err := p.History.UnmarshalText([]byte(history)); err != nil {
		return p, fmt.Errorf("history %w", err)
	}
	if rest == "snapshot" {
		p.NeedsSnapshot = true
		return p, nil
	}
	rest, loss, ok := strings.Cut(rest, "/loss:")
	if ok {
		if err := p.Loss.UnmarshalText([]byte(loss)); err != nil {
			return p, fmt.Errorf("loss %w", err)
		}
	}
	rest, base, ok := strings.Cut(rest, "/base:")
	if ok {
		if p.Base, err = strconv.ParseUint(base, 10, 63); err != nil {
			return p, fmt.Errorf("%.40q is not a sequence number", base)
		}
	}
	var forks []Fork
	for part := range strings.SplitSeq(rest, "/") {
		var f Fork
		branch, seq, _ := strings.Cut(part, ":")
		if err := f.Branch.UnmarshalText([]byte(branch)); err != nil {
			return p, fmt.Errorf("branch %w", err)
		}
		if f.Seq, err = strconv.ParseUint(seq, 10, 63); err != nil {
			return p, fmt.Errorf("%.40q is not a sequence number", seq)
		}
		forks = append(forks, f)
	}
	p.Branch, p.Seq = forks[0].Branch, forks[0].Seq
	if len(forks) > 1 {
		p.Known = forks[1:]
	}
	return p, nil
}

func (p Position) same(q Position) bool { return p.Branch == q.Branch && p.Seq == q.Seq }

// knownAt returns the newest entries of a failover log that lead up to branch.
func knownAt(log []Fork, branch ID) []Fork {
	for end := len(log); end > 0; end-- {
		if log[end-1].Branch == branch {
			return log[max(0, end-maxKnown):end:end]
		}
	}
	return nil
}
