package drivers

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// callers is the size of a Crowd.
const callers = 4

// A Crowd is some callers who each repeat a round of requests without a pause, so that a fault finds requests in flight.
type Crowd struct {
	rounds  [callers]atomic.Int64
	stopped atomic.Bool
	left    chan struct{}

	mu     sync.Mutex
	errors []error
}

// Gather starts a crowd. Its requests should have no deadline, so that the client's own settings are all that end a wait.
func Gather(round func(caller, number int) error) *Crowd {
	c := &Crowd{left: make(chan struct{})}
	var group sync.WaitGroup
	for caller := range callers {
		group.Go(func() {
			for number := 0; !c.stopped.Load(); number++ {
				if err := round(caller, number); err != nil {
					c.mu.Lock()
					c.errors = append(c.errors, fmt.Errorf("%s: %w", time.Now().Format("15:04:05.000"), err))
					c.mu.Unlock()
				}
				c.rounds[caller].Add(1)
			}
		})
	}
	go func() { group.Wait(); close(c.left) }()
	return c
}

// Mark returns a function that waits until each caller has begun and finished some more rounds than now.
func (c *Crowd) Mark(rounds int) (await func(context.Context) error) {
	var targets [callers]int64
	for i := range targets {
		targets[i] = c.rounds[i].Load() + int64(rounds) + 1
	}
	return func(ctx context.Context) error {
		for i, target := range targets {
			for ; c.rounds[i].Load() < target; time.Sleep(10 * time.Millisecond) {
				if ctx.Err() != nil {
					return fmt.Errorf("caller %d is stuck, %d rounds short", i, target-c.rounds[i].Load())
				}
			}
		}
		return nil
	}
}

// Stop lets each caller finish its round, and reports any error that one of them met.
func (c *Crowd) Stop(ctx context.Context) (err error) {
	c.stopped.Store(true)
	select {
	case <-c.left:
	case <-ctx.Done():
		err = errors.New("a request was never answered")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.errors) > 0 {
		err = errors.Join(err, fmt.Errorf("%d rounds failed, the first at %w", len(c.errors), c.errors[0]))
	}
	return err
}
