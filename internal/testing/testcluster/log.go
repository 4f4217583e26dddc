package testcluster

import (
	"encoding/json"
	"slices"
	"strings"
	"time"
)

// Entry is a line of a node's log, with the attributes that tests look for. All nodes share this machine's clock.
type Entry struct {
	Time             time.Time
	Level, Msg       string
	Partition, Epoch int
	Took             time.Duration
	Fill, Grow       int // how many partitions a change of roles gives a pending copy, and admits one to
	// Down and Shunned list, with commas, the nodes that a change of roles fails over.
	Down    string
	Shunned string `json:"slow_or_cut_off"`

	Node, Text string `json:"-"`
}

// Entries returns what the nodes have logged since a time, in order. They need --log-format json.
func (c *Cluster) Entries(since time.Time) (all []Entry) {
	for _, n := range c.Nodes() {
		log, _ := n.Log() // a node that never started has none
		for line := range strings.Lines(log) {
			e := Entry{Node: n.Name, Text: line}
			if json.Unmarshal([]byte(line), &e) == nil && e.Time.After(since) {
				all = append(all, e)
			}
		}
	}
	slices.SortFunc(all, func(a, b Entry) int { return a.Time.Compare(b.Time) })
	return all
}
