package drivers

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// Lanes is how many slots are written: enough for some to be on each of four nodes.
	Lanes = 16
	// Each lane starts a write this often, answered or not, as an application's requests would.
	period = 50 * time.Millisecond
)

var kinds = []Kind{Command, Transaction, Script}

// Load is a steady flow of writes through one client. They are harmless to resend, since some clients do.
type Load struct {
	prefix string
	stop   func()

	mu     sync.Mutex
	saved  [Lanes][]ack
	errors map[string]int
}

type ack struct {
	n            int
	begun, ended time.Time
}

// keys returns a lane's set, and the twin that only transactions and scripts add to.
func (l *Load) keys(lane int) []string {
	key := fmt.Sprintf("%s{%d}", l.prefix, lane)
	return []string{key, key + "twin"}
}

func (l *Load) write(lane, n int) Request {
	r := Request{Kind: kinds[n%len(kinds)], Name: "SADD", Keys: l.keys(lane), Args: []string{strconv.Itoa(n)}}
	if r.Kind == Command {
		r.Keys = r.Keys[:1]
	}
	return r
}

// Start writes to keys with a prefix until Stop.
func Start(client Client, prefix string) *Load {
	ctx, cancel := context.WithCancel(context.Background())
	var ticker sync.WaitGroup
	l := &Load{prefix: prefix, errors: map[string]int{}, stop: func() { cancel(); ticker.Wait() }}
	ticker.Go(func() {
		for n, tick := 0, time.Tick(period); ctx.Err() == nil; n++ {
			for lane := range Lanes {
				go l.try(client, lane, n)
			}
			<-tick
		}
	})
	return l
}

// try sets no deadline, so that the client's own settings are all that end a wait.
func (l *Load) try(client Client, lane, n int) {
	begun := time.Now()
	_, err := client.Do(context.Background(), l.write(lane, n))
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.errors[err.Error()]++
	} else {
		l.saved[lane] = append(l.saved[lane], ack{n, begun, time.Now()})
	}
}

// Stop starts no more writes.
func (l *Load) Stop() { l.stop() }

// Errors counts the errors that the client has returned, by text.
func (l *Load) Errors() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.errors)
}

// Await waits until each kind of write, begun after a moment, has succeeded in every lane.
// It returns how long after that moment the last one did.
func (l *Load) Await(since time.Time, patience time.Duration) (time.Duration, error) {
	for ; ; time.Sleep(period) {
		if took, all := l.firstAcks(since); all {
			return took, nil
		}
		if time.Since(since) > patience {
			return patience, fmt.Errorf("some writes still fail after %v; errors so far: %v", patience, l.Errors())
		}
	}
}

func (l *Load) firstAcks(since time.Time) (slowest time.Duration, all bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, acks := range l.saved {
		seen := map[int]bool{}
		for _, a := range acks {
			if kind := a.n % len(kinds); a.begun.After(since) && !seen[kind] {
				seen[kind], slowest = true, max(slowest, a.ended.Sub(since))
			}
		}
		if len(seen) < len(kinds) {
			return 0, false
		}
	}
	return slowest, true
}

// Verify checks that the cluster has every acknowledged write, and no half of any other.
func (l *Load) Verify(ctx context.Context, addrs []string) error {
	l.mu.Lock()
	saved := l.saved
	l.mu.Unlock()
	reader := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs})
	defer reader.Close()
	for lane, acks := range saved {
		keys := l.keys(lane)
		tx := reader.TxPipeline()
		first, twin := tx.SMembersMap(ctx, keys[0]), tx.SMembersMap(ctx, keys[1])
		if _, err := tx.Exec(ctx); err != nil {
			return err
		}
		for _, a := range acks {
			if _, ok := first.Val()[strconv.Itoa(a.n)]; !ok {
				return fmt.Errorf("%+v was acknowledged and is lost", l.write(lane, a.n))
			}
		}
		both := maps.Clone(first.Val())
		maps.DeleteFunc(both, func(member string, _ struct{}) bool {
			n, _ := strconv.Atoi(member)
			return l.write(lane, n).Kind == Command
		})
		if !maps.Equal(both, twin.Val()) {
			return errors.New("half of a transaction or script was applied to " + keys[0])
		}
	}
	return nil
}
