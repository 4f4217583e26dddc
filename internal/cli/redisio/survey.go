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

	mu       sync.Mutex
	addrs    []string // those that were given, and then those that they named
	given    int
	conns    map[string]*Conn
	members  members
	answered []string // the addresses of the members in the latest survey
}

// Swap says which database of Baton's stands for Redis's database 0.
type Swap struct {
	Database int
	Only     bool // no other is to be touched
}

// Of turns either side's number for a database into the other's.
func (s Swap) Of(database int) int {
	switch database {
	case 0:
		return s.Database
	case s.Database:
		return 0
	}
	return database
}

// New takes the addresses of some of the servers. Its connections and surveys number the databases as Baton does.
func New(addrs []string, login client.Login, swap Swap) *Redis {
	return &Redis{login: login, swap: swap, addrs: slices.Clone(addrs), given: len(addrs), conns: map[string]*Conn{}}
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

// DialPrimary is Dial, but fails if another process has taken the primary's address since the survey.
func (r *Redis) DialPrimary(ctx context.Context, p *Primary, patience time.Duration) (*Conn, error) {
	c, err := r.Dial(ctx, p.Addr, patience)
	if err != nil {
		return nil, err
	}
	reply, err := c.Call("INFO", "server")
	if err == nil && ParseInfo(reply)["run_id"] != p.RunID {
		err = fmt.Errorf("another process has the address %s now", p.Addr)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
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
	// PortableOnly is as in Writer.
	PortableOnly bool
	// RunID names its process.
	RunID string
	// Stopping says that it is waiting for its replicas before it shuts down.
	Stopping bool
	// ForkedFrom is the stream that it had before its own, or zeros. Each promotion changes it.
	ForkedFrom string
	// Counts has its counts of commands, if it tells them.
	Counts Info
	Clock  Clock

	epoch    int64 // of its claim to its slots
	forkedAt int64 // the first offset that is not of that stream
}

// SharesUpTo returns the last offset that p has of a stream, if its own has forked from that.
func (p *Primary) SharesUpTo(stream string) (offset int64, forked bool) {
	return p.forkedAt - 1, p.ForkedFrom == stream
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

// Survey asks every server what it is. It returns the primaries that it found, and an error if they do not serve every slot.
// It keeps to the Redis that it first found. Its connections are kept until ctx ends.
func (r *Redis) Survey(ctx context.Context) (Primaries, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.members.settled {
		r.members = members{}
	}
	var found Primaries
	var failures []error
	var strangers, admitted []*server
	r.answered = nil
	for asked := 0; asked < len(r.addrs); {
		servers, errs := r.ask(ctx, r.addrs[asked:])
		asked, failures, strangers = len(r.addrs), append(failures, errs...), append(strangers, servers...)
		for before := 0; before != len(strangers); { // one that is admitted may vouch for another
			before = len(strangers)
			strangers = slices.DeleteFunc(strangers, func(s *server) bool {
				if !r.members.admit(s) {
					return false
				}
				if r.answered, admitted = append(r.answered, s.Addr), append(admitted, s); !s.isPrimary {
					r.members.dropContender(&s.Primary)
				}
				if s.isPrimary && s.Slots.First() >= 0 && !slices.ContainsFunc(found, func(p Primary) bool { return p.RunID == s.RunID }) {
					found = append(found, s.Primary)
				}
				for _, addr := range s.named {
					if !slices.Contains(r.addrs, addr) {
						r.addrs = append(r.addrs, addr)
					}
				}
				return true
			})
		}
	}
	for _, s := range strangers {
		err := fmt.Errorf("%s is a server of another Redis", s.Addr)
		if at := slices.Index(r.addrs, s.Addr); at >= r.given {
			r.conns[s.Addr].Close()
			delete(r.conns, s.Addr)
			r.addrs = slices.Delete(r.addrs, at, at+1)
		} else if !r.members.settled {
			return nil, err
		}
		failures = slices.Insert(failures, 0, err)
	}
	found, refusals := r.members.withoutRivals(found)
	found, deposed := r.members.withoutDeposed(found, admitted)
	found, err := settleClaims(found, slices.Concat(refusals, deposed, failures))
	if err == nil {
		r.members.settled, r.members.primary = true, found[0]
		r.members.dropContender(&found[0])
	}
	return found, err
}

// Servers returns the addresses of the primaries and replicas that answered the latest survey.
func (r *Redis) Servers() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.answered
}

// ask returns what the servers at some addresses say, in order, and why the others did not.
func (r *Redis) ask(ctx context.Context, addrs []string) (servers []*server, failures []error) {
	type answer struct {
		conn   *Conn
		server *server
		err    error
	}
	answers := make([]answer, len(addrs))
	var group sync.WaitGroup
	for i, addr := range addrs {
		group.Go(func() {
			a := &answers[i]
			if a.conn = r.conns[addr]; a.conn != nil {
				if a.server, a.err = describe(a.conn); a.conn.Err() == nil || isTimeout(a.err) {
					return
				}
				a.conn.Close()
			}
			if a.conn, a.err = r.Dial(ctx, addr, surveyPatience); a.err == nil {
				a.server, a.err = describe(a.conn)
			}
		})
	}
	group.Wait()
	for i, a := range answers {
		if a.err == nil {
			r.conns[addrs[i]], servers = a.conn, append(servers, a.server)
			continue
		}
		a.conn.Close()
		delete(r.conns, addrs[i])
		failures = append(failures, fmt.Errorf("%s: %w", addrs[i], a.err))
	}
	return servers, failures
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

// Int returns a field that is a number, or else 0.
func (i Info) Int(field string) int64 { return number(i[field]) }

// Calls counts the runs of a command, under whatever name.
func (i Info) Calls(command string) int64 {
	return pairs(strings.Split(i["cmdstat_"+command], ","), "=").Int("calls")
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

func major(version string) int64 {
	text, _, _ := strings.Cut(version, ".")
	return number(text)
}

// Since reports whether the server is a Redis of some version or a later one. Valkey calls itself Redis 7.2.
func (i Info) Since(first, second int64) bool { return since(i["redis_version"], first, second) }

// readsEveryPayload reports whether the server is known to read those that are not rdb.Portable. Redis did for a few releases.
func (i Info) readsEveryPayload() bool {
	return since(i["valkey_version"], 9, 1) ||
		slices.Contains([]string{"8.8.0", "8.8.1", "8.8.2", "8.8.3", "8.8.4", "8.10.0", "8.10.1", "8.10.2", "8.10.3"}, i["redis_version"])
}

func since(version string, first, second int64) bool {
	before, after, _ := strings.Cut(version, ".")
	return slices.Compare([]int64{number(before), major(after)}, []int64{first, second}) >= 0
}

// Describe asks one server what a survey would. It has no Counts or Clock if it is not a primary.
func (c *Conn) Describe() (*Primary, error) {
	s, err := describe(c)
	if err != nil {
		return nil, err
	}
	return &s.Primary, nil
}

func describe(c *Conn) (*server, error) {
	reply, err := c.Call("INFO")
	if err != nil {
		return nil, err
	}
	info := ParseInfo(reply)
	s := &server{isPrimary: info["role"] == "master", Primary: Primary{
		Addr: c.Addr, Cluster: info["cluster_enabled"] == "1", Slots: new(SlotSet), Stream: info["master_replid"], Offset: info.Int("master_repl_offset"),
		Keys: map[int]int64{}, Rough: !info.Since(7, 0), RunID: info["run_id"],
		PortableOnly: !info.readsEveryPayload(),
		Stopping:     info["shutdown_in_milliseconds"] != "", ForkedFrom: info["master_replid2"], forkedAt: info.Int("second_repl_offset"),
	}}
	if s.Stream == "" {
		return nil, errors.New("this is no server of Redis 4 or later, or of Valkey")
	}
	for _, name := range slices.Sorted(maps.Keys(info)) {
		details := pairs(strings.Split(info[name], ","), "=")
		if database, err := strconv.Atoi(strings.TrimPrefix(name, "db")); err == nil {
			s.Keys[c.swap.Of(database)] = details.Int("keys")
		} else if strings.HasPrefix(name, "slave") && details.Int("port") > 0 && !s.Cluster {
			s.named = append(s.named, net.JoinHostPort(details["ip"], details["port"]))
		}
	}
	if s.isPrimary {
		reply, _ = c.Call("INFO", "commandstats")
		s.Counts = ParseInfo(reply)
		s.Clock, _ = c.Clock() // not every user may ask
	}
	if s.Cluster {
		s.Moving = s.isPrimary && migrates(c, info)
		reply, err = c.Call("CLUSTER", "NODES")
		s.readNodes(string(Bytes(reply)))
		return s, err
	}
	for slot := range s.Slots {
		s.Slots[slot] = true
	}
	if info["master_host"] != "" {
		s.named = append(s.named, net.JoinHostPort(info["master_host"], info["master_port"]))
	}
	return s, c.Err()
}

// migrates reports whether a server says that it is in an atomic migration of slots, which CLUSTER NODES does not show.
func migrates(c *Conn, info Info) bool {
	if major(info["valkey_version"]) < 9 {
		reply, _ := c.Call("CLUSTER", "INFO")
		return ParseInfo(reply).Int("cluster_slot_migration_active_tasks") > 0
	}
	jobs, _ := c.Call("CLUSTER", "GETSLOTMIGRATIONS")
	return slices.ContainsFunc(Items(jobs), func(job any) bool {
		return !slices.Contains([]string{"success", "failed", "cancelled"}, string(Bytes(Field(job, "state"))))
	})
}

// Epoch returns that of a node of a cluster.
func (c *Conn) Epoch() (int64, error) {
	reply, err := c.Call("CLUSTER", "NODES")
	s := server{Primary: Primary{Slots: new(SlotSet)}}
	s.readNodes(string(Bytes(reply)))
	return s.epoch, err
}

// readNodes takes in the reply of CLUSTER NODES. A line is:
//
//	id ip:port@bus[,hostname] flags primary ping pong epoch link slots...
func (s *server) readNodes(text string) {
	s.claims = map[string]claim{}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) < 8 {
			continue
		}
		addr, more, _ := strings.Cut(words[1], "@")
		c := claim{addr: addr, epoch: number(words[6]), runs: words[8:]}
		if s.claims[words[0]] = c; !strings.Contains(words[2], "myself") {
			if colon := strings.LastIndexByte(addr, ':'); colon > 0 {
				hostname := append(strings.Split(more, ","), "")[1]
				s.named = append(s.named, net.JoinHostPort(cmp.Or(hostname, addr[:colon]), addr[colon+1:]))
			}
			continue
		}
		s.nodeID, s.epoch = words[0], c.epoch
		s.Moving = s.Moving || slices.ContainsFunc(c.runs, isMove)
		for first, last := range c.slots {
			for slot := first; slot <= last; slot++ {
				s.Slots[slot] = true
			}
		}
	}
}
