package link

import (
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/host"
)

// intake tells whether replies fill a link: they come in bulk, and for most of the time one is half read.
type intake struct {
	bytes, halfRead admit.Meter
	halfReadAt      host.Instant // or 0
	FullUntil       host.Instant
}

// note is called after each read that has brought some bytes, and left others for the rest of their reply.
func (in *intake) note(t *base.Thread, bytes, left int) {
	period := t.Period()
	bulk := in.bytes.Add(bytes, t.Now, period) >= admit.HeavyWeight
	if in.halfReadAt != 0 && in.halfRead.Add(int(t.Now.Sub(in.halfReadAt)), t.Now, period) >= int(period/2) && bulk {
		in.FullUntil = t.Now.Add(t.Config.Timeout / 4) // in which TCP can resend a packet
	}
	if in.halfReadAt = 0; left > 0 {
		in.halfReadAt = t.Now
	}
}
