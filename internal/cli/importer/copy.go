package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/resp"
)

// A copy is newer than the stream, and a flush may lie in between. So it is read together with the source's offset, and
// held until the stream has come to that offset. The cluster thus never gets ahead of the stream.

const (
	keysAtOnce = 256
	// mostHeldBytes bounds the copies that wait for the stream, but for one key. Other stale keys are read later.
	mostHeldBytes  = 64 << 20
	smallCopyBytes = 1 << 20
	roomPause      = time.Second
)

// copyStale writes the copies that are due, and reads as many more as may be held.
func (s *shard) copyStale() error {
	for {
		if err := s.writeCopies(s.offset); err != nil {
			return err
		}
		if len(s.stale.unread(1)) == 0 || s.stale.bytes >= mostHeldBytes {
			return nil
		}
		if err := s.ask(s.readCopies); err != nil {
			return sourceError{err}
		}
	}
}

// readCopies reads the next few stale keys from the source.
func (s *shard) readCopies() error {
	keys, err := s.withoutMisfits(s.stale.unread(keysAtOnce))
	if err != nil {
		return err
	}
	var copies []redisio.Held
	next := redisio.Fetch{Rough: s.rough, Offset: true}.Paced(s.from, named(keys))
	for bytes := s.stale.bytes; len(copies) < len(keys) && bytes < mostHeldBytes; {
		held, err := next()
		if err != nil {
			return err
		}
		copies, bytes = append(copies, held), bytes+len(held.Payload)
	}
	// The offsets mean something only if they are from the stream that is being followed.
	reply, err := s.from.Call("INFO", "replication")
	if err != nil {
		return err
	}
	if info := redisio.ParseInfo(reply); info["master_replid"] != s.streamID || info["role"] != "master" {
		return errors.New("it is no longer the primary whose stream this is")
	}
	for _, held := range copies {
		s.stale.hold(held)
	}
	return nil
}

// withoutMisfits gives up the keys that were left out, and still have a type that Baton lacks. A value may be
// large and busy, so it is not dumped only to be left out again.
func (s *shard) withoutMisfits(keys []keyID) ([]keyID, error) {
	lacking := slices.DeleteFunc(slices.Clone(keys), func(key keyID) bool { return !s.lacking[key] })
	for _, key := range lacking {
		s.from.Select(key.database)
		s.from.Add("TYPE", []byte(key.name))
	}
	misfits := map[keyID]bool{}
	for _, key := range lacking {
		typ, err := s.from.Replies(1)
		if err != nil {
			return nil, err
		}
		if string(redisio.Bytes(typ)) != "none" && !redisio.Holdable(typ) {
			misfits[key] = true
		}
	}
	isMisfit := func(key keyID) bool { return misfits[key] }
	if len(misfits) > 0 {
		s.stale.remove(isMisfit)
	}
	return slices.DeleteFunc(keys, isMisfit), nil
}

// writeCopies writes those from no later than an offset. It waits out a full disk, since the cluster may go on without
// that node in a few seconds. A copy is safe to repeat.
func (s *shard) writeCopies(offset int64) error {
	due := s.stale.due(offset)
	if len(due) == 0 {
		return nil
	}
	for giveUpAt, said := time.Now().Add(outage), false; ; said = true {
		err := s.putAll(due)
		if err == nil {
			s.copied.Add(int64(len(due)))
			s.stale.pop(len(due))
			s.copyRefused = false
			return nil
		}
		if client.Code(err) != "OOM" || !strings.Contains(client.Message(err), "disk") || time.Now().After(giveUpAt) {
			return err
		}
		if !said {
			s.Log.Warn("waiting for room in the cluster", "cause", err)
		}
		time.Sleep(roomPause)
	}
}

// catchUpCopies sends the copies from before the command that is being added. One that takes a single command joins
// the batch, since copies fall due at many offsets, and a wait for the disks at each would put the import ever further behind.
func (b *batch) catchUpCopies() error {
	for _, key := range b.stale.due(b.offset - 1)[b.copies:] {
		t := &trial{asides: b.asides}
		small := !b.copyRefused && len(key.copy.Payload) <= smallCopyBytes
		if small {
			if err := b.putOrLack(&redisio.Writer{To: t, Stage: t}, key); err != nil {
				return err
			}
		}
		if !small || t.Len() > 1 {
			if err := b.collect(); err != nil {
				return err
			}
			return b.writeCopies(b.offset - 1)
		}
		b.to.AddAll(&t.Queue)
		key.sent, b.copies, b.steps = true, b.copies+1, append(b.steps, step{isCopy: true, replies: t.Len()})
	}
	return nil
}

// noteCopy takes the outcome of the batch's oldest copy. Commands have followed one that was refused, so it is read again.
func (b *batch) noteCopy(refusal error) {
	switch {
	case b.copies == 0: // since an earlier refusal
	case refusal != nil:
		b.stale.rewind(b.offset)
		b.copies, b.copyRefused = 0, true
	default:
		b.stale.pop(1)
		b.copied.Add(1)
		b.copies--
	}
}

// A trial takes the commands of a copy, and sends none.
type trial struct {
	redisio.Queue
	asides
}

func (*trial) Commit(add func()) { add() }

// asides names the keys under which a run builds large values. It is the run's id.
type asides string

func (id asides) Aside(key []byte) []byte {
	return fmt.Appendf(nil, "baton:import:%s:{%d}", id, redisio.Tag(resp.Slot(key)))
}

// lane is a connection whose queue stays short, even within one large key. It sends nothing more once it has seen a refusal.
type lane struct {
	*redisio.Conn
	asides
	err           error
	intoCaches    bool
	inTransaction bool // which a refusal must not leave open, since the connection is used again
}

func (l *lane) Add(name string, args ...[]byte) {
	if !l.inTransaction && l.Unsent() > 8*laneBytes {
		l.finish()
	}
	if l.err == nil {
		l.Conn.Add(name, args...)
		l.inTransaction = name == "MULTI" || l.inTransaction && name != "EXEC"
	}
}

func (l *lane) Commit(add func()) {
	l.finish()
	l.Add("MULTI")
	add()
	l.Add("EXEC")
}

func (l *lane) finish() {
	l.err = cmp.Or(l.err, finish(l.Conn, l.intoCaches))
}

func (s *shard) putAll(keys []*staleKey) error {
	l := &lane{Conn: s.to, asides: s.asides, intoCaches: len(s.caches) > 0}
	w := redisio.Writer{To: l, Stage: l}
	for _, key := range keys {
		if err := s.putOrLack(&w, key); err != nil {
			return err
		}
	}
	l.finish()
	return l.err
}

func (s *shard) putOrLack(w *redisio.Writer, key *staleKey) error {
	switch err := s.put(w, key.keyID, *key.copy); {
	case isUnsupported(err):
		s.lack(key.keyID, err)
	case err != nil:
		return fmt.Errorf("copy %q: %w", clip(key.name), err)
	default:
		s.unlack(key.keyID)
	}
	return nil
}

func (s *shard) put(w *redisio.Writer, key keyID, held redisio.Held) error {
	name := []byte(key.name)
	misfit := s.misfit(key.database, name)
	switch {
	case strings.HasPrefix(key.name, redisio.OwnPrefix), held.Payload == nil && misfit != nil:
		return nil
	case misfit != nil:
		return misfit
	}
	s.to.Select(key.database)
	if held.Payload == nil {
		w.To.Add("DEL", name)
		return nil
	}
	value, err := rdb.Open(held.Payload)
	if err != nil {
		return err
	}
	w.Evicts = s.caches[key.database]
	return w.Put(name, s.note(key.database, name, value, held.Deadline), held.Deadline)
}

func (s *shard) lack(key keyID, why error) {
	if !s.lacking[key] {
		s.lacking[key] = true
		s.leaveOut(key, why)
	}
}

// unlack is for a key that has been deleted, or replaced by one that fits.
func (s *shard) unlack(key keyID) {
	if s.lacking[key] {
		delete(s.lacking, key)
		s.leftOut.Add(-1)
	}
}
