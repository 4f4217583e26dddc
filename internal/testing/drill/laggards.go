package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/changes"
)

// Laggards times so many handovers with no slow consumers and again beside some that are so many
// bytes behind, and does so for several pairs of turns. The two take turns to go first, so that a
// machine that slows down or warms up favours neither. On average the speed may fall to no less than
// share of what it is alone. The last consumers must then catch up with no rollback.
func Laggards(behind int64, pairs, handOvers int, share float64) Script {
	return func(ctx context.Context, d *Drill) error {
		if err := errors.Join(d.Ballast(ctx, behind, 100_000), d.awaitHistory(ctx)); err != nil {
			return err
		}
		began := time.Now()
		var last *laggards
		var slowed error // which must not keep the consumers from being checked
		err := d.Timely(ctx, func() (err error) {
			var shares []float64
			for left := pairs - 1; left >= 0; left-- {
				var alone, beside float64
				for _, lagging := range []bool{left%2 == 1, left%2 == 0} {
					if err = last.leave(); err != nil {
						return err
					}
					if !lagging {
						alone, err = d.churn(ctx, handOvers)
					} else if last, err = d.lag(ctx); err == nil {
						beside, err = d.churn(ctx, handOvers)
					}
					if err != nil {
						return err
					}
				}
				d.Logf("%.0f handovers a second alone, and %.0f beside %d consumers that ended %.2f GB behind on average",
					alone, beside, laggardCount, float64(behind-last.read.Load()/laggardCount)/1e9)
				shares = append(shares, beside/alone)
			}
			mean, doubt := meanAndError(shares)
			if d.Logf("beside them, handovers go at %.1f%% of their speed, with a standard error of %.1f%%", 100*mean, 100*doubt); mean < share {
				slowed = fmt.Errorf("slow consumers cut the speed of role changes to %.0f%%", 100*mean)
			}
			return nil
		})
		if err == nil {
			from := time.Now()
			last.hurry()
			err = last.group.Wait()
			d.Logf("the consumers caught up in %v", time.Since(from).Round(time.Millisecond))
		}
		_, late := d.logRoleChanges(began)
		return errors.Join(err, last.leave(), late, slowed)
	}
}

const laggardCount = 4

// laggards are consumers of all of history that read slowly, or hardly at all.
type laggards struct {
	group   errgroup.Group
	read    atomic.Int64 // bytes
	hurry   func()       // ends their pauses
	leaving atomic.Bool
}

func (d *Drill) lag(ctx context.Context) (*laggards, error) {
	slow, hurry := context.WithCancel(ctx)
	l, book := &laggards{hurry: hurry}, newLedger()
	for i := range laggardCount {
		c, err := changes.Follow(ctx, changes.Config{Addrs: d.Addrs(), UntilNow: true})
		if err != nil {
			return l, err
		}
		l.group.Go(func() error {
			defer c.Close()
			return book.read(ctx, c, func(events []changes.Event) bool {
				for _, e := range events {
					l.read.Add(int64(len(e.Changes)) * ballastBytes)
				}
				sleep(slow, 500*time.Millisecond<<(2*i)) // up to half a minute
				return !l.leaving.Load()
			})
		})
	}
	return l, nil
}

// leave closes the consumers, if there are any, wherever they are.
func (l *laggards) leave() error {
	if l == nil {
		return nil
	}
	l.leaving.Store(true)
	l.hurry()
	return l.group.Wait()
}

// meanAndError returns the mean and its standard error, which is NaN for one value.
func meanAndError(values []float64) (mean, doubt float64) {
	n := float64(len(values))
	for _, v := range values {
		mean += v / n
	}
	for _, v := range values {
		doubt += (v - mean) * (v - mean)
	}
	return mean, math.Sqrt(doubt / (n - 1) / n)
}
