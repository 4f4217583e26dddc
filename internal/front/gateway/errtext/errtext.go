// Package errtext has a gateway's own errors, as its clients get them.
package errtext

// No stock client sends a command again for one of these errors, as some do for TRYAGAIN and CLUSTERDOWN.
const (
	Unknown     = "UNKNOWN The write was sent, and may or may not have been saved"
	IDLost      = "UNKNOWN The cluster has been restored or recovered, so the command may or may not have run"
	InPart      = "UNKNOWN The write may have been saved in only some of its slots"
	Dropped     = "UNKNOWN The command ran, but its reply was dropped, since too many are waiting for their clients"
	Unreadable  = "UNKNOWN The node's reply makes no sense, so the command may or may not have run"
	Unavailable = "UNAVAILABLE The partition did not answer in time, and the command changed nothing"
	Overloaded  = "UNAVAILABLE Overloaded, so the command changed nothing"
	Gone        = "UNAVAILABLE The connection is closing, and the command changed nothing"
)
