// Package seats times the commands of seat maps beside Valkey, and then the expiry and the streams behind them. It prints Markdown tables.
package seats

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/benchmarks/rig"
)

var (
	flags = pflag.NewFlagSet("seats", pflag.ContinueOnError)

	chosen   = flags.String("only", "", "regular expression for the commands to time, \"expiry\" and \"stream\" (default: all)")
	duration = flags.Duration("duration", 500*time.Millisecond, "how long each command is sent")
)

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "seats", Short: "Time bitmaps and the deadlines of fields beside Valkey", Flags: flags, Nodes: 3, Valkey: true, Run: run}.Command()
}

// A size is that of a bitmap, and of a hash in which every field has a deadline.
type size struct {
	name         string
	bits, fields int
}

var sizes = []size{{"small", 20_000, 100}, {"large", 64 << 20, 1_000_000}}

// commands are written with BITS and HASH for the keys, and BIT and FIELD for a random one of theirs. All keys have one tag.
var commands = []string{
	"GETBIT BITS BIT", "SETBIT BITS BIT 0/1", "BITFIELD BITS INCRBY u2 BIT 1", "BITFIELD_RO BITS GET u8 BIT", "BITCOUNT BITS", "BITPOS EMPTY 1",
	"BITOP OR {s}out BITS EMPTY", "HGET HASH FIELD", "HTTL HASH FIELDS 1 FIELD", "HEXPIRE HASH 600 FIELDS 1 FIELD",
	"HGETEX HASH EX 600 FIELDS 1 FIELD", "HSETEX HASH EX 600 FIELDS 1 FIELD BIT", "MEMORY USAGE HASH", "HSCAN HASH 0 NOVALUES",
	"HPERSIST HASH FIELDS 1 FIELD; HEXPIRE HASH 600 FIELDS 1 FIELD", "HGETDEL HASH FIELDS 1 FIELD; HSETEX HASH EX 600 FIELDS 1 FIELD BIT",
}

func run(ctx context.Context, r *rig.Rig) error {
	wanted, err := regexp.Compile(*chosen)
	if err != nil {
		return err
	}
	commands := slices.DeleteFunc(slices.Clone(commands), func(c string) bool { return !wanted.MatchString(c) })
	titles, rows := []string{"Command"}, make([][]string, len(commands))
	for _, s := range slices.Concat(r.Batons(), r.Valkeys(rig.Volatile, 1)) {
		for _, z := range sizes {
			if len(commands) == 0 {
				break
			}
			titles = append(titles, s.Name+", "+z.name)
			err := with(ctx, r, s, func(_ rig.Cluster, node *redis.Client) error {
				err := z.fill(ctx, node)
				for i := 0; i < len(commands) && err == nil; i++ {
					var each time.Duration
					each, err = z.time(ctx, node, commands[i])
					rows[i] = append(rows[i], fmt.Sprintf("%.1f", each.Seconds()*1e6))
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	fmt.Printf("Servers on cores %s. Microseconds for each, in pipelines on one connection. Small is 20,000 bits or 100 fields; large, 8 MiB or a million.\n\n", r.ServerCPUs())
	rig.Header(titles...)
	for i, command := range commands {
		rig.Row(append([]string{command}, rows[i]...)...)
	}
	for _, s := range r.Batons() {
		for _, m := range measurements {
			if wanted.MatchString(m.name) && err == nil {
				fmt.Printf("\n%s: ", s.Name)
				err = with(ctx, r, s, func(c rig.Cluster, node *redis.Client) error { return m.run(ctx, c, node) })
			}
		}
	}
	return err
}

// with starts a cluster, and connects to the node that has the keys.
func with(ctx context.Context, r *rig.Rig, s rig.System, use func(rig.Cluster, *redis.Client) error) error {
	return r.Run(ctx, s, func(c rig.Cluster) error {
		cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), ReadTimeout: time.Minute})
		defer cluster.Close()
		node, err := cluster.MasterForKey(ctx, "{s}")
		if err != nil {
			return err
		}
		return use(c, node)
	})
}

func (z size) fill(ctx context.Context, node *redis.Client) error {
	for _, key := range []string{"{s}bits", "{s}empty"} {
		if err := node.SetBit(ctx, key, int64(z.bits+64), 0).Err(); err != nil {
			return err
		}
	}
	return hold(ctx, node, "{s}hash", z.fields, 1000, func(int) time.Time { return time.Now().Add(time.Hour) })
}

// hold sets so many fields, in groups that each share the deadline of their first.
func hold(ctx context.Context, node *redis.Client, key string, fields, group int, deadline func(int) time.Time) error {
	pipe := node.Pipeline()
	for first := 0; first < fields; first += group {
		n := min(group, fields-first)
		args := []any{"HSETEX", key, "PXAT", deadline(first).UnixMilli(), "FIELDS", n}
		for i := range n {
			args = append(args, first+i, "shopper:"+strconv.Itoa(first+i))
		}
		if pipe.Do(ctx, args...); pipe.Len()*group >= 4096 || first+n == fields {
			if _, err := pipe.Exec(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// time sends a command in pipelines, which grow until each takes 20 ms.
func (z size) time(ctx context.Context, node *redis.Client, command string) (each time.Duration, _ error) {
	var spent time.Duration
	sent := 0
	for depth := 1; spent < *duration; {
		pipe := node.Pipeline()
		for range depth {
			z.queue(ctx, pipe, command)
		}
		began := time.Now()
		if _, err := pipe.Exec(ctx); err != nil {
			return 0, fmt.Errorf("%s: %w", command, err)
		}
		took := time.Since(began)
		if spent, sent = spent+took, sent+depth; took < 20*time.Millisecond {
			depth *= 2
		}
	}
	return spent / time.Duration(sent), nil
}

func (z size) queue(ctx context.Context, pipe redis.Pipeliner, command string) {
	field := rand.IntN(z.fields)
	for part := range strings.SplitSeq(command, ";") {
		var args []any
		for word := range strings.FieldsSeq(part) {
			switch word {
			case "BITS", "EMPTY", "HASH":
				args = append(args, "{s}"+strings.ToLower(word))
			case "BIT":
				args = append(args, rand.IntN(z.bits))
			case "0/1":
				args = append(args, rand.IntN(2))
			case "FIELD":
				args = append(args, field)
			default:
				args = append(args, word)
			}
		}
		pipe.Do(ctx, args...)
	}
}
