package wayback

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"

	"example.com/baton/changes"
	"example.com/baton/client"
	cli "example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/storage/store"
)

// A seal says that Redis, under the lock, was equal to the cluster at some positions, or else that it was empty.
type seal struct {
	ID      string            `json:"id"` // in the names of the markers, so that those of an earlier seal do not count
	History string            `json:"history"`
	Lineage cli.Lineage       `json:"lineage"`
	Swap    redisio.Swap      `json:"swap"`
	Start   changes.Positions `json:"start"`
	Empty   bool              `json:"empty,omitempty"`
	Looks   looks             `json:"looks"`
	// LeftOut are the keys that Baton could not hold. Redis has their only copy, so they are never touched.
	LeftOut []redisio.Key `json:"left_out,omitempty"`

	leftOut [client.Databases]map[string]bool // the same
}

// leavesOut also knows the keys whose names were too long for the import to keep.
func (s *seal) leavesOut(database int, key []byte) bool {
	return s.leftOut[database][string(key)] || len(key) > store.MaxKeyBytes
}

// ErrSealed refuses to import a Redis, or to seal it again.
var ErrSealed = errors.New("it is sealed for a way back: stop that for good, and then delete the key " + redisio.SealKey + " there")

// A Sealer seals a Redis. Call CheckLock before making sure that Redis is equal to the cluster, MarkStart while it is, and then Seal.
type Sealer struct {
	*links
	cfg     changes.Config
	cluster *clusterReader
	seal    seal
}

// NewSealer fails at once if either side's user lacks the rights. It marks a first start.
func NewSealer(ctx context.Context, redis *redisio.Redis, cfg changes.Config) (_ *Sealer, err error) {
	s := &Sealer{links: &links{redis: redis}, cfg: cfg}
	if s.cfg.Databases, err = chooseDatabases(nil, redis.Swap()); err != nil {
		return nil, err
	}
	if s.cluster, err = newClusterReader(ctx, &s.cfg); err != nil {
		return nil, err
	}
	if err := s.connect(ctx); err != nil {
		return nil, err
	}
	if err := s.checkFree(); err != nil {
		return nil, err
	}
	return s, s.MarkStart(ctx)
}

// checkFree refuses a Redis that is in use by another way back or an import, or that no way back could take.
func (s *Sealer) checkFree() error {
	found, err := s.ledger().Call("EXISTS", redisio.SealKey)
	if err != nil {
		return err
	}
	if redisio.Int(found) > 0 {
		return ErrSealed
	}
	for _, c := range s.conns {
		// Not every user may list clients. An import also stops when it sees the seal.
		list, _ := c.Call("CLIENT", "LIST", "TYPE", "replica")
		if bytes.Contains(redisio.Bytes(list), []byte(" name="+redisio.ImportName+" ")) {
			return errors.New("`baton import` is following it, so each change would come round again: stop that first")
		}
		if _, err := otherWriters(c); err != nil {
			return err
		}
	}
	return nil
}

// CheckLock fails unless only this user may write to Redis, Redis evicts nothing, and its data would outlast a restart.
func (s *Sealer) CheckLock(ctx context.Context) (err error) {
	if s.seal.Looks, err = s.lookAfresh(ctx); err != nil {
		return err
	}
	for _, c := range s.conns {
		if err := cmp.Or(shutOutDefault(c), checkWaiters(c)); err != nil {
			return err
		}
	}
	return s.checkRestarts(ctx)
}

func (s *Sealer) lookAfresh(ctx context.Context) (looks, error) {
	if err := s.connect(ctx); err != nil {
		return nil, err
	}
	seen, err := s.checkLock(false)
	if errors.As(err, new(unlocked)) {
		err = fmt.Errorf("%w: on each server, run %s; ACL SETUSER USER -@write for every other user; "+
			"and CONFIG SET maxmemory-policy noeviction", err, howToLockDefault)
	}
	return seen, err
}

func fromNow(cfg changes.Config, cluster *clusterReader) changes.Config {
	cfg = nameless(cfg, cluster)
	cfg.From, cfg.RedisStreams = changes.Now, true
	return cfg
}

func positionsNow(ctx context.Context, cfg changes.Config, cluster *clusterReader) (changes.Positions, error) {
	consumer, err := changes.Follow(ctx, fromNow(cfg, cluster))
	if err != nil {
		return nil, fmt.Errorf("ask the cluster for its positions: %w", err)
	}
	defer consumer.Close()
	return consumer.Positions(), nil
}

// MarkStart takes the positions from which the way back is to start.
func (s *Sealer) MarkStart(ctx context.Context) error {
	start, err := positionsNow(ctx, s.cfg, s.cluster)
	// The status is from before the positions, so a loss in between ends the way back.
	s.seal.Start, s.seal.History, s.seal.Lineage = start, s.cluster.status.History, cli.LineageOf(s.cluster.status)
	return err
}

// checkQuiet fails if the cluster has done more than remove keys and fields since the start. A comparison may have seen
// such a change on both sides, and the way back would then apply it again.
func (s *Sealer) checkQuiet(ctx context.Context) error {
	cfg := fromNow(s.cfg, s.cluster)
	cfg.Positions, cfg.UntilNow, cfg.Accept = s.seal.Start, true, []changes.Op{changes.OpExpireFields}
	consumer, err := changes.Follow(ctx, cfg)
	if err != nil {
		return err
	}
	defer consumer.Close()
	for {
		events, err := consumer.Poll(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for _, e := range events {
			for _, c := range e.Changes {
				if c.Op != changes.OpExpire && c.Op != changes.OpExpireFields && c.Op != changes.OpDelete {
					return fmt.Errorf("something has written to the cluster meanwhile, such as to %.200q", c.Key)
				}
			}
		}
	}
}

// Seal writes the seal. It is given the keys that Redis has and Baton cannot hold.
func (s *Sealer) Seal(ctx context.Context, leftOut []redisio.Key) error {
	if !s.seal.Empty {
		if err := s.checkQuiet(ctx); err != nil {
			return err
		}
	}
	seen, err := s.lookAfresh(ctx)
	if err != nil {
		return err
	}
	if !maps.EqualFunc(seen, s.seal.Looks, look.stayedPrimary) {
		return errors.New("it has restarted or failed over meanwhile")
	}
	s.seal.ID, s.seal.Swap, s.seal.LeftOut = rand.Text()[:8], s.redis.Swap(), leftOut
	s.sealID = s.seal.ID
	for _, g := range s.premarked() {
		s.connOf(g).Add("SET", s.markerKey(g), []byte(firstMarker))
	}
	if err := s.finishAll(); err != nil {
		return err
	}
	text, err := json.Marshal(s.seal)
	if err != nil {
		return err
	}
	args := [][]byte{text}
	for p, position := range s.seal.Start {
		if !s.seal.Empty {
			args = (&place{Position: position}).appendTo(args, p)
		}
	}
	_, err = s.writeLedger("seal", args...)
	return err
}
