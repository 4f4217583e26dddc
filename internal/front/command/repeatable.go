package command

// Repeatable reports whether a command is a read of keys that gives the same reply for the same data.
func (s *Spec) Repeatable() bool {
	switch s.Name {
	case "hrandfield", "srandmember", "zrandmember", "randomkey":
		return false
	}
	return s.Scope == Keyed && !s.Write
}
