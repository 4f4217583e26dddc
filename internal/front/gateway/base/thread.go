// Package base is what every part of a gateway may use: the settings, and its worker's loop, clock and counts.
// It knows of no other part.
package base

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Process is what all the workers of one gateway share. Only its gauges change once they run.
type Process struct {
	Config Config
	Host   host.Host
	InNode bool         // it is a courier or a forwarder
	Began  host.Instant // unless it is in a node

	Crew *loop.Crew
	pace pace

	Topics pubsub.Budget // for subscriptions, and for what clients track

	LinksUp   atomic.Int64
	Departing atomic.Int64 // accounts whose nodes may not know yet that a subscriber has moved

	starvedUntil atomic.Int64 // a host.Instant
}

// NewProcess fills in the defaults of the settings.
func NewProcess(h host.Host, cfg Config, inNode bool) *Process {
	cfg.fillDefaults()
	return &Process{Config: cfg, Host: h, InNode: inNode, Crew: loop.NewCrew(h), Topics: pubsub.Budget{Limit: cfg.BufferBytes}, pace: pace{demands: map[*Thread]demand{}}}
}

// Thread is what the parts of one worker share: its event loop, its clock and its counts.
type Thread struct {
	*loop.Loop
	*Process
	Now        host.Instant // when the round began
	Counts     Counts
	Standstill standstill
	demand     demand
	offer      time.Duration
}

// After a refusal a queue or a feed pauses, for twice as long each time. News of the partition ends the pause.
const (
	FirstPause   = time.Millisecond
	LongestPause = 64 * time.Millisecond
)

// PeriodsInTimeout is how many of the periods over which rates are measured make a timeout.
const PeriodsInTimeout = 16

// AnswerTime is what a command must have left of its timeout to be sent in an overload.
func (t *Thread) AnswerTime() time.Duration { return t.Config.Timeout / 3 }

// TakeBackTime is how much of the timeout is kept for taking one back.
func (t *Thread) TakeBackTime() time.Duration { return t.Config.Timeout / 16 }

// Period is the time over which rates are measured.
func (t *Thread) Period() time.Duration { return t.Config.Timeout / PeriodsInTimeout }
