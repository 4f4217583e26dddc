package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
)

// keysAtOnce bounds the payloads that a server is asked to hold for us.
const (
	keysAtOnce = 256
	roomPause  = time.Second
)

// errFlushAhead puts off copying. A copy from beyond a flush would delete or replace what may be the last copy of a
// key, before the stream has come to the flush and stopped the import.
var errFlushAhead = errors.New("the source may have been flushed, and the stream has yet to show where")

// copyStale copies every stale key from the source. Those that it fails to copy, or puts off, stay stale.
func (s *shard) copyStale() error {
	if s.offset < s.copyFrom {
		return nil
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(s.stale)), keysAtOnce) {
		if err := s.copyWhenThereIsRoom(keys); errors.Is(err, errFlushAhead) {
			return nil
		} else if err != nil {
			return err
		}
		for _, key := range keys {
			delete(s.stale, key)
		}
	}
	if len(s.copiedAt) > s.sweepAt {
		maps.DeleteFunc(s.copiedAt, func(_ keyID, at int64) bool { return at <= s.offset })
		s.sweepAt = 2*len(s.copiedAt) + keysAtOnce
	}
	return nil
}

// copyWhenThereIsRoom waits out a full disk, since the cluster may go on without that node in a few seconds. A copy is safe to repeat.
func (s *shard) copyWhenThereIsRoom(keys []keyID) error {
	for giveUpAt, said := time.Now().Add(outage), false; ; said = true {
		err := s.ask(func() error { return s.copyKeys(keys) })
		if client.Code(err) != "OOM" || !strings.Contains(client.Message(err), "disk") || time.Now().After(giveUpAt) {
			return err
		}
		if !said {
			s.Log.Warn("waiting for room in the cluster", "cause", err)
		}
		time.Sleep(roomPause)
	}
}

// lane is a connection whose queue stays short, even within one large key.
type lane struct {
	*redisio.Conn
	err           error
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

func (l *lane) finish() {
	if _, err := l.Finish(); err != nil && l.err == nil {
		l.err = fmt.Errorf("write to the cluster: %w", err)
	}
}

// A tally is what a look at the source's counts of commands has shown.
type tally struct {
	flushes, looks int64
}

// noTally differs from any other.
var noTally = tally{flushes: -1}

func tallyOf(stats redisio.Info) tally {
	return tally{flushes: stats.Calls("flushall") + stats.Calls("flushdb"), looks: stats.Looks()}
}

func (s *shard) askStanding() {
	s.from.Add("COMMAND", []byte("COUNT"))
	s.from.Add("INFO", []byte("commandstats"))
	s.from.Add("INFO", []byte("replication"))
}

// takeStanding fails unless the source's keys are what the stream will lead to, with no flush in between.
func (s *shard) takeStanding() error {
	_, refused := s.from.Replies(1)
	reply, _ := s.from.Replies(1) // not every server has these
	stats := redisio.ParseInfo(reply)
	reply, err := s.from.Replies(1)
	info := redisio.ParseInfo(reply)
	if err == nil && (info["master_replid"] != s.streamID || info["role"] != "master") {
		err = errors.New("it is no longer the primary whose stream this is")
	}
	if err != nil {
		return sourceError{err}
	}
	was := s.seen
	s.seen = tallyOf(stats)
	reset := refused == nil && 0 < s.seen.looks && s.seen.looks <= was.looks
	if (reset || s.seen.flushes != was.flushes) && !s.Mirror {
		if s.copyFrom = info.Int("master_repl_offset"); s.offset < s.copyFrom {
			return errFlushAhead
		}
	}
	return nil
}

func (s *shard) copyKeys(keys []keyID) (err error) {
	s.askStanding()
	if err := s.takeStanding(); err != nil {
		return err
	}
	// A stream may be large and busy, so a key that was left out is not dumped only to be left out again.
	var wanted []keyID
	for _, key := range keys {
		if s.lacking[key] {
			s.from.Select(key.database)
			s.from.Add("TYPE", []byte(key.name))
		}
	}
	for _, key := range keys {
		if s.lacking[key] {
			typ, err := s.from.Replies(1)
			if err != nil {
				return sourceError{err}
			}
			if string(redisio.Bytes(typ)) != "none" && !redisio.Holdable(typ) {
				continue
			}
		}
		if !strings.HasPrefix(key.name, redisio.OwnPrefix) {
			wanted = append(wanted, key)
		}
	}
	next := fromSource(s.from, redisio.Fetch{Rough: s.rough, Offset: true}, wanted)
	l := &lane{Conn: s.to}
	defer func() {
		if l.finish(); l.err != nil {
			err = l.err
		}
	}()
	w := redisio.Writer{To: l, Alone: true}
	var gone []keyID
	for _, key := range wanted {
		held, err := next()
		if err != nil {
			return sourceError{err}
		}
		if s.copiedAt[key] = held.Offset; held.Payload == nil {
			gone = append(gone, key)
			continue
		}
		switch err := s.put(&w, key, held); {
		case isUnsupported(err):
			s.lack(key, err)
		case err != nil:
			return fmt.Errorf("copy %q: %w", clip(key.name), err)
		default:
			s.copied.Add(1)
			s.unlack(key)
		}
	}
	// The offsets mean something only if they are from the stream that is being followed.
	s.askStanding()
	if err := s.takeStanding(); err != nil {
		return err
	}
	for _, key := range gone {
		if s.misfit(key.database, []byte(key.name)) == nil {
			s.to.Select(key.database)
			l.Add("DEL", []byte(key.name))
		}
		s.copied.Add(1)
		s.unlack(key)
	}
	return nil
}

func (s *shard) put(w *redisio.Writer, key keyID, held redisio.Held) error {
	name := []byte(key.name)
	if err := s.misfit(key.database, name); err != nil {
		return err
	}
	s.to.Select(key.database)
	value, err := rdb.Open(held.Payload)
	if err != nil {
		return err
	}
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
