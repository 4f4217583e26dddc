package e2e_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/objects/buckettest"
	"example.com/baton/internal/testing/testcluster"
)

var archiveSeeds = flag.Uint64("archive-seeds", 2, "how many storms of archivers to run")

// misbehave has a bucket delay, drop, cut and repeat some requests, until calm is called. None takes effect after that.
func misbehave(b *buckettest.Bucket, seed uint64) (calm func()) {
	var mu sync.Mutex
	var late sync.WaitGroup
	random, over := rand.New(rand.NewPCG(seed, 1)), false
	b.Handle(func(r *buckettest.Request) {
		mu.Lock()
		if over {
			mu.Unlock()
			return
		}
		fault, delay := random.IntN(150), 10*time.Millisecond<<random.IntN(9)
		late.Add(1)
		defer late.Done()
		mu.Unlock()
		applyLate := func() { late.Go(func() { time.Sleep(delay); r.Apply() }) }
		switch fault {
		case 0: // dropped
		case 1:
			r.Apply()
		case 2:
			applyLate()
		case 3:
			applyLate()
			r.Serve()
		case 4:
			time.Sleep(delay)
			r.Serve()
		case 5:
			reply := r.Apply()
			time.Sleep(delay)
			r.Answer(reply)
		case 6:
			reply := r.Apply()
			r.Begin(reply, len(reply.Body)/2)
		case 7: // as when the library has used up its tries
			applyLate()
			r.Answer(buckettest.Refusal(http.StatusForbidden, "AccessDenied"))
		default:
			r.Serve()
		}
	})
	return func() {
		mu.Lock()
		over = true
		mu.Unlock()
		late.Wait()
		b.Handle(func(r *buckettest.Request) {
			if r.Method == http.MethodGet || strings.Contains(r.Name, "pin-") {
				r.Serve()
			}
		})
	}
}

// wholeMarks gives the time of day of each by its steady time.
func wholeMarks(objects map[string][]byte) (dayMs map[int64]int64, newestMs int64) {
	dayMs = map[int64]int64{}
	for name := range objects {
		var number, day, steady int64
		_, err := fmt.Sscanf(path.Base(name), "%d-%d-%d-", &number, &day, &steady)
		if err == nil && strings.Contains(name, "/marks/") && !strings.HasSuffix(name, "-early") {
			dayMs[steady], newestMs = day, max(newestMs, steady)
		}
	}
	return dayMs, newestMs
}

// The cluster could be lost at any time. So the store is copied at each report, and every copy must have all that is due.
func TestEveryReportedMomentSurvivesAStormOfArchivers(t *testing.T) {
	const keep, reports = 2 * time.Second, 60
	for seed := range *archiveSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b, random := buckettest.Start(t), rand.New(rand.NewPCG(seed, 0))
			d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 8})
			node, calm := onlyAt(t, d.Node(0)), misbehave(b, seed)
			start := func() *archiver { return d.archive(inBucket, "--keep", keep.String(), "--parallel", "1") }
			archivers := []*archiver{start(), start(), start()}
			var acknowledgedMs, reportedMs []int64
			var copies []map[string][]byte
			for len(copies) < reports {
				d.must(node.Set(d.ctx, fmt.Sprint("seat", len(acknowledgedMs)), "sold", 0).Err())
				acknowledgedMs = append(acknowledgedMs, succeeds(node.Time(d.ctx).Result())(t).UnixMilli())
				for _, a := range d.status().Archives {
					if a.Marked && !slices.Contains(reportedMs, a.MarkMs) {
						reportedMs, copies = append(reportedMs, a.MarkMs), append(copies, b.Objects())
						if i := random.IntN(30); i < len(archivers) {
							archivers[i].kill()
							archivers[i] = start()
						}
					}
				}
				time.Sleep(10 * time.Millisecond)
			}
			for _, a := range archivers {
				a.kill()
			}
			calm()
			for i, objects := range append(copies, b.Objects()) {
				b.PutBack(objects)
				reported := reportedMs[:min(i+1, len(reportedMs))]
				wantMoment := func(at *backup.Moment, leastMs int64) {
					got, err := backup.Open(d.ctx, inBucket, at, 8, new(backup.Progress))
					if err != nil {
						t.Fatalf("copy %d, at %v: %v", i, at, err)
					}
					got.Close()
					due := sort.Search(len(acknowledgedMs), func(k int) bool { return acknowledgedMs[k] >= got.AtMs })
					if keys := int(got.Total().Keys); got.AtMs < leastMs || keys < due || keys > due+1 {
						t.Fatalf("copy %d, at %v or at least %d: it has %d keys as of %d, when %d had been acknowledged", i, at, leastMs, keys, got.AtMs, due)
					}
				}
				dayMs, newestMs := wholeMarks(objects)
				for _, ms := range reported {
					if newestMs-ms < keep.Milliseconds() {
						if dayMs[ms] == 0 {
							t.Fatalf("copy %d lacks the mark of %d, and its newest is of %d", i, ms, newestMs)
						}
						wantMoment(&backup.Moment{Ms: dayMs[ms]}, dayMs[ms])
					}
				}
				wantMoment(nil, dayMs[slices.Max(reported)])
			}
			r := newDepot(t, testcluster.Options{Nodes: 1, NoInit: true})
			r.cli("restore", inBucket)
			for seat := range max(1, r.client.DBSize(r.ctx).Val()) {
				d.must(r.client.Get(r.ctx, fmt.Sprint("seat", seat)).Err())
			}
		})
	}
}
