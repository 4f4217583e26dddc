package once

// Revoked is the push by which a node tells a gateway that a link's password has been removed.
const Revoked = ">1\r\n+revoked\r\n"
