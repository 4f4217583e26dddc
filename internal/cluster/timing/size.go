package timing

import "time"

// Few is the most nodes that can afford to all call each other at once. Any more take turns, or the cluster's work would
// grow with the square of its size just when it is in trouble, and keep it there: see journal/large-cluster-outage.md.
const Few = 16

// BySize scales a duration for a large group, whose messages take long to go round.
func BySize(d time.Duration, nodes int) time.Duration {
	return d * time.Duration(max(nodes, Few)) / Few
}

// Strain is how much longer it takes to get through to a large group, when measured delays add this slack to the
// timeout. It is zero for a calm group, and for a small one.
func Strain(slack time.Duration, nodes int) time.Duration { return BySize(slack, nodes) - slack }
