package command

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// ErrTextOtherDatabase refuses a SELECT that would take a transaction or script out of its partition.
const ErrTextOtherDatabase = "a transaction or script stays in one database: SELECT before it"

func selectDB(c *Call) {
	database, ok := c.integer(c.Args[1])
	ok = ok && (0 <= database && database < partmap.Databases || c.fail(errNoSuchDatabase))
	if c.Client.noDatabase = !ok; ok {
		c.Client.SetDatabase(int(database))
		c.Out.OK()
	}
}

const errNoSuchDatabase = "ERR DB index is out of range"

// SetDatabase makes the client's commands use a database.
func (cl *Client) SetDatabase(database int) {
	if database != cl.database { // only then, since the worker reads it while a script runs elsewhere
		cl.database = database
		cl.relabel(func(l *Labels) { l.Database = database })
	}
}

// Database returns the one that the client's commands use. Other threads find it among the Labels.
func (cl *Client) Database() int { return cl.database }

// Leaves reports whether a request is a SELECT of anything but the client's database.
func (cl *Client) Leaves(args [][]byte) bool {
	if !Is(args[0], "select") {
		return false
	}
	database, ok := resp.ParseInt(args[len(args)-1])
	return len(args) != 2 || !ok || database != int64(cl.database)
}

// Lookup is the package's Lookup, for the client's database.
func (cl *Client) Lookup(args [][]byte) (*Spec, string) {
	s, errText := Lookup(args)
	return cl.Own(s), errText
}

// Own returns what stands for a command in the client's database. It accepts nil.
func (cl *Client) Own(s *Spec) *Spec {
	if cl.database != 0 && s != nil && s.inDatabase != nil {
		return s.inDatabase
	}
	return s
}

// perDatabase says that a sweep covers only the client's database. One above 0 is a single partition, so there it is a
// Keyed command like any other: atomic, allowed in transactions and scripts, and in need of no more rights than they are.
func (s *Spec) perDatabase(size func(*Call) int) *Spec {
	in := *reads(s.Usage(), s.arity, s.sweepDatabase, s.summary).keysAt(0, 0, 0).sized(size)
	if s.Write {
		in.needs(auth.Data).writes()
	}
	in.Start, in.Heavy = s.Start, func(c *Call) bool { return in.sizeOf(c) > heavySize }
	s.inDatabase = &in
	return s
}

// Sweeps reports whether a command covers keys that it does not name, in any database.
func (s *Spec) Sweeps() bool { return s.Start != nil }

func (s *Spec) sweepDatabase(c *Call) {
	sweeper := s.Start(c)
	if sweeper == nil {
		return
	}
	c.keepOperation(s)
	sweeper.Confine(record.PartitionID(0)) // any number will do, since the Tx is given
	for _, more := sweeper.Next(); more; _, more = sweeper.Next() {
		sweeper.Step(c.Tx)
	}
	sweeper.Finish(c.Out)
}

// allKeys is the size of KEYS.
func allKeys(c *Call) int { return c.Tx.Len() }

// byScanCount is the size of SCAN.
func byScanCount(c *Call) int { return min(countOption(c), c.Tx.Len()) }
