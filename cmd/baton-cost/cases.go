package main

import "time"

// shape is how a load arrives. The simulator's threads take no time, so only this decides how large batches are.
type shape struct {
	title string
	// workers are the gateway's. Without any, the load goes straight to the nodes, on one connection to each.
	workers     int
	connections int
	// In each period so many connections take their turn, and together send so many operations.
	period            time.Duration
	turns, operations int
	// So many periods pass before the counting, and during it.
	warmUp, counted int
}

var (
	// 256 pipelines of 16 at 600,000 a second, which gives each node batches as if it were saturated.
	pipelines = shape{title: "pipelines", workers: 1, connections: 256, period: 1280 * time.Microsecond, turns: 48, operations: 768, warmUp: 40, counted: 40}
	// 1,000 connections with one command each, at 100,000 a second.
	singles = shape{title: "singles", workers: 3, connections: 1000, period: time.Millisecond, turns: 100, operations: 100, warmUp: 200, counted: 200}
	// The same pace as pipelines, from clients that know the cluster.
	direct = shape{title: "direct", period: pipelines.period, turns: 1, operations: pipelines.operations, warmUp: 40, counted: 40}
)

// costCase is a load, and whose instructions are counted.
type costCase struct {
	shape
	ofGateway bool
}

func allCases() []costCase {
	return []costCase{{pipelines, false}, {pipelines, true}, {singles, false}, {singles, true}, {direct, false}}
}

func (c costCase) name() string {
	if c.ofGateway {
		return c.title + "/gateway"
	}
	return c.title + "/nodes"
}

func (c costCase) String() string { return c.name() }
