package wayback

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/baton/client"
	cli "example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
)

const (
	surveyEvery   = time.Second
	redisPatience = 30 * time.Second
)

//go:embed apply.lua
var applyScript string

// links are the connections to the primaries of a Redis. After any error they are all made anew.
type links struct {
	redis     *redisio.Redis
	sealID    string
	sharded   bool
	databases int // that it has
	primaries redisio.Primaries
	conns     map[string]*redisio.Conn // nil while there are none
	sha       []byte                   // of applyScript
}

func (l *links) connect(ctx context.Context) (err error) {
	l.hangUp()
	if l.primaries, err = l.redis.Survey(ctx); err != nil {
		return err
	}
	l.sharded, l.conns = l.primaries[0].Cluster, map[string]*redisio.Conn{}
	for _, p := range l.primaries {
		if l.conns[p.Addr], err = l.redis.DialPrimary(ctx, &p, redisPatience); err != nil {
			return err
		}
		sha, err := l.conns[p.Addr].Call("SCRIPT", "LOAD", applyScript)
		if l.sha = redisio.Bytes(sha); err != nil {
			return err
		}
	}
	return nil
}

// watch surveys Redis until ctx ends. Only so does a later survey know of a new replica, or that one was detached.
func (l *links) watch(ctx context.Context) {
	for cli.Pause(ctx, surveyEvery) == nil {
		_, _ = l.redis.Survey(ctx) // trouble shows on the connections
	}
}

// countDatabases tries them, since not every user may read the settings.
func (l *links) countDatabases() error {
	c := l.serving(0)
	for l.databases = client.Databases; l.databases > 1; l.databases-- {
		switch _, err := c.Call("SELECT", strconv.Itoa(l.databases-1)); {
		case err == nil:
			_, err = c.Call("SELECT", "0")
			return err
		case client.Code(err) != "ERR" && client.Code(err) != "NOPERM": // BUSY, for one, says nothing of the database
			return err
		}
	}
	return nil
}

func (l *links) hasDatabase(database int) bool { return l.redis.Swap().Of(database) < l.databases }

// checkStill fails if a slot is moving, or has moved since the connections were made.
func (l *links) checkStill(ctx context.Context) error {
	if !l.sharded {
		return nil
	}
	now, err := l.redis.Survey(ctx)
	if err == nil && slices.ContainsFunc(now, func(p redisio.Primary) bool {
		was := l.primaries.Serving(p.Slots.First())
		return p.Moving || was.RunID != p.RunID || *was.Slots != *p.Slots
	}) {
		err = errors.New("Redis is moving slots") //nolint:staticcheck // a name
	}
	return err
}

func (l *links) hangUp() {
	for _, c := range l.conns {
		c.Close()
	}
	l.conns = nil
}

// serving takes a group's number too, since a single server has every slot.
func (l *links) serving(slot int) *redisio.Conn { return l.conns[l.primaries.Serving(slot).Addr] }

// connOf is for adding a command about a group.
func (l *links) connOf(g group) *redisio.Conn {
	c := l.serving(g.number)
	c.Select(g.database)
	return c
}

func (l *links) sendAll() {
	for _, c := range l.conns {
		c.Send()
	}
}

func (l *links) finishAll() error {
	for _, c := range l.conns {
		if _, err := c.Finish(); err != nil {
			return err
		}
	}
	return nil
}

func (l *links) markerKey(g group) []byte {
	if l.sharded {
		return fmt.Appendf(nil, "%s%s:{%d}", redisio.OwnPrefix, l.sealID, redisio.Tag(g.number))
	}
	return fmt.Appendf(nil, "%s%s:%d", redisio.OwnPrefix, l.sealID, g.number)
}

// call queues a group's script.
func (l *links) call(g group, s *script, expected, next string) {
	args := make([][]byte, 0, 7+len(s.keys)+len(s.needs.words)+len(s.steps.words))
	args = append(append(args, l.sha, redisio.Number(int64(1+len(s.keys))), l.markerKey(g)), s.keys...)
	args = append(append(append(args, []byte(expected), []byte(next)), s.needs.words...), []byte("1"), []byte("begin"))
	l.connOf(g).Add("EVALSHA", append(args, s.steps.words...)...)
}

// outcome takes the reply to a call.
func outcome(c *redisio.Conn) (missing [][]byte, _ error) {
	reply, err := c.Replies(1)
	if reply == int64(0) {
		return nil, errors.New("a marker in Redis has been changed from elsewhere")
	}
	for _, key := range redisio.Items(reply) {
		missing = append(missing, redisio.Bytes(key))
	}
	return missing, err
}
