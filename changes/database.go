package changes

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/client"
)

// databaseSet has a bit for each database that a process follows.
type databaseSet uint16

const onlyDatabase0 databaseSet = 1

func (s databaseSet) has(database int) bool { return s>>database&1 != 0 }

func (c *Config) databases() (set databaseSet) {
	for _, database := range c.Databases {
		set |= 1 << database
	}
	return max(set, onlyDatabase0)
}

func (c *Config) checkDatabases() error {
	for _, database := range c.Databases {
		if database < 0 || database >= client.Databases {
			return fmt.Errorf("there is no database %d: they run from 0 to %d", database, client.Databases-1)
		}
	}
	if len(c.Partitions) > 0 && !c.databases().has(0) {
		return errors.New("partitions can be chosen only in database 0, which is not followed")
	}
	return nil
}

// chosen lists the partitions that the options name, in order.
func (r *router) chosen() (partitions []int) {
	some, set := slices.Sorted(slices.Values(r.cfg.Partitions)), r.cfg.databases()
	for p := range r.routes.AllPartitions() {
		_, listed := slices.BinarySearch(some, p)
		if database := r.routes.Database(p); set.has(database) && (database != 0 || listed || len(some) == 0) {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// A named consumer's processes may follow different databases, as they do while a release that adds one is rolled out.
// So a process's id ends with its set, and a partition is shared among only those that follow it.

func (s databaseSet) suffix() string {
	if s == onlyDatabase0 {
		return ""
	}
	return "/db" + strconv.FormatUint(uint64(s), 16)
}

// following returns the members that follow a database.
func following(members []string, database int) []string {
	return slices.DeleteFunc(slices.Clone(members), func(id string) bool { return !followedBy(id).has(database) })
}

func followedBy(member string) databaseSet {
	_, digits, _ := strings.Cut(member, "/db")
	set, _ := strconv.ParseUint(digits, 16, 16)
	return max(databaseSet(set), onlyDatabase0)
}
