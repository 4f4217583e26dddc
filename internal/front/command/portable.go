package command

import "example.com/baton/internal/front/auth"

// Portable is the part of a Client that goes with its connection to another process, which may be of another release.
// So its fields keep their names.
type Portable struct {
	ID                        uint64
	CreatedMs                 int64
	Name, LibName, LibVersion string
	User, Password            string
	Greeted, LoggedIn         bool
	Proto, Database           int
	NoDatabase, Tracking      bool
	Caching                   uint8
	NoTouch                   bool `json:",omitempty"`
}

// Portable leaves out the client's rights and subscriptions, and all of its Tracking but OPTIN.
func (cl *Client) Portable() Portable {
	l := cl.Labels()
	return Portable{
		ID: cl.ID, CreatedMs: cl.CreatedMs, Name: l.Name, LibName: l.LibName, LibVersion: l.LibVersion,
		User: l.User, Password: cl.Password(), Greeted: l.Greeted, LoggedIn: l.LoggedIn, Proto: l.Proto, Database: l.Database,
		NoDatabase: cl.noDatabase, Tracking: cl.Tracking.OptIn, Caching: uint8(cl.caching), NoTouch: cl.NoTouch,
	}
}

// Become makes a new client go on from p, with the rights that users give it. It reports false if they refuse its login.
func (cl *Client) Become(p Portable, users auth.Users) (admitted bool) {
	cl.CreatedMs, cl.Tracking, cl.caching = p.CreatedMs, Tracking{On: p.Tracking, OptIn: p.Tracking}, cachingState(p.Caching)
	if p.LoggedIn {
		if users.Authenticate(p.User, p.Password) == 0 {
			return false
		}
		cl.Grant = users.GrantOf(p.User)
		cl.password.Store(&p.Password)
	}
	cl.labels.Store(&Labels{
		Name: p.Name, LibName: p.LibName, LibVersion: p.LibVersion, User: p.User, Greeted: p.Greeted, LoggedIn: p.LoggedIn, Proto: p.Proto,
	})
	cl.SetDatabase(p.Database)
	cl.noDatabase, cl.NoTouch = p.NoDatabase, p.NoTouch
	return true
}
