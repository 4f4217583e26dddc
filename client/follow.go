package client

import (
	"context"
	"strconv"
)

// FollowMap asks the node q, in a cluster of so many partitions, and has it push every later change
// of the map. It gives hear the answer and then each push, until ctx ends or the connection fails.
//
// A node that is frozen or cut off pushes nothing and gives no sign of it, so follow more than one.
func (c *Conn) FollowMap(ctx context.Context, q Question, partitions int, hear func(News)) error {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	reply, err := c.Call(ctx, "CLUSTER", "FOLLOW", strconv.FormatUint(q.Since, 10))
	for err == nil {
		var news News
		if news, err = ParseNews(q, reply, c.in.addr, partitions); err != nil {
			break
		}
		hear(news)
		q.Since = max(q.Since, news.Version)
		c.in.Tuple(2)
		if kind := c.in.Bytes(); string(kind) != "actives" {
			c.in.Fail(malformed("%.40q is not a push of the map", kind))
		}
		reply, err = c.in.Value(), c.in.Err()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}
