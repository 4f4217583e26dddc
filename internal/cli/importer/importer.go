// Package importer is the body of `baton import`: it copies a Redis or Valkey into a cluster, from its files or as a
// replica of each of its primaries, and compares the two.
package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/cli/wayback"
)

const reportEvery = 2 * time.Second

// Options hold the command's flags. The source is either Files or Redis.
type Options struct {
	Files   []string
	Redis   *redisio.Redis
	Cluster client.Options
	// AsDatabase gets the source's database 0.
	AsDatabase redisio.Swap
	// Mirror deletes what a live source flushes or loses. Without it, the import stops then.
	Mirror bool
	// UntilNow stops once the import has caught up with Redis, as the end of Run's context does.
	UntilNow bool
	// Seal, if set, has Redis sealed for a way back once it is known to be equal to the cluster. It says how to reach the streams.
	Seal *changes.Config
	Log  *slog.Logger
}

// job is one run of the command.
type job struct {
	Options
	target *target
	asides asides
	caches map[int]bool // the databases that may evict any key

	sealer   *wayback.Sealer // nil without Seal
	unlocked error           // why Redis was not locked when the import was told to stop

	loaded, expired, leftOut atomic.Int64 // keys
	followed, copied         atomic.Int64 // writes, and the keys that were copied in their place
	searched                 atomic.Int64 // keys, for untold changes
	heard                    atomic.Int64 // bytes of replies, which show that a large copy is getting on
	changing                 atomic.Bool  // the cluster may no longer be as it was
}

// Run returns a summary, or an error unless the cluster holds all of the source.
func Run(ctx context.Context, opts Options) (summary string, err error) {
	j := &job{Options: opts, asides: asides(rand.Text())}
	if j.target, err = openTarget(ctx, opts); err != nil {
		return "", err
	}
	defer j.target.close()
	j.caches = cachesOf(j.target.began)
	ending, cancel := context.WithCancel(context.WithoutCancel(ctx)) // for what comes after the signal to stop
	defer cancel()
	if err := j.prepareSeal(ctx, opts.UntilNow); err != nil {
		return "", err
	}
	if opts.Redis == nil {
		err = j.loadFiles(ctx)
	} else {
		err = j.replicate(ctx)
	}
	if err == nil {
		err = j.target.checkWhole(ending)
	}
	if err != nil {
		return "", j.explainStop(ctx, err)
	}
	summary = "loaded " + count(j.loaded.Load(), "key")
	if n := j.expired.Load(); n > 0 {
		summary += ", besides " + humanize.Comma(n) + " that had expired"
	}
	if opts.Redis != nil {
		summary += ", and followed " + count(j.followed.Load(), "write")
	}
	if j.sealer != nil {
		if err := j.sealImported(ending); err != nil {
			return "", fmt.Errorf("%s, but could not seal Redis: %w. Once that is mended, run baton import --verify --seal", summary, err)
		}
		summary += sealed
	}
	if n := j.leftOut.Load(); n > 0 {
		return "", fmt.Errorf("%s, but left out %s that Baton cannot hold, as listed above", summary, count(n, "key"))
	}
	return summary, nil
}

func count(n int64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(n) + " " + noun
}

var errStopped = errors.New("stopped with only part of the data loaded")

// explainStop says in what state a signal has left the cluster, if that is what caused an error.
func (j *job) explainStop(stop context.Context, err error) error {
	switch {
	case stop.Err() == nil || !errors.Is(err, errStopped) && !errors.Is(err, stop.Err()) && !errors.Is(err, context.Cause(stop)):
		return err
	case j.changing.Load():
		return fmt.Errorf("%w. %s", errStopped, startAnew(j.AsDatabase))
	}
	return errors.New("stopped before it loaded anything, so the cluster is as it was")
}
