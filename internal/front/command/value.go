package command

// GivesOneValue reports whether a command's reply is sure to hold at most one of a key's values or members.
func (s *Spec) GivesOneValue() bool {
	return s.Scope == Keyed && s.size == nil && (s.arity > 0 || s.Name == "zrank" || s.Name == "zrevrank" || s.Name == "exists")
}
