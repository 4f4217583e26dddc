package command

import (
	"math"
	"strconv"
	"sync"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// scanner serves SCAN and KEYS. SCAN's cursor stays exact as a JavaScript number:
//
//	| stamp: 7 high bits | partition: 14 bits | cursor within the partition: 22 bits | repeat: 1 bit | stamp: 9 low bits |
//
// The stamp and the repeat bit are package sweep's, and stay the same from page to page.
type scanner struct {
	walk
	scanOptions // count falls as keys are visited
	all         bool
	limits      *auth.Limits
	given       uint64 // SCAN's cursor
	stamp       uint16
	stamped     bool
	repeats     bool
	found       resp.Writer
	foundCount  int
	room        *scanRoom
}

// scanRoom is a scanner's buffers. They are reused, or collecting them would be a fifth of the cost of a page.
type scanRoom struct {
	seen  []seenKey     // in the step at hand
	found [8 << 10]byte // enough for a usual page
}

var scanRooms = sync.Pool{New: func() any { return new(scanRoom) }}

func newScanner(c *Call) *scanner {
	room := scanRooms.Get().(*scanRoom)
	return &scanner{walk: c.newWalk(sweepReach), limits: c.Client.Limits, room: room, found: resp.Writer{Buf: room.found[:0]}}
}

// Release may be called once the reply is written. The scanner must then take no more steps.
func (s *scanner) Release() {
	clear(s.room.seen[:cap(s.room.seen)])
	scanRooms.Put(s.room)
	s.room, s.found.Buf = nil, nil
}

type seenKey struct {
	name []byte
	typ  record.Type
}

const (
	repeatBit                  = store.ScanGrain / 2
	partitionShift, stampShift = 32, 46
)

func keys(c *Call) Sweeper {
	if !c.checkPattern(c.Args[1]) {
		return nil
	}
	s := newScanner(c)
	s.all, s.scanOptions = true, scanOptions{count: math.MaxInt, pattern: append([]byte{}, c.Args[1]...)}
	return s
}

func scan(c *Call) Sweeper {
	cursor, ok := c.cursor(c.Args[1])
	if !ok {
		return nil
	}
	s := newScanner(c)
	s.given = cursor
	if s.scanOptions, ok = c.scanOptions(c.Args[2:], record.None); !ok {
		return nil
	}
	if cursor != 0 {
		s.stamp, s.repeats = uint16(cursor>>stampShift*repeatBit+cursor%repeatBit), cursor&repeatBit != 0
		s.at, s.cursor = int(cursor%(1<<stampShift)>>partitionShift), uint32(cursor)
		s.left = max(0, s.partitions-s.at)
		s.cursor &^= store.ScanGrain - 1
	}
	return s
}

// Awaited is only for a partition's first page. A later loan's transaction takes effect during the scan.
func (s *scanner) Awaited(held store.Held) store.Held {
	if s.cursor != 0 || held == nil {
		return nil
	}
	wanted, bytes := store.Held{}, 0
	for key, loan := range held {
		if bytes += len(key); s.size(len(held), bytes) > heavySize { // too many to match under the partition's lock
			return held
		}
		if s.wants([]byte(key)) && s.limits.AllowsKey([]byte(key)) {
			wanted[key] = loan
		}
	}
	return wanted
}

// Step looks at fewer keys if they are long, since it holds the partition's lock.
func (s *scanner) Step(tx *store.Tx) {
	var next uint32
	seen := s.room.seen
	for count := min(s.count, keysPerStep); ; {
		bytes := 0
		seen = seen[:0]
		next = tx.Scan(s.cursor, count, func(key []byte, t record.Type) { seen, bytes = append(seen, seenKey{key, t}), bytes+len(key) })
		size := s.size(len(seen), bytes)
		if size <= heavySize || count == 1 {
			break
		}
		count = max(1, min(count/2, len(seen)*heavySize/size))
	}
	for _, k := range seen {
		if s.count--; (s.typeName == nil || Is(s.typeName, k.typ.String())) && s.wants(k.name) {
			s.add(k.name)
		}
	}
	s.room.seen = seen
	s.stepped(next)
}

func (s *scanner) add(key []byte) {
	if s.limits.AllowsKey(key) {
		s.found.Bulk(key)
		s.foundCount++
	}
}

func (s *scanner) stepped(cursor uint32) {
	s.cursor, s.stay, s.enough = cursor, cursor != 0, s.count <= 0 || len(s.found.Buf) > maxReplyBytes
}

// Request asks for a large page whatever COUNT says, since each page costs a connection.
func (s *scanner) Request() []string {
	request := []string{"SCAN", strconv.FormatUint(uint64(s.cursor), 10), "COUNT", strconv.Itoa(keysPerStep)}
	if s.pattern != nil {
		request = append(request, "MATCH", string(s.pattern))
	}
	if s.typeName != nil {
		request = append(request, "TYPE", string(s.typeName))
	}
	return request
}

func (s *scanner) Merge(reply []byte) bool {
	var parts [3]resp.Element // the pair, the cursor and the list of keys
	for i := range parts {
		parts[i], reply, _ = resp.CutElement(reply)
	}
	cursor, err := strconv.ParseUint(string(parts[1].Text), 10, 32)
	if err != nil || parts[2].Kind != '*' {
		return false
	}
	for range parts[2].Len { // the other node answered a peer, which sees every key
		var key resp.Element
		key, reply, _ = resp.CutElement(reply)
		s.add(key.Text)
	}
	if cursor != 0 {
		s.count -= keysPerStep
	} else {
		s.count -= parts[2].Len
	}
	s.stepped(uint32(cursor))
	return true
}

func (s *scanner) Bytes() int { return cap(s.found.Buf) + len(s.found.Buf) }

func (s *scanner) Finish(w *resp.Writer) {
	switch {
	case s.all && s.enough:
		w.Error(errReplyTooLong + ": use SCAN")
	case s.all:
		w.Array(s.foundCount)
		w.Raw(s.found.Buf)
	default:
		_, next := s.Cursors()
		writeScan(w, next, s.foundCount, s.found.Buf)
	}
}

// Cursors returns the request's cursor, and the one that Finish would give. KEYS has 0 for both.
func (s *scanner) Cursors() (given, next uint64) {
	switch {
	case s.all || s.left == 0:
		return s.given, 0
	case s.confined:
		return s.given, uint64(s.cursor)
	}
	stamp := uint64(s.stamp)
	next = stamp/repeatBit<<stampShift | uint64(s.at)<<partitionShift | uint64(s.cursor&^(store.ScanGrain-1)) | stamp%repeatBit
	if s.repeats {
		next |= repeatBit
	}
	return s.given, next
}

// Stamp returns the scan's. One that is just beginning takes the present one.
func (s *scanner) Stamp(present uint16) uint16 {
	if s.given == 0 && !s.stamped {
		s.stamp, s.stamped = present, true
	}
	return s.stamp
}

// Repeat has a scan that has come to its end go on from the first partition, under a new stamp.
func (s *scanner) Repeat(stamp uint16) {
	s.at, s.left, s.cursor, s.stamp, s.repeats = 0, s.partitions, 0, stamp, true
}

// Repeats reports whether it has done so.
func (s *scanner) Repeats() bool { return s.repeats }
