package session

import (
	"fmt"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/once"
)

// outdated reports that the session is the link of a gateway which does not know the map's format level. Every link
// follows the map, so that is where it is turned away.
func (s *session) outdated(m *partmap.Map) bool {
	l := s.Client.Labels()
	return l.Name == "gateway" && l.Proto == 3 && once.LevelOf(l.LibVersion) < m.Level()
}

// refuseOutdated ends such a link with an error, which its gateway logs.
func (s *session) refuseOutdated(m *partmap.Map) {
	s.Out.Error(fmt.Sprintf("ERR the cluster is at format level %d, so this gateway must be upgraded", m.Level()))
	s.Advance(conn.Closing)
}
