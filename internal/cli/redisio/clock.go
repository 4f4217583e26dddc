package redisio

import "time"

// MaxClockLead is how far a copy's clock may be ahead of its original's. Deadlines travel as times of day.
const MaxClockLead = 10 * time.Second

// A Clock is a reading of a server's time of day. It runs on by this machine's steady clock, so this machine's own time of
// day plays no part. The zero value is that of a server which would not tell.
type Clock struct{ Read, Asked, Answered time.Time }

// Clock reads the server's.
func (c *Conn) Clock() (Clock, error) {
	asked := time.Now()
	reply, err := c.Call("TIME")
	if err != nil {
		return Clock{}, err
	}
	return Clock{time.Unix(Int(Item(reply, 0)), Int(Item(reply, 1))*1000), asked, time.Now()}, nil
}

// Now is too early by up to a round trip.
func (c Clock) Now() time.Time { return c.Read.Add(time.Since(c.Answered)) }

// LeadOver returns the least by which c is ahead of another, however slow the replies were, or 0 if either is unknown.
func (c Clock) LeadOver(other Clock) time.Duration {
	if c.Read.IsZero() || other.Read.IsZero() {
		return 0
	}
	return c.Read.Sub(other.Read) - c.Answered.Sub(other.Asked)
}
