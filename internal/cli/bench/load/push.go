package load

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// subscriptions is how many nodes push the map. One that is frozen or cut off pushes nothing, and gives no sign of it.
	subscriptions    = 3
	resubscribeAfter = 200 * time.Millisecond
)

// subscribe has one node after another push the map, for as long as each lasts. It ends at
// once if the servers cannot push, which leaves the map to polling.
func (c *Cluster) subscribe() {
	for {
		if n := c.unsubscribedNode(); n != nil {
			err := c.takePushes(n)
			n.subscribed.Store(false)
			if refusal, ok := errors.AsType[*ReplyError](err); ok && refusal.Command == "CLUSTER" && strings.HasPrefix(refusal.Text, "ERR") {
				return
			}
		}
		select {
		case <-c.stop:
			return
		case <-time.After(resubscribeAfter):
		}
	}
}

func (c *Cluster) unsubscribedNode() *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range rand.Perm(len(c.nodes)) {
		if n := c.nodes[i]; n.subscribed.CompareAndSwap(false, true) {
			return n
		}
	}
	return nil
}

func (c *Cluster) takePushes(n *node) error {
	conn, err := c.dial(n.addr, nil)
	if err != nil {
		return err
	}
	done := make(chan struct{})
	defer close(done)
	go func() {
		select {
		case <-c.stop:
		case <-done:
		}
		conn.Close()
	}()
	c.mu.Lock()
	version := c.version
	c.mu.Unlock()
	in := replies{conn: conn}
	reply, err := in.ask("CLUSTER", "FOLLOW", strconv.Itoa(version))
	if err != nil {
		return err
	}
	c.pushing.Add(1)
	defer c.pushing.Add(-1)
	for conn.SetTimeout(host.Forever); ; {
		c.mu.Lock()
		err = c.learnActives(n.addr, reply, 0) // a push does not show that it is newer than any redirect
		c.mu.Unlock()
		if errors.Is(err, errBadMap) {
			return err
		}
		push, err := in.next()
		if err != nil {
			return err
		}
		parts := push.parts()
		if len(parts) != 2 || string(parts[0][0].Text) != "actives" {
			return errBadMap
		}
		reply = parts[1]
	}
}
