package gateway

// dismiss drains the clients of a login whose password has been removed.
func (a *account) dismiss() {
	if a.dismissed {
		return
	}
	a.dismissed = true
	a.cfg.Log.Warn("closing the connections that logged in with a password that has been removed", "user", a.user)
	for _, c := range a.roster.all() {
		if c.worker == a.worker && c.account == a {
			c.dismissed = true
			c.task.Post()
		}
	}
}
