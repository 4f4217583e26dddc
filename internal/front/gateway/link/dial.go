package link

import (
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/platform/host"
)

// KnockingHost dials connections on which a client's password may be sent at once.
type KnockingHost struct{ host.Host }

// Dial implements host.Host.
func (h KnockingHost) Dial(addr string, timeout time.Duration) (host.Conn, error) {
	conn, err := h.Host.Dial(addr, timeout)
	if err != nil {
		return nil, err
	}
	conn.SetTimeout(timeout)
	if err := auth.Knock(conn); err != nil {
		_ = conn.Close()
		return nil, err
	}
	conn.SetTimeout(host.Forever)
	return conn, nil
}
