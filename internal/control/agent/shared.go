package agent

// Shared is those of a node's settings that all nodes should have alike.
type Shared struct {
	Values map[string]string // by setting
	// Grants and Passwords are by user, as auth.Users.Tags gives them.
	Grants, Passwords map[string]string
	// EachPassword has auth.Users.PasswordTags, for the users that have several.
	EachPassword map[string][]string `cbor:",omitempty"`
}
