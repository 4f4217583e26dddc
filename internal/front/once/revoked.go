package once

// Revoked is the push by which a node tells a gateway that a link's password has been removed.
const Revoked = ">1\r\n+revoked\r\n"

// Granted starts the push by which a node tells a confined link what it grants the link's user. The words of that follow.
const Granted = ">2\r\n+granted\r\n"

// NothingInCommon refuses to confine a link.
const NothingInCommon = "NOPERM this node and the gateway grant the user nothing in common: give them the same users"
