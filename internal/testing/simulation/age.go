package simulation

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/storage/record"
)

// withAge gives one seed in five a limit on the age of history.
func (s shape) withAge(seed uint64) shape {
	s.node.HistoryAge = map[uint64]time.Duration{3: 3 * time.Second, 8: 6 * time.Second}[seed%10]
	return s
}

// moment is a time at which a partition's active had logged nothing after a point.
type moment struct {
	at   time.Duration
	last record.Point
}

func (c *cluster) noteMoments() {
	if c.noteClocks(); c.shape.node.HistoryAge == 0 || c.latest == nil {
		return
	}
	if c.timelines == nil {
		c.timelines = map[int][]moment{}
	}
	for p, e := range c.latest.Used() {
		for _, s := range c.servers {
			if s.view() == nil {
				continue
			}
			if m := s.node.Keeper().Copies.Peek(record.PartitionID(p)).Marks(); m.Opened == e.Epoch {
				c.timelines[p] = append(c.timelines[p], moment{c.world.Now(), record.Point{Index: m.Last, Seq: m.Seq}})
			}
		}
	}
}

func (c *cluster) noteClocks() {
	var clocks []int64
	for _, s := range c.servers {
		if s.view() != nil {
			if ms := s.node.ClockMs(s.Process().Now()); ms != 0 {
				clocks = append(clocks, ms)
			}
		}
	}
	if len(clocks) > 0 {
		c.clockSpread = max(c.clockSpread, time.Duration(slices.Max(clocks)-slices.Min(clocks))*time.Millisecond)
	}
}

// skews gives each branch the skew of the map that began its epoch. Drift and pauses can take the steady clocks far enough
// from the wall clocks for a new one.
func (c *cluster) skews() func(partition int, branch string) int64 {
	type epoch struct {
		partition int
		number    record.Epoch
	}
	skews := map[epoch]int64{}
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(c.maps))) {
		for p, entry := range c.maps[index].Entries {
			skews[epoch{p, entry.Epoch}] = c.maps[index].SkewMs
		}
	}
	return func(partition int, branch string) int64 {
		id, _ := record.ParseBranchID(branch) // the checker has verified its form
		return skews[epoch{partition, id.Epoch()}]
	}
}

// ageOf returns the most that the last change of a trim can be old, by the simulator's own clock. If a gap follows what
// was trimmed, the sequence is that of the gap's end, which the copy did not hold. The change is no younger than the last record.
func (c *cluster) ageOf(p int, through record.Point) time.Duration {
	for _, m := range slices.Backward(c.timelines[p]) {
		if m.last.Seq < through.Seq && m.last.Index < through.Index && !c.dataLost { // after a loss, one sequence can stand for two changes
			return c.world.Now() - m.at + c.clocksApart()
		}
	}
	return c.world.Now()
}

// clocksApart is how far the limit may be off: by the clocks' rates, and by the pauses that stopped a clock, as far as
// the clocks have been seen to differ.
func (c *cluster) clocksApart() time.Duration {
	forRates, most := c.shape.node.HistoryAge/20, c.clocksStood
	if c.shape.drifts {
		most += min(forRates, c.world.Now()/20)
	}
	return min(c.clockSpread+forRates, most)
}

// forgetAll deletes every key, if there is a limit on age, and requires the values to leave the disks in time.
func (c *cluster) forgetAll() error {
	if c.shape.node.HistoryAge == 0 {
		return nil
	}
	const inValues = "<sim." // starts the workload's marks
	c.counts["files with values to forget"] += len(c.filesWith(inValues))
	for _, s := range c.inService() {
		if reply, err := c.say(s.profile.Addr, "FLUSHALL"); err != nil || reply != "+OK\r\n" {
			return fmt.Errorf("FLUSHALL on %s gave %q: %w", s, reply, err)
		}
	}
	return c.awaitForgotten(inValues)
}

// say sends an inline command, and returns the first line of its reply.
func (c *cluster) say(addr, command string) (reply string, err error) {
	done := false
	c.clients.Go(func() {
		defer func() { done = true }()
		conn, dialErr := c.clients.Dial(addr, time.Second)
		if err = dialErr; err == nil {
			defer conn.Close()
			_, _ = conn.Write([]byte(command + "\r\n")) // the read fails too
			reply, err = bufio.NewReader(conn).ReadString('\n')
		}
	})
	if waitErr := c.await("a reply to "+command, time.Minute, func() bool { return done }); waitErr != nil {
		return "", waitErr
	}
	return reply, err
}

// awaitForgotten lets the limit on age pass, and fails if a text that was deleted just now is then on any disk.
func (c *cluster) awaitForgotten(text string) error {
	if err := c.pass(c.shape.node.HistoryAge + c.clocksApart()); err != nil {
		return err
	}
	if files := c.filesWith(text); len(files) > 0 {
		return fmt.Errorf("history-age: %v after its deletion, %q is still in %s", c.shape.node.HistoryAge, text, files)
	}
	return nil
}

// filesWith searches every byte of every file of the servers in service.
func (c *cluster) filesWith(text string) (files []string) {
	for _, s := range c.inService() {
		image := s.Disk().Clone()
		for _, name := range image.Files() {
			if bytes.Contains(image.Read(name), []byte(text)) {
				files = append(files, s.Name()+"/"+name)
			}
		}
	}
	return files
}
