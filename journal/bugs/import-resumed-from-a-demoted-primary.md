# An import stopped at a failover that it could have followed

**Found by** repeating `TestImportResumesThoughTheOldPrimaryWentOnWithoutAWrite` while single processes were paused.

**How it showed.** The import stopped with "it cannot resume its stream", though the new primary had all of it. Nothing was lost.

**Cause.** It linked again before a survey had found the new primary. The old one had become a replica and loaded a snapshot by then, so it could only offer another.

**Fix.** A link asks for the server's role before it asks for the stream.

**Test.** `TestImportDoesNotResumeFromAPrimaryThatHasBecomeAReplica`.

**Cost.** One round trip for each link.
