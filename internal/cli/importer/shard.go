package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/baton/client"
	cli "example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/resp"
)

const (
	relinkPause = 200 * time.Millisecond
	ackEvery    = 500 * time.Millisecond
	// knownValkey is the newest version whose snapshots package rdb reads. Unless Valkey is told, it sends no field's deadline.
	knownValkey = "9.1.0"
)

// A shard is the replica of one primary of the source, and of those that succeed it.
type shard struct {
	*job
	slots    *redisio.SlotSet
	marks    *marks
	warnings *warnings
	loading  context.Context // see followAll

	// These belong to run.
	streamID    string // the stream's replication id, or "" if a snapshot is needed
	offset      int64  // the end of the last command that was sent or copied
	database    int    // that the stream has selected
	written     map[int]bool
	transaction *transaction // nil outside one
	stale       staleKeys
	copyRefused bool                // so the next are waited for, which tells a full disk from other refusals
	searchedAt  int64               // the offset at the search for untold changes
	lacking     map[keyID]bool      // keys that have been left out
	keyRanges   map[string]keyRange // of the commands that Baton lacks
	lastWrite   int64               // the offset of the last command that the import cannot take back
	deletions   deletions
	to, from    *redisio.Conn // see ask for from
	dialSource  func() (*redisio.Conn, error)
	rough       bool

	mu        sync.Mutex
	primary   redisio.Primary
	hangUp    func()
	spool     *spool // of the latest link
	untold    untold
	search    searchState
	whole     bool       // a snapshot has been loaded
	appliedIn string     // the id of the stream
	applied   int64      // the offset up to which the cluster has all of it
	ahead     []sighting // those after applied
	upTo      time.Time  // or zero until the end of the stream has been reached, since a snapshot may be older than its link
}

// sourceError is a failure on the source's side, which a new link may mend. Any other ends the import.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// run follows the source until ctx ends. It finishes the batch or the copies that it is writing then, and loads what it
// has received of a snapshot.
func (s *shard) run(ctx context.Context) (err error) {
	if s.to, err = s.target.dial(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	defer s.to.Close()
	s.to.Heard = &s.heard
	s.written, s.lacking, s.keyRanges = map[int]bool{}, map[keyID]bool{}, map[string]keyRange{}
	for said := ""; ; {
		linking, hangUp := context.WithCancel(ctx)
		s.mu.Lock()
		p := s.primary
		s.hangUp = hangUp
		s.mu.Unlock()
		before := s.offset
		err := s.follow(ctx, linking, p)
		hangUp()
		switch {
		case s.loading.Err() != nil && !s.whole:
			return nil // the watcher has given the load up
		case !errors.As(err, new(sourceError)) || lasting(err) || errors.Is(err, errSpool):
			return fmt.Errorf("follow %s: %w", p.Addr, err)
		case ctx.Err() != nil:
			return nil
		case err.Error() != said || s.offset != before:
			said = err.Error()
			s.Log.Warn("the link to the source is down", "source", p.Addr, "cause", err)
		}
		_ = cli.Pause(ctx, relinkPause)
	}
}

// follow keeps one link to a primary for as long as linking lasts.
func (s *shard) follow(ctx, linking context.Context, p redisio.Primary) (err error) {
	s.from, s.dialSource = nil, func() (*redisio.Conn, error) { return s.Redis.DialPrimary(linking, &p, redisio.DefaultPatience) }
	s.backToFork(&p)
	link, err := s.dialSource()
	if err != nil {
		return sourceError{err}
	}
	if err := s.greet(link); err != nil {
		return sourceError{err}
	}
	s.rough = p.Rough
	spool := newSpool(link)
	defer spool.close()
	in := bufio.NewReader(spool)
	answer, err := readLine(in, p.Addr)
	if err != nil {
		return sourceError{err}
	}
	// The primary drops a replica that does not acknowledge, and after a snapshot it waits for that before it goes on.
	// FAILOVER promotes the first replica that has acknowledged everything, so that is left for a shutdown, which waits for it.
	acknowledge := func() {
		s.mu.Lock()
		applied := s.applied
		if !s.primary.Stopping {
			applied = max(applied-1, 0)
		}
		s.mu.Unlock()
		_ = link.Post("REPLCONF", "ACK", strconv.FormatInt(applied, 10))
	}
	defer every(ackEvery, acknowledge)()
	defer link.Close() // first, in case an acknowledgement is stuck

	var stream io.Reader = in
	switch words := strings.Fields(answer); {
	case len(words) == 3 && words[0] == "+FULLRESYNC":
		offset := redisio.Int([]byte(words[2]))
		if stream, err = s.loadSnapshot(in, p.Addr); err != nil {
			return err
		}
		s.streamID, s.offset, s.lastWrite, s.deletions, s.transaction = words[1], offset, offset, deletions{}, nil
	case len(words) == 2 && words[0] == "+CONTINUE" && s.streamID != "":
		s.stale.rewind(s.offset)
		s.streamID = words[1]
	default:
		return fmt.Errorf("it answered PSYNC with %.100q", answer)
	}
	if err := s.copyStale(); err != nil {
		return err
	}
	s.mu.Lock()
	s.whole, s.appliedIn, s.ahead, s.spool = true, s.streamID, nil, spool
	s.mu.Unlock()
	s.noteApplied()
	acknowledge()
	return s.replayAll(ctx, stream)
}

// noteApplied moves applied up to the stream, or to the first write whose key has yet to be copied.
func (s *shard) noteApplied() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applied = s.stale.wholeUpTo(s.offset)
	if s.search == mending && s.stale.wholeUpTo(math.MaxInt64) > s.searchedAt {
		s.search = mended
	}
}

// ask runs do, which uses s.from. If that has broken since its last use, as by the source's idle timeout, it runs it
// again on a new connection. Giving up the link instead would lose all that has been spooled.
func (s *shard) ask(do func() error) (err error) {
	if s.from != nil {
		if err = do(); s.from.Err() == nil {
			return err
		}
		s.from.Close()
	}
	if s.from, err = s.dialSource(); err != nil {
		return sourceError{err}
	}
	s.from.Heard = &s.heard
	return do()
}

// greet asks for the stream from where it was left.
func (s *shard) greet(link *redisio.Conn) error {
	// The survey may be older than a failover. A replica would offer a snapshot, where its primary could resume.
	reply, err := link.Call("INFO", "replication")
	if err != nil {
		return err
	}
	if redisio.ParseInfo(reply)["role"] != "master" {
		return errors.New("it is no longer a primary")
	}
	// Not every server or user has these.
	_, _ = link.Call("CLIENT", "SETNAME", redisio.ImportName)
	_, _ = link.Call("REPLCONF", "version", knownValkey)
	if _, err := link.Call("REPLCONF", "capa", "eof", "capa", "psync2"); err != nil {
		return fmt.Errorf("it takes no replica: %w", err)
	}
	if s.streamID == "" {
		return link.Post("PSYNC", "?", "-1")
	}
	return link.Post("PSYNC", s.streamID, strconv.FormatInt(s.offset+1, 10))
}

// readLine passes over the empty lines that a primary sends while it makes a snapshot.
func readLine(in *bufio.Reader, addr string) (string, error) {
	for {
		raw, err := in.ReadSlice('\n')
		switch line := strings.TrimSpace(string(raw)); {
		case err != nil:
			return "", err
		case strings.HasPrefix(line, "-"):
			return "", &client.ServerError{Addr: addr, Message: line[1:]}
		case line != "":
			return line, nil
		}
	}
}

// loadSnapshot replaces the shard's keys, and returns the stream that follows them. A snapshot comes behind "$" and its
// length, or between "$EOF:" and a mark, and that mark again.
func (s *shard) loadSnapshot(in *bufio.Reader, addr string) (io.Reader, error) {
	if len(s.written) > 0 {
		if err := s.keep("it cannot resume its stream, and may have lost or flushed keys meanwhile"); err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	again := s.whole
	s.streamID, s.whole, s.appliedIn, s.applied, s.ahead, s.upTo = "", false, "", 0, nil, time.Time{}
	s.mu.Unlock()
	if again {
		s.Log.Warn("the source cannot resume its stream, so its keys are loaded anew", "source", addr)
	}
	head, err := readLine(in, addr)
	if err != nil {
		return nil, sourceError{err}
	}
	f := rdb.NewFile(cutOff{in})
	// Older keys stay until the whole snapshot has come, in case the source is lost meanwhile.
	s.forget(everyDatabase)
	over, loaded := len(s.written) > 0, map[uint64]struct{}{}
	err = s.load(s.loading, f, over, func(k *rdb.Key) (redisio.Value, error) {
		if k.Name != nil && !s.slots[resp.Slot(k.Name)] {
			return nil, errResharding
		}
		if over {
			loaded[keyID{k.Database, string(k.Name)}.hash()] = struct{}{}
		}
		return s.note(k.Database, k.Name, k.Value, k.Deadline), nil
	}, s.lack)
	if err == nil && over {
		err = s.sweep(loaded)
	}
	if err != nil {
		return nil, err
	}
	s.database = s.AsDatabase.Of(max(f.StreamDatabase, 0))
	stream := io.MultiReader(bytes.NewReader(f.Rest()), in)
	if mark, marked := strings.CutPrefix(head, "$EOF:"); marked {
		if _, err := io.CopyN(io.Discard, stream, int64(len(mark))); err != nil {
			return nil, sourceError{err}
		}
	}
	return stream, nil
}

// cutOff blames the link, and not the snapshot, if that ends early.
type cutOff struct{ io.Reader }

func (c cutOff) Read(b []byte) (n int, err error) {
	if n, err = c.Reader.Read(b); err != nil {
		err = sourceError{err}
	}
	return n, err
}

// replayAll applies whatever has arrived as one batch, again and again.
func (s *shard) replayAll(ctx context.Context, stream io.Reader) error {
	const readBytes = 512 << 10
	parser := resp.Parser{Limits: resp.Limits{Args: math.MaxInt32, ArgBytes: math.MaxInt32, RequestBytes: math.MaxInt, InlineBytes: 1}}
	for buf := make([]byte, 0, readBytes); ; {
		n, err := stream.Read(buf[len(buf):cap(buf)]) // nothing, if the spool is woken
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return sourceError{err}
		}
		rest, b := buf[:len(buf)+n], batch{shard: s}
		for {
			args, n, err := parser.Parse(rest)
			if err != nil {
				return err
			}
			if n == 0 {
				break
			}
			if rest, s.offset = rest[n:], s.offset+int64(n); len(args) > 0 {
				if err := b.add(args); err != nil {
					s.offset -= int64(n)
					return cmp.Or(b.collect(), err)
				}
			}
		}
		if err := b.settle(); err != nil {
			return err
		}
		s.noteApplied()
		if size := readBytes + len(rest)*3/2; len(rest) == cap(buf) || size < cap(buf)/4 {
			buf = make([]byte, 0, size)
		}
		if buf = buf[:len(rest)]; len(rest) > 0 && &buf[0] != &rest[0] {
			copy(buf, rest)
		}
	}
}
