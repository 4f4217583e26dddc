package check

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Slots is the number of Redis hash slots.
const Slots = 16384

// Databases is how many there are.
const Databases = 16

// DatabaseOf returns a group's database. The tag of one above 0 starts with "@", the number and a dot.
func DatabaseOf(tag string) int {
	if !strings.HasPrefix(tag, "@") {
		return 0
	}
	digits, _, _ := strings.Cut(tag[1:], ".")
	database, _ := strconv.Atoi(digits)
	return database
}

// Tag returns the part of a key that names its group. In database 0, that is the part that is hashed.
func Tag(key string) string {
	if _, tag, _ := strings.Cut(key, ":"); DatabaseOf(tag) != 0 {
		return tag
	}
	if _, rest, ok := strings.Cut(key, "{"); ok {
		if tag, _, ok := strings.Cut(rest, "}"); ok && tag != "" {
			return tag
		}
	}
	return key
}

// PartitionOf returns the partition that holds a group, if database 0 has n.
func PartitionOf(tag string, n int) int {
	if database := DatabaseOf(tag); database != 0 {
		return n + database - 1
	}
	var crc uint16 // CRC-16/XMODEM, written out so that a slip in the server's is seen
	for i := range len(tag) {
		crc ^= uint16(tag[i]) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
	}
	return int(crc) % Slots * n / Slots
}

// Code returns the first word of an error reply, or "" for any other reply.
func Code(reply any) string {
	e, _ := reply.(Error)
	code, _, _ := strings.Cut(e.Text, " ")
	return code
}

// Answered reports whether a call got a reply that is not an error.
func (e *Event) Answered() bool {
	_, failed := e.Reply.(Error)
	return e.Broken == "" && !failed
}

// Position is a place in a partition's history. Branch ids have a fixed width,
// so they sort as text. In a failover log, Seq is the last change before Branch.
type Position struct {
	Branch string
	Seq    int64
}

// Info is the reply to CHANGES.INFO, OPEN, LOG or CLAIM. Each sets some of the fields.
type Info struct {
	History                                  string
	Partitions, Epoch, Saved, Token, Rewound int64
	Position
	Log []Position
}

// StreamEvent is one element of the reply to CHANGES.READ.
type StreamEvent struct {
	Partition int
	Kind      string
	Position
	Reason  string // of a rollback or an end
	Changes []Change
	Part    *Part // of a part event, and of the changes that follow it
}

// Change is one effect on one key.
type Change struct {
	Seq            int64
	Op, Key, Type  string
	Value          any
	Deadline, Time int64
	Last           bool
}

// parser takes replies apart, and remembers the first part that had the wrong shape.
type parser struct{ err error }

func (p *parser) fail(v any, want string) {
	if p.err == nil {
		p.err = fmt.Errorf("got %s, want %s", show(v), want)
	}
}

func as[T any](p *parser, v any) T {
	t, ok := v.(T)
	if !ok {
		p.fail(v, fmt.Sprintf("%T", t))
	}
	return t
}

func (p *parser) tuple(v any, n int) []any {
	if t, ok := v.([]any); ok && len(t) == n {
		return t
	}
	p.fail(v, fmt.Sprintf("%d elements", n))
	return make([]any, n)
}

func (p *parser) id(v any) string {
	id := as[string](p, v)
	if len(id) != 16 || strings.Trim(id, "0123456789abcdef") != "" {
		p.fail(v, "16 hexadecimal digits")
	}
	return id
}

func (p *parser) position(branch, seq any) Position {
	return Position{p.id(branch), as[int64](p, seq)}
}

// ParseInfo parses a map reply that must have the named fields.
func ParseInfo(reply any, required ...string) (Info, error) {
	var p parser
	var info Info
	fields := map[string]any{}
	for pair := range slices.Chunk(as[[]any](&p, reply), 2) {
		fields[as[string](&p, pair[0])] = p.tuple(pair, 2)[1]
	}
	numbers := map[string]*int64{
		"partitions": &info.Partitions, "epoch": &info.Epoch, "saved": &info.Saved,
		"token": &info.Token, "rewound": &info.Rewound,
	}
	for _, name := range required {
		switch v := fields[name]; name {
		case "history":
			info.History = p.id(v)
		case "branch":
			if v != nil || !slices.Contains(required, "token") { // only a claim may find no position
				info.Position = p.position(v, fields["seq"])
			}
		case "log":
			for _, entry := range as[[]any](&p, v) {
				pair := p.tuple(entry, 2)
				info.Log = append(info.Log, p.position(pair[0], pair[1]))
			}
			if len(info.Log) == 0 {
				p.fail(v, "a failover log")
			}
		default:
			*numbers[name] = as[int64](&p, v)
		}
	}
	return info, p.err
}

// The fields of each command's reply, for ParseInfo.
var (
	InfoFields  = []string{"history", "partitions"}
	OpenFields  = []string{"history", "epoch", "branch", "saved", "log"}
	LogFields   = []string{"history", "epoch", "saved", "log"}
	ClaimFields = []string{"token", "branch", "rewound"}
)

// ParseRead parses the reply to CHANGES.READ.
func ParseRead(reply any) ([]StreamEvent, error) {
	var p parser
	var events []StreamEvent
	for _, item := range as[[]any](&p, reply) {
		f := p.tuple(item, 5)
		e := StreamEvent{Partition: int(as[int64](&p, f[0])), Kind: as[string](&p, f[1]), Position: p.position(f[2], f[3])}
		switch e.Kind {
		case "changes", "snapshot":
			changes := as[[]any](&p, f[4])
			e.Changes = make([]Change, len(changes))
			for i, change := range changes {
				c := p.tuple(change, 8)
				e.Changes[i] = Change{
					Seq: as[int64](&p, c[0]), Op: as[string](&p, c[1]), Type: as[string](&p, c[3]), Value: c[4],
					Deadline: as[int64](&p, c[5]), Time: as[int64](&p, c[6]), Last: as[int64](&p, c[7]) == 1,
				}
				if c[2] != nil || e.Changes[i].Op != "clear" {
					e.Changes[i].Key = as[string](&p, c[2])
				}
			}
		case "rollback", "end":
			e.Reason = as[string](&p, f[4])
		case "part":
			e.Part = p.part(f[4])
		case "snapshot-begin", "snapshot-end":
		default:
			p.fail(f[1], "a kind of event")
		}
		if n := len(events); n > 0 && events[n-1].Kind == "part" {
			if e.Part = events[n-1].Part; e.Kind != "changes" || e.Partition != events[n-1].Partition || e.Position != events[n-1].Position {
				p.fail(item, "the changes of a part")
			}
		}
		events = append(events, e)
	}
	if n := len(events); n > 0 && events[n-1].Kind == "part" {
		p.fail(nil, "the changes of a part")
	}
	return events, p.err
}

func equalReplies(a, b any) bool {
	x, aIsList := a.([]any)
	y, bIsList := b.([]any)
	if aIsList || bIsList {
		return aIsList && bIsList && slices.EqualFunc(x, y, equalReplies)
	}
	return a == b || b == anyReply{}
}

// show renders a reply on one short line.
func show(v any) string {
	switch v := v.(type) {
	case nil:
		return "nil"
	case string:
		return fmt.Sprintf("%.200q", v)
	case Error:
		return fmt.Sprintf("error %.200q", v.Text)
	case []any:
		var parts []string
		for size := 0; len(parts) < len(v); size += len(parts[len(parts)-1]) {
			if size > 300 {
				parts = append(parts, fmt.Sprintf("…%d more", len(v)-len(parts)))
				break
			}
			parts = append(parts, show(v[len(parts)]))
		}
		return "[" + strings.Join(parts, " ") + "]"
	}
	return fmt.Sprint(v)
}
