package drivers

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
)

// A Tally makes writes that are harmful to resend, and checks that each took effect exactly once.
//
// Counters hand out tickets, through every kind of request. The tickets that the callers hold must be 1, 2, 3 and
// so on up to the counter's value: a write that is applied twice leaves a gap, and one that is lost gives a ticket out again.
// In a waiting room each caller adds a person and then admits one, so it is never empty at a ZPOPMIN, and is empty at the end.
type Tally struct {
	*Crowd
	client Client
	prefix string

	mu       sync.Mutex
	tickets  map[string][]int // by counter
	arrived  []int
	admitted []int
	watched  int // tickets that were taken under WATCH
}

// Count starts a tally on keys with a prefix.
func Count(client Client, prefix string) *Tally {
	t := &Tally{client: client, prefix: prefix, tickets: map[string][]int{}}
	t.Crowd = Gather(t.round)
	return t
}

// Tag returns the hash tag of a lane.
func Tag(lane int) string { return fmt.Sprintf("{%d}", lane) }

func (t *Tally) room(lane int) string { return t.prefix + Tag(lane) + "room" }

func (t *Tally) round(caller, number int) error {
	lane := (number + caller/2*Lanes/2) % Lanes // Callers start in pairs, so that they compete.
	counters := []string{t.prefix + Tag(lane), t.prefix + Tag(lane) + "twin"}
	err := errors.Join(
		t.take(Request{Kind: Command, Name: "INCR", Keys: counters[:1]}),
		t.queue(t.room(lane), number*callers+caller),
	)
	if caller == 0 {
		return errors.Join(err, t.take(Request{Kind: Watch, Keys: counters[:1]}))
	}
	batches := []Kind{Pipeline, Transaction, Script}
	return errors.Join(err, t.take(Request{Kind: batches[(caller+number)%len(batches)], Name: "INCR", Keys: counters}))
}

// numbers makes a request whose reply is all numbers.
func (t *Tally) numbers(ctx context.Context, r Request) ([]int, error) {
	reply, err := t.client.Do(ctx, r)
	numbers := make([]int, len(reply))
	for i := 0; i < len(reply) && err == nil; i++ {
		numbers[i], err = strconv.Atoi(reply[i])
	}
	if err != nil {
		return nil, fmt.Errorf("%v: %w", r, err)
	}
	return numbers, nil
}

func (t *Tally) take(r Request) error {
	tickets, err := t.numbers(context.Background(), r)
	if err != nil || r.Kind == Watch && len(tickets) == 0 {
		return err
	}
	if len(tickets) != len(r.Keys) {
		return fmt.Errorf("%v gave %v", r, tickets)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, key := range r.Keys {
		t.tickets[key] = append(t.tickets[key], tickets[i])
	}
	if r.Kind == Watch {
		t.watched++
	}
	return nil
}

func (t *Tally) queue(room string, person int) error {
	name := strconv.Itoa(person)
	added, err := t.numbers(context.Background(), Request{Kind: Command, Name: "ZADD", Keys: []string{room}, Args: []string{name, name}})
	if err != nil {
		return err
	}
	if !slices.Equal(added, []int{1}) {
		err = fmt.Errorf("ZADD of a new member to %s gave %v", room, added)
	}
	popped, popErr := t.numbers(context.Background(), Request{Kind: Command, Name: "ZPOPMIN", Keys: []string{room}})
	t.mu.Lock()
	defer t.mu.Unlock()
	t.arrived = append(t.arrived, person)
	if len(popped) > 0 {
		t.admitted = append(t.admitted, popped[0])
	}
	return errors.Join(err, popErr)
}

// Stop ends the tally, and reports every error and wrong count.
func (t *Tally) Stop(ctx context.Context) error {
	err := t.Crowd.Stop(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.watched == 0 {
		err = errors.Join(err, errors.New("no transaction under WATCH ever ran"))
	}
	return errors.Join(err, t.checkCounters(ctx), t.checkRooms(ctx))
}

func (t *Tally) checkCounters(ctx context.Context) error {
	for _, key := range slices.Sorted(maps.Keys(t.tickets)) {
		tickets := slices.Sorted(slices.Values(t.tickets[key]))
		for i, ticket := range tickets {
			if ticket != i+1 {
				return fmt.Errorf("counter %s gave out ticket %d in place of %d", key, ticket, i+1)
			}
		}
		count, err := t.numbers(ctx, Request{Kind: Command, Name: "GET", Keys: []string{key}})
		if err != nil || !slices.Equal(count, []int{len(tickets)}) {
			return errors.Join(err, fmt.Errorf("counter %s is at %v after %d tickets", key, count, len(tickets)))
		}
	}
	return nil
}

func (t *Tally) checkRooms(ctx context.Context) error {
	slices.Sort(t.arrived)
	slices.Sort(t.admitted)
	if !slices.Equal(t.arrived, t.admitted) {
		return fmt.Errorf("waiting rooms admitted %d people, who are not the %d who arrived", len(t.admitted), len(t.arrived))
	}
	for lane := range Lanes {
		left, err := t.numbers(ctx, Request{Kind: Command, Name: "ZCARD", Keys: []string{t.room(lane)}})
		if err != nil || !slices.Equal(left, []int{0}) {
			return errors.Join(err, fmt.Errorf("waiting room %s still holds %v", t.room(lane), left))
		}
	}
	return nil
}

// Tickets returns how many tickets have been taken.
func (t *Tally) Tickets() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, tickets := range t.tickets {
		n += len(tickets)
	}
	return n
}
