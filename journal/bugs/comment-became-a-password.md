# A comment in a password or secret file was a valid credential

**Found by** an independent tester of users and limits (a model).

**How it showed.** A file held `# Managed by Ansible` and then a random key. `AUTH "# Managed by Ansible"` gave every right, and a node with another secret under the same comment joined the cluster.

**Cause.** Any two lines were taken for the two credentials of a rotation. The users file had two mistakes of the same kind: `shop data #later` made `#later` the password, and `SHA256:…` made the digest itself one.

**Fix.** All three are refused, with the reason. Skipping the comment would have been a guess, since it could be a real password. A secret that a folder keeps from a variable has a checksum beside it, and may still start with `#`, so such folders open as before.

**Test.** `TestACommentIsNeverTakenForACredential`, `TestAUsersFileTakesNoCommentOrDigestForAPassword`, `TestASecretFromAVariableIsKeptThoughItLooksLikeAComment`.

**Cost.** A node or gateway with such a file does not start until it is mended.

**Not changed.** The tester also noted that `prefix=a:,b:` and a quoted prefix are taken as they stand. That lets nobody in: the user gets `NOPERM` for the keys that were meant (`TestCommasAndQuotesInAPrefixAllowNoMore`). Keys may have such bytes, so the file cannot be refused, and the manual now says that they count.
