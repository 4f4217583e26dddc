# A client that read nothing could keep others waiting for a minute

**Found by** a stray failure of `TestAClientThatStallsGivesWayToThoseThatDoNot`, traced by a model.

**How it showed.** Four clients' large reads got no answer in 40 s, behind one client that had stopped reading its own.

**Cause.** A session looks again after 5 s only if it holds some of the allowance, and it decided that before it had counted its new reply. Usually a later event of the socket made it decide again. If none came, only the limit of a minute was left.

**Fix.** `tidy` counts the buffers first.

**Test.** `TestAClientThatReadsNothingGivesWay`.

**Cost.** None.
