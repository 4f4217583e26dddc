package moving

// Briefing lets a successor get ready for a gateway's connections, so that their first commands there are no slower
// than any others. Its fields keep their names from one release to the next.
type Briefing struct {
	Cluster string   // its id, unless no node has ever answered
	History string   `json:",omitempty"`
	Pair    string   `json:",omitempty"` // see client.Identity
	Reign   int64    `json:",omitempty"`
	Nodes   []string `json:",omitempty"` // the addresses that it is known by
	Logins  []BriefedLogin
	LastID  uint64 // of a connection
}

// BriefedLogin is one that has links.
type BriefedLogin struct {
	User, Password string
	Written        []int // the partitions that it has lately written to
}
