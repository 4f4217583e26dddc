package changes

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/client"
)

// anyGeneration is shown by a process that has not been told its own. It is refused only while the name is missing.
const anyGeneration = math.MaxInt64

// witnesses is how many partitions of each database a Generation names. Any one of them can say whether it has ended there.
const witnesses = 3

// A Generation stands for one life of a name, from its creation until it is forgotten. It has only digits, lower-case
// letters, dots and colons.
type Generation string

// Generation returns that of the name which this process has joined. It is empty without a name, and has
// no effect before the cluster is at format level 4.
func (c *Consumer) Generation() Generation {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	var parts []string
	var named [client.Databases]int
	for p := range c.streams {
		if number, database := c.generations[p], c.r.routes.Database(p); number != 0 && named[database] < witnesses {
			named[database]++
			parts = append(parts, strconv.Itoa(p)+":"+strconv.FormatUint(number, 36))
		}
	}
	return Generation(strings.Join(parts, "."))
}

// numbers returns what each of the partitions had told the process.
func (g Generation) numbers() (map[int]uint64, error) {
	numbers := map[int]uint64{}
	if g == "" {
		return numbers, nil
	}
	for _, part := range strings.SplitN(string(g), ".", witnesses*client.Databases) {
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
	for p, number := range numbers {
		if slices.Contains(chosen, p) {
			database := c.r.routes.Database(p)
			waiting[database] = true
			c.r.submit(c.bind(p, func(string) { waiting[database] = false }, "GENERATION", decimal(number)))
		}
	}
	err = c.r.await(ctx, func() bool { return waiting == [client.Databases]bool{} })
	return cmp.Or(err, c.r.err)
}
