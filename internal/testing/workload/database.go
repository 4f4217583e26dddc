package workload

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/baton/internal/testing/check"
)

// lanesPerDatabase lets a pipeline mix groups of one database.
const lanesPerDatabase = 2

// databases lists those above 0 that the workload uses. They include the last, whose partition is the highest.
func (c Config) databases() (numbers []int) {
	for i := range c.Databases {
		numbers = append(numbers, check.Databases-1-i*7%(check.Databases-1))
	}
	return numbers
}

// Partitions lists all that a workload may use, if database 0 has n.
func (c Config) Partitions(n int) (all []int) {
	for p := range n {
		all = append(all, p)
	}
	for _, database := range c.databases() {
		all = append(all, n+database-1)
	}
	if c.Cache != 0 {
		all = append(all, n+c.Cache-1)
	}
	return all
}

func (w *Workload) databaseOf(partition int) int { return max(0, partition-w.partitions+1) }

// tagStem starts the tags of a database's groups. Those above 0 have no braces, so a group's keys are in many slots.
func (w *Workload) tagStem(database int) string {
	if database == 0 {
		return w.config.Run + "."
	}
	return fmt.Sprintf("@%d.%s.", database, w.config.Run)
}

func (w *Workload) owns(key string) bool {
	tag := check.Tag(key)
	return strings.HasPrefix(tag, w.tagStem(check.DatabaseOf(tag)))
}

// choose returns the SELECT that must go ahead of a request, or nil. It is sent with the request, as many clients do.
func (c *conn) choose(r request) []string {
	for _, args := range r.commands {
		for _, arg := range args[1:] {
			if len(arg) < 3 || arg[1] != ':' || strings.HasPrefix(args[0], "CHANGES.") { // so it is no key
				continue
			}
			if database := check.DatabaseOf(check.Tag(arg)); database != c.database {
				c.database = database
				return []string{"SELECT", strconv.Itoa(database)}
			}
			return nil
		}
	}
	return nil
}
