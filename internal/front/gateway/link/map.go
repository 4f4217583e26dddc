package link

import (
	"errors"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// Assign makes a link's node the active of a partition.
func (a *Nodes) Assign(partition int, to *Link) {
	a.Actives[partition].Partitions--
	to.Partitions++
	a.Actives[partition] = to
}

// Nowhere reports that the link stands for the active of a database which has never been asked for.
func (l *Link) Nowhere() bool { return l.Addr == "" }

// lostFollower is called when a link that followed the map has failed. If no other link has reached the account's
// version, it starts again from version 0. Otherwise a cluster that has been recovered, and so uses versions again,
// would never be believed.
func (a *Nodes) lostFollower() {
	a.seek()
	if slices.ContainsFunc(a.Links, func(l *Link) bool { return l.version >= a.version }) {
		return
	}
	a.version = 0
	for _, l := range a.Links {
		if l.version != 0 {
			l.follow()
		}
	}
}

// learn takes what a node has said of the map, and sends again what was on its way to a former active.
func (a *Nodes) learn(from *Link, reply []byte) error {
	news, ok := parseActives(reply)
	if !ok {
		return errors.New("the node's map makes no sense")
	}
	whole := from.version == 0
	from.version = news.version
	fresh := news.version > a.version || whole && news.version == a.version
	if news.level < format.Oldest {
		return format.ErrRetired
	}
	if a.Actives == nil { // a restore has as many partitions
		a.Settings.Partitions = news.partitions
		a.Actives = slices.Repeat([]*Link{new(Link)}, a.Settings.AllPartitions())
		a.traffic.MakeQueues()
	}
	if news.partitions != a.Settings.Partitions || whole && news.listed != news.partitions {
		return errors.New("the node's map does not have the cluster's partitions")
	}
	a.version = max(a.version, news.version)
	resume := a.traffic.Reroute(from, news, fresh, whole)
	if fresh {
		a.Level, a.board.Turns.Sharing.Reported = news.level, news.level >= format.Level5
		a.shareNodes()
		a.reviewGrants()
	}
	resume()
	a.Listener.Review()
	return nil
}

// News is a reply of CLUSTER FOLLOW, or one of its pushes.
type News struct {
	version            uint64
	level              format.Level
	partitions, listed int
	Nodes              []ActiveNode
}

// ActiveNode is a node, and the partitions whose active it has.
type ActiveNode struct {
	Addr       string
	Partitions []int
}

// parseActives reads a whole reply.
func parseActives(b []byte) (news News, ok bool) {
	ok = true
	next := func() (e resp.Element) {
		var whole bool
		e, b, whole = resp.CutElement(b)
		ok = ok && whole
		return e
	}
	number := func() uint64 {
		n, valid := once.Number(next().Text)
		ok = ok && valid
		return n
	}
	for range next().Len / 2 {
		switch field := string(next().Text); field {
		case "version":
			news.version = number()
		case "level":
			news.level = format.Level(number())
		case "partitions":
			news.partitions = int(min(number(), partmap.Slots))
		case "actives", "databases":
			first, end := 0, news.partitions
			if field == "databases" {
				first, end = end, end+partmap.Databases-1
			}
			for range next().Len {
				count, node := next().Len-1, ActiveNode{Addr: string(next().Text)}
				for range count {
					p := number()
					ok = ok && uint64(first) <= p && p < uint64(end)
					node.Partitions = append(node.Partitions, int(p))
				}
				if news.Nodes = append(news.Nodes, node); first == 0 {
					news.listed += count
				}
			}
		default:
			_, b, _ = resp.CutReply(b)
		}
	}
	return news, ok && news.partitions > 0
}
