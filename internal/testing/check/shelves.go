package check

import (
	"iter"
	"slices"
)

// shelf names some calls that are judged together. Only one shelf has to be in memory at a time.
type shelf struct {
	topic     topic
	partition int
	section   int
}

type topic uint8

const (
	ofRecord    topic = iota // every call, as it was read
	ofPartition              // the commands and stream requests of one
	ofGateways               // the calls through them, but for blocking pops
	ofSweeps
	ofMessages
	ofCaches
)

// shelves keep calls until their turn. A call must not change once it has been put.
type shelves interface {
	put(on shelf, c *call)
	// all yields a shelf's calls in the order put. Nothing more may be put on it then.
	all(on shelf) iter.Seq[*call]
}

type memoryShelves map[shelf][]*call

func (m memoryShelves) put(on shelf, c *call)        { m[on] = append(m[on], c) }
func (m memoryShelves) all(on shelf) iter.Seq[*call] { return slices.Values(m[on]) }

// section is shelves of their own within others.
type section struct {
	shelves
	number int
}

func (s section) put(on shelf, c *call) {
	on.section = s.number
	s.shelves.put(on, c)
}

func (s section) all(on shelf) iter.Seq[*call] {
	on.section = s.number
	return s.shelves.all(on)
}
