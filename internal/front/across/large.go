package across

// A bare command may have a million keys, and take seconds. Its home's worker must go on answering meanwhile, or the node
// would be taken for failed. And its time must grow with its size, or each attempt would be given up just before its end.

import (
	"time"

	"example.com/baton/internal/storage/record"
)

const (
	// portionKeys is about how many keys a worker plans or asks for in one round, and portionBytes how much it returns.
	portionKeys, portionBytes = 8 << 10, 256 << 10
	// portionTime is how much longer a transaction waits for its lenders for each portion of arguments.
	portionTime = 100 * time.Millisecond
)

// portions returns how many whole ones the job's arguments make.
func (t *transaction) portions() int {
	args := 0
	for _, st := range t.req.Job.Steps {
		args += len(st.Args)
	}
	return args / portionKeys
}

// allowForSize comes before the first attempt.
func (t *transaction) allowForSize() {
	more := time.Duration(t.portions()) * portionTime
	t.patience, t.extra = t.patience+more, 4*more
}

// planThen makes the plan, on another thread if it is large, and then takes a step. No attempt may be under way.
func (t *transaction) planThen(next step) (done bool) {
	if t.portions() == 0 {
		t.makePlan()
		return next()
	}
	planned := false
	t.Host.Go(func() {
		t.makePlan()
		t.office.worker.Do(func() {
			planned = true
			t.Task.Post()
		})
	})
	t.then(func() bool { return planned && next() })
	return true
}

// inPortions sends the shares of a debt, over several rounds if they are large.
func (o *Office) inPortions(shares []record.Share, send func(record.Share)) {
	for bytes := 0; len(shares) > 0; shares = shares[1:] {
		if bytes >= portionBytes {
			o.worker.NewTask(func() { o.inPortions(shares, send) }).Post()
			return
		}
		send(shares[0])
		bytes += len(shares[0].Changes)
	}
}
