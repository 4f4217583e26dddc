package changes

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"
)

// Limits that the server sets.
const (
	maxPrefixes  = 64
	maxNameBytes = 128
)

// DefaultStallLimit is the default of Config.StallLimit.
const DefaultStallLimit = time.Minute

// Config says what to follow, and from where. Only Addrs is required.
type Config struct {
	// Addrs holds host:port of one or more nodes. The rest are discovered.
	Addrs    []string
	User     string // empty for the default user
	Password string
	TLS      *tls.Config // nil for plain TCP
	// CurrentTLS, if set, gives each new connection its configuration in place of TLS, so that authorities can be rotated.
	CurrentTLS func() *tls.Config
	// CurrentPassword, if set, likewise replaces Password. It is also called every second, and open connections log in again if it has changed.
	CurrentPassword func() string
	// Peers holds some nodes of the standby in a second region, to follow it once it has been promoted.
	Peers []string
	// Cluster, if set, is the id of the only cluster to follow. Otherwise that is the one that Addrs
	// agree on, and later a restore or a standby that replaces it.
	Cluster string

	// Databases lists the databases to follow. Empty means only database 0.
	Databases []int
	// Partitions lists the partitions of database 0 to follow. Empty means all.
	Partitions []int
	// Prefixes, if any, keeps only the keys that start with one of them.
	Prefixes []string
	// Accept lists the later ops that the program handles, such as OpOverwrite. In place of any other it gets
	// a change with the same effect, which costs the node far more, or a rollback and a snapshot if there is none.
	Accept []Op
	// RedisStreams says that the program handles TypeStream, if only by passing it over. Otherwise the Consumer stops with
	// an error at the first such key that Prefixes let through.
	RedisStreams bool
	// RenamesIn is for a program that accepts OpRename, and reads the new key itself. It also gets those from outside
	// Prefixes, with no old name, in place of a snapshot.
	RenamesIn bool
	// Transactions has each part of a transaction across partitions come as an event of its own, with Event.Transaction set.
	Transactions bool

	// Positions resumes where an earlier Consumer stopped. With Name, it is for a sink that stores positions along with
	// their effects: a partition resumes from the one given, unless the name has been rewound or has committed a later one.
	// Beside other processes of the name any commit comes first, since those may have taken the sink back meanwhile.
	Positions Positions
	// ChecksPositions says that the sink itself stops at an event whose After is past its stored position. An outdated
	// entry of Positions can then skip nothing, so only a later commit comes before it.
	ChecksPositions bool
	// LastToken, if set, is the Token of the Consumer that stored Positions. This one's is higher, whatever the clocks say.
	LastToken uint64
	// From is where a partition starts if it has no position, here or under Name.
	From Origin
	// UntilNow makes Poll return io.EOF once it has delivered every change that was saved when
	// Follow was called. Some later changes may come too.
	UntilNow bool
	// Resync is for a sink that cannot undo: every rollback goes to 0 and a snapshot follows.
	Resync bool

	// Name makes this process a member of a named consumer. Members share the partitions, and
	// Commit stores their positions in the cluster. It excludes Partitions. A name
	// keeps the Prefixes and Resync that it was first used with, and refuses others.
	Name string
	// IfUnsure is for a name that starts from Now, and is unknown to a cluster that has been through a restore or a forced
	// recovery. Nobody else can tell whether the name has run before, so by default Follow returns an UnsureError.
	IfUnsure Past
	// Generation, if set, is from an earlier Consumer whose work this one goes on with. If the name has been forgotten
	// since, Follow returns a ForgottenError and does not create it again.
	Generation Generation
	// LastCluster, if set, is also from that Consumer. If the cluster has been exchanged since, the name is rewound.
	LastCluster string
	// Seat, if set, is from an earlier Consumer's HandOver, and gives this one that one's share. Use each only once.
	Seat Seat
	// InMemory is for a named consumer whose state lives and dies with each process. Every partition that a process
	// gains begins with a snapshot, whatever From and the committed position say, so commits only show the lag.
	// Each partition goes to two processes: its owner, and a standby that can take over with no snapshot.
	InMemory bool
	// StallLimit is how long a process may neither poll, commit anything nor call NoteProgress before it loses its partitions to the
	// name's other processes. It gets a share again once it does. Zero means DefaultStallLimit.
	StallLimit time.Duration

	// ReadAheadBytes is about how much is fetched ahead of Poll, from all nodes together. Zero means 32 MiB.
	ReadAheadBytes int
	// Connections is how many to make to each node. A node builds one batch at a time for each, and the Consumer decodes it on one
	// core, so four make a backfill much quicker where cores are spare. Zero means one, since each further connection
	// costs the node more replies once the consumer has caught up. See journal/packed-changes.md.
	Connections int

	// Logger, if set, is told when a node is lost and while partitions stay out of reach.
	Logger *slog.Logger
}

// Check returns the error that Follow would for options that make no sense.
func (c *Config) Check() error {
	switch {
	case len(c.Addrs) == 0:
		return errors.New("no node address given")
	case c.From > Snapshot:
		return fmt.Errorf("unknown origin %d", c.From)
	case c.IfUnsure > Lost:
		return fmt.Errorf("unknown past %d", c.IfUnsure)
	case len(c.Prefixes) > maxPrefixes:
		return fmt.Errorf("%d prefixes given, and the limit is %d", len(c.Prefixes), maxPrefixes)
	case len(c.Name) > maxNameBytes:
		return fmt.Errorf("the consumer's name has %d bytes, and the limit is %d", len(c.Name), maxNameBytes)
	case c.StallLimit < 0:
		return fmt.Errorf("the stall limit is negative: %v", c.StallLimit)
	case c.InMemory && c.Name == "":
		return errors.New("InMemory is for a named consumer; without a name, set From to Snapshot")
	case c.Seat != "" && c.Name == "":
		return errors.New("a seat is for a named consumer")
	case c.Name != "" && len(c.Partitions) > 0:
		return errors.New("a named consumer shares all the partitions, so it cannot choose some")
	case c.InMemory && len(c.Positions) > 0:
		return errors.New("InMemory begins with snapshots, so it cannot be given positions")
	}
	if _, err := c.Generation.numbers(); err != nil {
		return err
	}
	return c.checkDatabases()
}

// appendFilter adds the options that decide what a stream delivers to a command.
func (c *Config) appendFilter(args []string) []string {
	if c.Resync {
		args = append(args, "RESYNC")
	}
	for _, prefix := range c.Prefixes {
		args = append(args, "PREFIX", prefix)
	}
	return args
}

// An Origin is where a partition with no position starts.
type Origin uint8

// The origins.
const (
	Start    Origin = iota // the first change, or a snapshot if that is trimmed
	Now                    // the changes saved after Follow returns
	Snapshot               // the present keys, then every later change
)

var originNames = []string{"start", "now", "snapshot"}

func (o Origin) String() string { return nameOf(originNames, o) }

// MarshalText returns "start", "now" or "snapshot".
func (o Origin) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText accepts "start", "now" or "snapshot".
func (o *Origin) UnmarshalText(text []byte) error {
	parsed, ok := named[Origin](originNames, text)
	if !ok {
		return fmt.Errorf("%q is not start, now or snapshot", text)
	}
	*o = parsed
	return nil
}

// A Past says whether a name has run before.
type Past uint8

// The pasts.
const (
	Unsure Past = iota
	New         // it starts now. Say so only once: after a later restore, it would skip changes.
	Lost        // it gets every change since the loss
)

var pastNames = []string{"refuse", "new", "lost"}

// MarshalText returns "refuse", "new" or "lost".
func (p Past) MarshalText() ([]byte, error) { return []byte(nameOf(pastNames, p)), nil }

// UnmarshalText accepts "refuse", "new" or "lost".
func (p *Past) UnmarshalText(text []byte) error {
	parsed, ok := named[Past](pastNames, text)
	if !ok {
		return fmt.Errorf("%q is not refuse, new or lost", text)
	}
	*p = parsed
	return nil
}

// AcceptByName adds a later op to Accept, or for "stream" sets RedisStreams.
func (c *Config) AcceptByName(name string) error {
	if name == TypeStream.String() {
		c.RedisStreams = true
		return nil
	}
	op, err := ParseOp(name)
	if err == nil && !slices.Contains(c.Accept, op) {
		c.Accept = append(c.Accept, op)
	}
	return err
}
