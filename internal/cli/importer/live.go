package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/cli/wayback"
	"example.com/baton/internal/front/resp"
)

const (
	surveyEvery = 200 * time.Millisecond
	// stopPatience is how long a stopping import goes on without coming any nearer to the end.
	stopPatience = 30 * time.Second
)

var errResharding = errors.New("the source is moving slots between its shards, whose streams have no common order: " +
	"import it into an empty cluster once that is over")

// replicate follows every primary of the source. When stop ends, it catches up with what they have by then.
func (j *job) replicate(stop context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	starting := context.AfterFunc(stop, cancel)
	primaries, err := j.Redis.Survey(ctx)
	if err == nil {
		err = j.checkSource(ctx, primaries)
	}
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	if err := j.requireEmpty(ctx); err != nil {
		return err
	}
	if !starting() {
		return errStopped
	}
	return j.followAll(ctx, stop, primaries)
}

// followAll runs the shards and their watcher. The end of one ends the others' links, but not their loads: what they have
// received may be the last copy. Only a stop gives those up.
func (j *job) followAll(ctx, stop context.Context, primaries redisio.Primaries) error {
	loading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	linked, hangUp := context.WithCancel(ctx)
	group, linked := errgroup.WithContext(linked)
	w := &watcher{job: j, keys: primaries.Keys()}
	marks, warnings := new(marks), &warnings{log: j.Log}
	for _, p := range primaries {
		s := &shard{job: j, slots: p.Slots, marks: marks, warnings: warnings, loading: loading, primary: p}
		w.shards = append(w.shards, s)
		group.Go(func() error { return s.run(linked) })
	}
	err := w.run(linked, stop)
	if cause := cmp.Or(context.Cause(linked), err); cause != nil && !errors.Is(cause, errStopped) && !w.loadedOnce {
		j.Log.Warn("ending, once what has been received is dealt with", "cause", cause) // in case it is killed first
	}
	hangUp()
	defer context.AfterFunc(stop, giveUp)()
	if err = cmp.Or(group.Wait(), err); err == nil && slices.ContainsFunc(w.shards, func(s *shard) bool { return !s.whole }) {
		return errStopped
	}
	return err
}

// checkSource refuses before anything is loaded.
func (j *job) checkSource(ctx context.Context, primaries redisio.Primaries) error {
	if slices.ContainsFunc(primaries, func(p redisio.Primary) bool { return p.Moving }) {
		return errResharding
	}
	if err := j.target.checkClocks(ctx, primaries, false); err != nil {
		return err
	}
	c, err := j.Redis.Dial(ctx, primaries.Serving(resp.Slot([]byte(redisio.SealKey))).Addr, redisio.DefaultPatience)
	if err != nil {
		return err
	}
	defer c.Close()
	// Were the way back still running, each change would come round again.
	found, err := c.Call("EXISTS", redisio.SealKey)
	if err == nil && redisio.Int(found) > 0 {
		return wayback.ErrSealed
	}
	return err
}

// watcher surveys the source. That tells it of failovers, how far behind the import is, and when it has caught up.
type watcher struct {
	*job
	shards     []*shard
	keys       int64 // that the source had at the start
	loadedOnce bool  // every shard has been whole
}

// standing is how far the import is from the source, as of some survey.
type standing struct {
	loading bool
	behind  int64     // bytes of the replication streams
	upTo    time.Time // the cluster has every write from before this, if it is not zero
}

func (w *watcher) run(ctx, stop context.Context) error {
	var stopAt, nearerAt time.Time
	var done int64
	for reportAt := time.Now().Add(reportEvery); ; {
		if stopAt.IsZero() && (w.UntilNow || stop.Err() != nil) {
			if w.sealer != nil {
				w.unlocked = w.sealer.CheckLock(ctx)
			}
			stopAt = time.Now()
		}
		began := time.Now()
		primaries, trouble := w.Redis.Survey(ctx)
		if contest := w.Redis.Contested(); contest != nil {
			if trouble = cmp.Or(trouble, contest); !stopAt.IsZero() {
				stopAt = time.Now() // it must catch up with whichever primary stays
			}
		}
		now := standing{upTo: began}
		for _, s := range w.shards {
			if err := s.surveyed(primaries.Serving(s.slots.First()), began, &now); err != nil {
				return err
			}
		}
		w.loadedOnce = w.loadedOnce || !now.loading
		if work := w.loaded.Load() + w.followed.Load() + w.copied.Load() + w.searched.Load() + w.heard.Load(); work != done || stop.Err() == nil {
			done, nearerAt = work, began
		}
		finished := !stopAt.IsZero() && !now.loading && !now.upTo.Before(stopAt)
		if finished {
			for _, s := range w.shards {
				mended := s.finishUntold()
				finished = finished && mended
			}
		}
		skew := w.target.checkClocks(ctx, primaries, finished)
		switch {
		case ctx.Err() != nil:
			return nil // a shard has the error
		case skew != nil:
			return fmt.Errorf("%w. %s", skew, startAnew(w.AsDatabase))
		case finished:
			return nil
		case stop.Err() != nil && now.loading:
			return errStopped
		case stop.Err() != nil && began.Sub(nearerAt) > stopPatience:
			since := "its snapshot"
			if !now.upTo.IsZero() {
				since = now.upTo.Format(time.TimeOnly)
			}
			return errors.Join(fmt.Errorf("stopped without the source's writes since %s", since), trouble)
		case began.After(reportAt):
			reportAt = began.Add(reportEvery)
			w.report(now, began, trouble)
		}
		time.Sleep(surveyEvery)
	}
}

func (w *watcher) report(now standing, at time.Time, trouble error) {
	if trouble != nil {
		w.Log.Warn("part of the source does not answer", "cause", trouble)
	}
	switch {
	case now.loading:
		w.Log.Info("loading", "keys", w.loaded.Load(), "of", w.keys)
	case now.upTo.IsZero():
		w.Log.Info("catching up", "behind_bytes", now.behind, "writes", w.followed.Load())
	default:
		w.Log.Info("following", "lag", at.Sub(now.upTo).Round(surveyEvery), "behind_bytes", now.behind, "writes", w.followed.Load(), "copied_keys", w.copied.Load())
	}
}

// A sighting is where a primary's stream ended, at or after some time.
type sighting struct {
	offset int64
	at     time.Time
}

// surveyed takes in what a survey found of a shard, which is nil if it has no primary, and adds the shard's standing to now.
func (s *shard) surveyed(p *redisio.Primary, began time.Time, now *standing) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p != nil {
		if p.Moving || *p.Slots != *s.slots {
			return errResharding
		}
		if p.Addr != s.primary.Addr {
			s.Log.Warn("the source has failed over", "from", s.primary.Addr, "to", p.Addr)
			if s.hangUp != nil {
				s.hangUp()
			}
		}
		s.untold.note(s.primary.Counts, p.Counts)
		s.warnings.review(p.Counts, !p.Cluster && s.AsDatabase.Database == 0)
		s.primary = *p
	}
	// A failover or a restart starts another stream, which may use the same offsets again.
	if p != nil && p.Stream == s.appliedIn {
		s.ahead = append(s.ahead, sighting{p.Offset, began})
		now.behind += max(p.Offset-s.applied, 0)
	}
	for ; len(s.ahead) > 0 && s.ahead[0].offset <= s.applied; s.ahead = s.ahead[1:] {
		s.upTo = s.ahead[0].at
	}
	if now.loading = now.loading || !s.whole; s.upTo.Before(now.upTo) {
		now.upTo = s.upTo
	}
	return nil
}

// lasting reports whether an error from the source would come again on a new link.
func lasting(err error) bool {
	switch client.Code(err) {
	case "", "LOADING", "NOMASTERLINK", "MASTERDOWN", "BUSY", "MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "EXECABORT":
		return false
	}
	return !client.Busy(err)
}
