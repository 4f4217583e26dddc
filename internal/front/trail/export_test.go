package trail

// Forget logs what only v0.5.0 does.
func (t *Trail) Forget(command uint64) { t.log(command, forgotten, nil) }
