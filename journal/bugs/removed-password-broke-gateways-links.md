# Removing a password on the nodes first left a gateway's commands in doubt

**Found by** an independent tester of the gateway's fixes (a model).

**How it showed.** Clients of the old password got `UNKNOWN`, and one lost a popped job, if the nodes were reloaded just before their gateway.

**Cause.** [Closing the connections of a removed password](removed-credentials-stayed-good.md) cut the gateway's links at once. It could not make new ones, and so could not learn what had become of its requests.

**Fix.** A node first pushes `revoked` on such a link, and closes it 5 s later. The gateway drains that login's clients at once, whatever its own users say.

**Test.** `TestAPasswordThatOnlyTheNodesHaveRemovedLeavesNothingInDoubt`.

**Cost.** A link outlives its password by 5 s, though it [can do little](revoked-link-kept-its-rights.md). Removing the user, or a right, closes every connection at once.
