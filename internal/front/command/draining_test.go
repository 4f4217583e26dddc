package command_test

import (
	"fmt"
	"strings"
	"testing"
)

const worker = "worker-7d9f8c6b5d-x2k4p"

// drain reads and acknowledges far past the memory limit until nothing is left, and counts the entries.
func (n *node) drain(options string) (entries int) {
	n.arena.SetRoom(func() int64 { return -1 << 30 })
	for {
		reply := n.do(strings.Fields("xreadgroup group g " + worker + " " + options)...)
		if len(reply.Parts) == 0 {
			return entries
		}
		for _, stream := range reply.Parts {
			for _, entry := range stream.Parts[1].Parts {
				n.require(":1", "xack", stream.Parts[0].Text, "g", entry.Parts[0].Text)
				entries++
			}
		}
	}
}

func TestATrimmedQueueOfShortEntriesDrainsFarPastTheLimit(t *testing.T) {
	n := newNode(t)
	n.addEntries("k", 4000, 1)
	n.expect("xtrim k maxlen 3000 => :1000\nxgroup create k g 0 => +OK")
	if got := n.drain("count 1 streams k >"); got != 3000 {
		t.Errorf("it stopped after %d entries", got)
	}
}

func TestAReadOfManyQueuesDrainsThemFarPastTheLimit(t *testing.T) {
	const queues = 500
	n, keys := newNode(t), ""
	for i := range queues {
		key := fmt.Sprint("{k}", i)
		n.addEntries(key, 10, 1)
		n.require("+OK", "xgroup", "create", key, "g", "0")
		n.require(":1", "xgroup", "createconsumer", key, "g", worker)
		keys += " " + key
	}
	if got := n.drain("streams" + keys + strings.Repeat(" >", queues)); got != 10*queues {
		t.Errorf("it stopped after %d entries", got)
	}
}

func TestALongerNameClaimsEverythingFarPastTheLimit(t *testing.T) {
	n := newNode(t)
	n.addEntries("k", 1000, 1)
	n.expect("xgroup create k g 0 => +OK\nxreadgroup group g a streams k > => *…")
	n.arena.SetRoom(func() int64 { return -1 << 30 })
	for left := 1000; left > 0; {
		reply := n.do("xautoclaim", "k", "g", strings.Repeat(worker, 4), "0", "0", "count", "1000", "justid")
		if len(reply.Parts) == 0 || len(reply.Parts[1].Parts) == 0 {
			t.Fatalf("with %d entries left, a claim got %s", left, reply)
		}
		for _, id := range reply.Parts[1].Parts {
			n.require(":1", "xack", "k", "g", id.Text)
			left--
		}
	}
}
