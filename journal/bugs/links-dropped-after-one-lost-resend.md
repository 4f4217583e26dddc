# A long link could be dropped after one lost resend

**Found by** an independent tester of the operator's tools (a model), by reading. It was not shown on a real link.

**Cause.** A connection is [replaced once two resends were in vain](short-cuts-cost-a-second-and-a-half.md). But the kernel counts a resend when it sends it, so on a link with a long round trip the second counted while it was still on its way.

**Fix.** The last resend counts only after a round trip and four times its variation.

**Test.** `TestAResendThatIsOnItsWayIsNotLost`, on made-up figures of the kernel's.

**Cost.** A cut is noticed that much later. Not measured.
