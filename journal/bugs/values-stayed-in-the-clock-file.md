# Values stayed in a file that was put in the clock file's place

**Found by** the simulator, as `gateway` seed 9200278 at f959443d.

**How it showed.** A fault had copied a node's journal over its file `clock`. Deleted values were still there after `history-age`.

**Cause.** That file is overwritten in place, and only at its start.

**Fix.** Before its first save, a node removes a file of that name whose header is not its own.

That was too little: in `transactions` seed 500193 at e4f9a9eb, a history file was copied over the `clock` of a running node, whose next save mended the header. Now every save checks.

**Tests.** `TestNothingStaysOfAnotherFileThatHadTheClocksName`, `TestNothingStaysOfAFileThatTakesTheClocksPlaceWhileTheNodeRuns`.

**Cost.** A save reads one block first, so a node reads four a second while any key has a deadline.
