package keeper

import (
	"fmt"

	"example.com/baton/internal/storage/history"
)

// Backlog is the history that a node keeps for its slowest named consumer.
type Backlog struct {
	Consumer string // empty if every one has read all the history on disk
	// Bytes is the size of the history from that consumer's position on.
	Bytes int64
	// Limit is the size at which the oldest of it is trimmed or, with hold-history, writes are refused.
	Limit int64
	// Alarming says that it is over the budget or past half of the limit.
	Alarming bool
	// Aging says that the oldest of it is halfway to being trimmed for its age.
	Aging bool
	// Overdue says that some history is past the limit on age.
	Overdue bool
}

// Warning describes an alarming or overdue backlog, and is empty for any other.
func (b Backlog) Warning() string {
	if b.Overdue {
		return "it has history that is older than history-age allows"
	}
	if b.Aging {
		return fmt.Sprintf("the named consumer %q has not read changes that will soon be trimmed for their age", b.Consumer)
	}
	if !b.Alarming {
		return ""
	}
	return fmt.Sprintf("the named consumer %q has not read %d MiB of its history, and there is room for %d MiB", b.Consumer, b.Bytes>>20, b.Limit>>20)
}

// Backlog returns the backlog as of the last trim, and whether history is overdue now.
func (k *Keeper) Backlog() (b Backlog) {
	if last := k.backlog.Load(); last != nil {
		b = *last
	}
	b.Overdue = k.overdue()
	return b
}

func (k *Keeper) watchBacklog(l limits) {
	b := Backlog{Limit: l.disk}
	readers := map[uint64]string{}
	for _, c := range k.Copies.All() {
		if segment, name := c.OldestUnread(); name != "" {
			readers[segment] = name
		}
	}
	for _, segment := range k.Shelf.Segments() {
		if b.Consumer == "" {
			b.Consumer = readers[segment.Number]
			if limit := k.Env.HistoryAge; b.Consumer != "" && limit != 0 {
				age, _ := k.ageOf(&segment)
				b.Aging = (limit / 2).Due(age)
			}
		}
		if b.Consumer != "" {
			b.Bytes += segment.Bytes
		}
	}
	if !k.BudgetIsDefault && (b.Consumer != history.StandbyName || k.Env.HoldHistory) {
		b.Limit = min(l.disk, l.budget)
	}
	b.Alarming = b.Bytes > min(l.budget, b.Limit/2)
	if was := k.Backlog(); b.Alarming && !was.Alarming || b.Aging && !was.Aging {
		k.Log.Warn("a named consumer is far behind: let it catch up, or remove it with baton forget",
			"consumer", b.Consumer, "unread_bytes", b.Bytes, "limit_bytes", b.Limit, "aging", b.Aging)
	}
	k.backlog.Store(&b)
}
