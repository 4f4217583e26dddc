package script

// Run runs the script.
func (s *Script) Run(r Request) error {
	r.Out.Error("ERR scripts cannot run in this build")
	return nil
}
