package follow

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/storage/record"
)

// A way is a way back's claim to the keys with some prefixes in one database of Redis. Two that shared a key
// would each apply its changes. So a later one is refused, unless it starts from a snapshot: then the earlier stops.
type way struct {
	ID       string   `json:"id"`
	Name     string   `json:"name,omitempty"`
	History  string   `json:"history"`
	Database int      `json:"database"` // as Redis numbers it
	Prefixes [][]byte `json:"prefixes"` // one that is empty stands for all keys
	// Adopts says that it began from now, so a partition that has no place is as its stream finds it.
	Adopts bool `json:"adopts,omitempty"`
	// Upgraded says that Redis had been written by a release without a ledger, whose ways back may still turn up.
	Upgraded bool `json:"upgraded,omitempty"`
	// Inherited says that it is one of those, so it has followed even a partition that has no place.
	Inherited bool `json:"inherited,omitempty"`
	// Unscoped says that its markers keep the names that such a release gave them, whatever its prefixes.
	// A copy under the new names would fall behind, if a process of that release still ran.
	Unscoped bool `json:"unscoped,omitempty"`
	// Foreign is one of the keys that Redis was found to have, and the cluster not. Unsearched are the partitions that may have such keys unnoticed.
	Foreign    []byte `json:"foreign,omitzero"` // its name may be empty
	Unsearched []int  `json:"unsearched,omitempty"`
	// Doubted is a key at which it has stopped after a restore or a trim.
	Doubted []byte `json:"doubted,omitzero"`
	// Partial says that Redis lacked some of the cluster's keys from the start.
	Partial bool `json:"partial,omitempty"`
	// Evicted has each primary's count of evictions when a way back first saw it, by run id. Broken says that there have been more.
	Evicted map[string]int64 `json:"evicted,omitempty"`
	Broken  bool             `json:"broken,omitempty"`
	// Lost says that Redis has gone back to before the way was listed, where the next run would take it on trust.
	Lost bool `json:"lost,omitempty"`
	// Forks has the stream that each primary had forked from, when it was last listed.
	Forks map[string]string `json:"forks,omitempty"`
	// Replaced says that an import has deleted the cluster's keys since SinceMs, by the cluster's clock. See redis_replaced.go.
	Replaced bool  `json:"replaced,omitempty"`
	SinceMs  int64 `json:"since,omitempty"`
}

func (w *way) field() string { return fmt.Sprint(w.ID, ":", w.Database) }

func (w *way) overlaps(v *way) bool {
	return w.Database == v.Database && (slices.ContainsFunc(v.Prefixes, w.follows) || slices.ContainsFunc(w.Prefixes, v.follows))
}

func (w *way) follows(key []byte) bool {
	return slices.ContainsFunc(w.Prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// covers reports whether all of v's keys in Redis have come from the same history by way of w.
func (w *way) covers(v *way) bool {
	return w.Database == v.Database && w.History == v.History && !slices.ContainsFunc(v.Prefixes, func(prefix []byte) bool { return !w.follows(prefix) })
}

func (w *way) String() string {
	if w.Name == "" {
		return "another way back, with no name,"
	}
	return fmt.Sprintf("the way back %q", w.Name)
}

// nameWays works out the sink's id, the names of its markers, and the ways that it wants.
func (r *redisSink) nameWays(opts *Options) {
	var prefixes [][]byte
	for _, prefix := range opts.Prefixes {
		prefixes = append(prefixes, []byte(prefix))
	}
	if scope := record.NewFilter(prefixes, false); scope == record.NewFilter(nil, false) {
		prefixes = [][]byte{{}}
	} else {
		r.scope = strconv.FormatUint(scope.Prefixes, 36) + ":"
	}
	history, swap := r.cluster.status.History, r.redis.Swap()
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %d %s", history, r.scope, swap.Database, opts.Name))
	r.id = fmt.Sprintf("%x", digest[:8])
	for _, database := range opts.Databases {
		r.ways[database] = &way{ID: r.id, Name: opts.Name, History: history, Database: swap.Of(database), Prefixes: prefixes}
	}
}

// withLedger stands between the history's id and the ledger's in redisio.HistoryKey. A release without a ledger wrote
// the history alone, so ways that are missing beside this have been lost.
const withLedger = "+ledger"

// readWays also returns what redisio.HistoryKey holds, or "" if the ledger is void.
func (r *redisSink) readWays() (history string, ways map[string]*way, err error) {
	c := r.ledger()
	c.Add("GET", []byte(redisio.HistoryKey))
	c.Add("HVALS", []byte(waysKey))
	sign, err := c.Replies(1)
	if err != nil {
		return "", nil, err
	}
	texts, err := c.Replies(1)
	if err != nil || sign == nil {
		return "", nil, err
	}
	ways = map[string]*way{}
	for _, text := range redisio.Items(texts) {
		w := new(way)
		if err := json.Unmarshal(redisio.Bytes(text), w); err != nil {
			return "", nil, backoff.Permanent(fmt.Errorf("read %s: %w", waysKey, err))
		}
		ways[w.field()] = w
	}
	return string(redisio.Bytes(sign)), ways, nil
}

func (r *redisSink) isOurs(history string) bool {
	return history == r.cluster.status.History || strings.HasPrefix(history, r.cluster.status.History+withLedger)
}

// trustsUnlisted reports whether a used name that readWays did not return may be from a release without a ledger.
func (r *redisSink) trustsUnlisted(history string, listed map[string]*way) bool {
	return history == r.cluster.status.History && len(listed) == 0 ||
		r.isOurs(history) && slices.ContainsFunc(slices.Collect(maps.Values(listed)), func(w *way) bool { return w.Upgraded })
}

// writeWays removes those that are nil, and returns the ledger's id. That is empty if it took over from a release without one.
func (r *redisSink) writeWays(ways map[string]*way) (ledgerID string, _ error) {
	args := [][]byte{[]byte(r.cluster.status.History), []byte(r.run + ":")}
	for field, w := range ways {
		var text []byte
		if w != nil {
			text, _ = json.Marshal(w) // nothing in it can fail
		}
		args = append(args, []byte(field), text)
	}
	reply, err := r.writeLedger("ways", args...)
	return string(redisio.Bytes(reply)), err
}

// resumes reports whether the name or the position file has been used before, for these databases.
func (r *redisSink) resumes(ctx context.Context, opts *Options) (bool, error) {
	if opts.PositionFile == "" && opts.Name == "" {
		return false, nil
	} else if opts.PositionFile == "" {
		return r.nameIsUsed(ctx, opts)
	}
	file, err := openPositionFile(opts.PositionFile, &opts.Config)
	return slices.ContainsFunc(slices.Collect(maps.Keys(file.positions)), func(p int) bool {
		database, _, _ := r.cluster.slotsOf(p)
		return r.ways[database] != nil && (database != 0 || len(opts.Partitions) == 0 || slices.Contains(opts.Partitions, p))
	}), err
}

// claim refuses a Redis whose data the sink would destroy. It enters the sink's ways in the ledger, which also stops an import.
func (r *redisSink) claim(ctx context.Context, opts *Options) error {
	for _, c := range r.conns {
		// Not every user may list clients. An import also stops when it sees the ledger.
		if list, _ := c.Call("CLIENT", "LIST", "TYPE", "replica"); bytes.Contains(redisio.Bytes(list), []byte(" name="+redisio.ImportName+" ")) {
			return errors.New("`baton import` is following it, so each change would come round again: stop that first")
		}
	}
	resumes, err := r.resumes(ctx, opts)
	if err != nil {
		return err
	}
	history, listed, err := r.readWays()
	if err != nil {
		return err
	}
	others := slices.Collect(maps.Values(listed))
	upgraded := r.trustsUnlisted(history, listed)
	unlisted := upgraded || r.isOurs(history) && len(listed) == 0 // so its keys may be a way back's
	known := slices.ContainsFunc(others, func(w *way) bool { return w.ID == r.id && r.ways[r.redis.Swap().Of(w.Database)] != nil })
	inherits := upgraded && resumes && !known
	afresh, changed := !resumes && opts.From == changes.Snapshot, map[string]*way{}
	nowMs, starts := time.Now().Add(r.cluster.lead).UnixMilli(), map[int]any{}
	for database, w := range r.ways {
		for _, rival := range others {
			if rival.ID != r.id && rival.overlaps(w) {
				if changed[rival.field()] = nil; !afresh {
					return fmt.Errorf("%s writes some of the same keys: to replace it, %s", rival, startAgain)
				}
			}
		}
		if resumes && !known && !inherits {
			return errors.New("it does not know this name or position file, which has been used before. If it has been imported again since, " +
				"run baton forget or take a new name. Else it has lost changes, or is another server: " + startAgain)
		}
		if was := listed[w.field()]; was != nil && !afresh {
			if was.Replaced && r.mirror {
				was.Replaced, was.SinceMs, changed[w.field()] = false, nowMs, was
			}
			if was.Doubted != nil && r.mirror {
				was.Doubted, changed[w.field()] = nil, was
			}
			continue
		}
		changed[w.field()], w.Adopts, w.Evicted = w, opts.From == changes.Now || inherits, map[string]int64{}
		// One that inherits began at some earlier time. It lists no primary, so its keys are compared before it goes on.
		if w.Upgraded, w.Inherited, w.Unscoped = upgraded, inherits, inherits; !inherits {
			w.SinceMs = nowMs
			for _, p := range r.primaries {
				w.list(p)
			}
		}
		switch covering := slices.IndexFunc(others, func(v *way) bool { return v.covers(w) }); {
		case covering >= 0 && !r.mirror && others[covering].Replaced:
			err = errReplaced
		case covering >= 0 && !r.mirror && others[covering].Foreign != nil:
			err = errForeign(others[covering].Foreign)
		case covering >= 0 && !r.mirror && others[covering].Doubted != nil:
			err = errDoubted(others[covering].Doubted)
		case covering >= 0 && !r.mirror && len(others[covering].Unsearched) > 0:
			err = errUnsearched
		case covering >= 0 && !r.mirror:
			err = r.keepPredecessors(ctx, database, others[covering])
		case covering >= 0:
		case w.Adopts:
			w.Unsearched, w.Partial = r.cluster.partitionsOf(database), !inherits && r.lacksKeys(ctx, database)
			if !inherits && opts.Name != "" {
				err = r.requireSame(ctx, database, starts, opts.Logger)
			}
		case unlisted && afresh && r.mirror:
		default:
			err = r.scan(database, func(_ *redisio.Conn, keys [][]byte) error {
				if len(keys) > 0 && unlisted && afresh {
					return errUnsearched
				} else if len(keys) > 0 {
					return errors.New("it has keys, which would be replaced: empty it, or pass --from now if they are the same as the cluster's")
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	if r.ledgerID, err = r.writeWays(changed); err == nil && inherits {
		err = r.yieldMarkers()
	}
	if err == nil {
		err = r.checkWays()
	}
	if err == nil && opts.Name != "" && opts.From == changes.Now {
		err = r.heedLosses(ctx, opts.Name, starts)
	}
	r.recount = r.recount && known && !afresh // a new way has had nothing to lose
	return err
}

// checkWays fails if the sink's ways have been lost or taken over, or Redis has evicted keys since they began.
func (r *redisSink) checkWays() error {
	history, listed, err := r.readWays()
	if err != nil {
		return err
	}
	r.adopts = false
	for database, w := range r.ways {
		for _, rival := range listed {
			if rival.ID != r.id && rival.overlaps(w) {
				return backoff.Permanent(fmt.Errorf("%s has taken over some of the keys in Redis", rival))
			}
		}
		if w = listed[w.field()]; w == nil && r.trustsUnlisted(history, listed) {
			_ = r.markWays(func(w *way) { w.Lost = true }) // else the next run's comparison may tell
		}
		if w == nil || w.Lost {
			return errLost(asInAFailure)
		}
		if w.Replaced && !r.mirror {
			return errReplaced
		}
		r.ways[database], r.unscoped[database], r.adopts = w, w.Unscoped, r.adopts || w.Adopts
	}
	broken := false
	for _, c := range r.conns {
		reply, err := c.Call("INFO")
		info := redisio.ParseInfo(reply)
		if err == nil && info["role"] != "master" {
			err = fmt.Errorf("%s is no longer a primary", c.Addr)
		}
		if err == nil {
			err = r.noteResets(c, info["run_id"])
		}
		if err != nil {
			return err
		}
		for i := range r.primaries { // a failover and a failback need not break the connection
			if p := &r.primaries[i]; p.RunID == info["run_id"] {
				p.ForkedFrom = info["master_replid2"]
			}
		}
		for _, w := range r.ways {
			broken = broken || w.Broken || r.hasEvicted(w, info["run_id"], info.Int("evicted_keys"))
		}
	}
	if !broken {
		return nil
	}
	_ = r.breakWays() // else the count will tell the next run
	return errLost("since it has evicted keys at its maxmemory")
}

// breakWays notes for later runs that Redis has evicted keys.
func (r *redisSink) breakWays() error { return r.markWays(func(w *way) { w.Broken = true }) }

func (r *redisSink) markWays(mark func(*way)) error {
	marked := map[string]*way{}
	for _, w := range r.ways {
		mark(w)
		marked[w.field()] = w
	}
	_, err := r.writeWays(marked)
	return err
}
