# Slow uploads to a node gave a gateway's clients `UNKNOWN`

**Found by** an independent tester of long runs (a model).

**How it showed.** While six direct clients each sent 15 MB at 2 MB/s, one gateway client's `SET` of 3 MB made all the others get `UNKNOWN`, and the link broke five times.

**Cause.** The link waited in line for the memory of that request, and was not read meanwhile, not even its pings.

**Fix.** A link that finds no room takes a turn in a lane that only links use, one request at a time. Letting every link overdraw would leave the memory unbounded, since any user may open links.

**Test.** `TestALinkDoesNotWaitForOthersUploads`.

**Cost.** A node may hold one request of up to 32 MiB, and one of 2 MiB, beyond its allowance.

**Second fix.** A link that itself uploaded slowly held the lane from all others, and any user may open one. Each user now has a lane, so that cost is for each user who has a link. One user's links still take turns. `TestALinkDoesNotWaitForTheUploadsOfAnotherUsersLinks` guards it.
