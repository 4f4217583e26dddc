package changes

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"example.com/baton/client"
)

// anyGeneration is shown by a process that has not been told its own. It is refused only while the name is missing.
const anyGeneration = math.MaxInt64

// witnesses is how many parts a Generation has at most, since v0.4.0 refuses more. A part is a partition and its token,
// and any one partition can say whether the generation has ended in its database.
const witnesses = 3

// folded plus a databaseSet takes a partition's place in a part that stands for several databases other than 0. It has
// the highest of their tokens, which go by the cluster's steady clock. v0.4.0 passes over it.
const folded = 1 << 20

// A Generation stands for one life of a name, from its creation until it is forgotten. It has only digits, lower-case
// letters, dots and colons.
type Generation string

// Generation returns that of the name which this process has joined. It is empty without a name.
func (c *Consumer) Generation() Generation {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	var parts []string
	add := func(p int, number uint64) { parts = append(parts, strconv.Itoa(p)+":"+strconv.FormatUint(number, 36)) }
	var rest databaseSet
	var highest uint64
	for p := range c.streams {
		switch number, database := c.generations[p], c.r.routes.Database(p); {
		case number == 0:
		case database != 0 && len(parts) >= witnesses-1:
			rest, highest = rest|1<<database, max(highest, number)
		case len(parts) < witnesses:
			add(p, number)
		}
	}
	if rest != 0 {
		parts = parts[:witnesses-1]
		add(folded+int(rest), highest)
	}
	return Generation(strings.Join(parts, "."))
}

// numbers returns what each of the partitions had told the process.
func (g Generation) numbers() (map[int]uint64, error) {
	numbers := map[int]uint64{}
	if g == "" {
		return numbers, nil
	}
	for _, part := range strings.SplitN(string(g), ".", witnesses) {
		partition, digits, _ := strings.Cut(part, ":")
		p, badPartition := strconv.Atoi(partition)
		number, badNumber := strconv.ParseUint(digits, 36, 63)
		if badPartition != nil || badNumber != nil {
			return nil, fmt.Errorf("%.64q is not a generation", g)
		}
		numbers[p] = number
	}
	return numbers, nil
}

// checkGeneration fails if Config.Generation has ended. It comes before anything that would create the name.
func (c *Consumer) checkGeneration(ctx context.Context, chosen []int) error {
	numbers, err := c.r.cfg.Generation.numbers()
	if err != nil || !c.r.atLevel4() {
		return err
	}
	var waiting [client.Databases]bool
	for _, p := range chosen {
		database := c.r.routes.Database(p)
		for part, number := range numbers {
			if part == p || part > folded && databaseSet(part-folded).has(database) {
				waiting[database] = true
				c.r.submit(c.bind(p, func(string) { waiting[database] = false }, "GENERATION", decimal(number)))
			}
		}
	}
	err = c.r.await(ctx, func() bool { return waiting == [client.Databases]bool{} })
	return cmp.Or(err, c.r.err)
}
