package spread

import (
	"maps"
	"slices"
	"strings"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
)

// Survey asks for subscribers. A channel's are known at its home, and a pattern's on every node.
func (c Command) Survey() {
	a, m := c.Account, &survey{name: c.Spec.Name, counts: map[string]int64{}}
	var queues []*queue.Queue
	parts := map[*queue.Queue][][]byte{}
	if strings.HasSuffix(m.name, "channels") {
		askedOf := map[*link.Link]bool{}
		for p := range a.Queues {
			if q := &a.Queues[p]; !askedOf[q.Link] && !q.Unused() {
				askedOf[q.Link], parts[q], queues = true, c.Args, append(queues, q)
			}
		}
	} else {
		for _, channel := range c.Args[2:] { // each goes by its own home's queue, and so follows that when it moves
			m.channels = append(m.channels, string(channel))
			q := &a.Queues[a.Nodes.Settings.PartitionOf(pubsub.Home(m.name == "pubsub|shardnumsub", channel))]
			if q.Unused() {
				continue
			}
			if parts[q] == nil {
				parts[q], queues = slices.Clone(c.Args[:2]), append(queues, q)
			}
			parts[q] = append(parts[q], channel)
		}
	}
	if queues == nil {
		parts[&a.Queues[0]], queues = c.Args, append(queues, &a.Queues[0])
	}
	g := c.newGather(false, fullWidth, m)
	for _, q := range queues {
		g.addPart(q, parts[q])
	}
	g.start()
}

// survey merges the nodes' replies. Each node counts all of a topic's subscribers or none, so the highest count is right.
type survey struct {
	name     string
	channels []string
	counts   map[string]int64
}

func (s *survey) add(g *gather, _ int, reply []byte) bool {
	g.hold(len(reply))
	name := ""
	for len(reply) > 0 {
		var e resp.Element
		switch e, reply, _ = resp.CutElement(reply); e.Kind {
		case '$':
			name = string(e.Text)
			s.counts[name] += 0
		case ':':
			n, _ := resp.ParseInt(e.Text)
			s.counts[name] = max(s.counts[name], n)
		}
	}
	return true
}

func (s *survey) finish(w *resp.Writer) {
	switch {
	case s.name == "pubsub|numpat":
		w.Int(s.counts[""])
	case strings.HasSuffix(s.name, "channels"):
		w.Strings(slices.Sorted(maps.Keys(s.counts))...)
	default:
		w.Array(2 * len(s.channels))
		for _, channel := range s.channels {
			w.BulkString(channel)
			w.Int(s.counts[channel])
		}
	}
}
