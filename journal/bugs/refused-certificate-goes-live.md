# A certificate that peers refuse went live

**Found by** an independent tester who read the code against what it relies on (a model).

**How it showed.** A certificate from an unknown authority was refused by a reload, which logged that it kept the old settings, and was served all the same. One that did not allow client use was not even refused. Open links hid both until a node restarted and could not rejoin.

**Cause.** There were two paths of renewal. The files were reread every second with no check. The reload's check asked only about server use.

**Fix.** Both paths use one check: the authorities, both uses, and the advertised hosts. It passes over what the old certificate failed too, since a lone node works with a certificate for servers only, and must be able to renew it.

**Test.** `TestARenewalThatPeersWouldRefuseIsNotTaken`.

**Cost.** Four verifications at each renewal.
