# One reply that broke off ended a backup

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The reply that completes an upload in parts broke off once, and the backup failed with `unexpected EOF`.

**Cause.** The bucket's library does not repeat a request whose 200 it cannot read, and Baton read only listings and refusals whole. The request for a bucket's region was never repeated at all.

**Fix.** Every reply but an object is read whole before the library sees it, and the region is asked for ten times. An upload starts anew if the store has forgotten it by the second try. Throttling is known by its code as well as its status.

**Test.** `TestEveryReplyOfAnUploadInPartsMayBreakOffOnce`.

**Cost.** None.
