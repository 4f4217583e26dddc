package session

import (
	"encoding/json"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/audit"
)

// noteAdmin is called before the request runs, so that one which stops the node has its line.
func (s *session) noteAdmin(q admin.Request) {
	e := audit.Event{Kind: audit.Routine, Command: "baton " + string(q.Op[:min(len(q.Op), 32)])}
	if q.Op == admin.OpDatabase && q.MemoryLimit != nil {
		e.Command = "baton limit"
	}
	if q.Op == admin.OpPromote || q.Op == admin.OpFence || q.Pairing == nil && q.Op != admin.OpScrub && q.Op != admin.OpStandbyInit {
		if q.Pairing, q.ToolLevel = nil, 0; q.Init != nil { // the rest is long, and has the seed of hashes
			q.Init = &admin.Init{Nodes: q.Init.Nodes, Partitions: q.Init.Partitions, Copies: q.Init.Copies, MinCopies: q.Init.MinCopies, Backup: q.Init.Backup}
		}
		text, _ := json.Marshal(q) // which has just been read from JSON
		e.Kind, e.Detail = audit.Operation, string(text)
	}
	s.Call.Note(e)
}

// OldPasswords counts the connections that logged in with the older of two passwords, by user and then by host.
func (srv *Server) OldPasswords() (counts admin.OldPasswords) {
	if !srv.users().Rotating() {
		return nil
	}
	for _, s := range srv.roster.All() {
		if s.peerCheck == nil && s.Client.HasOldPassword(srv.AuditLog) {
			counts.Add(s.Client.Labels().User, audit.Host(s.Client.Addr), 1)
		}
	}
	return counts
}
