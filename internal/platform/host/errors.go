package host

import "errors"

// A connection to a peer can fail for these causes, which trying again does not mend.
var (
	ErrLookup = errors.New("cannot look the name up")
	ErrTLS    = errors.New("cannot agree TLS")
)
