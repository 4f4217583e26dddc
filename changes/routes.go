package changes

import (
	"net"
	"time"
)

// routes is what a consumer knows of the map.
type routes struct {
	version uint64
	actives []string // by partition, exactly as in that version, since news holds only what has changed
	// redirects overrule the map until it has been checked again. They cannot be written into it: one
	// may come from a node that is behind, and no later news would then mention the partition.
	redirects map[int]redirect

	confirmedAt time.Time // when a node last had this version or a later one
	wholeAt     time.Time // when the whole map was last read
}

type redirect struct {
	addr string
	at   time.Time
}

func (rs *routes) active(partition int) string {
	if to, ok := rs.redirects[partition]; ok {
		return to.addr
	}
	return rs.actives[partition]
}

// news is a reply to CLUSTER ACTIVES.
type news struct {
	question
	version uint64
	actives map[int]string // of the partitions that have changed
}

// A question asks for the changes after a version of the map, which for 0 is all of it.
type question struct {
	since uint64
	at    time.Time
}

// question returns what to ask when the oldest trouble has this age. A restore or a forced recovery
// can use version numbers again, so lasting trouble is a reason to read the whole map now and then.
func (rs *routes) question(now time.Time, age time.Duration) question {
	if age > silenceLimit && now.Sub(rs.wholeAt) > silenceLimit {
		return question{0, now}
	}
	return question{rs.version, now}
}

// learn reports whether it believed the news. An older map is believed only once no node that
// knows the present one can be found.
func (rs *routes) learn(n news) bool {
	forsaken := n.since == 0 && n.at.Sub(rs.confirmedAt) > silenceLimit
	if n.since > rs.version || n.version < rs.version && !forsaken {
		return false
	}
	rs.version, rs.confirmedAt = n.version, n.at
	if n.since == 0 {
		rs.wholeAt = n.at
	}
	for p, addr := range n.actives {
		rs.actives[p] = addr
	}
	for p, to := range rs.redirects {
		if to.at.Before(n.at) {
			delete(rs.redirects, p)
		}
	}
	return true
}

// parseNews reads the answer that the node at from gave to q.
func parseNews(q question, reply any, from string, partitions int) (news, error) {
	f := fieldsOf(reply)
	n := news{q, f.natural("version"), map[int]string{}}
	nodes, _ := f.values["actives"].([]any)
	for _, node := range nodes {
		items, _ := node.([]any)
		if f.check(len(items) > 0, "actives"); f.err != nil {
			break
		}
		addr, _ := items[0].(string)
		host, port, err := net.SplitHostPort(addr)
		f.check(err == nil, "actives")
		addr = nodeAddr(host, port, from)
		for _, item := range items[1:] {
			p := f.asNatural("actives", item)
			f.check(p < uint64(partitions), "actives")
			n.actives[int(p)] = addr
		}
	}
	f.check(q.since > 0 || len(n.actives) == partitions, "actives")
	return n, f.err
}
