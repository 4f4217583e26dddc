package command

// Unavailable begins the errors that say that a command changed nothing, and that no stock client resends.
const Unavailable = "UNAVAILABLE"

// LoneOutage goes before that for a cluster client's command on keys, if no other is behind it.
//
// phpredis takes an error for a missing key unless it begins with CLUSTERDOWN. Clients that repeat writes look for that
// whole word, so it is joined to the code. rueidis then sends a read again, which is in order only if nothing follows it.
const LoneOutage = "CLUSTERDOWN_"
