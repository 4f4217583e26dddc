package redisio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/baton/client"
)

// surveyPatience is short, since every survey waits this long for a server that has frozen.
const surveyPatience = 2 * time.Second

// Redis is one Redis or Valkey: a server with its replicas, or a cluster. It is safe for concurrent use.
type Redis struct {
	login client.Login
	swap  Swap

	mu    sync.Mutex
	addrs []string // those that were given, and then those that they named
	conns map[string]*Conn
}

// Swap is the database of Baton's that stands for Redis's database 0.
type Swap int

// Of turns either side's number for a database into the other's.
func (s Swap) Of(database int) int {
	switch database {
	case 0:
		return int(s)
	case int(s):
		return 0
	}
	return database
}

// New takes the addresses of some of the servers. Its connections and surveys number the databases as Baton does.
func New(addrs []string, login client.Login, swap Swap) *Redis {
	return &Redis{login: login, swap: swap, addrs: slices.Clone(addrs), conns: map[string]*Conn{}}
}

// Swap returns what New was given.
func (r *Redis) Swap() Swap { return r.swap }

// Dial connects to one of the servers, for as long as ctx lasts.
func (r *Redis) Dial(ctx context.Context, addr string, patience time.Duration) (*Conn, error) {
	c, err := Dial(ctx, addr, r.login, patience)
	if err == nil {
		c.swap = r.swap
	}
	return c, err
}

// Primary is what a server that takes writes says of itself.
type Primary struct {
	Addr    string
	Cluster bool
	// Slots are all of them for a single server.
	Slots *SlotSet
	// Moving says that a slot is on its way in or out.
	Moving bool
	// Stream is the id of its replication stream, and Offset the end of that.
	Stream string
	Offset int64
	// Keys counts those of each database that has any.
	Keys map[int]int64
	// Rough says that it is older than Redis 7. See Fetch.
	Rough bool

	runID string
	epoch int64 // of its claim to its slots
}

// SlotSet says which hash slots are in it.
type SlotSet [client.Slots]bool

// First returns the lowest slot, or -1.
func (s *SlotSet) First() int { return slices.Index(s[:], true) }

// Primaries serve each slot at most once.
type Primaries []Primary

// Serving returns the primary that has a slot, or nil.
func (ps Primaries) Serving(slot int) *Primary {
	for i := range ps {
		if ps[i].Slots[slot] {
			return &ps[i]
		}
	}
	return nil
}

// Keys counts the keys of all databases.
func (ps Primaries) Keys() (n int64) {
	for _, p := range ps {
		for _, keys := range p.Keys {
			n += keys
		}
	}
	return n
}

// Survey asks every server what it is, and believes each only about itself. It returns the primaries that it
// found, and an error if they do not serve every slot. Its connections are kept until ctx ends.
func (r *Redis) Survey(ctx context.Context) (Primaries, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	type answer struct {
		conn    *Conn
		primary *Primary
		named   []string
		err     error
	}
	var found Primaries
	var failures []error
	for asked := 0; asked < len(r.addrs); {
		addrs := r.addrs[asked:]
		answers := make([]answer, len(addrs))
		var group sync.WaitGroup
		for i, addr := range addrs {
			group.Go(func() {
				a := &answers[i]
				if a.conn = r.conns[addr]; a.conn != nil {
					if a.primary, a.named, a.err = describe(a.conn); a.conn.Err() == nil || isTimeout(a.err) {
						return
					}
					a.conn.Close()
				}
				if a.conn, a.err = r.Dial(ctx, addr, surveyPatience); a.err == nil {
					a.primary, a.named, a.err = describe(a.conn)
				}
			})
		}
		group.Wait()
		asked = len(r.addrs)
		for i, a := range answers {
			if r.conns[addrs[i]] = a.conn; a.err != nil {
				a.conn.Close()
				delete(r.conns, addrs[i])
				failures = append(failures, fmt.Errorf("%s: %w", addrs[i], a.err))
			} else if p := a.primary; p != nil && p.Slots.First() >= 0 && !slices.ContainsFunc(found, func(q Primary) bool { return q.runID == p.runID }) {
				found = append(found, *p)
			}
			for _, addr := range a.named {
				if !slices.Contains(r.addrs, addr) {
					r.addrs = append(r.addrs, addr)
				}
			}
		}
	}
	return settleClaims(found, failures)
}

func isTimeout(err error) bool {
	e, ok := errors.AsType[net.Error](err)
	return ok && e.Timeout()
}

// settleClaims drops a primary that has been replaced and does not know it yet.
func settleClaims(claimants Primaries, failures []error) (kept Primaries, _ error) {
	slices.SortStableFunc(claimants, func(a, b Primary) int { return cmp.Compare(b.epoch, a.epoch) })
	for _, p := range claimants {
		switch rival := kept.Serving(p.Slots.First()); {
		case rival == nil:
			kept = append(kept, p)
		case !rival.Cluster || !p.Cluster:
			return nil, fmt.Errorf("%s and %s are both primaries, and are not shards of one cluster", rival.Addr, p.Addr)
		}
	}
	for slot := range client.Slots {
		if kept.Serving(slot) == nil {
			what := "found no primary"
			if len(kept) > 0 {
				what += fmt.Sprint(" for slot ", slot)
			}
			return kept, errors.Join(append([]error{errors.New(what)}, failures[:min(len(failures), 3)]...)...)
		}
	}
	return kept, nil
}

// Info is the reply of INFO, by field.
type Info map[string]string

// ParseInfo reads the reply of INFO.
func ParseInfo(reply any) Info {
	return pairs(strings.Split(string(Bytes(reply)), "\r\n"), ":")
}

func pairs(list []string, separator string) Info {
	info := Info{}
	for _, pair := range list {
		name, value, _ := strings.Cut(pair, separator)
		info[name] = value
	}
	return info
}

func number(text string) int64 { return Int([]byte(text)) }

// describe returns nil for a replica, and the other servers that the server knows.
func describe(c *Conn) (p *Primary, named []string, err error) {
	reply, err := c.Call("INFO")
	if err != nil {
		return nil, nil, err
	}
	info := ParseInfo(reply)
	major, _, _ := strings.Cut(info["redis_version"], ".")
	p = &Primary{Addr: c.Addr, Cluster: info["cluster_enabled"] == "1", Slots: new(SlotSet), Stream: info["master_replid"], Offset: number(info["master_repl_offset"]),
		Keys: map[int]int64{}, Rough: number(major) < 7, runID: info["run_id"]}
	if p.Stream == "" {
		return nil, nil, errors.New("this is no server of Redis 4 or later, or of Valkey")
	}
	for _, name := range slices.Sorted(maps.Keys(info)) {
		details := pairs(strings.Split(info[name], ","), "=")
		if database, err := strconv.Atoi(strings.TrimPrefix(name, "db")); err == nil {
			p.Keys[c.swap.Of(database)] = number(details["keys"])
		} else if strings.HasPrefix(name, "slave") && number(details["port"]) > 0 {
			named = append(named, net.JoinHostPort(details["ip"], details["port"]))
		}
	}
	if p.Cluster {
		reply, err = c.Call("CLUSTER", "NODES")
		named = p.readNodes(string(Bytes(reply)))
	} else {
		for slot := range p.Slots {
			p.Slots[slot] = true
		}
		if info["master_host"] != "" {
			named = append(named, net.JoinHostPort(info["master_host"], info["master_port"]))
		}
	}
	if info["role"] != "master" {
		p = nil
	}
	return p, named, err
}

// readNodes takes the server's own line into p, and returns the addresses in the others. A line is:
//
//	id ip:port@bus[,hostname] flags primary ping pong epoch link slots...
func (p *Primary) readNodes(text string) (named []string) {
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) < 8 {
			continue
		}
		if !strings.Contains(words[2], "myself") {
			addr, more, _ := strings.Cut(words[1], "@")
			if colon := strings.LastIndexByte(addr, ':'); colon > 0 {
				hostname := append(strings.Split(more, ","), "")[1]
				named = append(named, net.JoinHostPort(cmp.Or(hostname, addr[:colon]), addr[colon+1:]))
			}
			continue
		}
		p.epoch = number(words[6])
		for _, run := range words[8:] {
			if strings.HasPrefix(run, "[") {
				p.Moving = true
				continue
			}
			first, last, _ := strings.Cut(run, "-")
			for slot := max(number(first), 0); slot <= min(number(cmp.Or(last, first)), client.Slots-1); slot++ {
				p.Slots[slot] = true
			}
		}
	}
	return named
}
