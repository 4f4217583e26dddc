package pubsub

import (
	"strings"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/loop"
)

// LookBytes is how far ahead subscriptions are looked for. Redis serves other connections after 16 KiB of one.
const LookBytes = 256 << 10

// DeafTime is how long a connection's socket may stay full before reads stop waiting for its subscriptions. Its client may
// not read until its other connection has had a reply.
const DeafTime = 250 * time.Millisecond

// Lookout is one connection's part in Unconfirmed. The zero value is ready.
type Lookout struct {
	// These are offsets in its input: of the first command that has not been looked at, and of the first byte that
	// may start the word "subscribe".
	next, searched int64
	listed         []*listing

	// awaits has the subscription that its next command has last waited for, if any. Others read it under Unconfirmed's lock.
	awaits *Lookout
}

const subscribe = "subscribe"

// ChangesSubscriptions reports whether a command is a SUBSCRIBE, an UNSUBSCRIBE or one of their kin.
func ChangesSubscriptions(spec *command.Spec) bool { return strings.HasSuffix(spec.Name, subscribe) }

// BlocksView reports whether the subscriptions behind a command must not be listed until it is over, since it may wait
// for ever or change the user. It accepts nil.
func BlocksView(spec *command.Spec) bool {
	return spec != nil && (spec.Blocks() || spec.NoAuth || strings.HasPrefix(spec.Name, "changes."))
}

// Any reports whether the connection has listed subscriptions, or waits for one.
func (l *Lookout) Any() bool { return l.listed != nil || l.awaits != nil }

// Look lists the subscriptions in a connection's input that are not listed yet. Call it before one is taken from the
// input, and whenever the connection has to wait. It parses nothing unless there may be one.
func (u *Unconfirmed) Look(l *Lookout, cl *command.Client, s *loop.Socket) {
	start := s.Offset()
	l.next = max(l.next, start)
	l.searched = max(l.searched, l.next)
	if int(l.searched-start)+len(subscribe) > min(s.Buffered(), LookBytes) {
		return
	}
	input := s.Peek(LookBytes)
	for {
		at, found := findSubscribe(input[l.searched-start:])
		if l.searched += int64(at); !found {
			return
		}
		for parser := new(resp.Parser); l.next <= l.searched; {
			args, size, _ := parser.Parse(input[l.next-start:])
			if size == 0 || len(args) > 0 && !u.lookPast(l, cl, args, l.next+int64(size)) {
				return
			}
			l.next += int64(size)
		}
		l.searched = l.next
	}
}

func (u *Unconfirmed) lookPast(l *Lookout, cl *command.Client, args [][]byte, end int64) (goesOn bool) {
	spec, _ := command.Lookup(args)
	if spec != nil && (spec.Name == "subscribe" || spec.Name == "ssubscribe") {
		for _, name := range args[1:] {
			entry := &listing{userName: userName{cl.Labels().User, string(name)}, owner: l, client: cl.ID, end: end}
			u.add(entry)
			l.listed = append(l.listed, entry)
		}
	}
	return !BlocksView(spec)
}

// subscribeSkips is the table of Horspool's search: how far to go on when a byte is under the word's last letter.
var subscribeSkips = func() (skips [256]uint8) {
	for b := range skips {
		skips[b] = uint8(len(subscribe) - 1 - strings.LastIndexByte(subscribe[:len(subscribe)-1], byte(b)|0x20))
	}
	return skips
}()

// findSubscribe returns where that word starts, in either case, or else where it could once more has come.
func findSubscribe(b []byte) (at int, found bool) {
	for at+len(subscribe) <= len(b) {
		last := b[at+len(subscribe)-1]
		if last|0x20 == 'e' && command.Is(b[at:at+len(subscribe)], subscribe) {
			return at, true
		}
		at += int(subscribeSkips[last])
	}
	return at, false
}

// Pass says that the commands before an offset in a connection's input have started, and its subscriptions there are answered.
func (u *Unconfirmed) Pass(l *Lookout, offset int64) {
	if l.Any() {
		u.pass(l, offset)
	}
}

func (u *Unconfirmed) pass(l *Lookout, offset int64) {
	for len(l.listed) > 0 && l.listed[0].end <= offset {
		u.remove(l.listed[0])
		l.listed[0], l.listed = nil, l.listed[1:]
	}
	if len(l.listed) == 0 {
		l.listed = nil
	}
	if l.awaits != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		l.awaits = nil
	}
}

// Drop takes all of a connection's subscriptions off the list, until the next Look.
func (u *Unconfirmed) Drop(l *Lookout) {
	u.Pass(l, l.next)
	l.next, l.searched = 0, 0
}
