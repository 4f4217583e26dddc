# A lender did not check the user, nor a gateway a user's first command

**Found by** independent testers of the clients and of the fixes to access (models).

**How it showed.** One node limited a user, and refused its `GET`. A transaction whose home was elsewhere still read and wrote that key.
And where all nodes granted less than the gateway, the allowed part of a user's first wide `DEL` was applied, with `UNKNOWN`.

**Cause.** A petition named no user, so only the home checked. A gateway took a node whose grant it had yet to hear for one that allows everything.

**Fix.** A petition comes with its user and the rights that it needs, and the lender checks those against its own users (`across/user.go`). A command that all nodes so far would refuse waits for the rest to answer.

**Tests.** `TestALenderAppliesItsOwnUsers`, `TestAUsersFirstCommandWaitsForTheNodesGrants`.

**Cost.** With passwords, each petition is copied once more, and for a limited user decoded twice. That was not measured. A lender of v0.4.0 refuses the new form and is asked again without it, which takes a round trip and checks nothing.
